#pragma once

#include "edge/render_worker.h"
#include "edge/work_totals.h"

namespace twinrender {

/// A site's render workers.
class WorkerPool {
 public:
  void add_worker(std::unique_ptr<RenderWorker> worker) { workers_.push_back(std::move(worker)); }
  void set_host(EdgeHost& host) {
    for (const auto& worker : workers_) {
      worker->set_host(host);
    }
  }
  [[nodiscard]] RenderWorker& get_worker(std::size_t worker_index) const { return *workers_[worker_index]; }

  [[nodiscard]] std::uint64_t sum_counters(Counter WorkerCounters::* counter) const {
    std::uint64_t sum = 0;
    for (const auto& worker : workers_) {
      sum += (worker->get_counters().*counter).get_value();
    }
    return sum;
  }

  /// Returns each worker's work since its element of baselines, and advances those to the present.
  [[nodiscard]] std::vector<WorkTotals> measure_workers(std::vector<WorkTotals>& baselines) const {
    baselines.resize(workers_.size());
    std::vector<WorkTotals> work;
    for (std::size_t index = 0; index < workers_.size(); ++index) {
      const WorkerCounters& counters = workers_[index]->get_counters();
      const WorkTotals totals{Duration(counters.busy_ns.get_value()),
                              counters.rendered_frames.get_value(),
                              counters.run_ticks.get_value(),
                              counters.missed_ticks.get_value(),
                              counters.sent_bytes.get_value(),
                              Duration(counters.link_wait_ns.get_value()),
                              counters.lossy_sent_bytes.get_value(),
                              counters.lossy_received_bytes.get_value(),
                              counters.tail_losses.get_value(),
                              counters.head_losses.get_value(),
                              Duration(counters.pacing_wait_ns.get_value())};
      work.push_back(combine_work(totals, std::exchange(baselines[index], totals), std::minus{}));
    }
    return work;
  }

  /// Returns the work of all workers since baseline, and advances baseline to the present.
  [[nodiscard]] WorkTotals measure_work(WorkTotals& baseline) const {
    std::vector<WorkTotals> zero_baselines;
    const WorkTotals totals = sum_work(measure_workers(zero_baselines));
    return combine_work(totals, std::exchange(baseline, totals), std::minus{});
  }

 private:
  std::vector<std::unique_ptr<RenderWorker>> workers_;
};

}  // namespace twinrender
