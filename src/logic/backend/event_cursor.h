#pragma once

#include <string>

#include "protocol/wire.h"

namespace twinrender {

/// A part of a world's history that no rollback has interrupted. One starts wherever a rollback is possible: with a
/// restore, with `recover`, and with each clock epoch, since the tier may have started on an older copy of its disks.
struct Branch {
  std::uint64_t id = 0;
  std::uint64_t start_sequence = 0;  ///< Of the last event before it.

  bool operator==(const Branch&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.id, Compact(self.start_sequence)); }
};

/// A cursor can be related to a restored world if its backup is at most this many branches old.
inline constexpr std::size_t branch_count_max = 64;

/// A position in a world's events. Two histories can give one sequence number to different events, so it names its own.
struct EventCursor {
  std::uint64_t sequence = 0;    ///< Of the last event before the position, or 0.
  std::vector<Branch> branches;  ///< The latest ones, oldest first.

  /// Returns 0 without a branch.
  [[nodiscard]] std::uint64_t get_branch_id() const { return branches.empty() ? 0 : branches.back().id; }
  static void visit_fields(auto& self, auto& visit) { visit(Compact(self.sequence), self.branches); }
};

/// Returns the sequence of the last event that precedes both positions, or nothing if they share no branch.
[[nodiscard]] std::optional<std::uint64_t> find_common_sequence(const EventCursor& first, const EventCursor& second);

/// The text is safe in a URL, and has a checksum.
[[nodiscard]] std::string format_cursor(const EventCursor& cursor);
[[nodiscard]] std::optional<EventCursor> parse_cursor(std::string_view text);

}  // namespace twinrender
