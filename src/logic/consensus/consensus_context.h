#pragma once

#include <random>

#include "logic/consensus/copy_server.h"
#include "logic/consensus/disk_monitor.h"
#include "logic/consensus/fork_detector.h"
#include "logic/consensus/generation_table.h"
#include "logic/consensus/lost_time_detector.h"
#include "logic/consensus/peer_channel.h"
#include "logic/consensus/reply_latencies.h"

namespace twinrender {

/// The log with which a long inactivity ended, once a copy has extended or replaced it. The copied state need not list
/// its lease holders, which may have acknowledged entries that the node has forgotten.
struct LogBeforeCopy {
  LogIndex commit_index = 0;
  /// The record names no later entry, so that the next start can tell the copied entries from this log's.
  LogPosition last_position;
  std::optional<std::vector<BootId>> lease_holder_ids;  ///< Absent until commit_index is applied.
  /// False once a copied snapshot omits one of lease_holder_ids. No record may then confirm the disk.
  bool is_recoverable = true;
};

/// What all parts of one Consensus share.
struct ConsensusContext {
  ConsensusContext(TimePoint now, ConsensusSettings initial_settings, Disk& disk, PeerSender& peers)
      : settings(std::move(initial_settings)),
        store(disk),
        log(store.get_log()),
        channel(settings, store, generation, peers),
        copy_server(store),
        random(settings.random_seed ^ (settings.node_id << 32U)),
        lost_time_detector(now, settings.read_wall_clock_offset()),
        fork_detector(settings.node_id, log) {}

  /// Returns whether the store holds every promise that this node has made, as far as the node alone can tell.
  [[nodiscard]] bool is_disk_intact() const {
    return has_valid_record() && !lost_time_detector.get_inactivity_end_time();
  }
  /// Returns whether the disk is intact, unless a long inactivity hides a return to a memory snapshot.
  [[nodiscard]] bool has_valid_record() const { return covers_record && !lost_time_detector.is_suspect(); }

  /// Must precede every message that depends on the store's progress or on known_generations.
  void update_record() const {
    IntactDiskRecord* record = settings.intact_disk_record;
    if (record != nullptr && has_valid_record() && (!log_before_copy || log_before_copy->is_recoverable)) {
      DiskState state = store.get_durable_state();
      if (log_before_copy) {
        state.last_entry_term = std::min(state.last_entry_term, log_before_copy->last_position.term);
        state.last_entry_index = std::min(state.last_entry_index, log_before_copy->last_position.index);
      }
      record->store_contents({state, {generation, known_generations, lost_time_detector.get_offsets()}});
    }
  }

  [[nodiscard]] PositionRequest make_position_request(Nonce nonce) const {
    return {nonce, known_generations, fork_detector.summarize_commits()};
  }

  /// An empty or old log does not name the voters, so the rows of reported_voters remain too.
  void add_generations(const GenerationTable& generations) {
    merge_generations(known_generations, generations, [this](NodeId id) {
      return std::pair(
          id == settings.node_id || has_voter(reported_voters, id) || has_voter(log.get_latest_members(), id),
          find_member(log.get_latest_members(), id) != nullptr);
    });
  }

  void erase_record() const {
    if (settings.intact_disk_record != nullptr) {
      settings.intact_disk_record->erase_contents(store.get_durable_state());
    }
  }

  const ConsensusSettings settings;
  LogStore store;
  const MemoryLog& log;
  RecordGeneration generation;
  PeerChannel channel;
  CopyServer copy_server;
  DiskMonitor disk_monitor;
  ReplyLatencies reply_latencies;
  std::mt19937_64 random;
  LostTimeDetector lost_time_detector;
  ForkDetector fork_detector;
  /// This process has taken part in Raft, so its log's membership is more recent than settings.seed_members.
  bool has_participated = false;
  /// The store holds every promise that this node has made under generation: its record says so, or it has passed the
  /// gate as a voter must and has copied what it lacked.
  bool covers_record = false;
  /// It has a row for this node only once a peer has reported one, or the node has passed the gate.
  GenerationTable known_generations;
  /// Those of the last reply from a peer with a more up-to-date log.
  Membership reported_voters;
  /// After a long inactivity, the result of ReplicatedStateMachine::find_acknowledged_position().
  std::optional<LogPosition> acknowledged_position;
  std::optional<LogBeforeCopy> log_before_copy;
  /// Set by the EntryApplier. It must receive a copied snapshot before the store does.
  std::function<void(TimePoint, const SnapshotView&)> check_copied_snapshot;
};

}  // namespace twinrender
