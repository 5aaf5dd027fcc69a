#pragma once

#include <functional>

#include "imaging/frame_views.h"
#include "imaging/transition.h"

namespace twinrender {

/// The Transition of each view of a frame, so that each eye has its own correction and its own flicker.
class FrameTransition {
 public:
  /// transitions has one for each view.
  FrameTransition(const FrameViews& views, std::vector<Transition> transitions)
      : views_(views), transitions_(std::move(transitions)) {}

  [[nodiscard]] const Transition& get_view(std::size_t view_index) const { return transitions_[view_index]; }

  // The rest is as in Transition, for the whole frame.

  void blend(api::Tick ticks_after, MutableByteView frame) const {
    for (std::size_t index = 0; index < transitions_.size(); ++index) {
      transitions_[index].blend(ticks_after, views_.get_luma(frame, index));
    }
  }
  /// Measures the flicker of blend(). masks is empty, or has one for each view.
  void measure_flicker(api::Tick ticks_after, ByteView frame, std::span<const CosmeticMask> masks = {}) {
    for (std::size_t index = 0; index < transitions_.size(); ++index) {
      Bytes storage;
      const ByteView view = views_.extract_view(frame, index, storage);
      Bytes pixels(view.begin(), view.end());
      transitions_[index].apply(ticks_after, pixels, masks.empty() ? CosmeticMask{} : masks[index]);
    }
  }
  [[nodiscard]] api::Tick get_final_tick() const { return find_maximum<api::Tick>(&Transition::get_final_tick); }
  [[nodiscard]] float get_flicker() const { return find_maximum<float>(&Transition::get_flicker); }
  [[nodiscard]] float get_frame_flicker() const { return find_maximum<float>(&Transition::get_frame_flicker); }

 private:
  template <typename Value>
  [[nodiscard]] Value find_maximum(Value (Transition::*get_value)() const) const {
    return std::invoke(get_value, *std::ranges::max_element(transitions_, {}, get_value));
  }

  FrameViews views_;
  std::vector<Transition> transitions_;
};

}  // namespace twinrender
