#pragma once

#include "edge/render_worker.h"
#include "edge/work_totals.h"

namespace twinrender {

/// A site's render workers.
class WorkerPool {
 public:
  void add_worker(std::unique_ptr<RenderWorker> worker) { workers_.push_back(std::move(worker)); }
  [[nodiscard]] RenderWorker& get_worker(std::size_t worker_index) const { return *workers_[worker_index]; }

  [[nodiscard]] std::uint64_t sum_counters(Counter WorkerCounters::* counter) const {
    std::uint64_t sum = 0;
    for (const auto& worker : workers_) {
      sum += (worker->get_counters().*counter).get_value();
    }
    return sum;
  }

  /// Returns the work since baseline, and advances baseline to the present.
  [[nodiscard]] WorkTotals measure_work(WorkTotals& baseline) const {
    const WorkTotals previous = std::exchange(
        baseline, {Duration(sum_counters(&WorkerCounters::busy_ns)), sum_counters(&WorkerCounters::rendered_frames),
                   sum_counters(&WorkerCounters::run_ticks), sum_counters(&WorkerCounters::missed_ticks),
                   sum_counters(&WorkerCounters::sent_bytes), Duration(sum_counters(&WorkerCounters::link_wait_ns))});
    return {baseline.busy_time - previous.busy_time,
            baseline.frame_count - previous.frame_count,
            baseline.tick_count - previous.tick_count,
            baseline.missed_tick_count - previous.missed_tick_count,
            baseline.sent_byte_count - previous.sent_byte_count,
            baseline.link_wait_time - previous.link_wait_time};
  }

 private:
  std::vector<std::unique_ptr<RenderWorker>> workers_;
};

}  // namespace twinrender
