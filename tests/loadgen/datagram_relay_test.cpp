#include "loadgen/datagram_relay.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include "runtime/address_text.h"
#include "support/wait_until.h"

namespace twinrender {
namespace {

constexpr Duration delivery_timeout = 30s;

/// Tests that share a machine use the same ports on different addresses.
Address get_edge_host() {
  return resolve_address(fmt::format("127.2.{}.{}:1", getpid() / 254 % 254, getpid() % 254 + 1));
}

TEST(DatagramRelay, carries_datagrams_both_ways_and_only_to_known_edges) {
  const Address edge_host = get_edge_host();
  const Address player_host = resolve_address("127.0.0.3:1");
  UdpSocket edge({edge_host.ip, 0});
  UdpSocket other_service({edge_host.ip, 0});
  const std::uint16_t relay_port = 9000;
  DatagramRelay relay({edge_host.ip, relay_port}, {edge.get_local_address()}, {player_host});
  RelayClient client({player_host.ip, relay_port});
  ASSERT_TRUE(client.is_remote(edge.get_local_address()));

  client.send_datagram(other_service.get_local_address(), Bytes{1, 1}, TimePoint{});
  client.send_datagram(edge.get_local_address(), Bytes{2, 3}, TimePoint{});
  client.flush(TimePoint{});
  const Bytes frame(3000, 7);
  wait_until(
      [&] {
        return edge.receive([&](const Address& source, ByteView datagram) {
          EXPECT_TRUE(std::ranges::equal(datagram, Bytes{2, 3}));
          edge.send_segments(source, frame, 1000);
        }) > 0;
      },
      delivery_timeout);
  const TimePoint send_time = std::chrono::steady_clock::now();
  edge.flush();

  std::vector<std::size_t> sizes;
  wait_until(
      [&] {
        client.receive(
            [&](const Address& source, ByteView datagram, const ArrivalTimes& times) {
              EXPECT_GE(times.receive_time - times.hold_time, send_time - 100us);
              EXPECT_EQ(source, edge.get_local_address());
              sizes.push_back(datagram.size());
            },
            64);
        return sizes.size() >= 3;
      },
      delivery_timeout);
  EXPECT_EQ(sizes, std::vector<std::size_t>(3, 1000));
  EXPECT_GT(relay.take_hold_time_max(), Duration{});
  EXPECT_EQ(other_service.receive([](const Address&, ByteView) {}), 0U);
}

TEST(DatagramRelay, bundles_the_uplink_during_its_link_delay_and_delivers_nothing_early) {
  const Address edge_host = get_edge_host();
  const Address player_host = resolve_address("127.0.0.3:1");
  UdpSocket edge({edge_host.ip, 0}, {.has_receive_times = true});
  const DatagramRelay relay({edge_host.ip, 9000}, {edge.get_local_address()}, {player_host});
  RelayClient client({player_host.ip, 9000});
  const TimePoint start_time = std::chrono::steady_clock::now();
  const std::array<Duration, 3> delays{15ms, 3ms, 9ms};
  for (std::size_t index = 0; index < delays.size(); ++index) {
    client.send_datagram(edge.get_local_address(), Bytes(2, index), start_time + delays[index]);
  }
  EXPECT_FALSE(client.flush(start_time + 2ms));
  EXPECT_TRUE(client.flush(start_time + 3ms));
  EXPECT_EQ(client.get_due_time(), never);

  std::vector<int> indexes;
  wait_until(
      [&] {
        edge.receive([&](const Address&, ByteView datagram) {
          EXPECT_GE(edge.get_receive_time() + 100us, start_time + delays.at(indexes.emplace_back(datagram[0])));
        });
        return indexes.size() == delays.size();
      },
      delivery_timeout);
}

TEST(DatagramRelay, coalesces_only_the_datagrams_of_one_worker_and_keeps_their_order) {
  struct RecordingSender final : DatagramSender {
    void send_segments(const Address& destination, ByteView data, std::size_t segment_size) override {
      messages.push_back(fmt::format("{}:{}/{}", destination.port, fmt::join(data, ""), segment_size));
    }
    std::vector<std::string> messages;
  } sender;
  const Address first_edge{.port = 1};
  std::vector<DelayedDatagram> datagrams{{{}, {3, 0, 1}, first_edge},  {{}, {3, 1, 2}, first_edge},
                                         {{}, {3, 0, 3}, {.port = 2}}, {{}, {3, 0, 4}, first_edge},
                                         {{}, {1, 0, 5}, first_edge},  {{}, {3, 0}, first_edge},
                                         {{}, {3, 0, 6}, first_edge},  {{}, {3, 0, 7, 7}, first_edge}};
  send_coalesced(datagrams, sender);
  EXPECT_EQ(sender.messages,
            (std::vector<std::string>{"1:105/3", "1:30130430/3", "1:306/3", "1:3077/4", "1:312/3", "2:303/3"}));
}

TEST(DatagramRelay, sends_heartbeats_only_to_peers_that_have_subscribed) {
  const Address relay_address{get_edge_host().ip, 9000};
  const Address player_host = resolve_address("127.0.0.3:1");
  const DatagramRelay relay(relay_address, {}, {player_host});
  UdpSocket subscriber({player_host.ip, 0});
  UdpSocket stranger(resolve_address("127.0.0.4:0"));
  for (UdpSocket* socket : {&stranger, &subscriber}) {
    BundleWriter writer(*socket);
    writer.open_bundle(relay_address);
    writer.flush();
  }
  std::size_t heartbeat_count = 0;
  wait_until([&] { return (heartbeat_count += subscriber.receive([](const Address&, ByteView) {})) >= 10; },
             delivery_timeout);
  EXPECT_EQ(stranger.receive([](const Address&, ByteView) {}), 0U);
}

TEST(DatagramRelay, wakes_once_per_poll_interval) {
  const auto count_sleeps = [] {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_nvcsw;
  };
  const DatagramRelay relay({get_edge_host().ip, 9000}, {}, {});
  const TimePoint start_time = std::chrono::steady_clock::now();
  const auto initial_count = count_sleeps();
  std::this_thread::sleep_for(500ms);
  const auto sleep_count = count_sleeps() - initial_count;
  // The margin covers the threads' start, and a sanitizer's own thread.
  EXPECT_LE(sleep_count, (std::chrono::steady_clock::now() - start_time) / 2ms + 100);
}

}  // namespace
}  // namespace twinrender
