#pragma once

#include <array>

#include "video/chain_state.h"

namespace twinrender {

/// Chooses each frame's reference and slot. It never replaces the newest acknowledged long-term frame, so the decoder
/// has that one whatever else is lost.
class ReferenceSelector {
 public:
  /// A chain enters a long-term slot at this interval. The other frames replace their reference in slot 0, which
  /// halves the memory that they touch.
  static constexpr api::Tick long_term_interval_tick_count = 8;

  void handle_feedback(const DecoderFeedback& feedback);
  [[nodiscard]] FrameLink select_link(api::Tick tick, const EncoderControl& control);

 private:
  [[nodiscard]] std::uint8_t find_free_slot() const;

  ChainState chain_;
  std::array<api::Tick, reference_slot_count> slot_ticks_{};
  api::Tick acknowledged_tick_ = 0;  ///< Of a frame in a long-term slot.
};

}  // namespace twinrender
