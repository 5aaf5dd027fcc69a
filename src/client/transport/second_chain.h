#pragma once

#include "client/transport/decode_queue.h"

namespace twinrender {

/// Receives one stream's second renderings. They have their own decoder, so a lost one delays no first rendering.
class SecondChain {
 public:
  SecondChain(DecoderFactory& decoders, std::size_t frame_size, std::size_t payload_size_max)
      : frames_(payload_size_max), decode_queue_(std::make_shared<DecodeQueue>(decoders, frame_size)) {}

  void add_shard(TimePoint now, const FrameShard& shard) {
    const DecoderFeedback& feedback = decode_queue_->get_feedback();
    frames_.discard_through(std::max(feedback.decoded_tick, feedback.failed_tick));
    if (std::optional<AssembledFrame> assembled = frames_.add_shard(now, shard)) {
      decode_queue_->add_frame(std::move(assembled->frame));
    }
  }

  [[nodiscard]] DecodeQueue& get_decode_queue() const { return *decode_queue_; }

 private:
  FrameBuffer frames_;
  std::shared_ptr<DecodeQueue> decode_queue_;  ///< Shared, since the stream may end during a decode.
};

}  // namespace twinrender
