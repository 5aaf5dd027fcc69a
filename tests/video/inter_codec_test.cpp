#include <numeric>
#include <random>

#include "imaging/test_frames.h"
#include "support/simd_targets.h"
#include "video/inter/prediction.h"
#include "video_clip.h"

namespace twinrender {
namespace {

/// Noise, flat and sparse frames, changes of exposure, and poses that jump by any amount.
VideoClip create_synthetic_clip(const FrameFormat& format) {
  Bytes sparse = create_noise_frame(format, 3);
  std::ranges::replace_if(sparse, [](std::uint8_t value) { return value > 8; }, 90);
  Bytes stripes(format.get_frame_size());
  for (std::size_t index = 0; index < stripes.size(); ++index) {
    stripes[index] = index / 5 * 7;
  }
  const Bytes noise = create_noise_frame(format, 1);
  return {format,
          {noise, noise, Bytes(noise.size(), 255), sparse, adjust_luma(format, sparse, 1.1, 0), stripes,
           adjust_luma(format, stripes, 0.97, 2), stripes, create_noise_frame(format, 2, 100, 104), noise},
          {{},
           {},
           {300, 200},
           {65000, -900},
           {65000, -900},
           {32000, 32767},
           {32000, 32767},
           {0, -32768, 0, 0},
           {77, 1, 0, 1},
           {}}};
}

std::vector<Bytes> transmit_clip(const VideoClip& clip) {
  VideoStream stream("inter", clip.format);
  std::vector<Bytes> encodings;
  for (Tick tick = 1; tick <= clip.frames.size(); ++tick) {
    encodings.push_back(stream.transmit_frame(clip.get_input(tick)).encoded);
    EXPECT_TRUE(stream.picture == clip.frames[tick - 1]) << "width=" << clip.format.width << " tick=" << tick;
  }
  return encodings;
}

std::size_t get_mean_size(const std::vector<Bytes>& encodings) {
  std::size_t size = 0;
  for (const Bytes& encoded : encodings) {
    size += encoded.size();
  }
  return size / encodings.size();
}

TEST(InterCodec, round_trips_with_the_same_bytes_on_every_target) {
  std::vector<VideoClip> clips{render_clip(1, crowd, 40), render_clip(2, tram, 3, 3)};
  std::ranges::transform(test_formats, std::back_inserter(clips), create_synthetic_clip);
  for (const VideoClip& clip : clips) {
    const std::vector<Bytes> expected = transmit_clip(clip);
    run_on_each_simd_target([&] { EXPECT_TRUE(transmit_clip(clip) == expected) << clip.format.width; });
  }
}

TEST(InterCodec, applies_tone_tables_of_any_density_on_every_target) {
  std::array<std::uint8_t, tone_table_size> levels{};
  std::iota(levels.begin(), levels.end(), 0);
  std::array<std::uint8_t, tone_table_size> changed_levels = levels;
  std::mt19937 random(1);
  std::ranges::shuffle(changed_levels, random);
  std::array<std::uint8_t, tone_table_size> table{};
  std::array<std::uint8_t, tone_table_size> expected = levels;
  for (const std::uint8_t level : changed_levels) {
    // The high nibble has no meaning.
    const auto nibble = static_cast<int>(1 + random() % 15);
    table[level] = nibble + 16 * (random() % 16);
    expected[level] += nibble < 8 ? nibble : nibble - 16;
    run_on_each_simd_target([&] {
      std::array<std::uint8_t, tone_table_size> prediction{};
      apply_tone_table(table.data(), levels, prediction.data());
      ASSERT_EQ(prediction, expected);
    });
  }
}

TEST(InterCodec, round_trips_the_largest_format) {
  EXPECT_EQ(transmit_clip(create_synthetic_clip({1920, 1080, true})).size(), 10);
}

TEST(InterCodec, frames_of_the_game_take_at_most_600_bytes) {
  std::size_t size_sum = 0;
  for (std::uint32_t seed = 0; seed < 12; ++seed) {
    size_sum += get_mean_size(transmit_clip(render_clip(seed, all_surroundings[seed % 3], 200)));
  }
  EXPECT_LE(size_sum / 12, 600);
}

TEST(InterCodec, streams_share_one_codec) {
  const std::array clips{render_clip(1, crowd, 20), render_clip(2, street, 20)};
  const std::unique_ptr<StreamCodec> codec = create_stream_codec("inter", clips[0].format);
  const std::array encoders{codec->create_encoder(), codec->create_encoder()};
  const std::array decoders{codec->create_decoder(), codec->create_decoder()};
  Bytes encoded(codec->get_encoded_size_max());
  Bytes picture(clips[0].format.get_frame_size());
  for (Tick tick = 1; tick <= 20; ++tick) {
    for (std::size_t index = 0; index < clips.size(); ++index) {
      const EncodedFrame frame = encoders[index]->encode(clips[index].get_input(tick), encoded);
      ASSERT_TRUE(decoders[index]->decode(frame.link, ByteView(encoded).first(frame.size), picture));
      EXPECT_EQ(picture, clips[index].frames[tick - 1]);
    }
  }
}

TEST(InterCodec, malformed_input_is_rejected_or_decodes_equally_on_every_target) {
  const VideoClip clip = create_synthetic_clip({40, 24, true});
  VideoStream stream("inter", clip.format);
  const VideoPacket first = stream.transmit_frame(clip.get_input(4));
  const VideoPacket second = stream.transmit_frame(clip.get_input(5));
  const auto decode_second = [&](const Bytes& encoded) {
    const std::unique_ptr<StreamDecoder> decoder = stream.decoder_codec->create_decoder();
    EXPECT_TRUE(decoder->decode(first.link, first.encoded, stream.picture));
    return decoder->decode(second.link, encoded, stream.picture) ? stream.picture : Bytes{};
  };
  for (std::size_t size = 0; size < stream.buffer.size() + 100; ++size) {
    Bytes resized = second.encoded;
    resized.resize(size, 255);
    EXPECT_EQ(decode_second(Bytes(resized)).empty(), size != second.encoded.size()) << size;
  }
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    Bytes corrupted = second.encoded;
    corrupted[random() % corrupted.size()] = random();
    const Bytes expected = decode_second(corrupted);
    run_on_each_simd_target([&] { EXPECT_EQ(decode_second(corrupted), expected); });
  }
}

TEST(StreamCodecs, reject_unknown_names_and_formats) {
  EXPECT_THROW(std::ignore = create_stream_codec("av1", opaque_format), std::invalid_argument);
  EXPECT_THROW(std::ignore = create_stream_codec("h264", {8, 8}), std::invalid_argument);
}

}  // namespace
}  // namespace twinrender
