#include "edge/replica/feed_timing.h"

namespace twinrender {
namespace {

constexpr Duration clock_source_timeout = 1s;
/// The path delays between the leader and the edge.
constexpr Duration clock_lag_max = 250ms;
constexpr Duration lateness_max = 40ms;
/// A typical delay above the path delay plus this is itself lateness, so a slow node does not become the norm.
constexpr Duration commit_delay_max = 30ms;
/// The median is computed again after this many arrivals.
constexpr std::size_t median_interval = 8;

}  // namespace

void FeedTiming::update_clock(TimePoint now, std::span<const std::optional<FeedConnection>> connections,
                              Tick published_tick) {
  TickClockReading best_reading{.epoch = std::max<std::uint64_t>(clock_.get_epoch(), 1)};
  Duration best_path_delay = Duration::max();
  for (const std::optional<FeedConnection>& connection : connections) {
    if (!connection || now - connection->get_receive_time() > clock_source_timeout) {
      continue;
    }
    const TickClockReading reading = connection->read_clock(now, clock_.get_epoch());
    // A clock behind a committed tick is that of a restored log, which the leader is about to advance.
    if (reading.tick_time + clock_lag_max < get_tick_duration(static_cast<std::int64_t>(published_tick))) {
      continue;
    }
    if (reading.epoch > best_reading.epoch ||
        (reading.epoch == best_reading.epoch && connection->get_path_delay() < best_path_delay)) {
      best_reading = reading;
      best_path_delay = connection->get_path_delay();
    }
  }
  if (best_path_delay != Duration::max()) {
    clock_ = {};
    clock_.add_reading(now, best_reading, best_path_delay);
  }
}

void FeedTiming::record_arrival(TimePoint now, Tick tick) {
  if (clock_.get_epoch() == 0) {
    return;
  }
  delays_[arrival_count_++ % delay_sample_count] = std::max(now - clock_.get_seal_time(tick), Duration{});
  if (arrival_count_ < median_interval || arrival_count_ % median_interval == 0) {
    auto delays = delays_;
    const std::span samples(delays.data(), std::min(arrival_count_, delay_sample_count));
    const auto median = samples.begin() + (samples.size() - 1) / 2;
    std::ranges::nth_element(samples, median);
    typical_delay_ = *median;
  }
}

bool FeedTiming::is_late(TimePoint now, Tick tick, Duration path_delay) const {
  const Duration expected_delay = std::clamp(typical_delay_, path_delay, path_delay + commit_delay_max);
  return clock_.get_epoch() != 0 && now - clock_.get_seal_time(tick + 1) > expected_delay + lateness_max;
}

}  // namespace twinrender
