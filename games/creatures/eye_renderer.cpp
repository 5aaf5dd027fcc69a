#include "creatures/eye_renderer.h"

#include <cmath>
#include <numbers>
#include <utility>

#include "creatures/entities.h"
#include "creatures/overlay.h"

namespace twinrender::creatures {
namespace {

constexpr double radians_per_angle = std::numbers::pi / (2 * quarter_turn);
/// Directions are exact at the corners of square blocks of this many pixels, and interpolated within them.
constexpr int block_size = 8;
/// The overlay spans 70 degrees around each eye's axis.
constexpr double overlay_pixels_per_tangent = frame_width / 1.4;

/// In the units of ViewPose.
struct Direction {
  int yaw = 0;
  int pitch = 0;
};

/// Returns weight / block_size of the way from start to end. Their yaws differ by less than half a turn.
Direction interpolate_direction(Direction start, Direction end, int weight) {
  return {start.yaw + static_cast<std::int16_t>(end.yaw - start.yaw) * weight / block_size,
          start.pitch + (end.pitch - start.pitch) * weight / block_size};
}

/// Maps the points of an eye's image, from 0 to 1, to directions.
class PinholeCamera {
 public:
  explicit PinholeCamera(const EyeView& view)
      : yaw_(view.pose.yaw),
        pitch_(get_turn(view.pose.pitch)),
        roll_(get_turn(view.pose.roll)),
        left_(std::tan(view.field_of_view.left * radians_per_angle)),
        right_(std::tan(view.field_of_view.right * radians_per_angle)),
        up_(std::tan(view.field_of_view.up * radians_per_angle)),
        down_(std::tan(view.field_of_view.down * radians_per_angle)) {}

  [[nodiscard]] double get_right_tangent(double x) const { return std::lerp(left_, right_, x); }
  [[nodiscard]] double get_up_tangent(double y) const { return std::lerp(up_, down_, y); }

  [[nodiscard]] Direction get_direction(double x, double y) const {
    const double right = roll_.cosine * get_right_tangent(x) + roll_.sine * get_up_tangent(y);
    const double rolled_up = roll_.cosine * get_up_tangent(y) - roll_.sine * get_right_tangent(x);
    const double up = pitch_.cosine * rolled_up + pitch_.sine;
    const double forward = pitch_.cosine - pitch_.sine * rolled_up;
    return {yaw_ + measure_angle(right, forward), measure_angle(up, std::sqrt(right * right + forward * forward))};
  }

 private:
  struct Turn {
    double cosine;
    double sine;
  };

  static Turn get_turn(int angle) { return {std::cos(angle * radians_per_angle), std::sin(angle * radians_per_angle)}; }
  static int measure_angle(double sine, double cosine) {
    return static_cast<int>(std::lround(std::atan2(sine, cosine) / radians_per_angle));
  }

  int yaw_;
  Turn pitch_;
  Turn roll_;
  double left_;
  double right_;
  double up_;
  double down_;
};

/// The panorama around one eye. It draws each of its tiles at the first sample.
class TiledPanorama {
 public:
  TiledPanorama(const Scene& scene, const ViewPose& pose, int scale, const ViewWindow::TileRenderer& draw_tile)
      : scene_(scene), scale_(scale), format_(get_scaled_format(scale)), draw_tile_(draw_tile) {
    scene_.pose = pose;
    scene_.pose.field_of_view = quarter_turn;
    scene_.eyes.reset();
  }

  /// Writes block_size samples from start towards end to luma, and half as many to u and v unless they are null.
  void sample_span(Direction start, Direction end, std::uint8_t* luma, std::uint8_t* u, std::uint8_t* v) {
    const TilePoint first = locate_point(start);
    const TilePoint last = locate_point(end);
    // Most spans lie in one tile, where their points are a linear sequence.
    if (first.tile == last.tile) {
      const int column_step = (last.column - first.column) / block_size;
      const int row_step = (last.row - first.row) / block_size;
      copy_samples(
          [=](int index) {
            return TilePoint{first.tile, first.column + index * column_step, first.row + index * row_step};
          },
          luma, u, v);
    } else {
      copy_samples([&](int index) { return locate_point(interpolate_direction(start, end, index)); }, luma, u, v);
    }
  }

 private:
  /// The coordinates are in pixels times angle_per_pixel, and not negative.
  struct TilePoint {
    const std::uint8_t* tile;
    int column;
    int row;
  };

  static constexpr int tile_column_count = columns_per_turn / frame_width;
  static constexpr int tile_count = tile_column_count * ((panorama_height + frame_height - 1) / frame_height);

  static int get_top(int tile_row) { return std::min(tile_row * frame_height, panorama_height - frame_height); }

  /// Rows beyond the panorama repeat its first or last one.
  [[gnu::always_inline]] TilePoint locate_point(Direction direction) {
    constexpr int angle_max = panorama_height * angle_per_pixel - 1;
    const int angle_from_top = std::clamp(angle_max / 2 - direction.pitch, 0, angle_max);
    const int tile_row = angle_from_top / (frame_height * angle_per_pixel);
    const auto yaw = static_cast<std::uint16_t>(direction.yaw);
    const int tile_index = tile_row * tile_column_count + yaw / quarter_turn;
    return {tiles_[tile_index] != nullptr ? tiles_[tile_index] : draw_tile(tile_index), yaw % quarter_turn * scale_,
            (angle_from_top - get_top(tile_row) * angle_per_pixel) * scale_};
  }

