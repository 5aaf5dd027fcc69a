// Rotational reprojection for a handle of client.h: at every refresh, the newest frame is turned to the head's pose at
// that refresh. See docs/reprojection.md.
#ifndef TWINRENDER_CLIENT_REPROJECTION_H
#define TWINRENDER_CLIENT_REPROJECTION_H

// NOLINTBEGIN(modernize-use-using, readability-identifier-naming): this is C, with C's naming conventions.
#include "twinrender/client.h"

#ifdef __cplusplus
extern "C" {
#endif

/// How the game's renderer maps directions to its square pixels. The display has the same projection.
typedef enum twinrender_projection {
  /// A pinhole camera, turned by yaw, then pitch, then roll. Positive roll lowers the right side of the head.
  TWINRENDER_PROJECTION_PERSPECTIVE = 1,
  /// A window of a panorama: columns are linear in yaw and rows in pitch. Roll has no effect.
  TWINRENDER_PROJECTION_EQUIRECTANGULAR = 2,
} twinrender_projection;

/// How to display the newest frame at one refresh.
typedef struct twinrender_reprojection {
  /// Row-major. It maps the display's point (x, y, 1) to (u * w, v * w, w), where (u, v) is the frame's point and w is
  /// positive in front of its camera. All four coordinates run from 0 to 1, from the top left corner.
  float matrix[9];
  twinrender_pose pose;  ///< Predicted for the refresh, with the application's field of view; in stereo, the eye's.
  bool is_covered;       ///< The frame has a point for every point of the display.
} twinrender_reprojection;

/// Call it before the first frame. Frames are then rendered with a wider field of view than the poses have, by 240
/// degrees per second of lead unless twinrender_client_set_view_margin() has set another margin.
twinrender_result twinrender_client_enable_reprojection(twinrender_client* client, twinrender_projection projection);
/// Call it at every refresh, after the latest pose and twinrender_client_get_frame() or
/// twinrender_client_get_surface(), whether or not that has returned a new frame. view_index is 0, or an eye of
/// client_stereo.h, whose projection is always a perspective, and whose matrix maps to its half of the frame. Returns
/// TWINRENDER_EMPTY before the first frame, and TWINRENDER_ERROR_INVALID_ARGUMENT unless reprojection is enabled.
twinrender_result twinrender_client_get_reprojection(twinrender_client* client, int64_t display_time_ns,
                                                     uint32_t view_index, twinrender_reprojection* reprojection);
/// For an application without a compositor. Resamples frame_pixels to display_pixels bilinearly, and repeats the
/// frame's border where the display is uncovered. Both have size bytes, at least twinrender_get_frame_size(), and must
/// not overlap. It needs no handle, and may run on any thread.
twinrender_result twinrender_reproject_pixels(twinrender_frame_format format,
                                              const twinrender_reprojection* reprojection, const uint8_t* frame_pixels,
                                              uint8_t* display_pixels, size_t size);

#ifdef __cplusplus
}
#endif
// NOLINTEND(modernize-use-using, readability-identifier-naming)

#endif
