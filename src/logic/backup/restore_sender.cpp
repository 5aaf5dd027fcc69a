#include "logic/backup/restore_sender.h"

namespace twinrender {
namespace {

/// Half of the least entry size limit, so that handovers and inputs continue.
constexpr std::size_t part_size_min = 32U << 10U;
/// A node loads it in about 2 ms.
constexpr std::size_t part_size_max = 512U << 10U;
/// A restore that takes only seconds has no need for larger parts.
constexpr std::size_t part_count_min = 512;
constexpr TickCount retry_tick_count = 12;
/// The edges of a node with this lag do not find its ticks late yet.
constexpr TickCount feed_lag_max = 3;

/// Compares only the checksums, since a pass over all bytes would outlast the election timeout.
bool is_prefix(const ByteRope& prefix, const ByteRope& file) {
  return prefix.size() <= file.size() &&
         prefix.copy_bytes(0, backup_prefix_size) == file.copy_bytes(0, std::min(prefix.size(), backup_prefix_size));
}

}  // namespace

RestoreSender::RestoreSender(const LogicState& state, RestoreRequest request, Tick backup_tick)
    : state_(state),
      request_(std::move(request)),
      backup_tick_(backup_tick),
      restore_count_(state.get_restore_buffer().restore_count),
      has_foreign_parts_(!is_prefix(state.get_restore_buffer().data, request_.backup_file)),
      part_size_(part_size_min) {}

void RestoreSender::adapt_part_size(Duration commit_latency, TickCount feed_lag) {
  commit_latency_min_ = std::min(commit_latency_min_, std::max<Duration>(commit_latency, tick_period));
  const bool is_timely = commit_latency < commit_latency_min_ + tick_period / 2 && feed_lag <= feed_lag_max;
  part_size_ = std::clamp(is_timely ? part_size_ + part_size_ / 8 : part_size_ - part_size_ / 4, part_size_min,
                          std::clamp(request_.backup_file.size() / part_count_min, part_size_min, part_size_max));
}

std::optional<Command> RestoreSender::take_command(TimePoint now, TickCount feed_lag) {
  const RestoreBuffer& buffer = state_.get_restore_buffer();
  has_foreign_parts_ = has_foreign_parts_ && !buffer.data.empty();
  const std::size_t offset = !has_foreign_parts_ && buffer.restore_id == request_.restore_id ? buffer.data.size() : 0;
  if (std::exchange(committed_size_, offset) == offset && state_.get_tick() < retry_tick_) {
    return std::nullopt;
  }
  retry_tick_ = state_.get_tick() + retry_tick_count;
  if (const std::optional<TimePoint> previous_time = std::exchange(send_time_, now)) {
    adapt_part_size(now - *previous_time, feed_lag);
  }
  RestoreStep step = RestoreStep::append;
  if (request_.backup_file.size() <= offset + part_size_) {
    // The game must not see time run backwards, as it would in a new cluster.
    if (state_.get_tick() < backup_tick_) {
      return AdvanceClockCommand{.tick = backup_tick_};
    }
    step = request_.should_retain_world ? RestoreStep::replace_and_retain : RestoreStep::replace;
  }
  return RestorePartCommand{request_.restore_id, restore_count_, offset, step,
                            request_.backup_file.copy_bytes(offset, part_size_)};
}

}  // namespace twinrender
