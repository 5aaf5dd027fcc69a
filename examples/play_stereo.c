// Plays through one handover in stereo, as a headset at 90 Hz. The cluster's game needs GameProfile::has_stereo.
#define _POSIX_C_SOURCE 200809L  // NOLINT(bugprone-reserved-identifier): POSIX names it.

#include <twinrender/client_stereo.h>

#include "ride.h"

enum { headset_rate_hz = 90, degree = 65536 / 360 };

// With OpenXR, these come from xrLocateViews() in the view space.
static const twinrender_eye eyes[TWINRENDER_EYE_COUNT] = {
    {.right_mm = -32, .field_of_view = {-54 * degree, 40 * degree, 44 * degree, -55 * degree}},
    {.right_mm = 32, .field_of_view = {-40 * degree, 54 * degree, 44 * degree, -55 * degree}}};

int main(int argc, char** argv) {
  twinrender_site* sites = NULL;
  twinrender_settings settings = parse_settings(argc, argv, &sites);
  settings.frame_format = twinrender_get_stereo_format(settings.frame_format);
  twinrender_client* client = NULL;
  check_result(twinrender_client_connect(&settings, &client));
  check_result(twinrender_client_set_eyes(client, eyes));
  check_result(twinrender_client_enable_reprojection(client, TWINRENDER_PROJECTION_PERSPECTIVE));

  const size_t frame_size = twinrender_get_frame_size(settings.frame_format);
  uint8_t* pixels = malloc(frame_size);
  struct Ride ride = start_ride(client, &settings);
  check_result(twinrender_client_set_refresh_rate(client, headset_rate_hz));
  for (bool is_riding = true; is_riding;) {
    const int64_t display_time_ns = wait_for_refresh(headset_rate_hz, ns_per_s / 1000);
    twinrender_frame frame;
    const bool is_new = check_result(twinrender_client_get_frame(client, display_time_ns, pixels, frame_size, &frame));
    if (is_new) {
      twinrender_eye_view views[TWINRENDER_EYE_COUNT];
      check_result(twinrender_get_eye_views(eyes, &frame.pose, views));
      // An application submits the upper half of pixels with views[0] and the lower one with views[1] to its
      // compositor, at each refresh until the next frame.
    }
    is_riding = continue_ride(&ride, display_time_ns, is_new ? &frame : NULL);
  }

  twinrender_client_destroy(client);
  free(pixels);
  free(sites);
  return EXIT_SUCCESS;
}
