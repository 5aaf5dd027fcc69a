#pragma once

#include "logic/verification/checkpoint_history.h"

namespace twinrender {

/// Serializes a LogicState in parts, for the log's snapshots and for backups. A divergence can be transient, so a
/// later checkpoint in the log does not verify either: its own state must be that checkpoint, or be confirmed like the
/// feed's. A diverged state is thus never stored or copied.
class SnapshotWriter {
 public:
  explicit SnapshotWriter(LogicState& state) : state_(state) {}

  /// See ReplicatedStateMachine.
  [[nodiscard]] bool can_start_log_snapshot() const { return target_ != Target::backup && is_state_verifiable(); }
  bool append_log_snapshot_part(Bytes& output);
  [[nodiscard]] bool is_log_snapshot_verified() const { return log_verification_.has_passed(); }
  /// Call it when the state is replaced by a snapshot. A requested backup starts again.
  void abandon_snapshots();
  /// Call it for each checkpoint in the log whose hash this state has computed too.
  void record_verified_checkpoint(Tick tick);
  /// Call it whenever the results of StateConfirmation may have changed.
  void record_confirmation(Tick confirmed_tick, Tick rejected_tick);

  /// Requests a backup of a state after the next entry, and discards an earlier one.
  void request_backup() { is_backup_requested_ = true; }
  /// Call it after each entry.
  void advance_backup();
  /// The result lacks its cluster_id.
  [[nodiscard]] std::optional<Backup> take_backup();

 private:
  /// The state serializes one snapshot at a time.
  enum class Target : std::uint8_t { none, log, backup };

  /// Of the state at tick.
  struct Verification {
    Tick tick = 0;
    Tick checkpoint_tick = 0;          ///< The log's first from tick on, or 0.
    std::optional<bool> is_confirmed;  ///< Absent until tick or a later one is confirmed.

    [[nodiscard]] bool has_ended() const { return checkpoint_tick != 0; }
    [[nodiscard]] bool has_passed() const { return has_ended() && (checkpoint_tick == tick || is_confirmed == true); }
  };

  /// A node that replays its log or is outvoted confirms no state, so it must start at a checkpoint.
  [[nodiscard]] bool is_state_verifiable() const;
  /// Appends one entry's share of the snapshot for target_. Returns true after the last part.
  [[nodiscard]] bool append_parts(Bytes& output);
  void start_verification(Verification& verification);

  LogicState& state_;
  Target target_ = Target::none;
  bool has_log_snapshot_ = false;
  Verification log_verification_;
  bool is_backup_requested_ = false;
  std::optional<Backup> backup_;
  Verification backup_verification_;
  Tick confirmed_tick_ = 0;
  Tick rejected_tick_ = 0;
  Bytes part_;  ///< A buffer of advance_backup().
};

}  // namespace twinrender
