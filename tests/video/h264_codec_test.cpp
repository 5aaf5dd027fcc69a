#include <gtest/gtest.h>

#include "video_clip.h"

namespace twinrender {
namespace {

double get_mean_error(ByteView first, ByteView second) {
  double sum = 0;
  for (std::size_t index = 0; index < first.size(); ++index) {
    sum += std::abs(first[index] - second[index]);
  }
  return sum / first.size();
}

TEST(H264Codec, a_cut_after_a_still_scene_takes_no_more_than_a_first_keyframe) {
  constexpr FrameFormat format{320, 176};
  const auto draw_scene = [&](unsigned seed) {
    Bytes frame(format.get_frame_size(), 128);
    for (unsigned index = 0; index < format.get_luma_size(); ++index) {
      const unsigned cell = index % format.width / 5 * 7919 + index / format.width / 5 * 104729 + seed;
      frame[index] = static_cast<std::uint8_t>(60 + (cell * cell >> 7U) % 120);
    }
    return frame;
  };
  const Bytes still_scene = draw_scene(1);
  const Bytes next_scene = draw_scene(12345);
  const auto measure_cut_size = [&](Tick still_frame_count) {
    VideoStream stream("h264", format);
    Tick tick = 1;
    for (; tick <= still_frame_count; ++tick) {
      stream.transmit_frame({.tick = tick, .frame = still_scene, .control = {750}});
    }
    return stream.transmit_frame({.tick = tick, .frame = next_scene, .control = {750}}).encoded.size();
  };
  EXPECT_LE(measure_cut_size(120), measure_cut_size(0));
}

TEST(H264Codec, follows_a_changing_bitrate) {
  const VideoClip clip = render_clip(1, tram, 60, 2);
  VideoStream stream("h264", clip.format);
  Tick tick = 0;
  for (const std::uint32_t bitrate_kbit_per_s : {600, 200, 1200}) {
    double size = 0;
    for (int index = 0; index < 150; ++index) {
      const VideoPacket packet = stream.transmit_frame(clip.get_input(++tick, {bitrate_kbit_per_s}));
      size += index >= 30 ? packet.encoded.size() : 0;
      EXPECT_EQ(packet.link.reference_tick, tick - 1);
    }
    EXPECT_NEAR(size * 8 / 2000, bitrate_kbit_per_s, 0.15 * bitrate_kbit_per_s);
  }
}

/// Returns the level_idc of packet's sequence parameter set, or 0 if it has none.
int read_level(const VideoPacket& packet) {
  // A start code, a sequence parameter set and the Baseline profile. The constraint flags and level_idc follow.
  const auto header = std::ranges::search(packet.encoded, std::array<std::uint8_t, 5>{0, 0, 1, 0x67, 66});
  return packet.encoded.end() - header.end() >= 2 ? header.end()[1] : 0;
}

TEST(H264Codec, declares_no_higher_level_than_it_needs) {
  for (const auto& [format, level] :
       {std::pair{FrameFormat{128, 72}, 31}, {{640, 360}, 31}, {{1280, 720}, 32}, {{1920, 1080}, 42}}) {
    const Bytes frame(format.get_frame_size(), 128);
    EXPECT_EQ(read_level(VideoStream("h264", format).transmit_frame({1, {}, frame, {8000}})), level) << format.width;
  }
}

TEST(H264Codec, raises_the_level_only_for_a_bitrate_beyond_it) {
  const VideoClip clip = render_clip(1, street, 2, 2);
  VideoStream stream("h264", clip.format);
  Tick tick = 0;
  for (const auto& [bitrate_kbit_per_s, level] :
       {std::pair{600U, 31}, {14'000U, 0}, {18'000U, 32}, {600U, 0}, {20'000U, 0}, {40'000U, 42}}) {
    EXPECT_EQ(read_level(stream.transmit_frame(clip.get_input(++tick, {bitrate_kbit_per_s}))), level) << tick;
  }
}

TEST(H264Codec, sends_a_keyframe_in_place_of_a_wraparound_of_the_frame_number) {
  constexpr Tick frame_number_count = 1U << 15U;
  VideoStream stream("h264", {16, 16});
  const Bytes frame(stream.picture.size(), 128);
  std::vector<Tick> keyframe_ticks;
  for (Tick tick = 1; tick < 2 * frame_number_count + 10; ++tick) {
    if (stream.transmit_frame({tick, {}, frame, {600}}).link.reference_tick == 0) {
      keyframe_ticks.push_back(tick);
    }
  }
  EXPECT_EQ(keyframe_ticks, (std::vector<Tick>{1, frame_number_count + 1, 2 * frame_number_count + 1}));
}

TEST(H264Codec, reproduces_every_plane) {
  for (const std::uint32_t frame_scale : {1, 15}) {
    VideoClip clip = render_clip(1, street, 3, frame_scale);
    clip.format.has_alpha = true;
    const std::size_t luma_size = clip.format.get_luma_size();
    for (Bytes& frame : clip.frames) {
      frame.resize(luma_size * 2, 0);
      frame.resize(clip.format.get_frame_size(), 255);
    }
    VideoStream stream("h264", clip.format);
    for (Tick tick = 1; tick <= 3; ++tick) {
      stream.transmit_frame(clip.get_input(tick, {50'000}));
    }
    for (std::size_t offset = 0; offset < stream.picture.size(); offset += luma_size / 4) {
      EXPECT_LT(get_mean_error(ByteView(stream.picture).subspan(offset, luma_size / 4),
                               ByteView(clip.frames.back()).subspan(offset)),
                3)
          << "frame_scale=" << frame_scale << " offset=" << offset;
    }
  }
}

TEST(H264Codec, rejects_a_stream_of_another_size) {
  const VideoClip clip = render_clip(1, street, 2, 2);
  const VideoPacket packet = VideoStream("h264", clip.format).encode_frame(clip.get_input(1));
  EXPECT_EQ(VideoStream("h264", {128, 72}).decode_packet(packet), DecodeResult::discarded);
}

TEST(H264Codec, encodes_noise_at_any_bitrate) {
  for (const std::uint32_t bitrate_kbit_per_s : {0U, 3000U, ~0U}) {
    std::mt19937 random(1);
    VideoStream stream("h264", {128, 72});
    Bytes frame(stream.picture.size());
    for (Tick tick = 1; tick < 20; ++tick) {
      std::ranges::generate(frame, [&] { return random() % 2 * 255; });
      ASSERT_NO_THROW(stream.transmit_frame({tick, {}, frame, {tick == 1 ? 3000 : bitrate_kbit_per_s}}));
    }
  }
}

}  // namespace
}  // namespace twinrender
