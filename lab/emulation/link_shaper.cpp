#include "emulation/link_shaper.h"

namespace twinrender {
namespace {

/// A rate-limited link sends this much of its time at once.
constexpr double burst_duration_s = 0.01;
/// It compensates for a timer that was this late.
constexpr Duration timer_tolerance = 2ms;

}  // namespace

std::size_t LinkShaper::take_bytes(TimePoint now, std::size_t size_max) {
  if (bytes_per_s_ > 0) {
    size_max = std::min(size_max, static_cast<std::size_t>(bytes_per_s_ * burst_duration_s) + 1);
  }
  std::size_t total_size = 0;
  while (get_deadline() <= now && total_size < size_max) {
    const std::size_t size = std::min(batches_.front().size, size_max - total_size);
    total_size += size;
    batches_.front().size -= size;
    if (batches_.front().size == 0) {
      batches_.pop_front();
    }
  }
  if (bytes_per_s_ > 0) {
    link_idle_time_ = std::max(link_idle_time_, now - timer_tolerance) +
                      std::chrono::ceil<Duration>(std::chrono::duration<double>(total_size / bytes_per_s_));
  }
  return total_size;
}

void LinkShaper::set_rate(double kbit_per_s) {
  bytes_per_s_ = kbit_per_s * 1000 / 8;
  link_idle_time_ = distant_past;
}

TimePoint LinkShaper::get_deadline() const {
  return batches_.empty() ? never : std::max(batches_.front().release_time, link_idle_time_);
}

}  // namespace twinrender
