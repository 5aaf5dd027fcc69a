#pragma once

#include <array>

#include "twinrender/stream_codec.h"

namespace twinrender {

enum class DecodeResult : std::uint8_t {
  decoded,
  /// An earlier frame may still arrive and be decoded. Retry after another frame is decoded or expires.
  deferred,
  /// The frame will never be decoded.
  discarded,
};

/// Passes one stream's frames to its decoder in tick order, and only those whose reference the decoder has.
class ChainDecoder {
 public:
  explicit ChainDecoder(std::unique_ptr<StreamDecoder> decoder) : decoder_(std::move(decoder)) {}

  /// frame holds a picture only if the result is DecodeResult::decoded. link may hold any values.
  [[nodiscard]] DecodeResult decode(const FrameLink& link, ByteView encoded, MutableByteView frame);
  /// Frames up to tick can no longer be displayed, so they delay only the frames that reference them.
  void expire_through(api::Tick tick) { expired_tick_ = std::max(expired_tick_, tick); }
  [[nodiscard]] const DecoderFeedback& get_feedback() const { return feedback_; }

 private:
  std::unique_ptr<StreamDecoder> decoder_;
  std::array<api::Tick, reference_slot_count> slot_ticks_{};
  DecoderFeedback feedback_;
  api::Tick expired_tick_ = 0;
};

}  // namespace twinrender
