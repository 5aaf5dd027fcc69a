#pragma once

#include "edge/admission/capacity_estimator.h"
#include "edge/admission/cpu_pacer.h"
#include "edge/admission/cpu_supply.h"
#include "edge/admission/margin_controller.h"
#include "edge/admission/reservation.h"

namespace twinrender {

/// Keeps the deadline margin of an edge's frames. Each worker has a MarginController for its own time, and one more
/// covers what all share: the cores, the device and the link. See docs/overload.md.
class CpuController {
 public:
  /// settings, estimator and pool outlive this object.
  CpuController(const EdgeSettings& settings, const GameProfile& profile, CapacityEstimator& estimator,
                ReservationPool& pool);

  void record_stall(Stall stall);
  /// Call it once per sample with WorkerCounters::game_call_transitions.
  void record_game_calls(std::size_t worker_index, std::uint64_t transition_count);
  /// Updates the supply and the estimator.
  void measure_capacity(TimePoint now, const LoadSample& sample);
  /// Passes each worker's capacity to the ReservationPool, and returns how many instances all workers can place.
  [[nodiscard]] double update_worker_capacities();
  /// demand is that of the whole edge.
  void regulate_load(TimePoint now, const LoadSample& sample, const Demand& demand);
  /// See CpuSupply for these two.
  void request_trial(TimePoint now, AttemptKind kind) { supply_.start_trial(now, kind, get_session_load()); }
  void extend_trial(TimePoint now) { supply_.extend_trial(now); }
  void discard_capacity_history() { edge_.discard_capacity_history(); }
  void configure_pacer(TimePoint now, CpuPacer& pacer) const;

  [[nodiscard]] const MarginController& get_edge_margin() const { return edge_; }
  [[nodiscard]] const CpuSupply& get_supply() const { return supply_; }
  /// These two return one element per worker.
  [[nodiscard]] std::vector<FrameRateLimit> get_worker_limits() const;
  [[nodiscard]] std::vector<std::size_t> get_worker_departure_counts() const;
  /// See MarginController::get_evacuation_ratio(). Returns nothing once sessions should stay.
  [[nodiscard]] std::optional<double> get_evacuation_ratio(TimePoint now) const;
  /// Counts the workers that have been in one call of the game's code for several samples, and thus measure no load.
  [[nodiscard]] std::uint32_t count_blocked_workers() const;

 private:
  struct Worker {
    [[nodiscard]] bool is_blocked() const;

    ResourceEstimator busy_time;
    MarginController margin;
    std::uint64_t game_call_transition_count = 0;
    std::uint64_t blocked_sample_count = 0;
  };

  void regulate_worker(TimePoint now, const LoadSample& sample, std::size_t worker_index);
  [[nodiscard]] double get_session_load() const {
    return estimator_.get_cpu_time().get_frame_cost() * ticks_per_second;
  }

  const EdgeSettings& settings_;
  CapacityEstimator& estimator_;
  ReservationPool& pool_;
  CpuSupply supply_;
  double stated_core_count_ = HostSample{}.core_count;
  Duration external_cpu_time_{};           ///< The total of RendererWork::external_cpu_time.
  TimePoint backlog_time_ = distant_past;  ///< Of the last sample with RendererWork::has_backlog.
  MarginController edge_;
  /// They get no samples on an edge with one worker, where edge_ applies.
  std::vector<Worker> workers_;
};

}  // namespace twinrender
