#include "logic/backup/snapshot_writer.h"

namespace twinrender {

bool SnapshotWriter::append_log_snapshot_part(Bytes& output, Tick verified_tick) {
  if (!log_snapshot_tick_) {
    check_invariant(can_start_log_snapshot(), "a snapshot cannot start at tick={}, during a backup", state_.get_tick());
    log_snapshot_tick_ = state_.get_tick();
    target_ = Target::log;
  }
  if (target_ == Target::log) {
    target_ = state_.append_snapshot_part(output) ? Target::none : Target::log;
    // The next entry finds the state free, so that back-to-back snapshots do not starve a backup.
    return false;
  }
  if (verified_tick < *log_snapshot_tick_) {
    return false;
  }
  log_snapshot_tick_.reset();
  return true;
}

void SnapshotWriter::abandon_snapshots() {
  is_backup_requested_ = is_backup_requested_ || backup_;
  backup_.reset();
  log_snapshot_tick_.reset();
  target_ = Target::none;
}

void SnapshotWriter::advance_backup() {
  if (is_backup_requested_ && target_ == Target::none) {
    is_backup_requested_ = false;
    backup_ = state_.create_backup_header();
    target_ = Target::backup;
  }
  if (target_ == Target::backup) {
    part_.clear();
    target_ = state_.append_snapshot_part(part_, true) ? Target::none : Target::backup;
    backup_.value().snapshot.append_bytes(part_);
  }
}

std::optional<Backup> SnapshotWriter::take_backup(Tick verified_tick) {
  const bool is_complete =
      backup_ && !is_backup_requested_ && target_ != Target::backup && backup_->tick <= verified_tick;
  return is_complete ? std::exchange(backup_, std::nullopt) : std::nullopt;
}

}  // namespace twinrender
