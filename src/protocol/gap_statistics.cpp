#include "protocol/gap_statistics.h"

#include <limits>
#include <numeric>

namespace twinrender {
namespace {

/// One gap, episode or second in fixed point.
constexpr std::uint64_t unit = 1U << 16U;
constexpr Duration threshold_step = 4ms;
/// Gaps stand out from a baseline only beyond this multiple of its rate.
constexpr std::uint64_t baseline_factor = 3;
/// Exposure is sampled, so a small one may have been missed altogether.
constexpr std::uint64_t exposure_error_s = 2 * exposure_interval.count();
/// Outside the peak, so that a single stray gap beside a one-off event is no recurrence.
constexpr std::uint64_t recurring_gap_count_min = 2;
/// One in this many gaps may exceed the respective quantile of a GapProfile.
constexpr std::array<std::uint64_t, 3> quantile_divisors{2, 10, 200};

std::uint64_t round_count(std::uint64_t count) {
  return (count + unit / 2) / unit;
}

/// Rounds the decrement up, so that value reaches 0.
void apply_decay(std::uint64_t& value, unsigned shift) {
  value -= (value + (1U << shift) - 1) >> shift;
}

}  // namespace

void GapStatistics::add_exposure(std::uint64_t exposure_s) {
  exposure_ += exposure_s * unit;
}

void GapStatistics::add_gap(std::uint8_t gap_ms) {
  static_assert(learned_gap_min + threshold_count * threshold_step == learned_gap_max);
  const std::chrono::milliseconds gap(gap_ms);
  if (!encode_gap(gap)) {
    return;
  }
  // Threshold i holds the gaps that a profile with the value of threshold i - 1 would not cover.
  const std::size_t count = std::max<std::int64_t>(1, (gap - learned_gap_min + threshold_step - 1ns) / threshold_step);
  thresholds_.resize(std::max(thresholds_.size(), count));
  for (std::size_t index = 0; index < count; ++index) {
    std::uint16_t& current_count = thresholds_[index].recent_counts.front();
    current_count += current_count < std::numeric_limits<std::uint16_t>::max() ? 1 : 0;
  }
}

void GapStatistics::add_sample(const GapSample& sample) {
  add_exposure(sample.exposure_s);
  for (const std::uint8_t gap_ms : sample.gaps_ms) {
    add_gap(gap_ms);
  }
}

void GapStatistics::finish_second() {
  apply_decay(exposure_, test_.decay_shift);
  for (Threshold& threshold : thresholds_) {
    apply_decay(threshold.gap_count, test_.decay_shift);
    apply_decay(threshold.peak_count, test_.decay_shift);
    apply_decay(threshold.episode_count, test_.decay_shift);
    auto& recent_counts = threshold.recent_counts;
    threshold.gap_count += recent_counts.front() * unit;
    threshold.peak_count =
        std::max(threshold.peak_count, std::reduce(recent_counts.begin(), recent_counts.end(), 0U) * unit);
    if (threshold.remaining_episode_s > 0) {
      --threshold.remaining_episode_s;
    } else if (recent_counts.front() > 0) {
      threshold.episode_count += unit;
      threshold.remaining_episode_s = episode_second_count - 1;
    }
    std::shift_right(recent_counts.begin(), recent_counts.end(), 1);
    recent_counts.front() = 0;
  }
  std::erase_if(thresholds_, [](const Threshold& threshold) { return threshold.gap_count == 0; });
}

std::uint64_t GapStatistics::count_explained_gaps(const GapStatistics& baseline, std::uint64_t baseline_count) const {
  const std::uint64_t baseline_rate = baseline_count / std::max<std::uint64_t>(1, round_count(baseline.exposure_));
  return baseline_factor * baseline_rate * (round_count(exposure_) + exposure_error_s);
}

/// The result is in fixed point. It leaves out the peak, so a one-off event adds nothing, however many players saw it.
std::uint64_t GapStatistics::count_recurring_gaps(std::size_t index, const GapStatistics* baseline) const {
  const Threshold& threshold = thresholds_[index];
  if (round_count(threshold.episode_count) < test_.episode_count_min) {
    return 0;
  }
  std::uint64_t explained_count = threshold.peak_count;
  if (baseline != nullptr && index < baseline->thresholds_.size()) {
    explained_count += count_explained_gaps(*baseline, baseline->thresholds_[index].gap_count);
  }
  return threshold.gap_count - std::min(threshold.gap_count, explained_count);
}

GapProfile GapStatistics::get_profile(const GapStatistics* baseline) const {
  GapCounts counts{};
  for (std::size_t index = 0; index < std::min(threshold_count, thresholds_.size()); ++index) {
    counts[index] = count_recurring_gaps(index, baseline);
  }
  return create_profile(counts);
}

GapProfile GapStatistics::get_suspected_profile(const GapStatistics& baseline) const {
  const auto count_gaps = [](const std::vector<Threshold>& thresholds, std::size_t index) {
    return index < thresholds.size() ? thresholds[index].gap_count + thresholds[index].recent_counts.front() * unit : 0;
  };
  GapCounts counts{};
  for (std::size_t index = 0; index < threshold_count; ++index) {
    const std::uint64_t count = count_gaps(thresholds_, index);
    counts[index] = count - std::min(count, count_explained_gaps(baseline, count_gaps(baseline.thresholds_, index)));
  }
  return create_profile(counts);
}

GapProfile GapStatistics::create_profile(const GapCounts& counts) const {
  const std::uint64_t total_count = std::ranges::max(counts);
  GapProfile profile;
  if (round_count(total_count) < recurring_gap_count_min || total_count * test_.exposure_per_gap_max_s < exposure_) {
    return profile;
  }
  for (std::size_t index = 0; index < threshold_count; ++index) {
    for (std::size_t quantile = 0; quantile < quantile_divisors.size(); ++quantile) {
      if (round_count(counts[index]) > 0 && counts[index] * quantile_divisors[quantile] >= total_count) {
        profile.quantiles_ms[quantile] =
            static_cast<std::uint8_t>((learned_gap_min + (index + 1) * threshold_step) / 1ms);
      }
    }
  }
  return profile;
}

std::uint64_t GapStatistics::get_gap_count() const {
  return thresholds_.empty() ? 0
                             : round_count(thresholds_.front().gap_count) + thresholds_.front().recent_counts.front();
}

}  // namespace twinrender
