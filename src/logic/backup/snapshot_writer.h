#pragma once

#include "logic/state/logic_state.h"

namespace twinrender {

/// Serializes a LogicState in parts, for the log's snapshots and for backups. Neither is complete until the log has
/// verified its state, so a diverged state is never stored or copied.
class SnapshotWriter {
 public:
  explicit SnapshotWriter(LogicState& state) : state_(state) {}

  /// See ReplicatedStateMachine.
  [[nodiscard]] bool can_start_log_snapshot() const { return target_ != Target::backup; }
  bool append_log_snapshot_part(Bytes& output, Tick verified_tick);
  /// Call it when the state is replaced by a snapshot. A requested backup starts again.
  void abandon_snapshots();

  /// Requests a backup of a state after the next entry, and discards an earlier one.
  void request_backup() { is_backup_requested_ = true; }
  /// Call it after each entry.
  void advance_backup();
  /// The result lacks its cluster_id.
  [[nodiscard]] std::optional<Backup> take_backup(Tick verified_tick);

 private:
  /// The state serializes one snapshot at a time.
  enum class Target : std::uint8_t { none, log, backup };

  LogicState& state_;
  Target target_ = Target::none;
  std::optional<Tick> log_snapshot_tick_;
  bool is_backup_requested_ = false;
  std::optional<Backup> backup_;
  Bytes part_;  ///< A buffer of advance_backup().
};

}  // namespace twinrender
