#include "imaging/reprojection.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "imaging/rotation.h"

namespace twinrender {
namespace {

/// A corner may lie this far outside the frame, through rounding. It is a twentieth of a pixel at the largest width.
constexpr double coverage_tolerance = 1e-5;
constexpr int fraction_bit_count = 8;
constexpr int fraction_unit = 1 << fraction_bit_count;
/// The coordinates of this many samples are computed in one vectorized loop.
constexpr int span_size = 64;

/// The borders of a view, to the right of and above its axis. They are tangents in a perspective, and otherwise angles.
struct Frustum {
  double left = 0;
  double right = 0;
  double top = 0;
  double bottom = 0;

  /// Maps the image's coordinates to those of the borders.
  [[nodiscard]] Matrix get_image_to_view() const {
    return {{{right - left, 0, left}, {0, bottom - top, top}, {0, 0, 1}}};
  }
  [[nodiscard]] Matrix get_view_to_image() const {
    return {{{1 / (right - left), 0, left / (left - right)}, {0, 1 / (bottom - top), top / (top - bottom)}, {0, 0, 1}}};
  }
};

Frustum get_frustum(ViewProjection projection, const FrameFormat& format, const ViewPose& pose) {
  const int field_of_view = std::max<int>(pose.field_of_view, 1);
  const double half_width = projection == ViewProjection::perspective
                                ? std::tan(convert_angle_to_radians(std::min(field_of_view, half_turn_angle - 1)) / 2)
                                : convert_angle_to_radians(field_of_view) / 2;
  const double half_height = half_width * format.height / format.width;
  return {-half_width, half_width, half_height, -half_height};
}

/// Maps the view coordinates of displayed_pose to those of rendered_pose.
Matrix get_view_change(ViewProjection projection, const ViewPose& rendered_pose, const ViewPose& displayed_pose) {
  if (projection == ViewProjection::perspective) {
    return multiply_matrices(transpose_matrix(get_rotation(rendered_pose)), get_rotation(displayed_pose));
  }
  return {{{1, 0, convert_angle_to_radians(static_cast<std::int16_t>(displayed_pose.yaw - rendered_pose.yaw))},
           {0, 1, convert_angle_to_radians(displayed_pose.pitch - rendered_pose.pitch)},
           {0, 0, 1}}};
}

/// A homography keeps the display convex in front of the camera, so its corners decide.
bool is_display_covered(const Matrix& matrix) {
  for (const auto& [x, y] : {std::pair{0, 0}, {1, 0}, {0, 1}, {1, 1}}) {
    const double w = matrix[2][0] * x + matrix[2][1] * y + matrix[2][2];
    for (std::size_t row = 0; row < 2; ++row) {
      const double coordinate = matrix[row][0] * x + matrix[row][1] * y + matrix[row][2];
      if (w <= 0 || std::abs(coordinate / w - 0.5) > 0.5 + coverage_tolerance) {
        return false;
      }
    }
  }
  return true;
}

/// The bilinear taps of up to span_size consecutive samples of one row.
struct SampleSpan {
  std::array<std::int32_t, span_size> offsets;  ///< Of the upper left tap.
  std::array<std::int32_t, span_size> right_weights;
  std::array<std::int32_t, span_size> lower_weights;
};

void locate_samples(const ReprojectionMatrix& matrix, int width, int height, int first_column, int row,
                    SampleSpan& span) {
  const auto scale_x = static_cast<float>(width * fraction_unit);
  const auto scale_y = static_cast<float>(height * fraction_unit);
  const float y = (static_cast<float>(row) + 0.5F) / static_cast<float>(height);
  const float step = 1 / static_cast<float>(width);
  // In this order of the operands, a NaN becomes 0.
  const auto to_fixed_point = [](float coordinate, float scale) {
    return static_cast<std::int32_t>(
        std::min(std::max(0.0F, coordinate * scale - (fraction_unit - 1) / 2.0F), scale - fraction_unit));
  };
  const ReprojectionMatrix entries = matrix;  // A local copy cannot alias span.
  for (int index = 0; index < span_size; ++index) {
    const float x = (static_cast<float>(first_column + index) + 0.5F) * step;
    // A point behind the frame's camera is far outside the frame.
    const float inverse_w =
        1 / std::max(std::numeric_limits<float>::epsilon(), entries[6] * x + entries[7] * y + entries[8]);
    const std::int32_t u = to_fixed_point((entries[0] * x + entries[1] * y + entries[2]) * inverse_w, scale_x);
    const std::int32_t v = to_fixed_point((entries[3] * x + entries[4] * y + entries[5]) * inverse_w, scale_y);
    const std::int32_t source_column = std::min(u >> fraction_bit_count, width - 2);
    const std::int32_t source_row = std::min(v >> fraction_bit_count, height - 2);
    span.offsets[index] = source_row * width + source_column;
    span.right_weights[index] = u - source_column * fraction_unit;
    span.lower_weights[index] = v - source_row * fraction_unit;
  }
}

void interpolate_samples(const SampleSpan& span, int count, int width, const std::uint8_t* plane,
                         std::uint8_t* output) {
  for (int index = 0; index < count; ++index) {
    const std::uint8_t* upper = plane + span.offsets[index];
    const std::uint8_t* lower = upper + width;
    const int top = upper[0] * fraction_unit + (upper[1] - upper[0]) * span.right_weights[index];
    const int bottom = lower[0] * fraction_unit + (lower[1] - lower[0]) * span.right_weights[index];
    output[index] = static_cast<std::uint8_t>(
        (top * fraction_unit + (bottom - top) * span.lower_weights[index] + fraction_unit * fraction_unit / 2) >>
        (2 * fraction_bit_count));
  }
}

/// Resamples the planes of one size that start at plane_offsets.
void reproject_planes(const ReprojectionMatrix& matrix, int width, int height,
                      std::span<const std::size_t> plane_offsets, ByteView frame, MutableByteView display) {
  SampleSpan span;
  for (int row = 0; row < height; ++row) {
    for (int column = 0; column < width; column += span_size) {
      locate_samples(matrix, width, height, column, row, span);
      for (const std::size_t offset : plane_offsets) {
        interpolate_samples(span, std::min(span_size, width - column), width, &frame[offset],
                            &display[offset + static_cast<std::size_t>(row * width + column)]);
      }
    }
  }
}

Frustum get_frustum(const FieldOfView& field_of_view) {
  const auto get_tangent = [](int angle) { return std::tan(convert_angle_to_radians(angle)); };
  return {get_tangent(field_of_view.left), get_tangent(field_of_view.right), get_tangent(field_of_view.up),
          get_tangent(field_of_view.down)};
}

Reprojection create_reprojection(const Frustum& rendered, const Matrix& view_change, const Frustum& displayed,
                                 const ViewPose& displayed_pose) {
  const Matrix matrix =
      multiply_matrices(multiply_matrices(rendered.get_view_to_image(), view_change), displayed.get_image_to_view());
  Reprojection reprojection{.pose = displayed_pose, .is_covered = is_display_covered(matrix)};
  for (std::size_t index = 0; index < reprojection.matrix.size(); ++index) {
    reprojection.matrix[index] = static_cast<float>(matrix[index / 3][index % 3]);
  }
  return reprojection;
}

}  // namespace

Reprojection compute_reprojection(ViewProjection projection, const FrameFormat& format, const ViewPose& rendered_pose,
                                  const ViewPose& displayed_pose) {
  return create_reprojection(get_frustum(projection, format, rendered_pose),
                             get_view_change(projection, rendered_pose, displayed_pose),
                             get_frustum(projection, format, displayed_pose), displayed_pose);
}

Reprojection compute_reprojection(const EyeView& rendered, const EyeView& displayed) {
  return create_reprojection(get_frustum(rendered.field_of_view),
                             get_view_change(ViewProjection::perspective, rendered.pose, displayed.pose),
                             get_frustum(displayed.field_of_view), displayed.pose);
}

void reproject_pixels(const FrameFormat& format, std::span<const ReprojectionMatrix> matrices, ByteView frame,
                      MutableByteView display) {
  const auto width = static_cast<int>(format.width);
  const auto height = static_cast<int>(format.height / matrices.size());
  const std::size_t luma_size = format.get_luma_size();
  for (std::size_t index = 0; index < matrices.size(); ++index) {
    const std::size_t start = index * (luma_size / matrices.size());
    const std::array<std::size_t, 2> full_size_offsets{start, luma_size * 3 / 2 + start};
    reproject_planes(matrices[index], width, height, std::span(full_size_offsets).first(format.has_alpha ? 2 : 1),
                     frame, display);
    reproject_planes(matrices[index], width / 2, height / 2,
                     std::array{luma_size + start / 4, luma_size * 5 / 4 + start / 4}, frame, display);
  }
}

}  // namespace twinrender
