#pragma once

#include <compare>
#include <cstdint>

#include "protocol/wire.h"

namespace twinrender {

using Term = std::uint64_t;
/// The first entry has index 1.
using LogIndex = std::uint64_t;

/// Identifies an entry and, by Raft's log matching property, all entries before it. The more up-to-date of two logs
/// has the greater last position.
struct LogPosition {
  Term term = 0;
  LogIndex index = 0;

  /// The upper bound leaves room for increments.
  [[nodiscard]] bool is_well_formed() const { return (index == 0) == (term == 0) && (index | term) >> 62U == 0; }
  auto operator<=>(const LogPosition&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.term, self.index); }
};

/// Identifies an entry also across a rollback, after which a term can repeat.
struct TaggedPosition {
  LogPosition position;
  std::uint32_t term_tag = 0;  ///< TermStart::tag.

  auto operator<=>(const TaggedPosition&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(Compact(self.position.term), Compact(self.position.index), self.term_tag);
  }
};

}  // namespace twinrender
