#include "imaging/rgb_image.h"

#include <png.h>

#include <algorithm>
#include <cmath>
#include <fstream>

#include "imaging/planes.h"

namespace twinrender {
namespace {

RgbColor convert_to_rgb(int y, int u, int v) {
  const auto quantize = [](double value) -> std::uint8_t { return std::clamp(std::lround(value), 0L, 255L); };
  return {quantize(y + 1.402 * (v - 128)), quantize(y - 0.344 * (u - 128) - 0.714 * (v - 128)),
          quantize(y + 1.772 * (u - 128))};
}

}  // namespace

void RgbImage::blend_pixel(int x, int y, RgbColor color, int opacity) {
  if (x < 0 || x >= width_ || y < 0 || y >= height_) {
    return;
  }
  RgbColor& pixel = pixels_[y * width_ + x];
  std::ranges::transform(pixel, color, pixel.begin(),
                         [opacity](int below, int above) { return below + (above - below) * opacity / 255; });
}

void RgbImage::fill_rectangle(int left, int top, int width, int height, RgbColor color, int opacity) {
  for (int y = top; y < top + height; ++y) {
    for (int x = left; x < left + width; ++x) {
      blend_pixel(x, y, color, opacity);
    }
  }
}

void RgbImage::draw_frame(int left, int top, const FrameFormat& format, ByteView frame, int scale) {
  const ByteView chroma = get_chroma_planes(format, frame);
  const ByteView alpha = get_alpha_plane(format, frame);
  for (std::size_t index = 0; index < format.get_luma_size(); ++index) {
    const int x = index % format.width;
    const int y = index / format.width;
    const std::size_t chroma_index = y / 2 * (format.width / 2) + x / 2;
    fill_rectangle(left + x * scale, top + y * scale, scale, scale,
                   convert_to_rgb(frame[index], chroma[chroma_index], chroma[chroma.size() / 2 + chroma_index]),
                   alpha.empty() ? 255 : alpha[index]);
  }
}

Bytes RgbImage::encode_png() const {
  png_image image{.version = PNG_IMAGE_VERSION,
                  .width = static_cast<png_uint_32>(width_),
                  .height = static_cast<png_uint_32>(height_),
                  .format = PNG_FORMAT_RGB};
  png_alloc_size_t size = PNG_IMAGE_PNG_SIZE_MAX(image);
  Bytes encoded(size);
  if (png_image_write_to_memory(&image, encoded.data(), &size, 0, pixels_.data(), 0, nullptr) == 0) {
    throw std::runtime_error(std::string("cannot encode PNG: ") + image.message);
  }
  encoded.resize(size);
  return encoded;
}

void RgbImage::write_png(const std::filesystem::path& path) const {
  const Bytes encoded = encode_png();
  std::ofstream file(path, std::ios::binary);
  if (!file.write(reinterpret_cast<const char*>(encoded.data()), encoded.size()).flush()) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

RgbImage convert_frame(const FrameFormat& format, ByteView frame, int scale) {
  RgbImage image(format.width * scale, format.height * scale, {});
  image.draw_frame(0, 0, format, frame, scale);
  return image;
}

}  // namespace twinrender
