// Codecs with state. Each render instance has one encoder, and each of a client's streams has one decoder. The service
// carries a FrameLink with every frame and DecoderFeedback with every update, and tracks which references exist.
#pragma once

#include <memory>

#include "twinrender/types.h"

namespace twinrender {

/// A decoder keeps one frame per slot. Slot 0 is short-term. The others are long-term, and are acknowledged.
inline constexpr std::size_t reference_slot_count = 5;

/// A frame's dependencies. A tick of 0 names no frame.
struct FrameLink {
  api::Tick tick = 0;
  api::Tick previous_tick = 0;   ///< The frame that the encoder wrote before this one.
  api::Tick reference_tick = 0;  ///< The frame that must be in a slot to decode this one. 0 for a keyframe.
  std::uint8_t slot_index = 0;   ///< The slot whose frame this one replaces.

  bool operator==(const FrameLink&) const = default;
};

/// The newest frame of each kind, or 0. No value ever decreases, so feedback may be lost, repeated or reordered.
struct DecoderFeedback {
  api::Tick decoded_tick = 0;
  api::Tick long_term_tick = 0;  ///< Decoded into a long-term slot.
  api::Tick blocked_tick = 0;    ///< Received while its reference was missing.
  api::Tick failed_tick = 0;     ///< Rejected by the decoder, which then needs a keyframe.

  bool operator==(const DecoderFeedback&) const = default;
};

/// What the transport asks of the next frame.
struct EncoderControl {
  /// A lossless codec ignores it.
  std::uint32_t bitrate_kbit_per_s = 3000;
  /// A frame references its predecessor only if that is at most this many ticks newer than the last acknowledged
  /// frame. Otherwise it references an acknowledged frame, which takes more bytes but cannot be blocked by a loss.
  std::uint32_t unacknowledged_tick_count_max = 6;
};

/// The base of a game's own image type, such as a GPU texture, which its renderer passes to its encoder.
class FrameSurface {
 public:
  virtual ~FrameSurface() = default;
};

struct EncoderInput {
  api::Tick tick = 0;  ///< Above that of the previous input.
  ViewPose pose;       ///< A motion hint. A wrong one only costs bytes.
  ByteView frame;      ///< May be empty if StreamCodec::can_encode_surfaces().
  EncoderControl control;
  const FrameSurface* surface = nullptr;  ///< See RenderResult. It is set if frame is empty.
};

struct EncodedFrame {
  FrameLink link;
  std::size_t size = 0;
};

class StreamEncoder {
 public:
  virtual ~StreamEncoder() = default;

  /// A hint that encode() follows soon, as Renderer::prefetch.
  virtual void prefetch() const {}
  /// encoded has StreamCodec::get_encoded_size_max() bytes. Throws std::runtime_error if the encoder fails.
  virtual EncodedFrame encode(const EncoderInput& input, MutableByteView encoded) = 0;
  /// feedback comes from a player and may hold any values.
  virtual void handle_feedback(const DecoderFeedback& /*feedback*/) {}
};

class StreamDecoder {
 public:
  virtual ~StreamDecoder() = default;

  /// Writes the picture to frame, or returns false if encoded is malformed. Ticks increase from call to call, and the
  /// reference is in a slot, but other frames may be omitted. After a failure, the next frame is a keyframe.
  [[nodiscard]] virtual bool decode(const FrameLink& link, ByteView encoded, MutableByteView frame) = 0;
};

/// One object serves all sessions of one thread. It holds their shared work buffers, so it outlives its encoders and
/// decoders.
class StreamCodec {
 public:
  virtual ~StreamCodec() = default;

  [[nodiscard]] virtual std::size_t get_encoded_size_max() const = 0;
  /// If false, the similarity gate compares signatures that the edges take before encoding.
  [[nodiscard]] virtual bool is_lossless() const { return true; }
  /// If true, an AsyncRenderer is asked for pixels only when the gate or a checksum needs them.
  [[nodiscard]] virtual bool can_encode_surfaces() const { return false; }
  [[nodiscard]] virtual std::unique_ptr<StreamEncoder> create_encoder() = 0;
  [[nodiscard]] virtual std::unique_ptr<StreamDecoder> create_decoder() = 0;
  /// False while create_decoder() would wait for a decoder's destruction. A client then requests no further stream. It
  /// may run on any thread.
  [[nodiscard]] virtual bool can_create_decoder() const { return true; }
};

}  // namespace twinrender
