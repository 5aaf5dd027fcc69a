// The state of an abstract model of the logic tier's replication protocol. See journal/quorum-model.md.
#pragma once

#include <array>
#include <cstdint>

namespace twinrender::quorum_model {

/// Has bit N set for node N.
using NodeSet = std::uint8_t;
/// Entries form a tree and are numbered by creation. An id names the log that ends there, as a chained hash does.
using EntryId = std::uint8_t;
using Term = std::uint8_t;

inline constexpr int node_capacity = 7;
inline constexpr int process_capacity = 9;
inline constexpr int entry_capacity = 16;
inline constexpr int election_capacity = 6;
inline constexpr std::uint8_t absent = 0xff;

[[nodiscard]] constexpr NodeSet get_node_bit(int node) {
  return static_cast<NodeSet>(1U << static_cast<unsigned>(node));
}

/// Its append request stays in the network forever, and so does each acknowledgement of it.
struct Entry {
  EntryId parent = 0;
  std::uint8_t index = 0;
  Term term = 1;
  NodeSet leader = 0;
  NodeSet voters = 0;
  NodeSet acknowledgers = 0;
  NodeSet appliers = 0;
  /// Any process, leader or follower, may count the acknowledgements at any later time.
  bool is_committed = false;
};

/// Its vote request and the replies stay in the network forever. grants is empty once no process can win it.
struct Election {
  Term term = 0;
  NodeSet candidate = 0;
  EntryId last_entry = 0;
  NodeSet grants = 0;
  std::array<EntryId, node_capacity> reported_entries{absent, absent, absent, absent, absent, absent, absent};
};

enum class Role : std::uint8_t { gate, follower, candidate, leader };

struct Process {
  std::uint8_t node = 0;
  /// False for a memory snapshot, and for a survivor that a recovery has fenced.
  bool is_running = true;
  Role role = Role::follower;
  Term term = 1;
  /// An index into State::elections, abstention or absent.
  std::uint8_t vote = absent;
  EntryId last_entry = 0;
  EntryId committed_entry = 0;
  /// The process is ready if this is 0, and becomes so when it has committed an entry from this id on.
  EntryId first_new_entry = 0;
  /// In the gate, the term that a reply must have, once the first round of replies has determined it.
  Term fence_term = 0;
  /// Known only to the fault model: a rollback lasts until an entry from this id on, of a later term, is committed.
  EntryId rollback_end_entry = 0;
  Term rollback_term = 0;

  static constexpr std::uint8_t abstention = 0xfe;
};

/// Release 0.5.2 commits with a majority of the latest voters. It leads only term 1, and leaving it takes a full stop.
enum class Release : std::uint8_t { current, legacy, upgraded };

/// processes[N] runs node N. The later ones are clones or memory snapshots.
struct State {
  std::array<Entry, entry_capacity> entries{};
  std::array<Election, election_capacity> elections{};
  std::array<Process, process_capacity> processes{};
  std::uint8_t entry_count = 1;
  std::uint8_t election_count = 0;
  std::uint8_t process_count = 0;
  std::uint8_t restart_count = 0;
  std::uint8_t rollback_count = 0;
  std::uint8_t commit_notice_count = 0;
  /// The last entry of the longest log that a client may have seen acknowledged.
  EntryId acknowledged_entry = 0;
  /// The log from which a new incarnation continues, with the verdict that it lacks nothing.
  EntryId recovered_entry = absent;
  bool has_conflicting_acknowledgements = false;
  Release release = Release::current;

  [[nodiscard]] bool is_legacy_entry(EntryId entry) const {
    return release != Release::current && entries[entry].term == 1;
  }

  /// Requires index <= entries[entry].index.
  [[nodiscard]] EntryId get_ancestor(EntryId entry, int index) const {
    while (entries[entry].index > index) {
      entry = entries[entry].parent;
    }
    return entry;
  }

  [[nodiscard]] bool is_prefix(EntryId prefix, EntryId log) const {
    return get_ancestor(log, entries[prefix].index) == prefix;
  }

  [[nodiscard]] bool are_branches(EntryId first, EntryId second) const {
    return entries[first].term == entries[second].term && !is_prefix(first, second) && !is_prefix(second, first);
  }

  /// Returns the first entry of log that other_log lacks. Requires !is_prefix(log, other_log).
  [[nodiscard]] EntryId get_first_divergent_entry(EntryId log, EntryId other_log) const {
    while (!is_prefix(entries[log].parent, other_log)) {
      log = entries[log].parent;
    }
    return log;
  }

  /// Returns the last entry of log that changed the voters, or the root.
  [[nodiscard]] EntryId get_membership_entry(EntryId log) const {
    while (log != 0 && entries[entries[log].parent].voters == entries[log].voters) {
      log = entries[log].parent;
    }
    return log;
  }
};

}  // namespace twinrender::quorum_model
