// The functions of client_reprojection.h, and their stereo variant.
#include "sdk/handle.h"
#include "twinrender/client_stereo.h"

using namespace twinrender;

namespace {

bool have_overlap(const uint8_t* first, const uint8_t* second, std::size_t size) {
  return std::less{}(first, second + size) && std::less{}(second, first + size);
}

twinrender_result reproject_views(twinrender_frame_format format, const twinrender_reprojection* reprojections,
                                  std::uint32_t view_count, const uint8_t* frame_pixels, uint8_t* display_pixels,
                                  size_t size) {
  const std::optional<FrameFormat> frame_format = convert_frame_format(format);
  if (!frame_format || !FrameViews{*frame_format, view_count}.are_valid()) {
    return TWINRENDER_ERROR_INVALID_FRAME_FORMAT;
  }
  if (reprojections == nullptr || frame_pixels == nullptr || display_pixels == nullptr ||
      have_overlap(frame_pixels, display_pixels, frame_format->get_frame_size()) ||
      size < frame_format->get_frame_size()) {
    return TWINRENDER_ERROR_INVALID_ARGUMENT;
  }
  std::array<ReprojectionMatrix, eye_count> matrices{};
  for (std::size_t index = 0; index < view_count; ++index) {
    matrices[index] = std::to_array(reprojections[index].matrix);
  }
  reproject_pixels(*frame_format, std::span(matrices).first(view_count), {frame_pixels, size}, {display_pixels, size});
  return TWINRENDER_OK;
}

}  // namespace

twinrender_result twinrender_client_enable_reprojection(twinrender_client* client, twinrender_projection projection) {
  const bool is_perspective = projection == TWINRENDER_PROJECTION_PERSPECTIVE;
  return call_client(
      client, is_perspective || projection == TWINRENDER_PROJECTION_EQUIRECTANGULAR,
      [&](Client& core, TimePoint /*now*/) {
        core.enable_reprojection(is_perspective ? ViewProjection::perspective : ViewProjection::equirectangular);
        return TWINRENDER_OK;
      });
}

twinrender_result twinrender_client_get_reprojection(twinrender_client* client, int64_t display_time_ns,
                                                     uint32_t view_index, twinrender_reprojection* reprojection) {
  return call_client(client, reprojection != nullptr, [&](Client& core, TimePoint now) {
    const TimePoint display_time{Duration(display_time_ns)};
    if (!core.is_reprojection_enabled() || view_index >= core.get_views().count ||
        display_time > now + time_offset_max) {
      return TWINRENDER_ERROR_INVALID_ARGUMENT;
    }
    const std::optional<Reprojection> result = core.get_reprojection(now, std::max(display_time, now), view_index);
    if (!result) {
      return TWINRENDER_EMPTY;
    }
    *reprojection = {.pose = convert_pose<twinrender_pose>(result->pose), .is_covered = result->is_covered};
    std::ranges::copy(result->matrix, std::begin(reprojection->matrix));
    return TWINRENDER_OK;
  });
}

twinrender_result twinrender_reproject_pixels(twinrender_frame_format format,
                                              const twinrender_reprojection* reprojection, const uint8_t* frame_pixels,
                                              uint8_t* display_pixels, size_t size) {
  return reproject_views(format, reprojection, 1, frame_pixels, display_pixels, size);
}

twinrender_result twinrender_reproject_stereo_pixels(twinrender_frame_format stereo_format,
                                                     const twinrender_reprojection reprojections[TWINRENDER_EYE_COUNT],
                                                     const uint8_t* frame_pixels, uint8_t* display_pixels,
                                                     size_t size) {
  return reproject_views(stereo_format, reprojections, eye_count, frame_pixels, display_pixels, size);
}
