#include <gtest/gtest.h>
#include <png.h>

#include "imaging/test_frames.h"
#include "picture/handover_picture.h"

namespace twinrender {
namespace {

Bytes create_gray_frame(std::uint8_t luma) {
  return adjust_luma(opaque_format, Bytes(opaque_format.get_frame_size(), 128), 0, luma);
}

int count_gray_pixels(const RgbImage& image, std::uint8_t level) {
  int count = 0;
  for (int y = 0; y < image.get_height(); ++y) {
    for (int x = 0; x < image.get_width(); ++x) {
      count += image.get_pixel(x, y) == RgbColor{level, level, level} ? 1 : 0;
    }
  }
  return count;
}

TEST(RgbImage, png_decodes_to_the_frame_colors) {
  constexpr FrameFormat format{8, 8};
  Bytes red(format.get_frame_size(), 76);
  std::fill_n(&red[64], 16, 85);
  std::fill_n(&red[80], 16, 255);
  const Bytes encoded = convert_frame(format, red, 3).encode_png();

  png_image image{.version = PNG_IMAGE_VERSION};
  ASSERT_TRUE(png_image_begin_read_from_memory(&image, encoded.data(), encoded.size()));
  std::vector<RgbColor> pixels(image.width * image.height);
  ASSERT_TRUE(png_image_finish_read(&image, nullptr, pixels.data(), 0, nullptr));
  EXPECT_EQ(pixels, std::vector(24 * 24, RgbColor{254, 0, 0}));
}

TEST(HandoverPicture, shows_the_key_ticks) {
  // The luma of each displayed frame equals its tick.
  std::vector<HandoverPictureRow> rows;
  for (std::uint8_t tick = 100; tick < 140; ++tick) {
    rows.push_back({.tick = tick,
                    .twin = tick >= 110 ? create_gray_frame(0) : Bytes{},
                    .displayed = create_gray_frame(tick),
                    .scores = SimilarityScores{},
                    .has_switched = tick >= 120});
  }
  const RgbImage image = render_handover_picture(opaque_format, rows, "Süd to \xff");
  for (const int tick : {100, 110, 119, 120, 139}) {
    EXPECT_EQ(count_gray_pixels(image, tick), 256 * 144) << tick;
  }
  EXPECT_EQ(count_gray_pixels(image, 105), 0);
  EXPECT_NE(image.encode_png(), render_handover_picture(opaque_format, rows, "").encode_png());
}

TEST(HandoverPicture, reports_missing_rows_and_unwritable_path) {
  const std::vector<HandoverPictureRow> rows(1);
  EXPECT_THROW(std::ignore = render_handover_picture(opaque_format, {}, ""), std::runtime_error);
  EXPECT_THROW(write_handover_picture(testing::TempDir() + "missing_directory/handover.png", opaque_format, rows, ""),
               std::runtime_error);
}

}  // namespace
}  // namespace twinrender
