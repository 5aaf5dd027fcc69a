#include "video/inter/reference_selector.h"

namespace twinrender {

void ReferenceSelector::handle_feedback(const DecoderFeedback& feedback) {
  chain_.add_feedback(feedback);
  const Tick tick = chain_.get_feedback().long_term_tick;
  if (tick > acknowledged_tick_ && std::find(slot_ticks_.begin() + 1, slot_ticks_.end(), tick) != slot_ticks_.end()) {
    acknowledged_tick_ = tick;
  }
}

std::uint8_t ReferenceSelector::find_free_slot() const {
  for (std::size_t index = 1; index < slot_ticks_.size(); ++index) {
    const Tick tick = slot_ticks_[index];
    if (tick == 0 || (tick != acknowledged_tick_ && chain_.is_long_term_frame_lost(tick))) {
      return index;
    }
  }
  return 0;
}

FrameLink ReferenceSelector::select_link(Tick tick, const EncoderControl& control) {
  if (chain_.needs_keyframe()) {
    slot_ticks_ = {};
    acknowledged_tick_ = 0;
  }
  const Tick previous_tick = chain_.get_previous_tick();
  // A stream's first frames follow one keyframe, since a keyframe per tick until the first feedback would fill a queue.
  const Tick base_tick =
      std::max(chain_.get_feedback().decoded_tick,
               control.unacknowledged_tick_count_max > 0 && acknowledged_tick_ == 0 ? chain_.get_keyframe_tick() : 0);
  const bool starts_chain = chain_.needs_keyframe() || chain_.is_chain_broken() ||
                            previous_tick - base_tick > control.unacknowledged_tick_count_max;
  const Tick long_term_tick = *std::max_element(slot_ticks_.begin() + 1, slot_ticks_.end());
  const bool is_long_term = starts_chain || tick - long_term_tick >= long_term_interval_tick_count;
  const FrameLink link{tick, previous_tick, starts_chain ? acknowledged_tick_ : previous_tick,
                       is_long_term ? find_free_slot() : std::uint8_t{0}};
  slot_ticks_[link.slot_index] = tick;
  chain_.add_frame(link, starts_chain);
  return link;
}

}  // namespace twinrender
