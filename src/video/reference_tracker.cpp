#include "video/reference_tracker.h"

namespace twinrender {

DecodeResult ReferenceTracker::accept_frame(const FrameLink& link) {
  const Tick consumed_tick = std::max(feedback_.decoded_tick, feedback_.failed_tick);
  if (link.tick <= consumed_tick || link.previous_tick >= link.tick || link.reference_tick > link.previous_tick ||
      link.slot_index >= reference_slot_count) {
    return DecodeResult::discarded;
  }
  const bool is_next = link.previous_tick <= std::max(consumed_tick, expired_tick_);
  if (link.reference_tick != 0 && std::ranges::count(slot_ticks_, link.reference_tick) == 0) {
    feedback_.blocked_tick = std::max(feedback_.blocked_tick, link.tick);
    if (link.reference_tick > consumed_tick) {
      return DecodeResult::deferred;
    }
    expire_through(is_next ? link.tick : 0);
    return DecodeResult::discarded;
  }
  if (!is_next) {
    return DecodeResult::deferred;
  }
  slot_ticks_[link.slot_index] = link.tick;
  feedback_.decoded_tick = link.tick;
  if (link.slot_index != 0) {
    feedback_.long_term_tick = link.tick;
  }
  return DecodeResult::decoded;
}

void ReferenceTracker::record_failure(Tick decoded_tick) {
  slot_ticks_ = {};
  feedback_.failed_tick = std::max(feedback_.failed_tick, feedback_.decoded_tick);
  feedback_.decoded_tick = decoded_tick;
}

}  // namespace twinrender
