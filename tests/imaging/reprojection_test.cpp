#include "imaging/reprojection.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numbers>

namespace twinrender {
namespace {

constexpr FrameFormat format{128, 72, true};
constexpr int degree = 182;

/// Rotates two coordinates of a direction, from first towards second.
void rotate_coordinates(double& first, double& second, int angle) {
  const double radians = angle * std::numbers::pi / 32768;
  std::tie(first, second) = std::pair(first * std::cos(radians) - second * std::sin(radians),
                                      first * std::sin(radians) + second * std::cos(radians));
}

/// Returns the sample of a smooth, distant world at the image's point (x, y), from -1 to 1 across the width.
std::uint8_t cast_ray(ViewProjection projection, const ViewPose& pose, double x, double y, int plane_index) {
  const double half_angle = pose.field_of_view * std::numbers::pi / 65536;
  double east = x * std::tan(half_angle);
  double up = y * std::tan(half_angle);
  double north = 1;
  if (projection == ViewProjection::perspective) {
    rotate_coordinates(up, east, pose.roll);
    rotate_coordinates(north, up, pose.pitch);
    rotate_coordinates(north, east, pose.yaw);
  } else {
    east = up = 0;
    rotate_coordinates(north, up, pose.pitch + static_cast<int>(y * pose.field_of_view / 2));
    rotate_coordinates(north, east, pose.yaw + static_cast<int>(x * pose.field_of_view / 2));
  }
  const double length = std::hypot(east, up, north);
  return static_cast<std::uint8_t>(128 + 40 * (std::sin(7 * east / length + plane_index) + std::sin(8 * up / length) +
                                               std::sin(6 * north / length)));
}

Bytes render_world(ViewProjection projection, const ViewPose& pose) {
  Bytes frame;
  int plane_index = 0;
  for (const int divisor : {1, 2, 2, 1}) {
    const int width = static_cast<int>(format.width) / divisor;
    const int height = static_cast<int>(format.height) / divisor;
    for (int index = 0; index < width * height; ++index) {
      const auto [row, column] = std::div(index, width);
      frame.push_back(
          cast_ray(projection, pose, (2.0 * column + 1) / width - 1, (height - 2.0 * row - 1) / width, plane_index));
    }
    ++plane_index;
  }
  return frame;
}

Bytes reproject_frame(const ReprojectionMatrix& matrix, ByteView frame) {
  Bytes display(frame.size());
  reproject_pixels(format, matrix, frame, display);
  return display;
}

int get_difference_max(ByteView first, ByteView second) {
  int difference = 0;
  for (std::size_t index = 0; index < first.size(); ++index) {
    difference = std::max(difference, std::abs(first[index] - second[index]));
  }
  return difference;
}

class Reprojections : public testing::TestWithParam<ViewProjection> {};

TEST_P(Reprojections, leave_a_frame_of_the_displayed_pose_unchanged) {
  const ViewPose pose{.yaw = 50'000, .pitch = -3000, .roll = 700};
  const Reprojection reprojection = compute_reprojection(GetParam(), format, pose, pose);
  const Bytes frame = render_world(GetParam(), pose);
  EXPECT_TRUE(reprojection.is_covered);
  EXPECT_TRUE(reproject_frame(reprojection.matrix, frame) == frame);
}

TEST_P(Reprojections, equal_a_rendering_with_the_displayed_pose) {
  const ViewPose rendered{.yaw = 65'400, .pitch = 25 * degree, .roll = 10 * degree, .field_of_view = 110 * degree};
  const Bytes frame = render_world(GetParam(), rendered);
  for (const auto [yaw, pitch, roll] : {std::array{4, 0, 0}, {0, -4, 0}, {0, 0, 5}, {-3, 2, -2}}) {
    const ViewPose displayed{.yaw = static_cast<std::uint16_t>(rendered.yaw + yaw * degree),
                             .pitch = static_cast<std::int16_t>(rendered.pitch + pitch * degree),
                             .roll = static_cast<std::int16_t>(rendered.roll + roll * degree)};
    const Bytes expected = render_world(GetParam(), displayed);
    const Reprojection reprojection = compute_reprojection(GetParam(), format, rendered, displayed);
    EXPECT_TRUE(reprojection.is_covered);
    EXPECT_LE(get_difference_max(reproject_frame(reprojection.matrix, frame), expected), 3);
    EXPECT_GT(get_difference_max(frame, expected), 30);
  }
}

TEST_P(Reprojections, report_a_turn_beyond_the_margin) {
  const ViewPose rendered{.field_of_view = 100 * degree};
  const auto is_covered = [&](int yaw, int pitch) {
    return compute_reprojection(GetParam(), format, rendered,
                                {static_cast<std::uint16_t>(yaw * degree), static_cast<std::int16_t>(pitch * degree)})
        .is_covered;
  };
  EXPECT_TRUE(is_covered(4, 0) && is_covered(-4, 0) && is_covered(0, 2));
  for (const auto [yaw, pitch] : {std::array{6, 0}, {-6, 0}, {0, 6}, {0, -6}, {180, 0}}) {
    EXPECT_FALSE(is_covered(yaw, pitch)) << "yaw=" << yaw << " pitch=" << pitch;
  }
}

TEST_P(Reprojections, have_a_finite_matrix_for_any_field_of_view) {
  for (const std::uint16_t rendered : {0, 32768, 65535}) {
    for (const std::uint16_t displayed : {0, 32768, 65535}) {
      const Reprojection reprojection =
          compute_reprojection(GetParam(), format, {.field_of_view = rendered}, {.yaw = 9, .field_of_view = displayed});
      EXPECT_TRUE(std::ranges::all_of(reprojection.matrix, [](float entry) { return std::isfinite(entry); }));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Projections, Reprojections,
                         testing::Values(ViewProjection::perspective, ViewProjection::equirectangular));

TEST(ReprojectedPixels, come_from_their_own_plane_with_any_matrix) {
  Bytes frame(format.get_frame_size(), 200);
  std::fill_n(frame.begin(), format.get_luma_size(), 10);
  for (const float entry : {0.0F, -1.0F, 1e30F, -1e30F, INFINITY, NAN}) {
    for (std::size_t index = 0; index < 9; ++index) {
      ReprojectionMatrix matrix{1, 0, 0, 0, 1, 0, 0, 0, 1};
      matrix[index] = entry;
      EXPECT_TRUE(reproject_frame(matrix, frame) == frame) << "entry=" << entry << " index=" << index;
    }
  }
}

}  // namespace
}  // namespace twinrender
