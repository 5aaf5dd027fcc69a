// Link twinrender_pictures for this header.
#pragma once

#include <array>
#include <filesystem>

#include "twinrender/types.h"

namespace twinrender {

using RgbColor = std::array<std::uint8_t, 3>;

class RgbImage {
 public:
  RgbImage(int width, int height, RgbColor color) : width_(width), height_(height), pixels_(width * height, color) {}

  [[nodiscard]] int get_width() const { return width_; }
  [[nodiscard]] int get_height() const { return height_; }
  [[nodiscard]] RgbColor get_pixel(int x, int y) const { return pixels_.at(y * width_ + x); }

  /// opacity is from 0 to 255. Like all drawing functions, it ignores pixels outside the image.
  void blend_pixel(int x, int y, RgbColor color, int opacity);
  void fill_rectangle(int left, int top, int width, int height, RgbColor color, int opacity = 255);
  /// Draws a full-range BT.601 frame, each of its pixels as a square of scale by scale pixels.
  void draw_frame(int left, int top, const FrameFormat& format, ByteView frame, int scale);

  [[nodiscard]] Bytes encode_png() const;
  /// Throws std::runtime_error if path cannot be written.
  void write_png(const std::filesystem::path& path) const;

 private:
  int width_;
  int height_;
  std::vector<RgbColor> pixels_;
};

/// Returns frame enlarged by scale, on black where it is transparent.
[[nodiscard]] RgbImage convert_frame(const FrameFormat& format, ByteView frame, int scale = 1);

}  // namespace twinrender
