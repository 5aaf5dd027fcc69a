// Plays through one handover on a single thread, with the application's own event loop and sockets.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier): glibc names it.

#include <netinet/in.h>
#include <poll.h>
#include <twinrender/client_host.h>
#include <unistd.h>

#include "ride.h"

struct Sockets {
  /// By flow id, modulo the size. An unused element has the descriptor -1.
  struct pollfd flows[TWINRENDER_OPEN_FLOW_COUNT_MAX];
  uint32_t flow_id;  ///< The newest.
};

static void send_datagram(void* user_data, const twinrender_datagram* datagram) {
  struct Sockets* sockets = user_data;
  struct pollfd* flow = &sockets->flows[datagram->flow_id % TWINRENDER_OPEN_FLOW_COUNT_MAX];
  if (flow->fd < 0 || datagram->flow_id != sockets->flow_id) {
    close(flow->fd);
    *flow = (struct pollfd){socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK, 0), POLLIN, 0};
    const int is_ipv6_only = 0;
    setsockopt(flow->fd, IPPROTO_IPV6, IPV6_V6ONLY, &is_ipv6_only, sizeof is_ipv6_only);
    sockets->flow_id = datagram->flow_id;
  }
  struct sockaddr_in6 address = {.sin6_family = AF_INET6, .sin6_port = htons(datagram->port)};
  // NOLINTNEXTLINE(clang-analyzer-security.insecureAPI.*): glibc has no memcpy_s().
  memcpy(&address.sin6_addr, datagram->ip, sizeof datagram->ip);
  sendto(flow->fd, datagram->data, datagram->size, MSG_NOSIGNAL, (const struct sockaddr*)&address, sizeof address);
}

static bool fill_random(void* user_data, uint8_t* bytes, size_t size) {
  (void)user_data;
  return getentropy(bytes, size) == 0;
}

/// Passes at most one datagram of each flow to client. Returns false if none has arrived by deadline_ns.
static bool receive_datagrams(twinrender_client* client, struct Sockets* sockets, int64_t deadline_ns) {
  const int64_t now_ns = get_time_ns();
  const int64_t timeout_ns = deadline_ns > now_ns ? deadline_ns - now_ns : 0;
  const struct timespec timeout = {timeout_ns / ns_per_s, timeout_ns % ns_per_s};
  if (ppoll(sockets->flows, TWINRENDER_OPEN_FLOW_COUNT_MAX, &timeout, NULL) <= 0) {
    return false;
  }
  for (struct pollfd* flow = sockets->flows; flow < sockets->flows + TWINRENDER_OPEN_FLOW_COUNT_MAX; ++flow) {
    uint8_t data[TWINRENDER_DATAGRAM_SIZE_MAX];
    const ssize_t size = flow->revents == POLLIN ? recv(flow->fd, data, sizeof data, 0) : -1;
    if (size >= 0) {
      check_result(twinrender_client_receive_datagram(client, data, size));
    } else if (flow->revents != 0) {
      close(flow->fd);
      flow->fd = -1;
    }
  }
  return true;
}

/// Runs client until end_ns. A call that is late still receives and processes once.
static void run_client(twinrender_client* client, struct Sockets* sockets, int64_t end_ns) {
  enum { receive_count_max = 64 };
  do {
    int64_t deadline_ns = 0;
    check_result(twinrender_client_process(client, &deadline_ns));
    deadline_ns = deadline_ns < end_ns ? deadline_ns : end_ns;
    for (int count = 0; count < receive_count_max && receive_datagrams(client, sockets, deadline_ns); ++count) {
      deadline_ns = 0;
    }
  } while (get_time_ns() < end_ns);
}

int main(int argc, char** argv) {
  twinrender_site* sites = NULL;
  const twinrender_settings settings = parse_settings(argc, argv, &sites);
  struct Sockets sockets = {0};
  for (int index = 0; index < TWINRENDER_OPEN_FLOW_COUNT_MAX; ++index) {
    sockets.flows[index].fd = -1;
  }
  const twinrender_host host = {send_datagram, fill_random, &sockets};
  twinrender_client* client = NULL;
  check_result(twinrender_client_connect_with_host(&settings, &host, NULL, &client));

  const size_t frame_size = twinrender_get_frame_size(settings.frame_format);
  uint8_t* pixels = malloc(frame_size);
  struct Ride ride = start_ride(client, &settings);
  for (bool is_riding = true; is_riding;) {
    const int64_t wake_ns = get_next_refresh_ns(refresh_rate_hz);
    run_client(client, &sockets, wake_ns);
    const int64_t display_time_ns = wake_ns + ns_per_s / 1000;
    twinrender_frame frame;
    const bool is_new = check_result(twinrender_client_get_frame(client, display_time_ns, pixels, frame_size, &frame));
    is_riding = continue_ride(&ride, display_time_ns, is_new ? &frame : NULL);
  }

  twinrender_client_destroy(client);
  free(pixels);
  free(sites);
  return EXIT_SUCCESS;
}
