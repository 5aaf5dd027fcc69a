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

/// Two histories are compared exactly if they parted at most this many terms ago.
inline constexpr std::size_t term_count_max = 16;

/// Tells histories apart within a branch. A recovery or a cold copy can commit the end of a leader's log although a
/// later leader has replaced it, and its branch starts only after that end. It is empty before log format 9.
struct EventLineage {
  /// The latest runs of events that one leader has sequenced within one branch, oldest first.
  std::vector<Branch> terms;
  /// By the index of a branch: its last events that were not known to be committed when the next one started. Zeros at
  /// the end are omitted.
  std::vector<std::uint32_t> uncertain_counts;

  bool operator==(const EventLineage&) const = default;
  [[nodiscard]] bool is_within_limits() const {
    return terms.size() <= term_count_max && uncertain_counts.size() <= branch_count_max;
  }
  static void visit_fields(auto& self, auto& visit) { visit(self.terms, self.uncertain_counts); }
};

/// A position in a world's events. Two histories can give one sequence number to different events, so it names its own.
struct EventCursor {
  std::uint64_t sequence = 0;    ///< Of the last event before the position, or 0.
  std::vector<Branch> branches;  ///< The latest ones, oldest first.
  EventLineage lineage;          ///< It is encoded separately, since release 0.6.0 lacks it.

  /// Returns 0 without a branch.
  [[nodiscard]] std::uint64_t get_branch_id() const { return branches.empty() ? 0 : branches.back().id; }
  static void visit_fields(auto& self, auto& visit) { visit(Compact(self.sequence), self.branches); }
};

/// Returns the sequence of the last event that precedes both positions, or nothing if they share no branch. If they
/// share no term, the result excludes the uncertain end of that branch, although both may have those events.
[[nodiscard]] std::optional<std::uint64_t> find_common_sequence(const EventCursor& first, const EventCursor& second);

/// Returns end with a first branch that holds no event and names origin_id, the cluster in which the world began. That
/// relates two histories which parted before their first branch, as copies of a world from before log format 8 do. It
/// adds nothing if end may have omitted a branch, or if origin_id is 0.
[[nodiscard]] EventCursor add_root_branch(EventCursor end, std::uint64_t origin_id);

/// The text is safe in a URL, and has a checksum.
[[nodiscard]] std::string format_cursor(const EventCursor& cursor);
[[nodiscard]] std::optional<EventCursor> parse_cursor(std::string_view text);

}  // namespace twinrender
