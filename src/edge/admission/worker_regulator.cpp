#include "edge/admission/worker_regulator.h"

namespace twinrender {
namespace {

/// A pause of the whole process lengthens only one sample.
constexpr std::uint64_t blocked_sample_count_min = 2;

}  // namespace

void WorkerRegulator::record_game_calls(std::uint64_t transition_count) {
  const bool is_in_same_call =
      std::exchange(game_call_transition_count_, transition_count) == transition_count && transition_count % 2 == 1;
  blocked_sample_count_ = is_in_same_call ? blocked_sample_count_ + 1 : 0;
}

bool WorkerRegulator::is_blocked() const {
  return blocked_sample_count_ >= blocked_sample_count_min;
}

void WorkerRegulator::record_sample(TimePoint now, const LoadSample& sample, std::size_t instance_count) {
  busy_time_.record_usage(sample, to_seconds(std::max(sample.work.busy_time - sample.host.handshake_time, Duration{})),
                          1);
  health_.record_sample(sample, false);
  frame_rate_limit_ =
      frame_rate_limiter_.compute_limit(sample.interval, {.instance_count = instance_count,
                                                          .capacity = busy_time_.get_overload_instance_count_max(),
                                                          .is_overload_lasting = overload_.is_lasting(),
                                                          .is_failing = health_.is_failing()});
  const auto fitting_count =
      static_cast<std::size_t>(std::min(static_cast<double>(instance_count), busy_time_.get_instance_count_max()));
  const bool is_overloaded = health_.is_failing() || frame_rate_limit_.instance_count > 0;
  excess_count_ = is_overloaded ? instance_count - fitting_count : 0;
  overload_.record_sample(now, sample.interval, excess_count_ > 0);
}

double WorkerRegulator::get_capacity(double mean_capacity) const {
  const bool has_low_load = busy_time_.get_load() < low_load_share;
  return std::max(1.0, has_low_load ? mean_capacity : std::min(mean_capacity, busy_time_.get_instance_count_max()));
}

}  // namespace twinrender
