#include "logic/load_controller.h"

#include <algorithm>
#include <cmath>

namespace twinrender {
namespace {

/// At a seal, commit_delay is close to a multiple of the tick period. Three uncommitted entries mean congestion.
constexpr Duration congested_commit_delay = 5 * tick_period / 2;
constexpr Duration timely_commit_delay = 3 * tick_period / 2;
constexpr Duration timely_seal_delay = tick_period / 4;
/// Factors per tick.
constexpr double size_decrease = 0.92;
constexpr double size_increase = 1.02;
constexpr double slow_size_increase = 1.002;

/// Deferral starts when this many full entries are queued.
constexpr double queued_entry_count_max = 4;
/// It then aims at this many, and corrects a difference over this many ticks.
constexpr double queued_entry_count_target = 1.5;
constexpr double correction_tick_count = 8;
constexpr double offered_ratio_min = 1.0 / 16;
constexpr double offered_ratio_max = 2;

}  // namespace

LoadController::LoadController(std::size_t size_limit_min, const LoadLimits& limits)
    : size_limit_min_(static_cast<double>(size_limit_min)),
      size_limit_(std::max<double>(limits.entry_size, size_limit_min_)),
      admitted_share_(1 - limits.deferred_share / deferred_share_scale) {}

void LoadController::add_sample(const LoadSample& sample) {
  update_size_limit(sample);
  update_admitted_share(sample);
}

LoadLimits LoadController::get_limits() const {
  return {static_cast<std::uint32_t>(size_limit_),
          static_cast<DeferredShare>((1 - admitted_share_) * deferred_share_scale)};
}

void LoadController::update_size_limit(const LoadSample& sample) {
  if (sample.commit_delay > congested_commit_delay || sample.seal_delay >= tick_period) {
    size_limit_ *= size_decrease;
  } else if (sample.seal_delay<timely_seal_delay&& static_cast<double>(sample.queued_size)> size_limit_ / 2) {
    // The limit stays within twice the size that has been seen to commit, so a burst cannot stall the tier.
    size_limit_ *= sample.commit_delay < timely_commit_delay ? size_increase : slow_size_increase;
  }
  size_limit_ = std::clamp<double>(size_limit_, size_limit_min_, entry_input_size_max);
}

void LoadController::update_admitted_share(const LoadSample& sample) {
  const double queued_entry_count = static_cast<double>(sample.queued_size) / size_limit_;
  if (admitted_share_ == 1 && queued_entry_count < queued_entry_count_max) {
    return;
  }
  const double target_size =
      size_limit_ * (1 + (queued_entry_count_target - queued_entry_count) / correction_tick_count);
  const double ratio =
      std::clamp(target_size / static_cast<double>(sample.offered_size + 1), offered_ratio_min, offered_ratio_max);
  // A change takes about four ticks to return from the edges, so each tick applies a quarter of it.
  admitted_share_ = std::clamp(admitted_share_ * std::sqrt(std::sqrt(ratio)), 1 / deferred_share_scale, 1.0);
}

}  // namespace twinrender
