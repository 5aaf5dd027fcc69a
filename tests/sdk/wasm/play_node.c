// Hosts the client in WebAssembly. node_host.js has the event loop.
#include <twinrender/client_host.h>
#include <unistd.h>

#include "ride.h"

void start_event_loop(void);
void send_to_edge(const uint8_t* ip, int port, uint32_t flow_id, const uint8_t* data, size_t size);

static struct Ride ride;
static size_t frame_size;
static uint8_t* pixels;
static int64_t refresh_ns;

static void send_datagram(void* user_data, const twinrender_datagram* datagram) {
  (void)user_data;
  send_to_edge(datagram->ip, datagram->port, datagram->flow_id, datagram->data, datagram->size);
}

static bool fill_random(void* user_data, uint8_t* bytes, size_t size) {
  (void)user_data;
  return getentropy(bytes, size) == 0;
}

void receive_datagram(const uint8_t* data, size_t size) {
  check_result(twinrender_client_receive_datagram(ride.client, data, size));
}

/// Returns the milliseconds until the next call, or -1 at the end of the ride.
double run_client(void) {
  if (get_time_ns() >= refresh_ns) {
    const int64_t display_time_ns = refresh_ns + 2 * ns_per_s / 1000;
    twinrender_frame frame;
    const bool is_new =
        check_result(twinrender_client_get_frame(ride.client, display_time_ns, pixels, frame_size, &frame));
    if (!continue_ride(&ride, display_time_ns, is_new ? &frame : NULL)) {
      twinrender_client_destroy(ride.client);
      return -1;
    }
    refresh_ns = get_next_refresh_ns(refresh_rate_hz);
  }
  int64_t deadline_ns = 0;
  while (deadline_ns <= get_time_ns() && get_time_ns() < refresh_ns) {
    check_result(twinrender_client_process(ride.client, &deadline_ns));
  }
  const int64_t timeout_ns = (deadline_ns < refresh_ns ? deadline_ns : refresh_ns) - get_time_ns();
  return timeout_ns > 0 ? (double)timeout_ns / 1e6 : 0;
}

int main(int argc, char** argv) {
  twinrender_site* sites = NULL;
  const twinrender_settings settings = parse_settings(argc, argv, &sites);
  const twinrender_host host = {send_datagram, fill_random, NULL};
  twinrender_client* client = NULL;
  check_result(twinrender_client_connect_with_host(&settings, &host, NULL, &client));
  frame_size = twinrender_get_frame_size(settings.frame_format);
  pixels = malloc(frame_size);
  ride = start_ride(client, &settings);
  refresh_ns = get_next_refresh_ns(refresh_rate_hz);
  start_event_loop();
  return EXIT_SUCCESS;
}
