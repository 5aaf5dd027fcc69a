// Plays through one handover with an asynchronous decoder that returns opaque surfaces.
#define _POSIX_C_SOURCE 200809L  // NOLINT(bugprone-reserved-identifier): POSIX names it.

#include "lz4_decoder.h"
#include "ride.h"

int main(int argc, char** argv) {
  twinrender_site* sites = NULL;
  const twinrender_settings settings = parse_settings(argc, argv, &sites);
  struct DecoderSet decoders = {.has_surfaces = true};
  connect_with_lz4_decoder(&settings, &decoders);

  twinrender_surface displayed = {0};
  struct Ride ride = start_ride(decoders.client, &settings);
  for (bool is_riding = true; is_riding;) {
    const int64_t display_time_ns = wait_for_refresh(refresh_rate_hz, ns_per_s / 1000);
    twinrender_surface surface;
    twinrender_frame frame;
    const bool is_new = check_result(twinrender_client_get_surface(ride.client, display_time_ns, &surface, &frame));
    if (is_new) {
      free_surface(displayed.surface);
      displayed = surface;
    }
    // An engine draws displayed.surface here, with its luma_gain and luma_offset.
    is_riding = continue_ride(&ride, display_time_ns, is_new ? &frame : NULL);
  }

  twinrender_client_destroy(ride.client);
  free_surface(displayed.surface);
  free(sites);
  return EXIT_SUCCESS;
}
