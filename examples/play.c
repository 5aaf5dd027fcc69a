// Rides between the first two sites and taps, until one handover has completed and every tap is acknowledged.
#define _POSIX_C_SOURCE 200809L  // NOLINT(bugprone-reserved-identifier): POSIX names it.

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <twinrender/client.h>

enum { refresh_rate_hz = 60, ride_duration_s = 12, stop_duration_s = 8, timeout_s = 240, first_site_argument = 7 };
static const int64_t ns_per_s = 1000000000;

struct Progress {
  uint64_t displayed_tick;
  uint64_t frame_count;
  uint64_t sent_sequence;
  uint64_t acknowledged_sequence;
  bool has_handed_over;
};

static void exit_unless(bool condition, const char* message) {
  if (!condition) {
    // NOLINTNEXTLINE(clang-analyzer-security.insecureAPI.*): glibc has no fprintf_s().
    fprintf(stderr, "error: %s\n", message);
    exit(EXIT_FAILURE);  // NOLINT(concurrency-mt-unsafe): only this thread calls it.
  }
}

/// Returns false for TWINRENDER_EMPTY.
static bool check_result(twinrender_result result) {
  exit_unless(result >= 0, twinrender_describe_result(result));
  return result == TWINRENDER_OK;
}

static int64_t get_time_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * ns_per_s + now.tv_nsec;
}

/// Stands for xrWaitFrame(): sleeps until 1 ms before the next refresh, and returns that refresh's display time.
static int64_t wait_for_refresh(void) {
  const int64_t interval_ns = ns_per_s / refresh_rate_hz;
  const int64_t wake_ns = (get_time_ns() / interval_ns + 1) * interval_ns;
  const struct timespec wake_time = {wake_ns / ns_per_s, wake_ns % ns_per_s};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &wake_time, NULL);
  return wake_ns + ns_per_s / 1000;
}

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
    } else if (event.type == TWINRENDER_EVENT_HANDOVER_FINISHED) {
      printf("handover to %s %s: %s, freeze %.1f ms\n", event.site_id, event.outcome, event.reason,
             (double)event.freeze_ns / 1e6);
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
    const int64_t display_time_ns = wait_for_refresh();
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
  twinrender_site sites[2];
  exit_unless(argc >= first_site_argument + 2 * 4,
              "usage: play CREDENTIALS COMPATIBILITY_ID WIDTH HEIGHT HAS_ALPHA CODEC "
              "SITE_ID LATITUDE LONGITUDE ADDRESS SITE_ID LATITUDE LONGITUDE ADDRESS");
  for (int index = 0; index < 2; ++index) {
    char** values = &argv[first_site_argument + 4 * index];
    sites[index] = (twinrender_site){values[0], strtod(values[1], NULL), strtod(values[2], NULL), values[3]};
  }
  const twinrender_settings settings = {
      .credentials = argv[1],
      .sites = sites,
      .site_count = 2,
      .compatibility_id = strtoull(argv[2], NULL, 10),
      .frame_format = {strtoul(argv[3], NULL, 10), strtoul(argv[4], NULL, 10), strcmp(argv[5], "true") == 0},
      .codec = argv[6]};

  twinrender_client* client = NULL;
  check_result(twinrender_client_connect(&settings, &client));
  check_result(twinrender_client_set_refresh_rate(client, refresh_rate_hz));
  play(client, &settings);
  twinrender_client_destroy(client);
  return EXIT_SUCCESS;
}
