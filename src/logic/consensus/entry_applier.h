#pragma once

#include "logic/consensus/consensus_context.h"

namespace twinrender {

/// Passes committed entries to the state machine, and takes its snapshots.
class EntryApplier {
 public:
  EntryApplier(ConsensusContext& context, ReplicatedStateMachine& state_machine)
      : context_(context), state_machine_(state_machine) {}
  EntryApplier(const EntryApplier&) = delete;
  EntryApplier& operator=(const EntryApplier&) = delete;

  /// Applies the committed entries, after the store's snapshot if that is ahead of the state machine.
  /// It stops early after a bounded amount of data, so that the node can send and answer heartbeats in between.
  /// After such a stop, it does nothing until handle_timeout() or a higher commit index. Otherwise every message would
  /// lengthen the event loop's turn by that amount, and a restarted node with many peers would miss Raft's timeouts.
  void apply_entries(TimePoint now);
  void handle_timeout() { postponed_index_ = 0; }
  /// Starts a snapshot if one is due, or adds parts if an entry has been applied since the last. Returns true if
  /// that has passed the snapshot to the store.
  bool advance_snapshot(TimePoint now);

  /// Lowers the applied position to index, after which the log has only barriers.
  void rewind_to(LogIndex index);
  /// Permanent. It takes effect at once, also from inside the state machine.
  void halt() { is_halted_ = true; }
  [[nodiscard]] bool is_halted() const { return is_halted_; }

  /// Returns when apply_entries() must continue, or never.
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  [[nodiscard]] LogPosition get_applied_position() const { return applied_position_; }

 private:
  struct PartialSnapshot {
    SnapshotView description;  ///< Without the state.
    SnapshotFileBuilder builder{description};
    LogIndex last_part_index = 0;
    /// Its position has left the log. The state machine cannot abandon it, so it is finished and not stored.
    bool is_obsolete = false;
    Duration last_part_apply_time{};  ///< The state machine's total.
  };

  /// Announces the log's next entry to the state machine, if it has not yet done so.
  void prepare_next_entry();
  /// Returns true after the last part.
  [[nodiscard]] bool append_due_parts(PartialSnapshot& snapshot);
  [[nodiscard]] bool is_snapshot_due() const;

  ConsensusContext& context_;
  ReplicatedStateMachine& state_machine_;
  LogPosition applied_position_;
  LogPosition prepared_position_;
  std::optional<PartialSnapshot> partial_snapshot_;
  Bytes part_;                      ///< A buffer of append_due_parts().
  Duration snapshot_apply_time_{};  ///< The state machine's total at the start of the last snapshot.
  TimePoint deadline_ = never;
  LogIndex postponed_index_ = 0;  ///< The commit index at an early stop, or 0.
  bool is_halted_ = false;
};

}  // namespace twinrender
