#include "creatures/view_window.h"

#include <cmath>

namespace twinrender::creatures {
namespace {

/// For each of the frame's rows or columns, in ascending order, the panorama's coordinate that it samples.
using SampleMap = std::vector<int>;

/// Copies the samples that lie in the tile whose top left pixel is at (left, top). All have the resolution of the maps.
void copy_samples(const SampleMap& columns, const SampleMap& rows, int left, int top, const std::uint8_t* tile,
                  std::uint8_t* plane) {
  const auto width = static_cast<int>(columns.size());
  const auto height = static_cast<int>(rows.size());
  const auto first_column = std::ranges::lower_bound(columns, left) - columns.begin();
  const auto end_column = std::ranges::lower_bound(columns, left + width) - columns.begin();
  const int* const source_columns = columns.data();
  for (auto row = std::ranges::lower_bound(rows, top); row != rows.end() && *row < top + height; ++row) {
    const std::uint8_t* source = tile + (*row - top) * width;
    std::uint8_t* destination = plane + (row - rows.begin()) * width;
    for (auto column = first_column; column < end_column; ++column) {
      destination[column] = source[source_columns[column] - left];
    }
  }
}

}  // namespace

ViewWindow::ViewWindow(const ViewPose& pose, int frame_scale)
    : scale_(frame_scale), field_of_view_(std::max<int>(pose.field_of_view, angle_per_pixel)) {
  const double pixels_per_angle = static_cast<double>(frame_width * scale_) / field_of_view_;
  origin_.left = static_cast<int>(std::lround(pose.yaw * pixels_per_angle)) - frame_width * scale_ / 2;
  origin_.top = static_cast<int>(std::lround(-pose.pitch * pixels_per_angle)) - frame_height * scale_ / 2;
}

int ViewWindow::locate_sample(int coordinate) const {
  return static_cast<int>(std::floor((coordinate + 0.5) * field_of_view_ / quarter_turn));
}

void ViewWindow::draw_scene(const Scene& scene, const TileRenderer& draw_tile, MutableByteView frame) const {
  const FrameFormat format = get_scaled_format(scale_);
  // Index 0 is for luma and 1 for chroma. Rows beyond the panorama repeat its first or last one.
  std::array<SampleMap, 2> columns{SampleMap(format.width), SampleMap(format.width / 2)};
  std::array<SampleMap, 2> rows{SampleMap(format.height), SampleMap(format.height / 2)};
  for (int shift = 0; shift < 2; ++shift) {
    for (int index = 0; index < std::ssize(columns[shift]); ++index) {
      columns[shift][index] = locate_sample(((origin_.left >> shift) + index) << shift) >> shift;
    }
    for (int index = 0; index < std::ssize(rows[shift]); ++index) {
      const int row = panorama_height * scale_ / 2 + locate_sample(((origin_.top >> shift) + index) << shift);
      rows[shift][index] = std::clamp(row, 0, panorama_height * scale_ - 1) >> shift;
    }
  }
  // A tile starts at even coordinates of the unscaled panorama, where its chroma samples start too.
  const auto get_tile_start = [&](const SampleMap& chroma_map) {
    return 2 * static_cast<int>(std::floor(static_cast<double>(chroma_map.front()) / scale_));
  };
  thread_local Bytes tile;
  tile.resize(format.get_frame_size());
  Scene tile_scene = scene;
  tile_scene.pose.field_of_view = quarter_turn;
  for (int next_top = get_tile_start(rows[1]); next_top * scale_ <= rows[0].back(); next_top += frame_height) {
    const int top = std::min(next_top, panorama_height - frame_height);
    tile_scene.pose.pitch = static_cast<std::int16_t>((pitch_row_count_max - top) * angle_per_pixel);
    for (int left = get_tile_start(columns[1]); left * scale_ <= columns[0].back(); left += frame_width) {
      tile_scene.pose.yaw = static_cast<std::uint16_t>((left + frame_width / 2) * angle_per_pixel);
      draw_tile(tile_scene, tile);
      copy_samples(columns[0], rows[0], left * scale_, top * scale_, tile.data(), frame.data());
      for (const std::size_t offset : {format.get_luma_size(), format.get_luma_size() * 5 / 4}) {
        copy_samples(columns[1], rows[1], left * scale_ / 2, top * scale_ / 2, &tile[offset], &frame[offset]);
      }
    }
  }
}

}  // namespace twinrender::creatures
