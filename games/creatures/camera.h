// The projection is cylindrical and snaps to whole pixels, so turning the head shifts the image without resampling.
#pragma once

#include <algorithm>

#include "twinrender/types.h"

namespace twinrender::creatures {

inline constexpr int frame_width = 128;
inline constexpr int frame_height = 72;
inline constexpr FrameFormat frame_format{frame_width, frame_height};
inline constexpr int luma_size = frame_width * frame_height;
inline constexpr int chroma_size = luma_size / 4;
inline constexpr std::uint32_t visible_entity_count_max = 64;

/// 1920x1080 px.
inline constexpr std::uint32_t frame_scale_max = 15;

constexpr FrameFormat get_scaled_format(std::uint32_t frame_scale) {
  return {frame_width * frame_scale, frame_height * frame_scale};
}

/// The field of view of the panorama's pixels. ViewWindow draws any other.
inline constexpr std::uint16_t quarter_turn = 16384;
inline constexpr int columns_per_turn = 4 * frame_width;
inline constexpr int angle_per_pixel = 65536 / columns_per_turn;
/// Pitch is clamped to this many rows, about 45 degrees.
inline constexpr int pitch_row_count_max = 64;
inline constexpr int panorama_height = frame_height + 2 * pitch_row_count_max;
inline constexpr int horizon_row = pitch_row_count_max + 32;
/// Ground at a distance of d cm appears ground_scale / d rows below the horizon.
inline constexpr int ground_scale = 32'600;

/// Returns the shortest signed distance that is equivalent to column_count around the panorama.
constexpr int wrap_columns(int column_count) {
  return ((column_count + columns_per_turn / 2) & (columns_per_turn - 1)) - columns_per_turn / 2;
}

/// True if a frame of pose shows the panorama's pixels unscaled. A pose without a field of view does.
constexpr bool is_unscaled_view(const ViewPose& pose) {
  return pose.field_of_view == quarter_turn || pose.field_of_view == 0;
}

/// The panorama coordinates of the frame's top left pixel. Roll and field of view are ignored.
struct Camera {
  int left = 0;
  int top = 0;

  Camera() = default;
  explicit Camera(const ViewPose& pose)
      : left((pose.yaw / angle_per_pixel - frame_width / 2) & (columns_per_turn - 1)),
        top(pitch_row_count_max - std::clamp(pose.pitch / angle_per_pixel, -pitch_row_count_max, pitch_row_count_max)) {
  }
};

struct Color {
  std::uint8_t y = 0;
  std::uint8_t u = 128;
  std::uint8_t v = 128;
};

}  // namespace twinrender::creatures
