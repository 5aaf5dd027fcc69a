#pragma once

#include <deque>
#include <optional>

#include "edge/work_totals.h"
#include "protocol/handover.h"

namespace twinrender {

/// A time in which worker 0 was due, and did not run.
struct Stall {
  TimePoint end_time;
  Duration length{};
  Duration cpu_time{};  ///< HostSample::cpu_time at end_time.
};

/// The kernel accounts a quota in slices, so it throttles a little before the quota is used. The allowance under a
/// measured limit starts at this ratio too, so that frames catch up with a backlog.
inline constexpr double paced_quota_ratio = 0.97;

struct SessionLoad {
  std::size_t instance_count = 0;
  double load = 0;           ///< The cores of one instance at the full frame rate.
  bool are_limited = false;  ///< Some have a lowered frame rate, so the allowance grows.
};

enum class TrialState : std::uint8_t { passed, running, failed };

/// The cores that an edge really gets, where its host grants fewer than it states. What the edge receives while it is
/// saturated is its limit. Only frames that sessions need test that limit: those that a lower frame rate omits, and
/// those of arrivals on trial. See journal/cpu-controller.md.
class CpuSupply {
 public:
  explicit CpuSupply(double utilization_max) : utilization_max_(utilization_max) {}

  /// Measures a quota, which stalls a process at equal intervals. Contention for a core does not. is_late is true if
  /// frames have just lacked their deadline margin.
  void record_stall(const Stall& stall, bool is_late);
  /// cpu_time includes the renderers' processes.
  void record_sample(TimePoint now, Duration interval, Duration cpu_time, const SessionLoad& sessions);
  /// Raises the allowance to what can disprove the limit, for a refused arrival, unless a test of it is too recent.
  /// The trial fails if the limit shows again.
  void start_trial(TimePoint now, AttemptKind kind, double session_load);
  /// Lets a running trial last long enough for an arrival to show the limit, up to twice its least duration.
  void extend_trial(TimePoint now);

  /// Returns the state of the latest trial.
  [[nodiscard]] TrialState get_trial_state() const { return trial_state_; }
  /// Pacing protects the other sessions meanwhile, so any number of arrivals may take part.
  [[nodiscard]] bool is_trial_running() const { return trial_state_ == TrialState::running; }
  /// Returns the cores to which frames are paced under a quota, or infinity.
  [[nodiscard]] double get_paced_core_count(TimePoint now) const;
  /// In cores. It is infinite without a measured limit.
  [[nodiscard]] double get_allowance() const { return allowance_; }
  [[nodiscard]] bool has_limit() const { return limit_.has_value(); }
  /// Returns when the limit was last measured.
  [[nodiscard]] TimePoint get_measurement_time() const { return limit_ ? limit_->time : distant_past; }
  /// True while periodic stalls continue in spite of the limit, so they do not depend on the load.
  [[nodiscard]] bool are_stalls_persistent(TimePoint now) const;

 private:
  struct Limit {
    double core_count = 0;
    TimePoint time;
    TimePoint fitting_time;  ///< When the load last agreed with core_count.
    Duration period{};
    TimePoint next_trial_time = distant_past;
    int failed_trial_count = 0;
  };
  /// Stalls at equal intervals that end with the latest one.
  struct StallSeries {
    int stall_count = 0;
    Duration period{};
    double load = 0;
  };

  [[nodiscard]] StallSeries find_series(Duration period, Duration length_min) const;
  void set_limit(TimePoint now, double core_count, Duration period);
  void discard_limit();
  [[nodiscard]] double get_recent_load() const;
  [[nodiscard]] double get_allowance_max(double session_load) const;

  double utilization_max_;
  std::optional<Limit> limit_;
  double allowance_ = std::numeric_limits<double>::infinity();
  TrialState trial_state_ = TrialState::passed;
  TimePoint trial_start_time_;
  TimePoint trial_end_time_;
  std::deque<Stall> stalls_;
  TimePoint persistent_stall_time_ = distant_past;
  /// The interval and the CPU time of the latest samples.
  std::deque<std::pair<Duration, Duration>> usage_;
};

}  // namespace twinrender
