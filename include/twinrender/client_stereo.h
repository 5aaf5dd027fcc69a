// Stereo sessions for a handle of client.h. See docs/stereo.md.
#ifndef TWINRENDER_CLIENT_STEREO_H
#define TWINRENDER_CLIENT_STEREO_H

// NOLINTBEGIN(modernize-use-using, readability-identifier-naming): this is C, with C's naming conventions.
#include "twinrender/client_reprojection.h"

#ifdef __cplusplus
extern "C" {
#endif

/// Arrays of this size have the left eye first. Its index is also the view_index of client_reprojection.h.
#define TWINRENDER_EYE_COUNT 2

/// The angles from an eye's axis to the borders of its image, in units of 1/65536 turn. As in OpenXR, they are positive
/// to the right and upwards, so left and down are usually negative.
typedef struct twinrender_field_of_view {
  int16_t left;
  int16_t right;
  int16_t up;
  int16_t down;
} twinrender_field_of_view;

/// One eye of a headset, relative to the head.
typedef struct twinrender_eye {
  int16_t right_mm;  ///< These three are within 500 mm. The left eye's right_mm is at most the right eye's.
  int16_t up_mm;
  int16_t forward_mm;
  int16_t
      yaw;  ///< These three are as in twinrender_pose, and within 45 degrees. They are 0 unless a display is canted.
  int16_t pitch;
  int16_t roll;
  /// Each angle is within 80 degrees. right exceeds left, and up exceeds down, by at least 1 degree.
  twinrender_field_of_view field_of_view;
} twinrender_eye;

/// The pinhole camera of one eye in one frame, as TWINRENDER_PROJECTION_PERSPECTIVE turns it. The image's columns and
/// rows are linear in the tangents of field_of_view, so pixels need not be square.
typedef struct twinrender_eye_view {
  twinrender_pose pose;  ///< Its field_of_view is the angle between the left and the right border.
  twinrender_field_of_view field_of_view;
} twinrender_eye_view;

/// Returns the format of a stereo frame: one picture with the left eye's image above the right eye's, each of
/// eye_format, which `twinrender client-settings` prints.
twinrender_frame_format twinrender_get_stereo_format(twinrender_frame_format eye_format);

/// Makes the session a stereo one. The handle's frame_format must come from twinrender_get_stereo_format(). Call it
/// before twinrender_client_set_position(); other eyes need twinrender_client_release_session() and a new handle.
/// Poses are then the head's, and their field_of_view is ignored. A game without stereo refuses the join with
/// "stereo_unsupported".
twinrender_result twinrender_client_set_eyes(twinrender_client* client,
                                             const twinrender_eye eyes[TWINRENDER_EYE_COUNT]);

/// Sets views to the cameras of a frame, which a headset's compositor needs. frame_pose is twinrender_frame.pose. The
/// fields of view include the view margin.
twinrender_result twinrender_get_eye_views(const twinrender_eye eyes[TWINRENDER_EYE_COUNT],
                                           const twinrender_pose* frame_pose,
                                           twinrender_eye_view views[TWINRENDER_EYE_COUNT]);

/// As twinrender_reproject_pixels(), for both eyes of a frame of stereo_format.
twinrender_result twinrender_reproject_stereo_pixels(twinrender_frame_format stereo_format,
                                                     const twinrender_reprojection reprojections[TWINRENDER_EYE_COUNT],
                                                     const uint8_t* frame_pixels, uint8_t* display_pixels, size_t size);

#ifdef __cplusplus
}
#endif
// NOLINTEND(modernize-use-using, readability-identifier-naming)

#endif
