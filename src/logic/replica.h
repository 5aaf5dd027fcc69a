#pragma once

#include "logic/backup/snapshot_writer.h"
#include "logic/replica_status.h"
#include "logic/verification/checkpoint_history.h"

namespace twinrender {

/// A node's copy of the world. It applies an entry only under the entry's rules, checks the log's state hashes, and
/// halts for good at the first failure of either.
class Replica {
 public:
  Replica(const Game& game, EpochOrder epoch_order) : state_(game.get_profile(), game.get_logic(), epoch_order) {}

  /// Takes an entry of any released version. Returns null once the replica has halted. The result is valid until the
  /// next call, and for as long as encoding.
  [[nodiscard]] const TickEvents* apply_entry(ByteView encoding);
  /// See ReplicatedStateMachine.
  bool append_snapshot_part(Bytes& output) { return writer_.append_log_snapshot_part(output, get_verified().tick); }
  void restore_snapshot(ByteView snapshot);

  void compare_with_leader(const Checkpoint& checkpoint);
  /// Returns true if this replica has differed from the leader's for 1 s, and too few voters run to decide between
  /// them.
  [[nodiscard]] bool is_disputed() const;

  void request_backup() { writer_.request_backup(); }
  [[nodiscard]] std::optional<Backup> take_backup() { return writer_.take_backup(get_verified().tick); }

  [[nodiscard]] const LogicState& get_state() const { return state_; }
  /// Returns those of the last applied entry, if there is one.
  [[nodiscard]] const std::optional<LoadLimits>& get_limits() const { return limits_; }
  [[nodiscard]] const std::optional<ReplicaHalt>& get_halt() const { return halt_; }
  [[nodiscard]] Checkpoint get_latest_checkpoint() const { return checkpoints_.get_latest(); }
  [[nodiscard]] const Checkpoint& get_verified() const { return verified_; }

 private:
  [[nodiscard]] std::optional<ReplicaHalt> check_entry(const TickEntry& entry);

  LogicState state_;
  SnapshotWriter writer_{state_};
  CheckpointHistory checkpoints_;
  Checkpoint verified_;
  std::optional<Tick> dispute_tick_;
  std::optional<LoadLimits> limits_;
  std::optional<ReplicaHalt> halt_;
  std::optional<Bytes> migrated_entry_;
};

}  // namespace twinrender
