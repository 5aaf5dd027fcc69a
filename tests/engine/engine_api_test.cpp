#include <gtest/gtest.h>

#include "imaging/test_frames.h"
#include "twinrender/engine.h"

namespace twinrender {
namespace {

TEST(EngineApi, refuses_to_connect_without_an_edge) {
  twinrender_engine* engine = nullptr;
  EXPECT_EQ(twinrender_engine_connect(&engine), TWINRENDER_ERROR_SYSTEM);
  EXPECT_EQ(twinrender_engine_connect(nullptr), TWINRENDER_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(twinrender_engine_complete_request(engine, 0), TWINRENDER_ERROR_INVALID_ARGUMENT);
  twinrender_engine_destroy(engine);
}

TEST(EngineApi, converts_rgba_with_the_matrix_of_jpeg_in_both_row_orders) {
  constexpr FrameFormat format{40, 24, true};
  constexpr int stride = 4 * format.width;
  constexpr std::size_t luma_size = format.get_luma_size();
  Bytes rgba = create_noise_frame({4 * format.width, format.height}, 1);
  // Pure blue has the greatest U.
  for (const std::size_t offset : {0, 4, stride, stride + 4}) {
    std::ranges::copy(Bytes{0, 0, 255, 255}, &rgba[offset]);
  }
  for (const std::ptrdiff_t direction : {1, -1}) {
    const std::uint8_t* top_row = &rgba[direction > 0 ? 0 : (format.height - 1) * stride];
    Bytes frame(format.get_frame_size());
    twinrender_convert_rgba({format.width, format.height, true}, top_row, direction * stride, frame.data());
    std::vector<double> expected(frame.size());
    for (std::size_t index = 0; index < luma_size; ++index) {
      const std::ptrdiff_t row = index / format.width;
      const std::size_t column = index % format.width;
      const std::uint8_t* pixel = top_row + row * direction * stride + 4 * column;
      const std::size_t chroma_index = luma_size + row / 2 * format.width / 2 + column / 2;
      expected[index] = 0.299 * pixel[0] + 0.587 * pixel[1] + 0.114 * pixel[2];
      expected[chroma_index] += (128 + (pixel[2] - expected[index]) / 1.772) / 4;
      expected[chroma_index + luma_size / 4] += (128 + (pixel[0] - expected[index]) / 1.402) / 4;
      expected[luma_size * 3 / 2 + index] = pixel[3];
    }
    for (std::size_t index = 0; index < frame.size(); ++index) {
      ASSERT_NEAR(frame[index], expected[index], 1) << "index=" << index << " direction=" << direction;
    }
  }
}

}  // namespace
}  // namespace twinrender
