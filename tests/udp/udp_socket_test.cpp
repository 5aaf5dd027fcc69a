#include "runtime/udp_socket.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <system_error>
#include <thread>

#include "runtime/address_text.h"
#include "runtime/reply_addresses.h"
#include "runtime/system_random.h"
#include "support/wait_until.h"

namespace twinrender {
namespace {

Address get_loopback_address() {
  return resolve_address("127.0.0.1:0");
}

bool wait_until_readable(const UdpSocket& socket) {
  pollfd request{socket.get_descriptor(), POLLIN};
  return poll(&request, 1, 20'000) == 1;
}

std::vector<Bytes> receive_datagrams(UdpSocket& socket, std::size_t expected_count, const Address& expected_source) {
  std::vector<Bytes> datagrams;
  while (datagrams.size() < expected_count && wait_until_readable(socket)) {
    socket.receive([&](const Address& source, MutableByteView datagram) {
      EXPECT_EQ(source, expected_source);
      datagrams.emplace_back(datagram.begin(), datagram.end());
    });
  }
  // Loopback may reorder datagrams when the sending thread moves to another core.
  std::ranges::sort(datagrams);
  return datagrams;
}

/// The parameters enable offload at the sender and at the receiver.
class UdpTransfer : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  void send_random_segments(std::size_t size, std::size_t segment_size) {
    Bytes data(size);
    SystemRandom().fill(data);
    sender.send_segments(receiver.get_local_address(), data, segment_size);
    for (std::size_t offset = 0; offset < size; offset += segment_size) {
      expected.emplace_back(data.begin() + offset, data.begin() + std::min(size, offset + segment_size));
    }
  }

  void expect_delivery() {
    sender.flush();
    std::ranges::sort(expected);
    EXPECT_EQ(receive_datagrams(receiver, expected.size(), sender.get_local_address()), expected);
    expected.clear();
  }

  UdpSocket sender{get_loopback_address(), {std::get<0>(GetParam())}};
  UdpSocket receiver{get_loopback_address(), {std::get<1>(GetParam())}};
  std::vector<Bytes> expected;
};

INSTANTIATE_TEST_SUITE_P(Offload, UdpTransfer, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(UdpTransfer, keeps_boundaries_beyond_the_segment_and_size_limits) {
  send_random_segments(70 * 1200 + 1, 1200);
  expect_delivery();
  send_random_segments(130 * 10, 10);
  expect_delivery();
  for (std::size_t size = 1; size <= 40; ++size) {
    send_random_segments(size, 25);
  }
  expect_delivery();
  EXPECT_EQ(sender.get_counters().send_drop_count, 0U);
}

TEST_P(UdpTransfer, refused_message_is_counted_and_others_are_sent) {
  send_random_segments(100, 100);
  // The kernel refuses port 0.
  sender.send_segments(get_loopback_address(), Bytes(300), 100);
  send_random_segments(250, 100);
  expect_delivery();
  EXPECT_EQ(sender.get_counters().send_drop_count, 3U);
}

TEST_P(UdpTransfer, delivers_where_the_kernel_refuses_to_segment) {
  // Without checksums, the kernel fails every UDP_SEGMENT message with EINVAL.
  const int is_enabled = 1;
  ASSERT_EQ(setsockopt(sender.get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &is_enabled, sizeof is_enabled), 0);
  send_random_segments(3 * 1200 + 1, 1200);
  send_random_segments(250, 100);
  expect_delivery();
  EXPECT_EQ(sender.get_counters().send_drop_count, 0U);
}

TEST(UdpSocket, oversized_and_overflowing_datagrams_are_counted_separately) {
  UdpSocket sender(get_loopback_address());
  UdpSocket receiver(get_loopback_address(), {.is_offload_enabled = false});
  const int buffer_size = 8192;
  ASSERT_EQ(setsockopt(receiver.get_descriptor(), SOL_SOCKET, SO_RCVBUF, &buffer_size, sizeof buffer_size), 0);
  sender.send_datagram(receiver.get_local_address(), Bytes(2000));
  sender.flush();
  ASSERT_TRUE(wait_until_readable(receiver));
  EXPECT_EQ(receiver.receive([](const Address&, MutableByteView) {}), 0U);
  EXPECT_EQ(receiver.get_counters().receive_drop_count, 0U);
  sender.send_segments(receiver.get_local_address(), Bytes(100'000), 1000);
  sender.flush();
  std::size_t received_count = 0;
  while (received_count + receiver.get_counters().receive_drop_count < 100 && wait_until_readable(receiver)) {
    received_count += receiver.receive([](const Address&, MutableByteView data) { EXPECT_EQ(data.size(), 1000U); });
  }
  EXPECT_LT(received_count, 100U);
  EXPECT_EQ(received_count + receiver.get_counters().receive_drop_count, 100U);
  EXPECT_EQ(receiver.get_counters().oversized_datagram_count, 1U);
}

TEST(UdpSocket, ipv6_carries_datagrams) {
  std::optional<UdpSocket> socket;
  try {
    socket.emplace(resolve_address("[::1]:0"));
  } catch (const std::system_error& error) {
    GTEST_SKIP() << "the host has no IPv6 loopback: " << error.what();
  }
  socket->send_datagram(socket->get_local_address(), Bytes{1});
  socket->flush();
  EXPECT_EQ(receive_datagrams(*socket, 1, socket->get_local_address()), std::vector<Bytes>(1, Bytes{1}));

  UdpSocket dual_stack(Address{});
  UdpSocket ipv4(get_loopback_address());
  dual_stack.send_datagram(ipv4.get_local_address(), Bytes{2});
  dual_stack.flush();
  const Address source{get_loopback_address().ip, dual_stack.get_local_address().port};
  EXPECT_EQ(receive_datagrams(ipv4, 1, source), std::vector<Bytes>(1, Bytes{2}));
}

/// expected has the sorted datagrams of each socket of group.
void expect_steering(const std::vector<std::unique_ptr<UdpSocket>>& group, UdpSocket& sender,
                     const std::vector<std::vector<Bytes>>& expected) {
  ASSERT_EQ(group.size(), expected.size());
  for (std::size_t index = 0; index < group.size(); ++index) {
    for (const Bytes& datagram : expected[index]) {
      sender.send_datagram(group[0]->get_local_address(), datagram);
    }
    sender.flush();
    EXPECT_EQ(receive_datagrams(*group[index], expected[index].size(), sender.get_local_address()), expected[index]);
  }
}

TEST(UdpGroup, steers_by_worker_index_and_separates_handshake_requests) {
  const auto group = UdpSocket::open_group(get_loopback_address(), 3, {true});
  UdpSocket sender(get_loopback_address());
  const std::vector<std::vector<Bytes>> expected{
      {{9}, {9, 0}, {9, 3}, {9, 4}, {9, 255}}, {{9, 1}}, {{9, 2, 7}}, {{1, 0}, {1, 2}}};
  expect_steering(group, sender, expected);
}

TEST(UdpGroup, steers_stun_and_dtls_to_the_gateway) {
  UdpSocket sender(get_loopback_address());
  expect_steering(UdpSocket::open_group(get_loopback_address(), 1, {}, true), sender,
                  {{{0, 0}, {3, 1}, {19, 0xfe}, {23, 0}, {24, 0xfe}}, {{1, 0}}, {{0, 1}, {20, 0xfe}, {23, 0xfe}}});
}

TEST(UdpGroup, a_closed_port_of_one_peer_costs_the_others_no_datagram) {
  const auto group = UdpSocket::open_group(get_loopback_address(), 1);
  UdpSocket peer(get_loopback_address());
  const Address closed_address = UdpSocket(get_loopback_address()).get_local_address();
  const Address server_address = group[0]->get_local_address();
  const std::vector<Bytes> expected{{9, 0}};
  for (const std::unique_ptr<UdpSocket>& socket : group) {
    for (const Address& destination : {closed_address, peer.get_local_address(), closed_address}) {
      socket->send_datagram(destination, expected[0]);
      socket->flush();
    }
    EXPECT_EQ(receive_datagrams(peer, 1, server_address), expected);
    EXPECT_EQ(socket->get_counters().send_drop_count, 0U);
  }
  peer.send_datagram(server_address, expected[0]);
  peer.flush();
  EXPECT_EQ(receive_datagrams(*group[0], 1, peer.get_local_address()), expected);
}

TEST(UdpGroup, an_icmp_error_within_a_batch_does_not_stay_queued) {
  const auto group = UdpSocket::open_group(get_loopback_address(), 1);
  UdpSocket peer(get_loopback_address());
  // A socket that is connected elsewhere reserves its port, and the kernel answers other senders with an ICMP error.
  const UdpSocket unreachable_peer(get_loopback_address());
  const SocketAddress peer_address = to_socket_address(peer.get_local_address());
  ASSERT_EQ(connect(unreachable_peer.get_descriptor(), &peer_address.generic, sizeof peer_address), 0);
  group[0]->send_datagram(unreachable_peer.get_local_address(), Bytes{9});
  group[0]->send_datagram(peer.get_local_address(), Bytes{9});
  group[0]->flush();
  EXPECT_EQ(receive_datagrams(peer, 1, group[0]->get_local_address()).size(), 1U);
  group[0]->receive([](const Address&, MutableByteView) {});
  pollfd request{group[0]->get_descriptor(), POLLIN};
  EXPECT_EQ(poll(&request, 1, 0), 0);
}

TEST(UdpGroup, address_in_use_cannot_be_shared) {
  for (const std::size_t socket_count : {1, 2}) {
    const auto group = UdpSocket::open_group(get_loopback_address(), socket_count);
    const Address address = group[0]->get_local_address();
    EXPECT_THROW((void)UdpSocket::open_group(address, 2), std::system_error);
    EXPECT_THROW(UdpSocket{address}, std::system_error);
  }
}

/// The parameters are the server's bind address and whether it uses offload.
class WildcardGroup : public testing::TestWithParam<std::tuple<const char*, bool>> {};

TEST_P(WildcardGroup, replies_to_each_peer_from_the_address_that_it_sent_to) {
  const auto [bind_address, is_offload_enabled] = GetParam();
  const auto group = UdpSocket::open_group(resolve_address(bind_address), 1, {is_offload_enabled});
  UdpSocket& server = *group.front();
  std::array clients{UdpSocket(get_loopback_address()), UdpSocket(get_loopback_address())};
  const auto get_server_address = [&](std::size_t index) {
    return resolve_address(fmt::format("127.0.0.{}:{}", 2 + index, server.get_local_address().port));
  };
  for (std::size_t index = 0; index < clients.size(); ++index) {
    clients[index].send_datagram(get_server_address(index), Bytes{9});
    clients[index].flush();
    receive_datagrams(server, 1, clients[index].get_local_address());
  }
  for (std::size_t index = 0; index < clients.size(); ++index) {
    server.send_segments(clients[index].get_local_address(), Bytes(300), 100);
    server.flush();
    EXPECT_EQ(receive_datagrams(clients[index], 3, get_server_address(index)).size(), 3);
  }
}

INSTANTIATE_TEST_SUITE_P(UdpSocket, WildcardGroup,
                         testing::Combine(testing::Values("0.0.0.0:0", "[::]:0"), testing::Bool()));

TEST(UdpSocket, reports_when_the_kernel_received_a_datagram) {
  UdpSocket socket(get_loopback_address(), {.has_receive_times = true});
  // The kernel enables its timestamps asynchronously, and reports the time of reading until then.
  wait_until(
      [&] {
        const TimePoint send_time = std::chrono::steady_clock::now();
        socket.send_datagram(socket.get_local_address(), Bytes{1});
        socket.flush();
        EXPECT_TRUE(wait_until_readable(socket));
        std::this_thread::sleep_for(20ms);
        TimePoint receive_time;
        socket.receive([&](const Address&, ByteView) { receive_time = socket.get_receive_time(); });
        EXPECT_GE(receive_time, send_time);
        return receive_time < send_time + 10ms;
      },
      20s);
}

TEST(ReplyAddresses, keeps_active_peers_and_forgets_the_others) {
  ReplyAddresses addresses;
  const Address active_peer{{1}, 1};
  const Address idle_peer{{1}, 2};
  addresses.record_destination(idle_peer, {7});
  for (std::uint32_t count = 0; count < 2 * ReplyAddresses::generation_size; ++count) {
    if (count % 10'000 == 0) {
      addresses.record_destination(active_peer, {8});
    }
    addresses.record_destination({{2}, static_cast<std::uint16_t>(count)}, {9});
    ASSERT_EQ(*addresses.find_source(active_peer), ReplyAddresses::Ip{8});
  }
  EXPECT_EQ(addresses.find_source(idle_peer), nullptr);
}

}  // namespace
}  // namespace twinrender
