#include "protocol/gap_history.h"

#include <functional>

namespace twinrender {
namespace {

constexpr Duration gap_lifetime = 60s;
/// The cause of the gaps has ended after this many of their mean intervals without one, and at least clean_interval.
constexpr int quiet_interval_count = 8;
/// Fewer gaps have no typical length or interval.
constexpr std::size_t sample_count_min = 4;

}  // namespace

void GapHistory::record_gap(TimePoint now, const Gap& gap) {
  update_forecast(now);
  gaps_.push_back({gap, now});
  forecast_ = compute_forecast();
  expiry_time_ = get_expiry_time();
}

const GapForecast& GapHistory::update_forecast(TimePoint now) {
  if (now < expiry_time_) {
    return forecast_;
  }
  for (; now >= expiry_time_; expiry_time_ = get_expiry_time()) {
    const bool has_cause_ended = expiry_time_ < gaps_.front().time + gap_lifetime;
    gaps_.erase(gaps_.begin(), has_cause_ended ? gaps_.end() : gaps_.begin() + 1);
  }
  return forecast_ = compute_forecast();
}

TimePoint GapHistory::get_expiry_time() const {
  if (gaps_.size() < 2) {
    return gaps_.empty() ? never : gaps_.front().time + gap_lifetime;
  }
  // The start and the end of one event are two gaps, so a few gaps are remembered for fewer of their intervals.
  const Duration time_per_gap = (gaps_.back().time - gaps_.front().time) / std::ssize(gaps_);
  return std::min(gaps_.front().time + gap_lifetime,
                  gaps_.back().time + std::max(quiet_interval_count * time_per_gap, clean_interval));
}

bool GapHistory::is_random_process() const {
  // Two fifths of a Poisson process's intervals are below half of their mean, and none of a periodic one's.
  const Duration mean_interval = (gaps_.back().time - gaps_.front().time) / (std::ssize(gaps_) - 1);
  int short_interval_count = 0;
  for (std::size_t index = 1; index < gaps_.size(); ++index) {
    short_interval_count += gaps_[index].time - gaps_[index - 1].time < mean_interval / 2 ? 1 : 0;
  }
  return gaps_.size() > sample_count_min && mean_interval < clean_interval / 2 && short_interval_count >= 2;
}

GapForecast GapHistory::compute_forecast() const {
  if (gaps_.size() < 2) {
    return {};
  }
  std::vector<Gap> sorted(gaps_.begin(), gaps_.end());
  std::ranges::sort(sorted, std::greater{}, &Gap::length);
  std::erase_if(sorted, [](const Gap& gap) { return gap.is_edge_pause; });
  const std::size_t typical_index = std::max(gaps_.size() / 2, sample_count_min - 1);
  return {typical_index < sorted.size() ? sorted[typical_index].length : Duration{}, is_random_process()};
}

}  // namespace twinrender
