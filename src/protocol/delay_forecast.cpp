#include "protocol/delay_forecast.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "protocol/gap_history.h"

namespace twinrender {
namespace {

/// The jitter of the reference link and an edge's poll interval explain a shorter delay.
constexpr Duration length_min = 10ms;
/// A delay that exceeds the playout delay of a clean link counts if it recurs within this time.
constexpr Duration freezing_length = 26ms;
constexpr Duration memory_time_max = 60s;
/// The tail of a clean link's delays: each step of this length halves their rate.
constexpr Duration halving_length = 2ms;
/// Delays that follow each other more closely than this also coincide now and then, and their backlogs add up.
constexpr Duration cluster_interval = 500ms;
constexpr int cluster_size = 4;

/// Returns the longest interval at which delays of length imply one of freezing_length per memory_time_max.
Duration get_memory_time(Duration length) {
  const double step_count = to_seconds(std::min(length - freezing_length, Duration{})) / to_seconds(halving_length);
  return from_seconds(to_seconds(memory_time_max) * std::exp2(step_count));
}

}  // namespace

void DelayForecast::record_delay(TimePoint now, Duration length, Duration length_max) {
  const bool is_new = now - length >= latest_.end_time;
  if (length < length_min || (!is_new && length <= latest_.length)) {
    return;
  }
  if (is_new && latest_.length <= length_max) {
    std::erase_if(earlier_, [&](const Delay& delay) { return delay.length <= latest_.length; });
    earlier_.push_back(latest_);
  }
  latest_ = {length, now};
  if (length > length_max) {
    return;
  }
  std::erase_if(earlier_, [&](const Delay& delay) { return now - delay.end_time >= get_memory_time(delay.length); });
  const Duration predicted_length = get_length(now);
  for (const Delay& delay : earlier_ | std::views::reverse) {
    // Delays of one cause differ by their phase against the ticks, so a predicted one confirms a somewhat longer one.
    const bool is_similar = 2 * length <= 3 * std::min(delay.length, predicted_length);
    record_recurrence(now, is_similar ? length : std::min(length, delay.length), now - delay.end_time);
    if (is_similar || delay.length >= length) {
      break;
    }
  }
}

void DelayForecast::record_recurrence(TimePoint now, Duration length, Duration interval) {
  const Duration memory_time = get_memory_time(length);
  if (interval >= memory_time) {
    return;
  }
  // Short delays form a cluster only if all of it fits into their memory_time.
  const Duration interval_max = std::min(cluster_interval, memory_time / (cluster_size - 1));
  const double closeness = std::max(1 - to_seconds(interval) / to_seconds(interval_max), 0.0);
  Prediction prediction{length + from_seconds((cluster_size - 1) * closeness * to_seconds(length)), now, now};
  std::erase_if(predictions_, [&](const Prediction& other) { return other.expiry_time <= now; });
  for (const Prediction& other : predictions_) {
    if (other.length >= prediction.length) {
      prediction.start_time = std::min(prediction.start_time, other.start_time);
    }
  }
  // The cause has ended after several of its intervals without a delay, and after twice the time that it has lasted.
  const Duration quiet_time = std::min({memory_time, 10 * interval, std::max(clean_interval, 4 * interval)});
  prediction.expiry_time = now + std::clamp(2 * (now - prediction.start_time), quiet_time, memory_time_max);
  const auto covers = [](const Prediction& first, const Prediction& second) {
    return first.length >= second.length && first.expiry_time >= second.expiry_time;
  };
  if (std::ranges::none_of(predictions_, [&](const Prediction& other) { return covers(other, prediction); })) {
    std::erase_if(predictions_, [&](const Prediction& other) { return covers(prediction, other); });
    predictions_.push_back(prediction);
  }
}

Duration DelayForecast::get_length(TimePoint now) const {
  Duration length{};
  for (const Prediction& prediction : predictions_) {
    length = now < prediction.expiry_time ? std::max(length, prediction.length) : length;
  }
  return length;
}

}  // namespace twinrender
