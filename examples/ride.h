// The player of the example clients: rides between the first two sites and taps, until one handover has completed and
// every tap is acknowledged.
#ifndef RIDE_H
#define RIDE_H

#include <inttypes.h>

#include "client_support.h"

enum { refresh_rate_hz = 60, ride_duration_s = 12, stop_duration_s = 8, timeout_s = 240 };

struct Ride {
  twinrender_client* client;
  const twinrender_site* sites;
  int64_t start_ns;
  int refresh_count;
  uint64_t displayed_tick;
  uint64_t frame_count;
  uint64_t sent_sequence;
  uint64_t acknowledged_sequence;
  bool has_handed_over;
};

static inline struct Ride start_ride(twinrender_client* client, const twinrender_settings* settings) {
  exit_unless(settings->site_count >= 2, "the ride needs two sites");
  check_result(twinrender_client_set_refresh_rate(client, refresh_rate_hz));
  return (struct Ride){.client = client, .sites = settings->sites, .start_ns = get_time_ns()};
}

/// Stands for a GPS receiver on a tram that shuttles between two sites, starting a third of the way along.
static inline void set_position(const struct Ride* ride, double time_s) {
  const int leg_duration_s = ride_duration_s + stop_duration_s;
  const double route_time_s = time_s + ride_duration_s / 3.0;
  const int leg_index = (int)route_time_s / leg_duration_s;
  const double ride_share = (route_time_s - leg_index * leg_duration_s) / ride_duration_s;
  const double share = ride_share < 1 ? ride_share : 1;
  const twinrender_site* start = &ride->sites[leg_index % 2];
  const twinrender_site* end = &ride->sites[1 - leg_index % 2];
  check_result(twinrender_client_set_position(ride->client, start->latitude + share * (end->latitude - start->latitude),
                                              start->longitude + share * (end->longitude - start->longitude)));
}

static inline void handle_events(struct Ride* ride) {
  twinrender_event event;
  while (check_result(twinrender_client_poll_event(ride->client, &event))) {
    exit_unless(event.type != TWINRENDER_EVENT_SESSION_EXPIRED, "the session expired");
    if (event.type == TWINRENDER_EVENT_INPUT_ACKNOWLEDGED) {
      exit_unless(event.input_sequence == ++ride->acknowledged_sequence, "an acknowledgement is out of order");
    } else if (event.type == TWINRENDER_EVENT_JOIN_REFUSED) {
      printf("join refused: %s\n", event.reason);
      exit_unless(strcmp(event.reason, "incompatible") != 0, "the sites run another game or protocol version");
      exit_unless(strcmp(event.reason, "stereo_unsupported") != 0, "the game has no stereo");
    } else if (event.type == TWINRENDER_EVENT_FRAMES_STOPPED) {
      printf("no frames: %s\n", event.reason);
    } else if (event.type == TWINRENDER_EVENT_HANDOVER_FINISHED) {
      printf("handover to %s %s: %s, freeze %.1f ms\n", event.site_id, event.outcome, event.reason,
             (double)event.freeze_ns / 1e6);
      twinrender_gate_failure failure;
      if (check_result(twinrender_client_get_gate_failure(ride->client, &failure))) {
        printf("  %s is %g, but the region at %" PRIu32 ", %" PRIu32 " has %g\n", failure.limit, failure.threshold,
               failure.left, failure.top, failure.value);
      }
      ride->has_handed_over |= strcmp(event.outcome, "completed") == 0;
    }
  }
}

/// Call it at each refresh, with its new frame or null. Returns false at the end of the ride.
static inline bool continue_ride(struct Ride* ride, int64_t display_time_ns, const twinrender_frame* frame) {
  if (frame != NULL) {
    exit_unless(frame->tick > ride->displayed_tick, "the displayed tick did not increase");
    ride->displayed_tick = frame->tick;
    ++ride->frame_count;
  }
  const twinrender_pose pose = {.yaw = (uint16_t)(ride->refresh_count * 40), .field_of_view = 16384};
  check_result(twinrender_client_set_pose(ride->client, &pose));

  const double time_s = (double)(display_time_ns - ride->start_ns) / (double)ns_per_s;
  exit_unless(time_s < timeout_s, "no handover completed before the timeout");
  if (ride->refresh_count++ % (refresh_rate_hz / 2) == 0 && !ride->has_handed_over) {
    const uint8_t tap = 1;
    set_position(ride, time_s);
    const twinrender_result result = twinrender_client_send_input(ride->client, &tap, sizeof tap, &ride->sent_sequence);
    // handle_events() reports why the session has ended.
    if (result != TWINRENDER_ERROR_SESSION_CLOSED) {
      check_result(result);
    }
  }
  handle_events(ride);
  if (!ride->has_handed_over || ride->acknowledged_sequence < ride->sent_sequence) {
    return true;
  }
  printf("%" PRIu64 " frames displayed, %" PRIu64 " taps acknowledged\n", ride->frame_count, ride->sent_sequence);
  return false;
}

#endif
