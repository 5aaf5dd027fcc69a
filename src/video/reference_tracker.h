#pragma once

#include <algorithm>
#include <array>

#include "twinrender/stream_codec.h"

namespace twinrender {

enum class DecodeResult : std::uint8_t {
  decoded,
  /// An earlier frame may still arrive and be decoded. Retry after another frame is accepted or expires.
  deferred,
  /// The frame will never be decoded.
  discarded,
};

/// Selects the frames for one stream's decoder: in tick order, and only those whose reference the decoder will have.
/// An accepted frame is acknowledged at once, so its decoding may wait.
class ReferenceTracker {
 public:
  /// After DecodeResult::decoded, the caller passes the frame to the decoder. link may hold any values.
  [[nodiscard]] DecodeResult accept_frame(const FrameLink& link);
  /// The decoder has rejected a frame, after the one of decoded_tick. The caller drops the other accepted frames.
  void record_failure(api::Tick decoded_tick);
  /// Frames up to tick can no longer be displayed, so they delay only the frames that reference them.
  void expire_through(api::Tick tick) { expired_tick_ = std::max(expired_tick_, tick); }
  [[nodiscard]] const DecoderFeedback& get_feedback() const { return feedback_; }

 private:
  std::array<api::Tick, reference_slot_count> slot_ticks_{};
  DecoderFeedback feedback_;
  api::Tick expired_tick_ = 0;
};

}  // namespace twinrender
