// The client's one interface to decoders. A decoder that finishes inside a call returns the result, and any other
// reports it later through Client::handle_decoder_report().
#pragma once

#include <atomic>
#include <limits>
#include <memory>
#include <variant>

#include "client/decoding/unlocked_runner.h"
#include "protocol/identifiers.h"
#include "twinrender/stream_codec.h"

namespace twinrender {

using DecoderId = std::uint32_t;
/// The application's name for a picture that the client cannot read, such as a texture.
using Surface = std::uint64_t;

enum class SubmissionResult : std::uint8_t { succeeded, failed, pending };

struct DecoderReady {};
/// The decoder is unusable, and is replaced.
struct DecoderFailed {};
/// These two also end the earlier frames that the decoder has not returned.
struct DecodedPixels {
  Tick tick = 0;
  ByteView pixels;
};
struct DecodedSurface {
  Tick tick = 0;
  Surface surface = 0;
};
using DecoderReport = std::variant<DecoderReady, DecoderFailed, DecodedPixels, DecodedSurface>;

/// The state of one stream. start() and submit_frame() run without the client's lock, and everything else with it.
class Decoder {
 public:
  explicit Decoder(DecoderId id = 0) : id_(id) {}
  Decoder(const Decoder&) = delete;
  Decoder& operator=(const Decoder&) = delete;
  virtual ~Decoder() = default;

  /// Creates the underlying decoder. Returns false if DecoderReady or DecoderFailed follows.
  [[nodiscard]] virtual bool start() = 0;
  /// See StreamDecoder::decode(). The arguments are valid during the call only.
  [[nodiscard]] virtual SubmissionResult submit_frame(const FrameLink& link, ByteView encoded,
                                                      MutableByteView pixels) = 0;
  /// Takes back a surface that will not be displayed.
  virtual void release_surface(Surface /*surface*/) {}

  [[nodiscard]] DecoderId get_id() const { return id_; }

  /// Of the last frame that any DecodeQueue has submitted.
  Tick last_tick = 0;

 private:
  DecoderId id_;
};

/// A source and its twin each have a decoder, and another one for second renderings.
inline constexpr int decoder_count_min = 2;
inline constexpr int second_rendering_decoder_count = 4;

struct DecoderProperties {
  std::size_t encoded_size_max = 0;
  bool is_lossless = true;
  bool has_surfaces = false;
  /// Bounds one decoder's pending frames plus its surfaces that the client holds.
  std::size_t frame_count_max = std::numeric_limits<std::size_t>::max();

  /// True if the similarity gate cannot compare the rendered pixels.
  [[nodiscard]] bool needs_signatures() const { return !is_lossless || has_surfaces; }
};

/// Outlives its decoders.
class DecoderFactory {
 public:
  explicit DecoderFactory(const DecoderProperties& properties) : properties_(properties) {}
  virtual ~DecoderFactory() = default;

  [[nodiscard]] const DecoderProperties& get_properties() const { return properties_; }
  /// How many decoders may exist at once. Both functions may run on any thread.
  [[nodiscard]] int get_decoder_count_max() const { return decoder_count_max_; }
  void set_decoder_count_max(int count) { decoder_count_max_ = count; }
  /// Does no slow work, which belongs in Decoder::start().
  [[nodiscard]] virtual std::shared_ptr<Decoder> create_decoder() = 0;
  /// See StreamCodec::can_create_decoder().
  [[nodiscard]] virtual bool can_create_decoder() const { return true; }

  /// A decoder's destructor and release_surface() may leave calls that need the lock released. They precede all other
  /// video work.
  [[nodiscard]] virtual bool has_deferred_call() const { return false; }
  virtual void run_deferred_call(const UnlockedRunner& /*run_unlocked*/) {}

 private:
  DecoderProperties properties_;
  std::atomic<int> decoder_count_max_ = second_rendering_decoder_count;
};

}  // namespace twinrender
