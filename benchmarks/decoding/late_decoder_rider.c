// Shuttles between two sites with the example's asynchronous decoder, and measures each handover with its own clock.
// The arguments are "pixels", "surfaces" or "built-in", the duration in seconds, and those of parse_settings().
#define _POSIX_C_SOURCE 200809L  // NOLINT(bugprone-reserved-identifier): POSIX names it.

#include "lz4_decoder.h"
#include "ride.h"

/// A handover's window starts 0.5 s before its request, and ends with its event, 1 s after the switch.
enum { lead_refresh_count = refresh_rate_hz / 2 };

struct Meter {
  int64_t frame_time_ns;  ///< The display time of the last new frame, or 0.
  /// The refreshes that each of the last calls had missed in a row, by the call's number modulo the size.
  int recent_freezes[lead_refresh_count];
  int window_freeze;  ///< -1 outside a window.
  int64_t refresh_count;
  int64_t missed_count;
  int64_t empty_count;  ///< The missed refreshes at which this process did ask for a frame.
};

/// A refresh for which this process woke too late counts as missed.
static void record_refresh(struct Meter* meter, int call_index, int64_t display_time_ns, bool is_new) {
  const int64_t interval_ns = ns_per_s / refresh_rate_hz;
  const int elapsed_count =
      meter->frame_time_ns == 0 ? 1 : (int)((display_time_ns - meter->frame_time_ns) / interval_ns);
  const int freeze = elapsed_count - (is_new ? 1 : 0);
  meter->recent_freezes[call_index % lead_refresh_count] = freeze;
  if (meter->window_freeze >= 0 && freeze > meter->window_freeze) {
    meter->window_freeze = freeze;
  }
  meter->empty_count += !is_new && meter->frame_time_ns != 0 ? 1 : 0;
  if (is_new) {
    meter->frame_time_ns = display_time_ns;
    meter->refresh_count += elapsed_count;
    meter->missed_count += freeze;
  }
}

static void measure_handovers(twinrender_client* client, struct Meter* meter) {
  twinrender_event event;
  twinrender_status status;
  check_result(twinrender_client_get_status(client, &status));
  if (meter->window_freeze < 0 && status.serving_site_id[0] != '\0' && status.destination_site_id[0] != '\0') {
    for (int index = 0; index < lead_refresh_count; ++index) {
      const int freeze = meter->recent_freezes[index];
      meter->window_freeze = freeze > meter->window_freeze ? freeze : meter->window_freeze;
    }
  }
  while (check_result(twinrender_client_poll_event(client, &event))) {
    if (event.type == TWINRENDER_EVENT_HANDOVER_FINISHED || event.type == TWINRENDER_EVENT_RECOVERY_FINISHED) {
      printf("%s %s %d\n", event.type == TWINRENDER_EVENT_HANDOVER_FINISHED ? "handover" : "recovery", event.outcome,
             meter->window_freeze);
      meter->window_freeze = -1;
    }
  }
}

int main(int argc, char** argv) {
  exit_unless(argc > 2, "expected the arguments OUTPUT DURATION_S, and then the settings");
  twinrender_site* sites = NULL;
  const twinrender_settings settings = parse_settings(argc - 2, argv + 2, &sites);
  struct DecoderSet decoders = {.has_surfaces = strcmp(argv[1], "surfaces") == 0};
  if (strcmp(argv[1], "built-in") == 0) {
    decoders.frame_size = twinrender_get_frame_size(settings.frame_format);
    check_result(twinrender_client_connect(&settings, &decoders.client));
  } else {
    connect_with_lz4_decoder(&settings, &decoders);
  }
  const struct Ride ride = start_ride(decoders.client, &settings);
  uint8_t* pixels = malloc(decoders.frame_size);
  struct Meter meter = {.window_freeze = -1};
  int64_t pose_age_sum_ns = 0;
  const double duration_s = strtod(argv[2], NULL);
  double time_s = 0;
  for (int index = 0; time_s < duration_s || (meter.window_freeze >= 0 && time_s < 2 * duration_s); ++index) {
    const int64_t display_time_ns = wait_for_refresh(refresh_rate_hz, 2 * ns_per_s / 1000);
    twinrender_surface surface = {0};
    twinrender_frame frame;
    const bool is_new = check_result(
        decoders.has_surfaces
            ? twinrender_client_get_surface(ride.client, display_time_ns, &surface, &frame)
            : twinrender_client_get_frame(ride.client, display_time_ns, pixels, decoders.frame_size, &frame));
    free_surface(surface.surface);
    record_refresh(&meter, index, display_time_ns, is_new);
    pose_age_sum_ns += is_new && frame.pose_time_ns != 0 ? display_time_ns - frame.pose_time_ns : 0;
    const twinrender_pose pose = {.yaw = (uint16_t)(index * 40), .field_of_view = 16384};
    check_result(twinrender_client_set_pose(ride.client, &pose));
    time_s = (double)(display_time_ns - ride.start_ns) / (double)ns_per_s;
    if (index % (refresh_rate_hz / 2) == 0) {
      const uint8_t tap = 1;
      set_position(&ride, time_s);
      check_result(twinrender_client_send_input(ride.client, &tap, sizeof tap, NULL));
    }
    measure_handovers(ride.client, &meter);
  }
  printf("total %" PRId64 " %" PRId64 " %" PRId64 " %" PRId64 "\n", meter.refresh_count, meter.missed_count,
         meter.empty_count, pose_age_sum_ns);
  twinrender_client_destroy(ride.client);
  free(pixels);
  free(sites);
  return EXIT_SUCCESS;
}
