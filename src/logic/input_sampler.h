#pragma once

#include <deque>

#include "logic/apply/speculative_world.h"
#include "logic/state/logic_state.h"

namespace twinrender {

/// Runs a sample of a leader's queued inputs and discards their changes. Applied entries show a jump of the cost only
/// once every node has had to apply it, whereas a sample shows it before the seal. Inputs are numbered from 1 in their
/// order of arrival. Only thread-safe rules permit additional calls. For others, the last applied entry is the sample.
class InputSampler {
 public:
  explicit InputSampler(const LogicState& state) : state_(state) {}

  /// Returns the input to sample next, or none while the samples so far fill an entry.
  [[nodiscard]] std::optional<std::uint64_t> find_next_number() const;
  /// number must be the result of find_next_number().
  void sample_input(std::uint64_t number, const SessionInput& input);
  /// Returns how many inputs after the first dequeued_count fill an entry, according to the samples.
  [[nodiscard]] std::size_t count_filling_inputs(std::uint64_t dequeued_count) const;
  /// Returns how many inputs may follow the first dequeued_count in one entry, in case their cost has jumped.
  [[nodiscard]] std::size_t compute_input_count_max(std::uint64_t dequeued_count) const;
  /// Reports that the inputs up to number have left the queue.
  void remove_samples(std::uint64_t number);
  /// Returns the elapsed time per input, if an entry has measured it. A preempted entry or a single costly sample does
  /// not raise it, but both together do at once.
  [[nodiscard]] std::optional<Duration> estimate_input_time() const;

 private:
  struct Sample {
    std::uint64_t number = 0;
    Duration time{};
  };

  [[nodiscard]] bool can_sample() const;
  /// Returns the input after which an entry must end, if the samples fill it.
  [[nodiscard]] std::optional<std::uint64_t> find_last_number() const;
  [[nodiscard]] Duration measure_input(const GameLogic& logic, const SessionInput& input);

  const LogicState& state_;
  SpeculativeWorld world_;
  std::deque<Sample> samples_;  ///< Of queued inputs.
  Duration queued_time_{};      ///< Their sum.
  Sample last_sample_;
  std::size_t thread_count_ = 1;  ///< That applied inputs at the last sample.
};

}  // namespace twinrender
