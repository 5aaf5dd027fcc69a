#pragma once

#include <optional>

#include "simulator/node_clock.h"
#include "simulator/simulation_context.h"

namespace twinrender {

/// The lifetime, clock and timer of one simulated process. A paused process defers its events, and a stopped one
/// loses them.
class SimulatedProcess {
 public:
  SimulatedProcess(SimulationContext& context, std::string name, NodeClock clock)
      : context_(context), name_(std::move(name)), clock_(clock) {}
  SimulatedProcess(const SimulatedProcess&) = delete;
  SimulatedProcess& operator=(const SimulatedProcess&) = delete;
  virtual ~SimulatedProcess() = default;

  /// These have no effect if the process is already in the requested state.
  void start();
  void crash();
  void pause();
  void resume();
  /// Defers the events of the next duration like a pause, but the process still counts as responsive.
  void stall(Duration duration);
  /// Like stall(), and also interrupts the work in progress, if the process models its CPU time.
  virtual void steal_cpu_time(Duration duration) { stall(duration); }
  /// Crashes the process for good: start() no longer has an effect.
  void retire();
  /// Undoes retire(), and starts the process.
  void revive() {
    is_retired_ = false;
    start();
  }

  [[nodiscard]] bool is_running() const { return is_running_; }
  [[nodiscard]] bool is_retired() const { return is_retired_; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  [[nodiscard]] bool is_responsive() const { return is_running_ && !is_paused_; }
  /// Distinguishes the successive runs of this process.
  [[nodiscard]] std::uint64_t get_crash_count() const { return crash_count_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] TimePoint read_clock() const { return clock_.read(context_.scheduler.get_time()); }
  virtual void step_wall_clock(Duration step) { clock_.step_wall_clock(step); }

  /// Runs action in the process now, or when it resumes.
  template <typename Action>
  void execute(Action&& action) {
    if (is_paused_ || (is_running_ && stall_count_ > 0)) {
      deferred_actions_.emplace_back(std::forward<Action>(action));
    } else if (is_running_) {
      action();
      finish_event();
    }
  }

 protected:
  virtual void handle_start() {}
  virtual void handle_crash() {}
  /// Runs at or after the deadline passed to set_timer(). It may also run earlier.
  virtual void handle_timer() = 0;
  /// Runs after handle_start() and after every event.
  virtual void finish_event() {}

  void set_timer(TimePoint deadline);
  [[nodiscard]] std::int64_t read_wall_clock_s() const { return clock_.read_unix_s(context_.scheduler.get_time()); }
  [[nodiscard]] NodeClock& get_clock() { return clock_; }
  [[nodiscard]] SimulationContext& get_context() const { return context_; }

 private:
  void execute_deferred_actions();

  SimulationContext& context_;
  std::string name_;
  NodeClock clock_;
  bool is_running_ = false;
  bool is_paused_ = false;
  bool is_retired_ = false;
  int stall_count_ = 0;
  std::uint64_t crash_count_ = 0;
  std::optional<Duration> timer_time_;
  std::vector<Scheduler::Action> deferred_actions_;
};

}  // namespace twinrender
