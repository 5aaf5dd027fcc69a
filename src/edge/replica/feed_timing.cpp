#include "edge/replica/feed_timing.h"

#include <absl/container/inlined_vector.h>

namespace twinrender {
namespace {

constexpr Duration clock_source_timeout = 1s;
/// A node that trails another by more than this may be cut off from the leader, so its clock may drift.
constexpr TickCount clock_source_lag_max = count_ticks(2 * clock_source_timeout);
/// The path delays between the leader and the edge.
constexpr Duration clock_lag_max = 250ms;
constexpr Duration lateness_max = 40ms;
/// A typical delay above the path delay plus this is itself lateness, so a slow node does not become the norm.
constexpr Duration commit_delay_max = 30ms;
/// The median is computed again after this many arrivals.
constexpr std::size_t median_interval = 8;

struct ClockSource {
  TickClockReading reading;
  Tick applied_tick = 0;
  Duration path_delay{};
};

}  // namespace

void FeedTiming::update_clock(TimePoint now, std::span<const std::optional<FeedConnection>> connections,
                              Tick published_tick) {
  absl::InlinedVector<ClockSource, 8> sources;
  for (const std::optional<FeedConnection>& connection : connections) {
    if (!connection || now - connection->get_receive_time() > clock_source_timeout) {
      continue;
    }
    const TickClockReading reading = connection->read_clock(now, clock_.get_epoch());
    // A clock behind a committed tick is that of a restored log, which the leader is about to advance.
    if (reading.epoch >= std::max<std::uint64_t>(clock_.get_epoch(), 1) &&
        reading.tick_time + clock_lag_max >= get_tick_duration(static_cast<std::int64_t>(published_tick))) {
      sources.push_back({reading, connection->get_applied_tick(), connection->get_path_delay()});
    }
  }
  if (sources.empty()) {
    return;
  }
  const ClockSource& newest = *std::ranges::max_element(
      sources, {}, [](const ClockSource& source) { return std::pair(source.reading.epoch, source.applied_tick); });
  TickClockReading reading = newest.reading;
  Duration path_delay = newest.path_delay;
  for (const ClockSource& source : sources) {
    if (source.reading.epoch == reading.epoch && source.applied_tick + clock_source_lag_max >= newest.applied_tick) {
      // A node's clock is late by its delay from the leader, so the most advanced one is the most accurate. Only the
      // least path delay is credited, since a longer round trip may be a queue on the uplink.
      reading.tick_time = std::max(reading.tick_time, source.reading.tick_time);
      path_delay = std::min(path_delay, source.path_delay);
    }
  }
  clock_ = {};
  clock_.add_reading(now, reading, path_delay);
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
