#pragma once

#include <functional>

#include "protocol/time.h"

namespace twinrender {

/// Virtual time, which starts at 0, and the events that are due in it.
class Scheduler {
 public:
  using Action = std::function<void()>;

  [[nodiscard]] Duration get_time() const { return time_; }
  /// Actions with equal times run in the order of scheduling. A time in the past means now.
  void schedule_at(Duration time, Action action);
  void schedule_after(Duration delay, Action action) { schedule_at(time_ + delay, std::move(action)); }
  /// Runs the next event if it is due by end_time. Otherwise advances the time to end_time and returns false.
  bool run_next_event(Duration end_time);

 private:
  /// The heap moves only these keys. The action stays in its slot.
  struct Event {
    Duration time;
    std::uint64_t sequence;
    std::size_t slot_index;

    auto operator<=>(const Event&) const = default;
  };

  Duration time_{};
  std::uint64_t next_sequence_ = 0;
  std::vector<Event> heap_;
  std::vector<Action> slots_;
  std::vector<std::size_t> free_slot_indexes_;
};

}  // namespace twinrender
