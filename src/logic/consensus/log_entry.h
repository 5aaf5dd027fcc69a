#pragma once

#include <compare>

#include "logic/consensus/consensus.h"

namespace twinrender {

/// The term of the first entry, which holds the seed members.
inline constexpr Term bootstrap_term = 1;

enum class EntryKind : std::uint8_t {
  command,     ///< The data belongs to the state machine.
  barrier,     ///< A leader's first entry. The data is a Barrier. Earlier releases wrote at most its tag.
  membership,  ///< The data is an encoded Membership.
};

struct EntryView {
  Term term = 0;
  EntryKind kind = EntryKind::command;
  ByteView data;

  static void visit_fields(auto& self, auto& visit) { visit(self.term, self.kind, self.data); }
};

/// Identifies an entry and all entries before it, also if a leader was rolled back and has used a position twice.
/// It is 0 in a term that does not start with a Barrier, such as those of earlier releases.
using EntryHash = std::uint64_t;

[[nodiscard]] inline bool do_hashes_conflict(EntryHash first, EntryHash second) {
  return first != second && first != 0 && second != 0;
}

struct Barrier {
  std::uint32_t tag = 0;  ///< See TermStart.
  NodeId leader_id = 0;
  /// Links the term to the previous one. It is part of the data, so that a term's hashes need no earlier entry.
  EntryHash previous_hash = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.tag, self.leader_id, self.previous_hash); }
};

/// What the hash chain knows of one entry.
struct ChainLink {
  EntryHash hash = 0;
  NodeId leader_id = 0;  ///< Of the entry's term. 0 if hash is 0.

  static void visit_fields(auto& self, auto& visit) { visit(self.hash, self.leader_id); }
};

/// Returns the link of entry, whose predecessor has previous_position and previous_link.
[[nodiscard]] ChainLink extend_chain(LogPosition previous_position, ChainLink previous_link, const EntryView& entry);

/// Consecutive entries and the position that precedes them.
struct EntryBatch {
  LogPosition previous;
  std::vector<EntryView> entries;
  EntryHash previous_hash = 0;

  /// Terms do not decrease, and only the first entry may be a membership, which must be valid.
  [[nodiscard]] bool is_well_formed() const;
  [[nodiscard]] LogPosition get_last_position() const {
    return entries.empty() ? previous : LogPosition{entries.back().term, previous.index + entries.size()};
  }
  static void visit_fields(auto& self, auto& visit) { visit(self.previous, self.entries, self.previous_hash); }
};

/// In ascending order of id.
using Membership = std::vector<Member>;

/// The data of the membership entry with which `recover` continues a log. It starts a term.
struct FoundingEntry {
  Membership members;
  ClusterId predecessor_id = 0;
  /// The configuration's cluster_id if that was another one, as beside a cold copy from before an earlier recovery.
  /// It follows the visited fields, except in release 0.6.0.
  ClusterId abandoned_id = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.members, self.predecessor_id); }
};

/// Returns nothing for any other entry.
[[nodiscard]] std::optional<FoundingEntry> decode_founding_entry(const EntryView& entry);

/// A membership and the index of the entry that holds it.
struct IndexedMembership {
  LogIndex index = 0;
  Membership members;

  static void visit_fields(auto& self, auto& visit) { visit(self.index, self.members); }
};

/// Whose data a directory holds.
struct NodeIdentity {
  NodeId node_id = 0;
  ClusterId cluster_id = 0;
  /// The fingerprints of the logs without an identity from which the cluster was migrated.
  std::vector<std::uint64_t> migrated_fingerprints;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.node_id, self.cluster_id, self.migrated_fingerprints);
  }
};

/// The first entry of a term in a log.
struct TermStart {
  Term term = 0;
  LogIndex index = 0;
  /// Distinguishes two leaders of one term, which a restore or a rollback makes possible. 0 if unknown.
  std::uint32_t tag = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.term, self.index, self.tag); }
};

/// Returns whether both the terms and the indexes ascend strictly.
[[nodiscard]] bool are_term_starts_ordered(std::span<const TermStart> term_starts);

struct SnapshotView {
  LogPosition position;
  IndexedMembership membership;
  ByteView state;
  /// Up to position. It follows the visited fields in the file, unless it is empty.
  std::vector<TermStart> term_starts;
  /// Of position. It follows term_starts in the file, unless its hash is 0.
  ChainLink link;

  [[nodiscard]] bool is_well_formed() const;
  static void visit_fields(auto& self, auto& visit) { visit(self.position, self.membership, self.state); }
};

}  // namespace twinrender
