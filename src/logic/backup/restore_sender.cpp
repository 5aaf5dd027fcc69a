#include "logic/backup/restore_sender.h"

namespace twinrender {
namespace {

/// Half of the least entry size limit, so that handovers and inputs continue.
constexpr std::size_t part_size = 32U << 10U;
constexpr TickCount retry_tick_count = 12;

}  // namespace

void RestoreSender::start(std::uint64_t restore_id, Tick backup_tick, Bytes backup_file) {
  progress_ = {.phase = RestorePhase::running};
  restore_id_ = restore_id;
  restore_count_ = state_.get_restore_buffer().restore_count;
  backup_tick_ = backup_tick;
  backup_file_ = std::move(backup_file);
  retry_tick_ = 0;
}

std::optional<Command> RestoreSender::take_command() {
  if (progress_.phase != RestorePhase::running) {
    return std::nullopt;
  }
  const RestoreBuffer& buffer = state_.get_restore_buffer();
  if (buffer.restore_count != restore_count_) {
    progress_.tick = buffer.last_restore_id == restore_id_ ? buffer.last_restore_tick : 0;
    progress_.phase = progress_.tick != 0 ? RestorePhase::completed : RestorePhase::failed;
    backup_file_ = Bytes();
    return std::nullopt;
  }
  const std::size_t offset = buffer.restore_id == restore_id_ ? buffer.data.size() : 0;
  if (std::exchange(progress_.committed_size, offset) == offset && state_.get_tick() < retry_tick_) {
    return std::nullopt;
  }
  retry_tick_ = state_.get_tick() + retry_tick_count;
  // The game must not see time run backwards, as it would in a new cluster.
  if (state_.get_tick() < backup_tick_) {
    return AdvanceClockCommand{.tick = backup_tick_};
  }
  const std::size_t end = std::min(offset + part_size, backup_file_.size());
  return RestorePartCommand{restore_id_, restore_count_, offset,
                            end == backup_file_.size() ? RestoreStep::replace : RestoreStep::append,
                            Bytes(backup_file_.begin() + offset, backup_file_.begin() + end)};
}

}  // namespace twinrender
