#pragma once

#include "logic/backup/snapshot_writer.h"
#include "logic/peer_envelope.h"
#include "logic/replica_status.h"
#include "logic/verification/dispute_tracker.h"

namespace twinrender {

/// A node's copy of the world. It applies an entry only under the entry's rules and format, checks the log's state
/// hashes, and halts for good at the first failure of either.
class Replica {
 public:
  /// See ReplicaReport for replica_id, which must differ between the starts of a node.
  explicit Replica(const Game& game, std::uint32_t replica_id = 0, ApplySettings apply_settings = {})
      : replica_id_(replica_id), state_(game.get_profile(), game.get_logic()) {
    state_.set_apply_settings(std::move(apply_settings));
  }

  void apply_recovery(ClusterId predecessor_id, ClusterId abandoned_id) {
    state_.apply_recovery(predecessor_id);
    state_.add_ancestor(abandoned_id);
  }
  void set_cluster_id(ClusterId cluster_id) { state_.set_cluster_id(cluster_id); }

  /// See LogicState::prepare_entry().
  void prepare_entry(ByteView encoding) {
    if (!halt_) {
      state_.prepare_entry(encoding);
    }
  }
  /// Takes an entry of any released version. Returns null once the replica has halted. The result is valid until the
  /// next call, and for as long as encoding.
  [[nodiscard]] const TickEvents* apply_entry(ByteView encoding);
  /// See ReplicatedStateMachine.
  [[nodiscard]] bool can_start_snapshot() const { return writer_.can_start_log_snapshot(); }
  bool append_snapshot_part(Bytes& output) { return !halt_ && writer_.append_log_snapshot_part(output); }
  [[nodiscard]] bool is_snapshot_verified() const { return writer_.is_log_snapshot_verified(); }
  void restore_snapshot(ByteView snapshot);
  /// See SnapshotWriter.
  void record_confirmation(Tick confirmed_tick, Tick rejected_tick) {
    writer_.record_confirmation(confirmed_tick, rejected_tick);
  }

  /// See LogicState::try_migration(). The reports name newer rules only while the last trial has passed.
  [[nodiscard]] bool try_migration();
  [[nodiscard]] bool has_migration_failed() const { return has_migration_passed_ == false; }
  [[nodiscard]] bool needs_first_trial() const { return has_newer_rules() && !has_migration_passed_.has_value(); }

  [[nodiscard]] ReplicaReport get_report() const;
  void compare_with_peer(const ReplicaReport& report);
  /// See ReplicaStatus::is_disputed.
  [[nodiscard]] bool is_disputed() const { return !halt_ && disputes_.is_undecided(state_.get_tick()); }
  [[nodiscard]] Tick get_corrected_tick() const { return disputes_.get_corrected_tick(); }

  void request_backup() { writer_.request_backup(); }
  [[nodiscard]] std::optional<Backup> take_backup() { return writer_.take_backup(); }

  [[nodiscard]] const LogicState& get_state() const { return state_; }
  [[nodiscard]] Checkpoint get_applied_state() const { return {state_.get_tick(), state_.get_hash()}; }
  /// Returns those of the last applied entry, if there is one.
  [[nodiscard]] const std::optional<LoadLimits>& get_limits() const { return limits_; }
  [[nodiscard]] const std::optional<ReplicaHalt>& get_halt() const { return halt_; }
  [[nodiscard]] const Checkpoint& get_verified() const { return verified_; }

 private:
  [[nodiscard]] bool has_newer_rules() const {
    return state_.get_rules_version() != 0 && state_.get_rules_version() < state_.get_rules_version_max();
  }
  /// Halts if this build lacks version.
  void check_format(FormatVersion version);
  [[nodiscard]] std::optional<ReplicaHalt> check_entry(const TickEntry& entry);

  std::uint32_t replica_id_;
  LogicState state_;
  SnapshotWriter writer_{state_};
  CheckpointHistory checkpoints_;
  Checkpoint verified_;
  DisputeTracker disputes_;
  std::optional<LoadLimits> limits_;
  std::optional<ReplicaHalt> halt_;
  Bytes migrated_commands_;
  std::optional<bool> has_migration_passed_;
};

}  // namespace twinrender
