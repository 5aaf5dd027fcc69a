#include "edge/admission/cpu_controller.h"

namespace twinrender {
namespace {

/// Pacing wakes the workers with cold caches at every poll, which would take most of a smaller quota.
constexpr double paced_quota_min = 0.25;
/// A pause of the whole process lengthens only one sample.
constexpr std::uint64_t blocked_sample_count_min = 2;

}  // namespace

CpuController::CpuController(const EdgeSettings& settings, const GameProfile& profile, CapacityEstimator& estimator,
                             ReservationPool& pool)
    : settings_(settings),
      estimator_(estimator),
      pool_(pool),
      supply_(settings.utilization_max),
      workers_(settings.worker_count,
               {.busy_time = {get_expected_worker_cost_s(settings, profile), 1, settings.utilization_max}}) {}

bool CpuController::Worker::is_blocked() const {
  return blocked_sample_count >= blocked_sample_count_min;
}

void CpuController::record_stall(Stall stall) {
  stall.cpu_time += external_cpu_time_;
  // Clients answer a recurring stall of learned_gap_min with playout delay, so it fails no frame.
  supply_.record_stall(stall, edge_.has_recent_failure(stall.end_time) || stall.length >= learned_gap_min);
}

void CpuController::record_game_calls(std::size_t worker_index, std::uint64_t transition_count) {
  Worker& worker = workers_[worker_index];
  const bool is_in_same_call = std::exchange(worker.game_call_transition_count, transition_count) == transition_count &&
                               transition_count % 2 == 1;
  worker.blocked_sample_count = is_in_same_call ? worker.blocked_sample_count + 1 : 0;
}

void CpuController::measure_capacity(TimePoint now, const LoadSample& sample) {
  stated_core_count_ = sample.host.core_count;
  external_cpu_time_ += sample.renderer_work.external_cpu_time;
  const bool had_limit = supply_.has_limit();
  supply_.record_sample(
      now, sample.interval, sample.host.cpu_time + sample.renderer_work.external_cpu_time,
      {pool_.get_reservation_count(), get_session_load(), edge_.get_frame_rate_limit().instance_count > 0});
  // A worker's wall-clock time shows stolen time and shared cores, but a renderer's CPU time does not. Far below the
  // stated supply, fewer sessions would not make the renderers faster.
  backlog_time_ = sample.renderer_work.has_backlog ? now : backlog_time_;
  estimator_.set_cores_saturated(now - backlog_time_ <= quota_period_max && edge_.has_recent_failure(now) &&
                                 edge_.is_overload_lasting() &&
                                 estimator_.get_cpu_time().get_load() > low_load_share * stated_core_count_);
  if ((had_limit && !supply_.has_limit()) || supply_.get_measurement_time() >= now - sample.interval) {
    edge_.discard_capacity_history();
  }
  estimator_.record_sample(sample, supply_.is_trial_running() ? stated_core_count_ : supply_.get_allowance());
  for (std::size_t index = 0; workers_.size() > 1 && index < workers_.size(); ++index) {
    regulate_worker(now, sample, index);
  }
}

void CpuController::regulate_worker(TimePoint now, const LoadSample& sample, std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  const LoadSample worker_sample{.interval = sample.interval, .work = sample.worker_work.at(worker_index)};
  const Duration handshake_time = worker_index == 0 ? sample.host.handshake_time : Duration{};
  worker.busy_time.record_usage(worker_sample,
                                to_seconds(std::max(worker_sample.work.busy_time - handshake_time, Duration{})), 1);
  const std::size_t instance_count = pool_.get_reservation_count(worker_index);
  const auto fitting_count = static_cast<std::size_t>(
      std::min(static_cast<double>(instance_count), worker.busy_time.get_instance_count_max()));
  worker.margin.record_sample(
      now, worker_sample,
      {.instance_count = instance_count,
       .capacity = worker.busy_time.get_overload_instance_count_max(worker_overload_slack_ratio),
       .excess_count = worker.margin.is_overloaded() ? instance_count - fitting_count : 0});
}

double CpuController::update_worker_capacities() {
  constexpr double unlimited_count = std::numeric_limits<std::uint32_t>::max();
  const double mean_capacity = std::min(estimator_.get_instances_per_worker(), unlimited_count);
  double placeable_count = 0;
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    const Worker& worker = workers_[index];
    const bool has_low_load = worker.busy_time.get_load() < low_load_share;
    const double own_capacity = has_low_load ? mean_capacity : worker.busy_time.get_instance_count_max();
    // A blocked worker ranks below an overfull one too.
    const double capacity =
        worker.is_blocked() ? -unlimited_count : std::max(1.0, std::min(mean_capacity, own_capacity));
    pool_.set_worker_capacity(index, capacity);
    placeable_count += std::max(std::floor(capacity), static_cast<double>(pool_.get_reservation_count(index)));
  }
  return settings_.is_admission_enabled ? std::min(placeable_count, unlimited_count) : unlimited_count;
}

void CpuController::regulate_load(TimePoint now, const LoadSample& sample, const Demand& demand) {
  // A trial changes nothing for the other sessions.
  if (!supply_.is_trial_running()) {
    edge_.record_sample(now, sample, demand);
  }
}

void CpuController::configure_pacer(TimePoint now, CpuPacer& pacer) const {
  const double quota = std::min(paced_quota_ratio * stated_core_count_, supply_.get_paced_core_count(now));
  const bool should_pace = (quota >= paced_quota_ratio * paced_quota_min || supply_.is_trial_running()) &&
                           quota < paced_quota_ratio * static_cast<double>(workers_.size());
  pacer.set_limit(should_pace ? quota : HostSample{}.core_count, estimator_.get_cpu_time().get_frame_cost());
}

std::vector<FrameRateLimit> CpuController::get_worker_limits() const {
  std::vector<FrameRateLimit> limits;
  std::ranges::transform(workers_, std::back_inserter(limits),
                         [](const Worker& worker) { return worker.margin.get_frame_rate_limit(); });
  return limits;
}

std::vector<std::size_t> CpuController::get_worker_departure_counts() const {
  std::vector<std::size_t> counts;
  std::ranges::transform(workers_, std::back_inserter(counts), [&](const Worker& worker) {
    return settings_.is_admission_enabled ? worker.margin.get_departure_count() : 0;
  });
  return counts;
}

std::optional<double> CpuController::get_evacuation_ratio(TimePoint now) const {
  if (supply_.are_stalls_persistent(now)) {
    return 1;
  }
  return edge_.is_evacuating() ? std::optional(edge_.get_evacuation_ratio()) : std::nullopt;
}

std::uint32_t CpuController::count_blocked_workers() const {
  return static_cast<std::uint32_t>(std::ranges::count_if(workers_, &Worker::is_blocked));
}

}  // namespace twinrender
