// The functions of client_stereo.h, except for reprojection.
#include "sdk/handle.h"
#include "twinrender/client_stereo.h"

using namespace twinrender;

namespace {

static_assert(TWINRENDER_EYE_COUNT == eye_count);

Eye convert_eye(const twinrender_eye& eye) {
  return {eye.right_mm,
          eye.up_mm,
          eye.forward_mm,
          eye.yaw,
          eye.pitch,
          eye.roll,
          std::bit_cast<FieldOfView>(eye.field_of_view)};
}

Eyes convert_eyes(const twinrender_eye* eyes) {
  if (eyes == nullptr) {
    throw ArgumentError{TWINRENDER_ERROR_INVALID_ARGUMENT};
  }
  const Eyes result{convert_eye(eyes[0]), convert_eye(eyes[1])};
  if (!result.are_valid()) {
    throw ArgumentError{TWINRENDER_ERROR_INVALID_EYES};
  }
  return result;
}

}  // namespace

twinrender_frame_format twinrender_get_stereo_format(twinrender_frame_format eye_format) {
  const FrameFormat format = get_stereo_format(convert_frame_format(eye_format).value_or(FrameFormat{}));
  return {format.width, format.height, format.has_alpha};
}

twinrender_result twinrender_client_set_eyes(twinrender_client* client,
                                             const twinrender_eye eyes[TWINRENDER_EYE_COUNT]) {
  return catch_errors([&] {
    const Eyes converted = convert_eyes(eyes);
    return call_client(client, true, [&](Client& core, TimePoint /*now*/) {
      if (!FrameViews{core.get_views().frame_format, eye_count}.are_valid()) {
        return TWINRENDER_ERROR_INVALID_FRAME_FORMAT;
      }
      return core.set_eyes(converted) ? TWINRENDER_OK : TWINRENDER_ERROR_INVALID_ARGUMENT;
    });
  });
}

twinrender_result twinrender_get_eye_views(const twinrender_eye eyes[TWINRENDER_EYE_COUNT],
                                           const twinrender_pose* frame_pose,
                                           twinrender_eye_view views[TWINRENDER_EYE_COUNT]) {
  if (frame_pose == nullptr || views == nullptr) {
    return TWINRENDER_ERROR_INVALID_ARGUMENT;
  }
  return catch_errors([&] {
    std::ranges::transform(convert_eyes(eyes).compute_views(convert_pose<ViewPose>(*frame_pose)), views,
                           [](const EyeView& view) { return std::bit_cast<twinrender_eye_view>(view); });
    return TWINRENDER_OK;
  });
}
