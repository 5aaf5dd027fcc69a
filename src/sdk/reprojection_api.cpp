// The functions of client_reprojection.h.
#include "sdk/handle.h"
#include "twinrender/client_reprojection.h"

using namespace twinrender;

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
  return call_client(client, view_index == 0 && reprojection != nullptr, [&](Client& core, TimePoint now) {
    const TimePoint display_time{Duration(display_time_ns)};
    if (!core.is_reprojection_enabled() || display_time > now + time_offset_max) {
      return TWINRENDER_ERROR_INVALID_ARGUMENT;
    }
    const std::optional<Reprojection> result = core.get_reprojection(now, std::max(display_time, now));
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
  const std::optional<FrameFormat> frame_format = convert_frame_format(format);
  if (!frame_format) {
    return TWINRENDER_ERROR_INVALID_FRAME_FORMAT;
  }
  if (reprojection == nullptr || frame_pixels == nullptr || display_pixels == nullptr ||
      frame_pixels == display_pixels || size < frame_format->get_frame_size()) {
    return TWINRENDER_ERROR_INVALID_ARGUMENT;
  }
  reproject_pixels(*frame_format, std::to_array(reprojection->matrix), {frame_pixels, size}, {display_pixels, size});
  return TWINRENDER_OK;
}
