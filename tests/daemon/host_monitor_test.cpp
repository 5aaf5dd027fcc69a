#include "daemon/host_monitor.h"

#include <gtest/gtest.h>
#include <netinet/udp.h>

#include "creatures/creatures_game.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

TEST(HostMonitor, counts_the_send_queue_of_the_gateway) {
  std::vector sockets = UdpSocket::open_group(parse_numeric_address("127.0.0.1:0"), 1, {}, true);
  // Loopback has no queue, but a corked socket retains its datagrams as a saturated link does.
  const int is_corked = 1;
  ASSERT_EQ(setsockopt(sockets[2]->get_descriptor(), IPPROTO_UDP, UDP_CORK, &is_corked, sizeof is_corked), 0);
  sockets[2]->send_datagram(sockets[0]->get_local_address(), Bytes(1000));
  sockets[2]->flush();
  const std::uint64_t queued_byte_count = sockets[2]->get_counters().queued_byte_count;
  ASSERT_GT(queued_byte_count, 0);

  std::deque<WorkerLoop> workers;
  workers.emplace_back(0, std::move(sockets[0]), std::move(sockets[1]), nullptr);
  const GatewayThread gateway(std::move(sockets[2]), 1, {});
  EdgeConfig config;
  config.egress_mbit_per_s = 1000;
  HostMonitor monitor(config, nullptr);
  monitor.set_workers(workers);
  EXPECT_EQ(monitor.take_sample().queued_byte_count, 0);
  monitor.set_gateway(gateway);
  EXPECT_EQ(monitor.take_sample().queued_byte_count, queued_byte_count);
  EXPECT_EQ(monitor.measure_send_queue(0), queued_byte_count);
}

TEST(HostMonitor, does_not_measure_memory_for_inline_renderers) {
  EdgeConfig config;
  config.egress_mbit_per_s = 1000;
  HostMonitor monitor(config, create_creatures_game());
  monitor.reload_limits();
  EXPECT_EQ(monitor.get_memory().resident_bytes, 0);
}

}  // namespace
}  // namespace twinrender
