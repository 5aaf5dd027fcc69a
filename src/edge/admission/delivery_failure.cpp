#include "edge/admission/delivery_failure.h"

namespace twinrender {
namespace {

bool is_significant(std::uint64_t failed_count, std::uint64_t total_count) {
  return static_cast<double>(failed_count) > failed_ratio_min * static_cast<double>(total_count);
}

double divide_counts(std::uint64_t lost_count, std::uint64_t total_count) {
  return static_cast<double>(lost_count) / static_cast<double>(std::max({lost_count, total_count, std::uint64_t{1}}));
}

}  // namespace

std::optional<SlowCause> find_delivery_failure(const LoadSample& sample) {
  const HostSample& host = sample.host;
  const WorkTotals& work = sample.work;
  // The frames of one tick may wait for a link that still has spare time.
  const bool is_link_saturated =
      work.link_wait_time > sample.interval / 2 && is_significant(work.missed_tick_count, work.tick_count);
  if (is_link_saturated || is_significant(host.overflow_byte_count, work.sent_byte_count)) {
    return SlowCause::egress;
  }
  if (is_significant(work.missed_tick_count, work.tick_count)) {
    return SlowCause::late_frames;
  }
  if (is_significant(host.receive_drop_count, work.tick_count)) {
    return SlowCause::receive_drops;
  }
  return std::nullopt;
}

double compute_loss_ratio(const LoadSample& sample) {
  const WorkTotals& work = sample.work;
  return std::max(divide_counts(work.missed_tick_count, work.missed_tick_count + work.tick_count),
                  divide_counts(sample.host.overflow_byte_count, work.sent_byte_count));
}

}  // namespace twinrender
