#pragma once

#include "logic/consensus/consensus_context.h"

namespace twinrender {

/// Passes committed entries to the state machine, and takes its snapshots.
class EntryApplier {
 public:
  EntryApplier(ConsensusContext& context, ReplicatedStateMachine& state_machine)
      : context_(context), state_machine_(state_machine) {}

  /// Applies the entries up to last_index, after the store's snapshot if that is ahead of the state machine.
  /// It stops early after a bounded amount of data, so that the node can send and answer heartbeats in between.
  void apply_entries(TimePoint now, LogIndex last_index);
  /// Returns true if a snapshot was due and has been passed to the store.
  bool save_snapshot_if_due();

  /// Returns when apply_entries() must continue, or never.
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  [[nodiscard]] LogPosition get_applied_position() const { return applied_position_; }

 private:
  [[nodiscard]] bool is_snapshot_due() const;

  ConsensusContext& context_;
  ReplicatedStateMachine& state_machine_;
  LogPosition applied_position_;
  TimePoint deadline_ = never;
};

}  // namespace twinrender
