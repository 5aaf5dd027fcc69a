#include "logic/load_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "logic/catch_up_pacer.h"

namespace twinrender {
namespace {

/// At a seal, commit_delay is close to a multiple of the tick period. Three uncommitted entries are too many.
constexpr Duration congested_commit_delay = 5 * tick_period / 2;
constexpr Duration timely_commit_delay = 3 * tick_period / 2;
constexpr Duration timely_seal_delay = tick_period / 2;
/// The slowest feed nodes cause no congestion, since their edges can change to other nodes.
constexpr double counted_node_share = 0.75;
/// A feed node applies an entry later than the leader, and reports that with its next message.
constexpr Duration ordinary_feed_delay = 2 * tick_period;
/// A short stall of a thread or a disk is no congestion: a delay must last, and skipped ticks must recur.
constexpr TickCount delayed_tick_count_max = 3;
/// Rules on several threads wait for every stall of any of their cores, and then catch up. They do not block Raft.
constexpr TickCount early_delayed_tick_count_max = ticks_per_second / 2;
constexpr double skip_rate_max = 0.12;
constexpr double skip_rate_tick_count = 20;
/// Factors per tick.
constexpr double size_decrease = 0.92;
constexpr double slow_size_decrease = 0.985;
constexpr double unused_size_decay = 0.998;
constexpr double size_increase = 1.02;
constexpr double slow_size_increase = 1.003;
/// For this long after a congestion, the limit rises slowly above this share of the one at which the congestion began.
constexpr TickCount congestion_memory_tick_count = 3 * ticks_per_second;
constexpr double near_limit_share = 0.7;
/// Large entries raise a delay gradually. A congestion that begins with this delay is a stall or a replay, and says
/// nothing about the capacity.
constexpr Duration stall_delay_min = 9 * tick_period / 2;
/// Congested ticks that are further apart belong to different congestions.
constexpr TickCount congestion_gap_tick_count = 6;

/// Only a congestion lowers the limit below this multiple of the mean entry size.
constexpr double guaranteed_size_factor = 2;
/// A report is up to a tick old, so the edges of a node with this lag do not find its ticks late yet.
constexpr TickCount feed_lag_target = 3;
/// Much longer than a drain, which therefore barely raises the mean.
constexpr double mean_size_tick_count = 30 * ticks_per_second;
/// Full entries for longer than this are a higher load and no drain, so the mean follows them within the second value.
constexpr double drain_tick_count_max = 3 * ticks_per_second;
constexpr double load_step_tick_count = ticks_per_second;
/// The factor per tick while entries have room or a node is late.
constexpr double saturation_decay = 0.9;

/// Deferral starts when this many full entries are queued.
constexpr double queued_entry_count_max = 4;
/// It then aims at this many, and corrects a difference over this many ticks.
constexpr double queued_entry_count_target = 1.5;
constexpr double correction_tick_count = 8;
/// Without a least target, a full queue would lower the admitted share without bound, and entries would then stay
/// empty.
constexpr double target_entry_share_min = 0.25;
constexpr double offered_ratio_min = 1.0 / 16;
constexpr double offered_ratio_max = 4;

/// Returns by how much the counted feed nodes exceed the ordinary lag.
Duration compute_feed_delay(std::span<const TickCount> lags) {
  const auto node_count = static_cast<std::size_t>(static_cast<double>(lags.size()) * counted_node_share);
  return node_count == 0 ? Duration{}
                         : get_tick_duration(static_cast<std::int64_t>(lags[node_count - 1])) - ordinary_feed_delay;
}

}  // namespace

TickCount SealSample::get_tolerated_tick_count(TickCount blocking_tick_count) const {
  return are_inputs_early ? early_delayed_tick_count_max : blocking_tick_count;
}

Duration SealSample::get_member_delay() const {
  return std::max(commit_delay, compute_feed_delay(feed_lags));
}

LoadController::LoadController(std::size_t size_limit_min, const LoadLimits& limits)
    : size_limit_min_(static_cast<double>(size_limit_min)),
      size_limit_(std::max<double>(limits.entry_size, size_limit_min_)),
      admitted_share_(1 - limits.deferred_share / deferred_share_scale),
      mean_entry_size_(limits.mean_entry_size != 0 ? limits.mean_entry_size : size_limit_ / guaranteed_size_factor),
      ticks_since_congestion_(congestion_memory_tick_count) {}

void LoadController::add_sample(const SealSample& sample) {
  time_limit_.add_sample(sample);
  // Until the first inputs have been measured, the entries are too small to say anything about the capacity.
  if (!sample.input_time && sample.queued_input_count > get_input_count_max()) {
    return;
  }
  if (!sample.are_inputs_held) {
    const double ceiling = std::max(guaranteed_size_factor * mean_entry_size_, compute_surplus_limit(sample));
    update_size_limit(sample);
    size_limit_ = std::clamp<double>(std::min(size_limit_, ceiling), size_limit_min_, entry_input_size_max);
    previous_entry_size_ = std::min(size_limit_, static_cast<double>(sample.queued_size));
    update_mean_entry_size(sample);
  }
  update_admitted_share(sample);
}

void LoadController::update_mean_entry_size(const SealSample& sample) {
  const bool is_timely = sample.commit_delay < congested_commit_delay && sample.seal_delay < tick_period &&
                         (sample.feed_lags.empty() || sample.feed_lags.back() < feed_lag_target);
  saturated_tick_count_ = is_timely && static_cast<double>(sample.queued_size) > size_limit_
                              ? saturated_tick_count_ + 1
                              : saturation_decay * saturated_tick_count_;
  mean_entry_size_ += (previous_entry_size_ - mean_entry_size_) /
                      (saturated_tick_count_ > drain_tick_count_max ? load_step_tick_count : mean_size_tick_count);
}

LoadLimits LoadController::get_limits() const {
  return {static_cast<std::uint32_t>(size_limit_),
          static_cast<DeferredShare>((1 - admitted_share_) * deferred_share_scale),
          static_cast<std::uint32_t>(std::ceil(mean_entry_size_))};
}

double LoadController::compute_surplus_limit(const SealSample& sample) const {
  double limit = size_limit_;
  if (const TickCount lag = sample.feed_lags.empty() ? 0 : sample.feed_lags.back(); lag != feed_lag_target) {
    limit *= lag < feed_lag_target ? size_increase : size_decrease;
  }
  if (sample.replicated_size > peer_egress_per_entry_max / 2 && previous_entry_size_ > 0) {
    limit =
        std::min(limit, previous_entry_size_ * peer_egress_per_entry_max / static_cast<double>(sample.replicated_size));
  }
  return limit;
}

void LoadController::update_size_limit(const SealSample& sample) {
  const Duration delay = sample.get_member_delay();
  delayed_tick_count_ = delay > congested_commit_delay ? delayed_tick_count_ + 1 : 0;
  const bool has_skipped_tick = sample.seal_delay >= tick_period;
  skip_rate_ += ((has_skipped_tick ? 1 : 0) - skip_rate_) / skip_rate_tick_count;
  ++ticks_since_congestion_;
  const auto queued_size = static_cast<double>(sample.queued_size);
  if (delayed_tick_count_ > sample.get_tolerated_tick_count(delayed_tick_count_max) ||
      (has_skipped_tick && skip_rate_ > skip_rate_max)) {
    decrease_size_limit(delay);
  } else if (queued_size > size_limit_ / 2 && sample.seal_delay < timely_seal_delay) {
    // The limit stays at two to three times the size that has been seen to commit, so a burst cannot stall the tier.
    const bool is_near_congestion = ticks_since_congestion_ < congestion_memory_tick_count && is_near_congested_limit();
    size_limit_ *= delay < timely_commit_delay && !is_near_congestion ? size_increase : slow_size_increase;
  } else if (queued_size < size_limit_ / 3) {
    size_limit_ *= unused_size_decay;
  }
}

void LoadController::decrease_size_limit(Duration delay) {
  if (std::exchange(ticks_since_congestion_, 0) > congestion_gap_tick_count) {
    congested_limit_ = delay < stall_delay_min ? size_limit_ : std::numeric_limits<double>::infinity();
    delay_max_ = {};
  }
  // A delay that has stopped rising only needs time to drain.
  size_limit_ *= is_near_congested_limit() || delay > delay_max_ + tick_period / 2 ? size_decrease : slow_size_decrease;
  delay_max_ = std::max(delay_max_, delay);
}

bool LoadController::is_near_congested_limit() const {
  return size_limit_ > near_limit_share * congested_limit_;
}

void LoadController::update_admitted_share(const SealSample& sample) {
  if (sample.queued_input_count > 0) {
    input_size_ = static_cast<double>(sample.queued_input_size) / static_cast<double>(sample.queued_input_count);
  }
  const double input_size_limit = std::min(size_limit_, input_size_ * static_cast<double>(get_input_count_max()));
  const double queued_entry_count = std::max(static_cast<double>(sample.queued_size) / size_limit_,
                                             static_cast<double>(sample.queued_input_size) / input_size_limit);
  if (admitted_share_ == 1 && queued_entry_count < queued_entry_count_max) {
    return;
  }
  const double target_size =
      input_size_limit *
      std::max(target_entry_share_min, 1 + (queued_entry_count_target - queued_entry_count) / correction_tick_count);
  const double ratio =
      std::clamp(target_size / static_cast<double>(sample.offered_size + 1), offered_ratio_min, offered_ratio_max);
  // A change takes about four ticks to return from the edges, so each tick applies a quarter of it.
  admitted_share_ = std::clamp(admitted_share_ * std::sqrt(std::sqrt(ratio)), 1 / deferred_share_scale, 1.0);
}

}  // namespace twinrender
