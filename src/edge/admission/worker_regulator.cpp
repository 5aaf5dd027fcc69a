#include "edge/admission/worker_regulator.h"

namespace twinrender {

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
