#include "simulator/scheduler.h"

#include <algorithm>

namespace twinrender {

void Scheduler::schedule_at(Duration time, Action action) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::size_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[slot_index] = std::move(action);
  heap_.push_back({std::max(time, time_), next_sequence_++, slot_index});
  std::push_heap(heap_.begin(), heap_.end(), std::greater{});
}

bool Scheduler::run_next_event(Duration end_time) {
  if (heap_.empty() || heap_.front().time > end_time) {
    time_ = std::max(time_, end_time);
    return false;
  }
  std::pop_heap(heap_.begin(), heap_.end(), std::greater{});
  const Event event = heap_.back();
  heap_.pop_back();
  time_ = event.time;
  const Action action = std::move(slots_[event.slot_index]);
  free_slot_indexes_.push_back(event.slot_index);
  action();
  return true;
}

}  // namespace twinrender
