// Plays through one handover with the library's own threads and socket.
#define _POSIX_C_SOURCE 200809L  // NOLINT(bugprone-reserved-identifier): POSIX names it.

#include "ride.h"

int main(int argc, char** argv) {
  twinrender_site* sites = NULL;
  const twinrender_settings settings = parse_settings(argc, argv, &sites);
  twinrender_client* client = NULL;
  check_result(twinrender_client_connect(&settings, &client));

  const size_t frame_size = twinrender_get_frame_size(settings.frame_format);
  uint8_t* pixels = malloc(frame_size);
  struct Ride ride = start_ride(client, &settings);
  for (bool is_riding = true; is_riding;) {
    const int64_t display_time_ns = wait_for_refresh(refresh_rate_hz, ns_per_s / 1000);
    twinrender_frame frame;
    const bool is_new = check_result(twinrender_client_get_frame(client, display_time_ns, pixels, frame_size, &frame));
    // An engine uploads new pixels here, and reprojects them from frame.pose.
    is_riding = continue_ride(&ride, display_time_ns, is_new ? &frame : NULL);
  }

  twinrender_client_destroy(client);
  free(pixels);
  free(sites);
  return EXIT_SUCCESS;
}
