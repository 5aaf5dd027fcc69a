// Rides between the first two sites and taps, until one handover has completed and every tap is acknowledged.
#define _POSIX_C_SOURCE 200809L  // NOLINT(bugprone-reserved-identifier): POSIX names it.

#include <inttypes.h>

#include "client_support.h"

enum { refresh_rate_hz = 60, ride_duration_s = 12, stop_duration_s = 8, timeout_s = 240 };

struct Progress {
  uint64_t displayed_tick;
  uint64_t frame_count;
  uint64_t sent_sequence;
  uint64_t acknowledged_sequence;
  bool has_handed_over;
};

/// Stands for a GPS receiver on a tram that shuttles between two sites, starting a third of the way along.
static void set_position(twinrender_client* client, const twinrender_site* sites, double time_s) {
  const int leg_duration_s = ride_duration_s + stop_duration_s;
  const double route_time_s = time_s + ride_duration_s / 3.0;
  const int leg_index = (int)route_time_s / leg_duration_s;
  const double ride_share = (route_time_s - leg_index * leg_duration_s) / ride_duration_s;
  const double share = ride_share < 1 ? ride_share : 1;
  const twinrender_site* start = &sites[leg_index % 2];
  const twinrender_site* end = &sites[1 - leg_index % 2];
  check_result(twinrender_client_set_position(client, start->latitude + share * (end->latitude - start->latitude),
                                              start->longitude + share * (end->longitude - start->longitude)));
}

static void handle_events(twinrender_client* client, struct Progress* progress) {
  twinrender_event event;
  while (check_result(twinrender_client_poll_event(client, &event))) {
    exit_unless(event.type != TWINRENDER_EVENT_SESSION_EXPIRED, "the session expired");
    if (event.type == TWINRENDER_EVENT_INPUT_ACKNOWLEDGED) {
      exit_unless(event.input_sequence == ++progress->acknowledged_sequence, "an acknowledgement is out of order");
    } else if (event.type == TWINRENDER_EVENT_JOIN_REFUSED) {
      printf("join refused: %s\n", event.reason);
      exit_unless(strcmp(event.reason, "incompatible") != 0, "the sites run another game or protocol version");
    } else if (event.type == TWINRENDER_EVENT_FRAMES_STOPPED) {
      printf("no frames: %s\n", event.reason);
    } else if (event.type == TWINRENDER_EVENT_HANDOVER_FINISHED) {
      printf("handover to %s %s: %s, freeze %.1f ms\n", event.site_id, event.outcome, event.reason,
             (double)event.freeze_ns / 1e6);
      twinrender_gate_failure failure;
      if (check_result(twinrender_client_get_gate_failure(client, &failure))) {
        printf("  %s is %g, but the region at %" PRIu32 ", %" PRIu32 " has %g\n", failure.limit, failure.threshold,
               failure.left, failure.top, failure.value);
      }
      progress->has_handed_over |= strcmp(event.outcome, "completed") == 0;
    }
  }
}

static void play(twinrender_client* client, const twinrender_settings* settings) {
  const size_t frame_size = twinrender_get_frame_size(settings->frame_format);
  uint8_t* pixels = malloc(frame_size);
  struct Progress progress = {0};
  const int64_t start_ns = get_time_ns();
  for (int index = 0; !progress.has_handed_over || progress.acknowledged_sequence < progress.sent_sequence; ++index) {
    const int64_t display_time_ns = wait_for_refresh(refresh_rate_hz, ns_per_s / 1000);
    twinrender_frame frame;
    if (check_result(twinrender_client_get_frame(client, display_time_ns, pixels, frame_size, &frame))) {
      // An engine uploads pixels here, and reprojects them from frame.pose.
      exit_unless(frame.tick > progress.displayed_tick, "the displayed tick did not increase");
      progress.displayed_tick = frame.tick;
      ++progress.frame_count;
    }
    const twinrender_pose pose = {.yaw = (uint16_t)(index * 40), .field_of_view = 16384};
    check_result(twinrender_client_set_pose(client, &pose));

    const double time_s = (double)(display_time_ns - start_ns) / (double)ns_per_s;
    exit_unless(time_s < timeout_s, "no handover completed before the timeout");
    if (index % (refresh_rate_hz / 2) == 0 && !progress.has_handed_over) {
      const uint8_t tap = 1;
      set_position(client, settings->sites, time_s);
      check_result(twinrender_client_send_input(client, &tap, sizeof tap, &progress.sent_sequence));
    }
    handle_events(client, &progress);
  }
  printf("%" PRIu64 " frames displayed, %" PRIu64 " taps acknowledged\n", progress.frame_count, progress.sent_sequence);
  free(pixels);
}

int main(int argc, char** argv) {
  twinrender_site* sites = NULL;
  const twinrender_settings settings = parse_settings(argc, argv, &sites);
  exit_unless(settings.site_count >= 2, "the ride needs two sites");

  twinrender_client* client = NULL;
  check_result(twinrender_client_connect(&settings, &client));
  check_result(twinrender_client_set_refresh_rate(client, refresh_rate_hz));
  play(client, &settings);
  twinrender_client_destroy(client);
  free(sites);
  return EXIT_SUCCESS;
}