  void copy_samples(const auto& get_point, std::uint8_t* luma, std::uint8_t* u, std::uint8_t* v) const {
    // A local copy cannot alias the samples.
    const FrameFormat format = format_;
    const auto get_offset = [&](const TilePoint& point, unsigned divisor) {
      const unsigned unit = divisor * angle_per_pixel;
      return point.row / unit * (format.width / divisor) + point.column / unit;
    };
    for (int index = 0; index < block_size; ++index) {
      const TilePoint point = get_point(index);
      luma[index] = point.tile[get_offset(point, 1)];
    }
    for (int index = 0; u != nullptr && index < block_size / 2; ++index) {
      const TilePoint point = get_point(2 * index);
      const std::uint8_t* chroma = point.tile + format.get_luma_size() + get_offset(point, 2);
      u[index] = chroma[0];
      v[index] = chroma[format.get_luma_size() / 4];
    }
  }

  const std::uint8_t* draw_tile(int tile_index) {
    thread_local std::array<Bytes, tile_count> storage;
    Bytes& tile = storage[tile_index];
    tile.resize(format_.get_frame_size());
    scene_.pose.yaw = static_cast<std::uint16_t>(tile_index % tile_column_count * quarter_turn + quarter_turn / 2);
    scene_.pose.pitch =
        static_cast<std::int16_t>((pitch_row_count_max - get_top(tile_index / tile_column_count)) * angle_per_pixel);
    draw_tile_(scene_, tile);
    return tiles_[tile_index] = tile.data();
  }

  Scene scene_;
  int scale_;
  FrameFormat format_;
  const ViewWindow::TileRenderer& draw_tile_;
  std::array<const std::uint8_t*, tile_count> tiles_{};
};

/// One eye's part of a stereo frame.
struct EyeImage {
  int width;
  int height;
  std::uint8_t* luma;
  std::uint8_t* u;
  std::uint8_t* v;
};

void draw_perspective(const PinholeCamera& camera, TiledPanorama& panorama, EyeImage image) {
  const auto get_corners = [&](int row) {
    std::vector<Direction> corners;
    for (int column = 0; column <= image.width; column += block_size) {
      corners.push_back(camera.get_direction((column + 0.5) / image.width, (row + 0.5) / image.height));
    }
    return corners;
  };
  std::vector<Direction> upper;
  std::vector<Direction> lower = get_corners(0);
  for (int row = 0; row < image.height; ++row) {
    if (row % block_size == 0) {
      upper = std::exchange(lower, get_corners(row + block_size));
    }
    Direction end = interpolate_direction(upper[0], lower[0], row % block_size);
    for (int block = 1; block <= image.width / block_size; ++block) {
      const Direction start = std::exchange(end, interpolate_direction(upper[block], lower[block], row % block_size));
      const int column = (block - 1) * block_size;
      const int chroma_offset = (row / 2 * image.width + column) / 2;
      panorama.sample_span(start, end, &image.luma[row * image.width + column],
                           row % 2 == 0 ? &image.u[chroma_offset] : nullptr, &image.v[chroma_offset]);
    }
  }
}

/// overlay is an unscaled luma plane in which 0 is transparent.
void project_overlay(const PinholeCamera& camera, ByteView overlay, EyeImage image) {
  const auto locate_sample = [](double tangent, int size) {
    return static_cast<int>(std::floor(tangent * overlay_pixels_per_tangent)) + size / 2;
  };
  std::vector<std::pair<int, int>> columns;
  for (int column = 0; column < image.width; ++column) {
    const int source_column = locate_sample(camera.get_right_tangent((column + 0.5) / image.width), frame_width);
    if (source_column >= 0 && source_column < frame_width) {
      columns.emplace_back(column, source_column);
    }
  }
  for (int row = 0; row < image.height; ++row) {
    const int source_row = locate_sample(-camera.get_up_tangent((row + 0.5) / image.height), frame_height);
    if (source_row < 0 || source_row >= frame_height) {
      continue;
    }
    for (const auto& [column, source_column] : columns) {
      if (const std::uint8_t luma = overlay[source_row * frame_width + source_column]; luma != 0) {
        image.luma[row * image.width + column] = luma;
      }
    }
  }
}

}  // namespace

void draw_eyes(const Scene& scene, int frame_scale, const ViewWindow::TileRenderer& draw_tile, ToneCurve tone_curve,
               MutableByteView frame) {
  std::array<std::uint8_t, luma_size> overlay{};
  draw_overlay(scene.tick, get_player_data(*scene.avatar).score, quarter_turn, overlay.data());
  const std::size_t size = get_scaled_format(frame_scale).get_luma_size();
  for (std::size_t index = 0; index < eye_count; ++index) {
    const EyeView& view = (*scene.eyes)[index];
    std::uint8_t* const u = &frame[eye_count * size + index * size / 4];
    const EyeImage image{frame_width * frame_scale, frame_height * frame_scale, &frame[index * size], u,
                         u + eye_count * size / 4};
    const PinholeCamera camera(view);
    TiledPanorama panorama(scene, view.pose, get_eye_tile_scale(frame_scale), draw_tile);
    draw_perspective(camera, panorama, image);
    map_luma(tone_curve, {image.luma, size});
    project_overlay(camera, overlay, image);
  }
}

}  // namespace twinrender::creatures
