#pragma once

#include <absl/functional/function_ref.h>

#include "edge/cue_sender.h"
#include "edge/renderers/rendered_frame.h"
#include "edge/worker_context.h"
#include "protocol/prefetch.h"
#include "protocol/stream_messages.h"

namespace twinrender {

/// Is called once the image is encoded, so that the status has the time at which the frame leaves.
using StatusSource = absl::FunctionRef<StreamStatus()>;

/// Turns one instance's rendered frames into payloads, as its client's updates direct.
class FrameEncoder {
 public:
  explicit FrameEncoder(WorkerContext& context, std::uint32_t view_count = 1)
      : context_(context), view_count_(view_count), encoder_(get_codec().create_encoder()) {}

  void prefetch_encoder() const { prefetch_object(*encoder_); }
  void prefetch_reference() const { encoder_->prefetch(); }
  void handle_update(const StreamUpdate& update);
  /// For the encoder of second renderings, which takes its other settings from first_encoder.
  void handle_second_request(const SecondRequest& request, const FrameEncoder& first_encoder);
  void handle_feedback(const DecoderFeedback& feedback) {
    encoder_->handle_feedback(feedback);
    cue_sender_.record_decoded_tick(feedback.decoded_tick);
  }

  /// Returns what the renderer must supply for the frame of tick.
  [[nodiscard]] FrameNeeds get_frame_needs(Tick tick) const;
  /// Returns the payload, which lies in WorkerContext::payload and is followed there by room for padding. Propagates
  /// the encoder's exceptions.
  [[nodiscard]] MutableByteView encode_payload(TimePoint now, FrameHeader header, const RenderedFrame& frame,
                                               StatusSource get_status);

 private:
  [[nodiscard]] StreamCodec& get_codec() const { return view_count_ == 1 ? *context_.codec : *context_.stereo_codec; }

  WorkerContext& context_;
  std::uint32_t view_count_;
  std::unique_ptr<StreamEncoder> encoder_;
  EncoderControl control_;
  Tick requested_tick_ = 0;
  std::uint8_t early_tick_count_ = 0;  ///< StreamUpdate::input_wait_ms in whole ticks.
  std::uint8_t signature_percent_ = 0;
  Tick signed_tick_ = 0;  ///< The last one that was requested in an overlap.
  /// Once the renderer has supplied a mask to a lossy stream, every frame of an overlap and of its blend has one.
  bool needs_blend_masks_ = false;
  /// An update has been missed since the last frame.
  bool has_missed_update_ = false;
  bool is_loss_expected_ = false;
  bool should_send_checksum_ = false;
  bool has_client_surfaces_ = false;
  bool should_vary_folding_ = false;
  CueSender cue_sender_;
};

}  // namespace twinrender
