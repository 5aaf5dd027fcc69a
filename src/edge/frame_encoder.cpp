#include "edge/frame_encoder.h"

#include "imaging/transition.h"
#include "protocol/errors.h"
#include "protocol/pixel_checksum.h"
#include "video/view_signatures.h"

namespace twinrender {

void FrameEncoder::handle_update(const StreamUpdate& update) {
  const std::uint32_t bitrate_max = view_count_ * context_.bitrate_max_kbit_per_s;
  control_ = {update.bitrate_kbit_per_s == 0 ? bitrate_max : std::min(update.bitrate_kbit_per_s, bitrate_max),
              update.unacknowledged_tick_count_max};
  should_send_checksum_ = update.should_send_checksum;
  has_missed_update_ =
      has_missed_update_ ||
      update.request.tick > requested_tick_ + 1 + count_omitted_ticks(std::max<std::uint8_t>(update.frame_rate, 1));
  is_loss_expected_ = update.parity_count > 0;
  requested_tick_ = std::max(requested_tick_, update.request.tick);
  early_tick_count_ = static_cast<std::uint8_t>(count_ticks(update.input_wait_ms * 1ms));
  signature_percent_ = update.signature_percent;
  signed_tick_ = signature_percent_ > 0 ? requested_tick_ : signed_tick_;
  has_client_surfaces_ = update.has_surfaces;
  should_vary_folding_ = update.should_vary_folding;
  handle_feedback(update.feedback);
}

void FrameEncoder::handle_second_request(const SecondRequest& request, const FrameEncoder& first_encoder) {
  control_ = {first_encoder.control_.bitrate_kbit_per_s, request.unacknowledged_tick_count_max};
  should_send_checksum_ = first_encoder.should_send_checksum_;
  requested_tick_ = request.tick;
  signature_percent_ = first_encoder.signature_percent_;
  signed_tick_ = first_encoder.signed_tick_;
  has_client_surfaces_ = first_encoder.has_client_surfaces_;
  should_vary_folding_ = first_encoder.should_vary_folding_;
  handle_feedback(request.feedback);
}

FrameNeeds FrameEncoder::get_frame_needs(Tick tick) const {
  const bool is_compared = has_signature(tick, signature_percent_) ||
                           (needs_blend_masks_ && tick <= signed_tick_ + transition_tick_count_max);
  return {.has_pixels = is_compared || should_send_checksum_ || !get_codec().can_encode_surfaces(),
          .is_compared = is_compared};
}

MutableByteView FrameEncoder::encode_payload(TimePoint now, FrameHeader header, const RenderedFrame& frame,
                                             StatusSource get_status) {
  const bool is_lossless = get_codec().is_lossless();
  if (is_lossless && should_send_checksum_ && !frame.pixels.empty()) {
    header.pixel_checksum = compute_pixel_checksum(frame.pixels);
  }
  Bytes signature;
  if (frame.is_compared) {
    const FrameFormat& format = context_.game.get_profile().frame_format;
    const bool is_signed = (!is_lossless || has_client_surfaces_) && has_signature(header.tick, signature_percent_);
    signature = compute_view_signatures({view_count_ == 1 ? format : get_stereo_format(format), view_count_},
                                        frame.pixels, frame.cosmetic_mask, is_signed,
                                        should_vary_folding_ ? std::optional(header.tick.get_value()) : std::nullopt);
    needs_blend_masks_ = !frame.cosmetic_mask.empty() && !is_lossless && !has_client_surfaces_;
  }
  // A blackout drops updates and frames alike, and waiting for the client to report the loss would take a round trip.
  // On a clean link, one absent update is more likely late, and an older reference enlarges the frame.
  // A frame that precedes its deadline has time for that report.
  EncoderControl control = control_;
  if ((std::exchange(has_missed_update_, false) ||
       header.tick > requested_tick_ + early_tick_count_ + (is_loss_expected_ ? 0 : 1)) &&
      !context_.is_late(now)) {
    control.unacknowledged_tick_count_max = 0;
  }
  // The prefix names the references, so it is written after the image, and ends where that starts.
  const std::size_t prefix_size_max = get_frame_prefix_size_max(signature.size());
  const MutableByteView buffer = context_.payload;
  const EncodedFrame encoded = encoder_->encode({header.tick, header.pose.pose, frame.pixels, control, frame.surface},
                                                buffer.subspan(prefix_size_max, get_codec().get_encoded_size_max()));
  header.previous_tick = encoded.link.previous_tick;
  header.reference_tick = encoded.link.reference_tick;
  header.slot_index = encoded.link.slot_index;
  cue_sender_.exchange_cues(header);

  Bytes& prefix = context_.plaintext;
  prefix.clear();
  if (header.is_second_rendering) {
    WireWriter{prefix}(header, signature);
  } else {
    StreamStatus status = get_status();
    status.can_vary_folding = !is_lossless || has_client_surfaces_;
    WireWriter{prefix}(header, status, signature);
  }
  check_invariant(prefix.size() <= prefix_size_max, "prefix_size={} exceeds prefix_size_max={}", prefix.size(),
                  prefix_size_max);
  const MutableByteView payload = buffer.subspan(prefix_size_max - prefix.size(), prefix.size() + encoded.size);
  std::ranges::copy(prefix, payload.begin());
  return payload;
}

}  // namespace twinrender
