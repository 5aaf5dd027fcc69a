#include "client/playout/gap_history.h"

#include <functional>

namespace twinrender {
namespace {

constexpr Duration gap_lifetime = 60s;
constexpr std::size_t gap_count_max = 128;
/// The cause of the gaps has ended after this many of their mean intervals without one, and at least quiet_time_min.
constexpr int quiet_interval_count = 8;
constexpr Duration quiet_time_min = 10s;
/// The number of longest gaps to which the tail is fitted.
constexpr std::size_t tail_gap_count = 10;
/// The recurring length may be exceeded once in this time, and by one gap in eight.
constexpr Duration exceedance_interval = 15s;
constexpr std::size_t gap_count_per_exceedance = 8;
/// Gaps of one length differ by jitter and by their phase against the ticks, which looks like a tail of about this
/// scale.
constexpr Duration phase_scale = tick_period / 2;
/// Ten gaps underestimate the scale of random bursts by half in one session of ten, and those sessions would miss most
/// of the refreshes. The estimate therefore starts from this many gaps of the scale of a radio's retransmissions.
constexpr int prior_gap_count = 3;
constexpr Duration prior_scale = 25ms;
constexpr std::size_t random_gap_count_min = 5;
constexpr Duration rare_gap_interval = 15min;
constexpr Duration extreme_gap_interval = 4h;

}  // namespace

void GapHistory::record_gap(TimePoint now, Duration length, bool has_loss_bursts, bool is_edge_pause) {
  update_forecast(now);
  has_loss_bursts_ = has_loss_bursts;
  if (gaps_.size() == gap_count_max) {
    gaps_.erase(gaps_.begin());
  }
  gaps_.push_back({now, length, is_edge_pause});
  forecast_ = compute_forecast();
  expiry_time_ = get_expiry_time();
}

const GapForecast& GapHistory::update_forecast(TimePoint now) {
  while (now >= expiry_time_) {
    const bool has_cause_ended = expiry_time_ < gaps_.front().time + gap_lifetime;
    gaps_.erase(gaps_.begin(), has_cause_ended ? gaps_.end() : gaps_.begin() + 1);
    forecast_ = compute_forecast();
    expiry_time_ = get_expiry_time();
  }
  return forecast_;
}

TimePoint GapHistory::get_expiry_time() const {
  if (gaps_.size() < 2) {
    return gaps_.empty() ? never : gaps_.front().time + gap_lifetime;
  }
  const Duration mean_interval = (gaps_.back().time - gaps_.front().time) / std::ssize(gaps_);
  return std::min(gaps_.front().time + gap_lifetime,
                  gaps_.back().time + std::max(quiet_interval_count * mean_interval, quiet_time_min));
}

bool GapHistory::is_random_process() const {
  // Two fifths of a Poisson process's intervals are below half of their mean, and none of a periodic one's.
  const Duration mean_interval = (gaps_.back().time - gaps_.front().time) / (std::ssize(gaps_) - 1);
  int short_interval_count = 0;
  for (std::size_t index = 1; index < gaps_.size(); ++index) {
    short_interval_count += gaps_[index].time - gaps_[index - 1].time < mean_interval / 2 ? 1 : 0;
  }
  return gaps_.size() >= random_gap_count_min && mean_interval < quiet_time_min / 2 && short_interval_count >= 2;
}

Duration GapHistory::compute_typical_length() const {
  std::vector<Duration> lengths(gaps_.size());
  std::ranges::transform(gaps_, lengths.begin(),
                         [](const Gap& gap) { return gap.is_edge_pause ? Duration{} : gap.length; });
  std::ranges::sort(lengths, std::greater{});
  return lengths.size() > 3 ? lengths[std::max<std::size_t>(lengths.size() / 2, 3)] : Duration{};
}

GapForecast GapHistory::compute_forecast() const {
  if (gaps_.size() < 2) {
    return {};
  }
  std::vector<Gap> tail(std::min(gaps_.size(), tail_gap_count));
  std::ranges::partial_sort_copy(gaps_, tail, std::greater{}, &Gap::length, &Gap::length);
  const Duration second_length = tail[1].length;
  const Duration threshold = tail.back().length;
  Duration excess_sum{};
  for (const Gap& gap : tail) {
    excess_sum += std::min(gap.length, second_length) - threshold;
  }
  // The divisor is that of a full tail, so that a few gaps of different causes are not extrapolated far.
  constexpr int fitted_count = tail_gap_count - 2;
  const bool is_unbounded = has_loss_bursts_ && is_random_process();
  const double scale_s =
      to_seconds(is_unbounded ? (excess_sum + prior_gap_count * prior_scale) / (fitted_count + prior_gap_count)
                              : std::max(excess_sum / fitted_count - phase_scale, Duration{}));
  const Duration observed_time = std::max(gaps_.back().time - gaps_.front().time, quiet_time_min);
  const double tail_gaps_per_s = static_cast<double>(tail.size()) / to_seconds(observed_time);
  const auto extrapolate_length = [&](Duration interval) {
    return threshold + from_seconds(scale_s * std::log(tail_gaps_per_s * to_seconds(interval)));
  };
  const std::size_t exceedance_count =
      std::min(static_cast<std::size_t>(observed_time / exceedance_interval), gaps_.size() / gap_count_per_exceedance);
  // The lead that two gaps have earned shifts the requests against the next ones, which then look up to a tick longer.
  const bool is_longest_recurring = gaps_.size() > 2 && tail[0].length <= second_length + tick_period + phase_scale;
  const Duration recurring_length = tail[std::max<std::size_t>(exceedance_count, is_longest_recurring ? 0 : 1)].length;
  return {recurring_length, compute_typical_length(), std::max(recurring_length, extrapolate_length(rare_gap_interval)),
          std::max(second_length, extrapolate_length(extreme_gap_interval)), is_unbounded};
}

}  // namespace twinrender
