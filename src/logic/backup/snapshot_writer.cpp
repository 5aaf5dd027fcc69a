#include "logic/backup/snapshot_writer.h"

namespace twinrender {
namespace {

/// Each table takes 48 parts however small it is. While an operator waits, an entry appends at least this many bytes.
constexpr std::size_t urgent_part_size_min = 256U << 10U;

}  // namespace

bool SnapshotWriter::append_parts(Bytes& output) {
  const bool is_backup = target_ == Target::backup;
  const std::size_t end_size = output.size() + (is_backup || is_backup_requested_ ? urgent_part_size_min : 0);
  for (std::size_t size = output.size(); !state_.append_snapshot_part(output, is_backup); size = output.size()) {
    if (output.size() == size || output.size() >= end_size) {
      return false;
    }
  }
  return true;
}

bool SnapshotWriter::append_log_snapshot_part(Bytes& output) {
  if (!has_log_snapshot_) {
    check_invariant(can_start_log_snapshot(),
                    "a snapshot cannot start at tick={}, during a backup or without a means to verify it",
                    state_.get_tick());
    has_log_snapshot_ = true;
    start_verification(log_verification_);
    target_ = Target::log;
  }
  if (target_ == Target::log) {
    target_ = append_parts(output) ? Target::none : Target::log;
    // The next entry finds the state free, so that back-to-back snapshots do not starve a backup.
    return false;
  }
  has_log_snapshot_ = !log_verification_.has_ended();
  return !has_log_snapshot_;
}

void SnapshotWriter::abandon_snapshots() {
  is_backup_requested_ = is_backup_requested_ || backup_;
  backup_.reset();
  has_log_snapshot_ = false;
  target_ = Target::none;
}

void SnapshotWriter::record_verified_checkpoint(Tick tick) {
  for (Verification* verification : {&log_verification_, &backup_verification_}) {
    if (!verification->has_ended() && tick >= verification->tick) {
      verification->checkpoint_tick = tick;
    }
  }
}

void SnapshotWriter::record_confirmation(Tick confirmed_tick, Tick rejected_tick) {
  confirmed_tick_ = confirmed_tick;
  rejected_tick_ = rejected_tick;
  for (Verification* verification : {&log_verification_, &backup_verification_}) {
    if (!verification->is_confirmed.has_value() && confirmed_tick >= verification->tick) {
      verification->is_confirmed = rejected_tick < verification->tick;
    }
  }
}

bool SnapshotWriter::is_state_verifiable() const {
  const Tick tick = state_.get_tick();
  return is_checkpoint(state_) ||
         (confirmed_tick_ + ticks_per_second >= tick && rejected_tick_ + ticks_per_second < tick);
}

void SnapshotWriter::start_verification(Verification& verification) {
  verification = {.tick = state_.get_tick()};
  record_confirmation(confirmed_tick_, rejected_tick_);
}

void SnapshotWriter::advance_backup() {
  is_backup_requested_ =
      is_backup_requested_ || (backup_ && backup_verification_.has_ended() && !backup_verification_.has_passed());
  if (is_backup_requested_ && target_ == Target::none && is_state_verifiable()) {
    is_backup_requested_ = false;
    backup_ = state_.create_backup_header();
    start_verification(backup_verification_);
    target_ = Target::backup;
  }
  if (target_ == Target::backup) {
    part_.clear();
    target_ = append_parts(part_) ? Target::none : Target::backup;
    backup_.value().snapshot.append_bytes(part_);
  }
}

std::optional<Backup> SnapshotWriter::take_backup() {
  const bool is_complete =
      backup_ && !is_backup_requested_ && target_ != Target::backup && backup_verification_.has_passed();
  return is_complete ? std::exchange(backup_, std::nullopt) : std::nullopt;
}

}  // namespace twinrender
