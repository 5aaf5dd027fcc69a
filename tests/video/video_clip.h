// Frames of the stand-in game and their encodings, for tests and benchmarks.
#pragma once

#include "support/scene_script.h"
#include "twinrender/codecs.h"
#include "video/reference_tracker.h"

namespace twinrender {

struct VideoClip {
  FrameFormat format;
  std::vector<Bytes> frames;
  std::vector<ViewPose> poses;

  /// Ticks start at 1. Beyond its end, the clip plays backwards and forwards.
  [[nodiscard]] EncoderInput get_input(api::Tick tick, const EncoderControl& control = {}) const {
    const std::size_t phase = (tick - 1) % (2 * frames.size() - 2);
    const std::size_t index = std::min(phase, 2 * frames.size() - 2 - phase);
    return {tick, poses[index], frames[index], control};
  }
};

/// The clip starts once exposure has adapted.
inline VideoClip render_clip(std::uint32_t seed, const Surroundings& surroundings, api::Tick frame_count,
                             std::uint32_t frame_scale = 1) {
  constexpr api::Tick warmup_tick_count = 100;
  const std::unique_ptr<Game> game = get_creatures_game().create_scaled_game(frame_scale);
  const std::unique_ptr<Renderer> renderer = game->create_renderer({});
  const SceneScript script(seed, surroundings, warmup_tick_count + frame_count);
  VideoClip clip{game->get_profile().frame_format};
  for (api::Tick tick = 1; tick <= warmup_tick_count + frame_count; ++tick) {
    const Scene scene = script.get_scene(tick);
    if (tick <= warmup_tick_count) {
      renderer->advance(scene);
    } else {
      renderer->render(scene, clip.frames.emplace_back(clip.format.get_frame_size()));
      clip.poses.push_back(scene.pose);
    }
  }
  return clip;
}

struct VideoPacket {
  FrameLink link;
  Bytes encoded;  ///< Has no spare capacity, so that AddressSanitizer detects a read past its end.
};

/// An encoder and a decoder. Each has a codec of its own, as on two machines.
struct VideoStream {
  VideoStream(std::string_view codec_name, const FrameFormat& format)
      : encoder_codec(create_stream_codec(codec_name, format)),
        decoder_codec(create_stream_codec(codec_name, format)),
        buffer(encoder_codec->get_encoded_size_max()),
        picture(format.get_frame_size()) {}

  VideoPacket encode_frame(const EncoderInput& input) {
    const EncodedFrame frame = encoder->encode(input, buffer);
    return {frame.link, Bytes(buffer.begin(), buffer.begin() + frame.size)};
  }

  DecodeResult decode_packet(const VideoPacket& packet) {
    const api::Tick decoded_tick = references.get_feedback().decoded_tick;
    const DecodeResult result = references.accept_frame(packet.link);
    if (result == DecodeResult::decoded && !decoder->decode(packet.link, packet.encoded, picture)) {
      references.record_failure(decoded_tick);
      return DecodeResult::discarded;
    }
    return result;
  }

  /// Encodes and decodes a frame, and returns the feedback without delay.
  VideoPacket transmit_frame(const EncoderInput& input) {
    VideoPacket packet = encode_frame(input);
    if (decode_packet(packet) != DecodeResult::decoded) {
      throw std::runtime_error("the frame of tick=" + std::to_string(input.tick) + " was not decoded");
    }
    encoder->handle_feedback(references.get_feedback());
    return packet;
  }

  std::unique_ptr<StreamCodec> encoder_codec;
  std::unique_ptr<StreamCodec> decoder_codec;
  Bytes buffer;
  Bytes picture;  ///< The last one decoded.
  std::unique_ptr<StreamEncoder> encoder = encoder_codec->create_encoder();
  std::unique_ptr<StreamDecoder> decoder = decoder_codec->create_decoder();
  ReferenceTracker references;
};

}  // namespace twinrender
