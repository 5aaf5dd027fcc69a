#pragma once

#include "logic/apply_time_limit.h"
#include "logic/tick_entry.h"
#include "protocol/time.h"

namespace twinrender {

/// What a leader observes when it seals a tick.
struct SealSample {
  Duration seal_delay{};             ///< Since the scheduled time of the first tick that was not sealed.
  Duration commit_delay{};           ///< The age of the oldest uncommitted entry, or 0.
  std::vector<TickCount> feed_lags;  ///< See ReplicaReports::list_feed_lags().
  std::size_t offered_size = 0;      ///< Of the new inputs since the previous sample, the dropped ones included.
  std::size_t queued_size = 0;       ///< Of the commands that wait for an entry.
  std::size_t replicated_size = 0;   ///< Of all messages to peers since the previous sample.
  bool are_inputs_held = false;      ///< The next entry takes no inputs, so it says nothing about the capacity.
  std::size_t queued_input_count = 0;
  std::size_t queued_input_size = 0;
  std::optional<Duration> input_time = Duration{};  ///< See InputSampler::estimate_input_time().
  Duration other_apply_time{};    ///< Of the last applied entry, without the commands that it budgets.
  bool are_inputs_early = false;  ///< See InputApplier::was_entry_early().
  Duration confirmation_delay{};  ///< By how much a quorum of the voters trails the leader in applying entries.

  /// Returns for how many ticks a delay must last before it counts as an overload. That is
  /// blocking_tick_count unless the inputs are early.
  [[nodiscard]] TickCount get_tolerated_tick_count(TickCount blocking_tick_count) const;
  /// Returns commit_delay, or by how much most feed nodes exceed their ordinary lag if that is more.
  [[nodiscard]] Duration get_member_delay() const;
};

/// Keeps a leader's load within what its thread, its links, a majority and most feed nodes can process. One loop fits
/// the entry size limit to their delays, and ApplyTimeLimit bounds the time of an entry's commands. A third makes the
/// edges defer inputs until the offered ones fit both limits.
///
/// Entries above twice their mean size drain a backlog. That surplus is further limited to what the slowest feed node
/// and peer_egress_per_entry_max permit, so a slow node can prolong a drain but cannot throttle the ordinary load. A
/// surplus that lasts, and delays no node, becomes the ordinary load within seconds.
class LoadController {
 public:
  /// limits are those of the last applied entry, so a new leader continues where its predecessor stopped.
  LoadController(std::size_t size_limit_min, const LoadLimits& limits);

  void add_sample(const SealSample& sample);
  [[nodiscard]] LoadLimits get_limits() const;
  [[nodiscard]] Duration get_time_limit() const { return time_limit_.get_time_limit(); }
  [[nodiscard]] std::size_t get_input_count_max() const { return time_limit_.get_input_count_max(); }

 private:
  void update_mean_entry_size(const SealSample& sample);
  void update_size_limit(const SealSample& sample);
  [[nodiscard]] double compute_surplus_limit(const SealSample& sample) const;
  void decrease_size_limit(Duration delay);
  [[nodiscard]] bool is_near_congested_limit() const;
  void update_admitted_share(const SealSample& sample);

  ApplyTimeLimit time_limit_;
  double input_size_ = entry_input_size_max;  ///< The mean in the last queue that had inputs.
  double size_limit_min_;
  double size_limit_;
  double admitted_share_;
  double mean_entry_size_;
  double previous_entry_size_ = 0;
  Tick ticks_since_congestion_;
  TickCount delayed_tick_count_ = 0;
  /// For how long commands have exceeded the size limit although no node was late.
  double saturated_tick_count_ = 0;
  double skip_rate_ = 0;  ///< A moving average of the seals that skip a tick.
  /// The size limit at the start of the last congestion, and the longest delay in it.
  double congested_limit_ = 0;
  Duration delay_max_{};
};

}  // namespace twinrender
