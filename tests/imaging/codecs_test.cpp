#include "twinrender/codecs.h"

#include "support/simd_targets.h"
#include "test_frames.h"

namespace twinrender {
namespace {

/// The result has no spare capacity, so that AddressSanitizer detects a read past its end.
Bytes encode_frame(FrameCodec& codec, const Bytes& frame) {
  Bytes encoded(codec.get_encoded_size_max());
  return {encoded.begin(), encoded.begin() + codec.encode(frame, encoded)};
}

std::vector<Bytes> create_test_frames(const FrameFormat& format) {
  Bytes sparse = create_noise_frame(format, 3);
  std::ranges::replace_if(sparse, [](std::uint8_t value) { return value > 8; }, 0);
  return {Bytes(format.get_frame_size()), Bytes(format.get_frame_size(), 255), create_noise_frame(format, 1),
          create_noise_frame(format, 2, 100, 101), sparse};
}

class CodecTest : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(, CodecTest, testing::Values("lz4", "tile"), [](const auto& test) { return test.param; });

TEST_P(CodecTest, round_trips_with_the_same_bytes_on_every_target) {
  for (const FrameFormat& format : test_formats) {
    const auto codec = create_frame_codec(GetParam(), format);
    for (const Bytes& frame : create_test_frames(format)) {
      const Bytes encoded = encode_frame(*create_frame_codec(GetParam(), format), frame);
      run_on_each_simd_target([&] {
        Bytes decoded = create_noise_frame(format, 4);
        EXPECT_TRUE(codec->decode(encoded, decoded));
        EXPECT_EQ(decoded, frame);
        EXPECT_EQ(encode_frame(*codec, frame), encoded);
      });
    }
  }
}

TEST_P(CodecTest, rejects_truncated_and_extended_input) {
  constexpr FrameFormat format{40, 24};
  const auto codec = create_frame_codec(GetParam(), format);
  const Bytes encoded = encode_frame(*codec, create_test_frames(format).back());
  Bytes decoded(format.get_frame_size());
  for (std::size_t size = 0; size < codec->get_encoded_size_max() + 100; ++size) {
    Bytes resized = encoded;
    resized.resize(size, 1);
    EXPECT_EQ(codec->decode(Bytes(resized), decoded), size == encoded.size()) << size;
  }
}

TEST_P(CodecTest, corrupt_input_does_not_affect_later_frames) {
  constexpr FrameFormat format{40, 24};
  const auto codec = create_frame_codec(GetParam(), format);
  const Bytes frame = create_test_frames(format).back();
  const Bytes encoded = encode_frame(*codec, frame);
  run_on_each_simd_target([&] {
    Bytes decoded(format.get_frame_size());
    for (std::size_t index = 0; index < encoded.size(); ++index) {
      Bytes corrupt = encoded;
      corrupt[index] ^= 0xffU;
      std::ignore = codec->decode(corrupt, decoded);
    }
    std::ignore = codec->decode(Bytes(codec->get_encoded_size_max(), 255), decoded);
    EXPECT_EQ(encode_frame(*codec, frame), encoded);
    EXPECT_TRUE(codec->decode(encoded, decoded));
    EXPECT_EQ(decoded, frame);
  });
}

TEST(TileCodec, writes_the_documented_bytes) {
  constexpr FrameFormat format{8, 8};
  Bytes frame(format.get_frame_size());
  frame[9] = 5;
  const Bytes expected{0b10, 0, 0, 0, 0, 0, 0, 0, 0b110, 5, 251};
  EXPECT_EQ(encode_frame(*create_frame_codec("tile", format), frame), expected);
}

TEST(CreateFrameCodec, rejects_unknown_name) {
  EXPECT_THROW(std::ignore = create_frame_codec("h264", opaque_format), std::invalid_argument);
}

}  // namespace
}  // namespace twinrender
