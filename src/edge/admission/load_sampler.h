#pragma once

#include <functional>

#include "edge/worker_pool.h"

namespace twinrender {

using HostSampler = std::function<HostSample()>;

/// Converts the totals of the workers and the host to one LoadSample per interval.
class LoadSampler {
 public:
  LoadSampler(const WorkerPool& workers, Duration poll_interval) : workers_(workers), poll_interval_(poll_interval) {}

  void set_host_sampler(HostSampler sampler) {
    sample_host_ = std::move(sampler);
    host_ = sample_host_();
  }

  void record_poll(TimePoint now) {
    stall_time_ = std::max(stall_time_, now - std::exchange(poll_time_, now).value_or(now) - poll_interval_);
  }

  /// interval is the time since the previous call.
  [[nodiscard]] LoadSample take_sample(Duration interval) {
    const HostSample previous = std::exchange(host_, sample_host_());
    LoadSample sample{interval, workers_.measure_work(work_), host_, previous.queued_byte_count,
                      std::exchange(stall_time_, {})};
    sample.host.cpu_time -= previous.cpu_time;
    sample.host.handshake_time -= previous.handshake_time;
    sample.host.probe_time -= previous.probe_time;
    sample.host.receive_drop_count -= previous.receive_drop_count;
    sample.host.overflow_byte_count -= previous.overflow_byte_count;
    return sample;
  }

 private:
  const WorkerPool& workers_;
  Duration poll_interval_;
  HostSampler sample_host_ = [] { return HostSample{}; };
  WorkTotals work_;
  HostSample host_;
  std::optional<TimePoint> poll_time_;
  Duration stall_time_{};
};

}  // namespace twinrender
