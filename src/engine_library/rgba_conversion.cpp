#include <algorithm>
#include <cstdint>

#include "twinrender/engine.h"

namespace {

constexpr std::size_t pixel_size = 4;

/// The weights are those of JPEG in units of 1/256, and apply to the sums of 2x2 px.
constexpr std::uint8_t compute_chroma(int weighted_sum) {
  return std::min((weighted_sum + (128 << 10) + 512) >> 10, 255);
}

void convert_chroma_row(const std::uint8_t* upper, const std::uint8_t* lower, std::size_t count,
                        std::uint8_t* __restrict u_row, std::uint8_t* __restrict v_row) {
  for (std::size_t column = 0; column < count; ++column) {
    const auto sum_channel = [&](std::size_t channel) {
      const std::size_t index = 2 * pixel_size * column + channel;
      return upper[index] + upper[index + pixel_size] + lower[index] + lower[index + pixel_size];
    };
    const int red = sum_channel(0);
    const int green = sum_channel(1);
    const int blue = sum_channel(2);
    u_row[column] = compute_chroma(-43 * red - 85 * green + 128 * blue);
    v_row[column] = compute_chroma(128 * red - 107 * green - 21 * blue);
  }
}

}  // namespace

void twinrender_convert_rgba(twinrender_frame_format format, const uint8_t* top_row, ptrdiff_t row_stride,
                             uint8_t* frame) {
  const std::size_t width = format.width;
  const std::size_t luma_size = width * format.height;
  for (std::size_t row = 0; row < format.height; ++row) {
    const std::uint8_t* pixels = top_row + static_cast<std::ptrdiff_t>(row) * row_stride;
    for (std::size_t column = 0; column < width; ++column) {
      const std::uint8_t* pixel = pixels + pixel_size * column;
      frame[row * width + column] = (77 * pixel[0] + 150 * pixel[1] + 29 * pixel[2] + 128) >> 8;
    }
    for (std::size_t column = 0; format.has_alpha && column < width; ++column) {
      frame[luma_size * 3 / 2 + row * width + column] = pixels[pixel_size * column + 3];
    }
    if (row % 2 == 0) {
      std::uint8_t* u_row = frame + luma_size + row * width / 4;
      convert_chroma_row(pixels, pixels + row_stride, width / 2, u_row, u_row + luma_size / 4);
    }
  }
}
