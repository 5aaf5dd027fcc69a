#pragma once

#include <algorithm>

#include "twinrender/stream_codec.h"

namespace twinrender {

/// What an encoder knows of its decoder. A chain is a run of frames of which each references its predecessor.
class ChainState {
 public:
  /// Ignores feedback that names a frame after the last one encoded.
  void add_feedback(const DecoderFeedback& feedback) {
    if (std::max({feedback.decoded_tick, feedback.long_term_tick, feedback.blocked_tick, feedback.failed_tick}) <=
        previous_tick_) {
      feedback_ = {std::max(feedback_.decoded_tick, feedback.decoded_tick),
                   std::max(feedback_.long_term_tick, feedback.long_term_tick),
                   std::max(feedback_.blocked_tick, feedback.blocked_tick),
                   std::max(feedback_.failed_tick, feedback.failed_tick)};
    }
  }

  void add_frame(const FrameLink& link, bool starts_chain) {
    previous_tick_ = link.tick;
    keyframe_tick_ = link.reference_tick == 0 ? link.tick : keyframe_tick_;
    chain_start_tick_ = starts_chain ? link.tick : chain_start_tick_;
  }

  /// True before the first frame, and after the decoder failed.
  [[nodiscard]] bool needs_keyframe() const { return feedback_.failed_tick >= keyframe_tick_; }
  /// True if a frame of the current chain lacked its reference, and no resend has repaired that.
  [[nodiscard]] bool is_chain_broken() const {
    return feedback_.blocked_tick >= chain_start_tick_ && feedback_.blocked_tick > feedback_.decoded_tick;
  }
  /// True if the long-term frame of tick will not be acknowledged, or is behind a loss.
  [[nodiscard]] bool is_long_term_frame_lost(api::Tick tick) const {
    return tick != feedback_.long_term_tick && tick <= std::max(feedback_.decoded_tick, feedback_.blocked_tick);
  }

  [[nodiscard]] const DecoderFeedback& get_feedback() const { return feedback_; }
  [[nodiscard]] api::Tick get_previous_tick() const { return previous_tick_; }
  [[nodiscard]] api::Tick get_keyframe_tick() const { return keyframe_tick_; }
  [[nodiscard]] api::Tick get_chain_start_tick() const { return chain_start_tick_; }

 private:
  DecoderFeedback feedback_;
  api::Tick previous_tick_ = 0;
  api::Tick keyframe_tick_ = 0;
  api::Tick chain_start_tick_ = 0;
};

}  // namespace twinrender
