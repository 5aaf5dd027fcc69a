#pragma once

#include <deque>

#include "daemon/cluster_config.h"
#include "daemon/renderer_threads.h"
#include "daemon/utilization_meter.h"
#include "daemon/worker_loop.h"
#include "gateway/gateway_thread.h"

namespace twinrender {

/// Supplies an edge's admission with the measurements of its process and its sockets, and runs its renderers.
class HostMonitor final : public EdgeHost {
 public:
  HostMonitor(const EdgeConfig& config, std::shared_ptr<const Game> game);

  /// Precedes the calls of EdgeHost's functions, which workers outlives.
  void set_workers(std::deque<WorkerLoop>& workers) { workers_ = &workers; }
  /// The same, for an edge that accepts browsers.
  void set_gateway(const GatewayThread& gateway) { gateway_ = &gateway; }

  /// Reads the CPU affinity, the quota and the memory again. It may block, and may run on any thread.
  void reload_limits();
  /// Returns the configured bandwidth, or else the interface's speed if it reports one.
  [[nodiscard]] std::optional<double> get_link_mbit_per_s() const { return link_mbit_per_s_; }
  [[nodiscard]] HostSample take_sample() const override;
  [[nodiscard]] Duration read_cpu_time() const override;
  [[nodiscard]] TimePoint read_work_clock() const override { return std::chrono::steady_clock::now(); }
  [[nodiscard]] std::uint64_t measure_send_queue(std::size_t worker_index) override;
  [[nodiscard]] HostMemory get_memory() const override { return renderer_threads_.get_memory(); }
  [[nodiscard]] std::unique_ptr<RendererExecutor> start_renderer(std::unique_ptr<RendererDriver> driver) override {
    return renderer_threads_.start_thread(std::move(driver));
  }
  [[nodiscard]] bool is_gateway_path(const Address& source) const override {
    return gateway_ != nullptr && gateway_->has_path(source);
  }
  void wake_worker(std::size_t worker_index) override { (*workers_)[worker_index].wake_up(); }

 private:
  [[nodiscard]] UdpCounters get_gateway_counters() const;

  std::deque<WorkerLoop>* workers_ = nullptr;
  const GatewayThread* gateway_ = nullptr;
  std::atomic<double> core_count_;
  std::optional<double> link_mbit_per_s_;
  mutable UtilizationMeter utilization_meter_;
  RendererThreads renderer_threads_;
};

}  // namespace twinrender
