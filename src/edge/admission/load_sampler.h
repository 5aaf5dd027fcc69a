#pragma once

#include "edge/edge_host.h"
#include "edge/worker_pool.h"

namespace twinrender {

/// Converts the totals of the workers and the host to one LoadSample per interval.
class LoadSampler {
 public:
  LoadSampler(const WorkerPool& workers, Duration poll_interval) : workers_(workers), poll_interval_(poll_interval) {}

  void set_baseline(const HostSample& host) { host_ = host; }

  /// Returns the length of the stall that has just ended, or 0 if the poll is less than half an interval late.
  [[nodiscard]] Duration record_poll(TimePoint now) {
    const Duration delay = now - std::exchange(poll_time_, now).value_or(now) - poll_interval_;
    stall_time_ = std::max(stall_time_, delay);
    // Without a timely poll between two late ones, every pass may be slow.
    const bool was_late = std::exchange(is_late_, delay >= poll_interval_ / 2);
    return is_late_ && !was_late ? delay : Duration{};
  }

  /// interval is the time since the previous call.
  [[nodiscard]] LoadSample take_sample(Duration interval, const HostSample& host) {
    const HostSample previous = std::exchange(host_, host);
    LoadSample sample{interval, {}, host_, previous.queued_byte_count, std::exchange(stall_time_, {})};
    sample.worker_work = workers_.measure_workers(work_);
    sample.work = sum_work(sample.worker_work);
    sample.host.cpu_time -= previous.cpu_time;
    sample.host.gateway_time -= previous.gateway_time;
    sample.host.gateway_other_time -= previous.gateway_other_time;
    sample.host.handshake_time -= previous.handshake_time;
    sample.host.receive_drop_count -= previous.receive_drop_count;
    sample.host.overflow_byte_count -= previous.overflow_byte_count;
    return sample;
  }

 private:
  const WorkerPool& workers_;
  Duration poll_interval_;
  std::vector<WorkTotals> work_;
  HostSample host_;
  std::optional<TimePoint> poll_time_;
  Duration stall_time_{};
  bool is_late_ = false;
};

}  // namespace twinrender
