#include <gmock/gmock.h>

#include <thread>

#include "gateway/gateway_fixture.h"
#include "gateway/relay_time_meter.h"
#include "gateway/sctp_association.h"
#include "protocol/datagram.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

struct GatewayTest : testing::Test, GatewayFixture {
  std::unique_ptr<TestBrowser> connect_browser(std::uint16_t port, const IceCredentials& credentials) {
    EXPECT_TRUE(check_connectivity(port, credentials));
    auto browser = std::make_unique<TestBrowser>(*this, port);
    browser->complete_handshake();
    return browser;
  }

  void send_frame(std::uint16_t port) {
    gateway.handle_edge_datagram(now, {.port = port}, Bytes(1200, static_cast<std::uint8_t>(DatagramType::downlink)));
  }

  bool send_reply(std::uint16_t port) {
    return gateway.handle_edge_datagram(now, {.port = port},
                                        Bytes(300, static_cast<std::uint8_t>(DatagramType::handshake_reply)));
  }

  static Bytes encode_heartbeats(const TestBrowser& browser, std::size_t chunk_count) {
    Bytes packet = browser.peer->encode_packet(4, 0, {});
    const Bytes heartbeat(packet.end() - 4, packet.end());
    for (std::size_t count = 1; count < chunk_count; ++count) {
      packet.insert(packet.end(), heartbeat.begin(), heartbeat.end());
    }
    return packet;
  }
};

TEST_F(GatewayTest, relays_both_ways_within_the_documented_size) {
  const auto browser = connect_browser(1, issue_ice_credentials(1));
  browser->dtls.send_record(browser->peer->encode_data(100, Bytes{1, 2}));
  browser->dtls.send_record(browser->peer->encode_sack(1, 100));
  EXPECT_THAT(relayed_datagrams[1], ElementsAre(Bytes{1, 2}));
  send_frame(1);
  EXPECT_THAT(downlinks[1], ElementsAre(SizeIs(1289)));
  const Bytes packet = browser->receive_packets().at(0);
  EXPECT_EQ(Bytes(packet.end() - 1200, packet.end()), Bytes(1200, 4));
}

TEST_F(GatewayTest, repeats_its_acknowledgement_for_3_s_after_a_stream_falls_silent) {
  const auto browser = connect_browser(1, issue_ice_credentials(1));
  const auto count_packets = [&](Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += Gateway::timer_interval) {
      gateway.handle_timeout(now);
    }
    const std::vector<Bytes> packets = browser->receive_packets();
    EXPECT_TRUE(std::ranges::all_of(packets, SctpAssociation::starts_with_acknowledgement));
    return packets.size();
  };
  browser->dtls.send_record(browser->peer->encode_data(100, Bytes{1}));
  EXPECT_EQ(count_packets(1s), 1) << "without a stream";
  send_frame(1);
  browser->receive_packets();
  EXPECT_NEAR(count_packets(3100ms), 75, 1);
  EXPECT_EQ(count_packets(1s), 0);
}

TEST_F(GatewayTest, keeps_no_state_for_a_sender_without_credentials) {
  IceCredentials wrong_password = issue_ice_credentials(1);
  wrong_password.password = issue_ice_credentials(2).password;
  EXPECT_FALSE(check_connectivity(1, wrong_password));
  EXPECT_FALSE(check_connectivity(1, create_ice_credentials(issue_credentials({1, {2}}, 1, 1), edge_address, random)));
  const TestBrowser browser(*this, 1);
  EXPECT_THAT(downlinks[1], IsEmpty());
  EXPECT_EQ(gateway.get_statistics().opened_count, 0);
  EXPECT_EQ(gateway.get_statistics().rejected_datagram_count, 3);
}

TEST_F(GatewayTest, sends_at_most_three_times_its_bytes_to_an_address_that_does_not_answer) {
  const IceCredentials credentials = issue_ice_credentials(1);
  check_connectivity(1, credentials);
  const TestBrowser browser(*this, 1);
  // OpenSSL's retransmission timer reads the system's clock. It expires at least three times.
  for (int step = 0; step < 80; ++step) {
    std::this_thread::sleep_for(10ms);
    gateway.handle_timeout(now);
  }
  const std::size_t received_size = encode_binding_request(credentials).size() + browser.sent_datagrams.at(0).size();
  EXPECT_THAT(gateway.get_statistics().sent_byte_count,
              testing::AllOf(testing::Gt(2 * received_size), testing::Le(3 * received_size)));
}

TEST_F(GatewayTest, gives_each_address_its_own_path_to_the_edge) {
  const IceCredentials credentials = issue_ice_credentials(1);
  const auto browser = connect_browser(1, credentials);
  browser->port = 2;
  browser->dtls.send_record(browser->peer->encode_data(100, Bytes{1}));
  ASSERT_TRUE(check_connectivity(2, credentials));
  browser->dtls.send_record(browser->peer->encode_data(101, Bytes{2}));
  EXPECT_THAT(relayed_datagrams[1], IsEmpty());
  EXPECT_THAT(relayed_datagrams[2], ElementsAre(Bytes{2}));
  // The edge has not validated the new address yet.
  send_frame(1);
  EXPECT_THAT(downlinks[1], SizeIs(1));
  EXPECT_THAT(downlinks[2], IsEmpty());
}

TEST_F(GatewayTest, keeps_the_current_address_through_replayed_checks_and_forged_datagrams) {
  const IceCredentials credentials = issue_ice_credentials(1);
  const auto browser = connect_browser(1, credentials);
  for (std::uint16_t port = 2; port < 20; ++port) {
    check_connectivity(port, credentials);
    for (Bytes datagram : browser->sent_datagrams) {
      datagram.back() ^= 1U;
      gateway.handle_browser_datagram(now, {.port = port}, datagram);
    }
  }
  EXPECT_FALSE(check_connectivity(1, issue_ice_credentials(2)));
  browser->dtls.send_record(browser->peer->encode_data(100, Bytes{1}));
  EXPECT_THAT(relayed_datagrams[1], SizeIs(1));
}

TEST_F(GatewayTest, limits_the_connections_of_one_session) {
  for (std::uint16_t port = 1; port <= 6; ++port) {
    EXPECT_EQ(check_connectivity(port, issue_ice_credentials(1)), port <= 4);
  }
  now += Gateway::eviction_delay;
  EXPECT_TRUE(check_connectivity(7, issue_ice_credentials(1)));
  EXPECT_EQ(gateway.get_statistics().connection_count, 4);
  EXPECT_EQ(gateway.get_statistics().refused_count, 2);
}

TEST_F(GatewayTest, evicts_only_a_connection_without_a_stream_when_it_is_full) {
  std::vector<std::unique_ptr<TestBrowser>> browsers;
  for (std::uint16_t port = 1; port <= 8; ++port) {
    browsers.push_back(connect_browser(port, issue_ice_credentials(port)));
  }
  now += Gateway::eviction_delay;
  for (std::uint16_t port = 1; port <= 7; ++port) {
    send_frame(port);
  }
  EXPECT_TRUE(check_connectivity(9, issue_ice_credentials(9)));
  EXPECT_FALSE(check_connectivity(10, issue_ice_credentials(10)));
  for (const auto& browser : browsers) {
    send_frame(browser->port);
    EXPECT_THAT(browser->receive_packets(), SizeIs(browser->port <= 7 ? 2 : 0));
  }
}

TEST(Gateway, limits_the_rate_of_handshakes) {
  GatewayFixture fixture(1000);
  for (std::uint16_t port = 1; port <= 200; ++port) {
    fixture.now += port == 100 ? 20ms : 0ms;
    fixture.check_connectivity(port, fixture.issue_ice_credentials(port));
  }
  EXPECT_EQ(fixture.gateway.get_statistics().opened_count, 32 + 10);
}

TEST_F(GatewayTest, limits_the_flood_of_one_session_and_relays_the_others) {
  const std::array flooding{connect_browser(1, issue_ice_credentials(1)), connect_browser(2, issue_ice_credentials(1))};
  const auto other = connect_browser(3, issue_ice_credentials(2));
  now += Gateway::chunk_burst;
  for (std::uint32_t index = 0; index < 10'000; ++index, now += 100us) {
    const auto& browser = flooding[index % 2];
    browser->dtls.send_record(browser->peer->encode_data(100 + index / 2, Bytes{1}));
    if (index % 20 == 0) {
      other->dtls.send_record(other->peer->encode_data(100 + index / 20, Bytes{1}));
    }
    gateway.handle_timeout(now);
  }
  EXPECT_EQ(relayed_datagrams[1].size() + relayed_datagrams[2].size(), 500 + 999);
  EXPECT_EQ(gateway.get_statistics().rejected_datagram_count, 10'000 - 500 - 999);
  EXPECT_THAT(relayed_datagrams[3], SizeIs(500));
}

TEST_F(GatewayTest, counts_each_chunk_of_a_packet_toward_the_limit) {
  const auto browser = connect_browser(1, issue_ice_credentials(1));
  now += Gateway::chunk_burst;
  const Bytes packet = encode_heartbeats(*browser, 100);
  for (int count = 0; count < 100; ++count) {
    browser->dtls.send_record(packet);
  }
  EXPECT_THAT(downlinks[1], SizeIs(500));
}

TEST_F(GatewayTest, gives_a_new_connection_of_a_flooding_session_no_new_burst) {
  const auto browser = connect_browser(1, issue_ice_credentials(1));
  now += Gateway::chunk_burst;
  for (std::uint32_t index = 0; index < 490; ++index) {
    browser->dtls.send_record(browser->peer->encode_data(100 + index, Bytes{1}));
  }
  browser->dtls.send_record(browser->peer->encode_packet(6, 0, {}));
  gateway.handle_timeout(now);
  ASSERT_EQ(gateway.get_statistics().connection_count, 0);
  const auto successor = connect_browser(2, issue_ice_credentials(1));
  for (std::uint32_t index = 0; index < 100; ++index) {
    successor->dtls.send_record(successor->peer->encode_data(100 + index, Bytes{1}));
  }
  EXPECT_THAT(relayed_datagrams[2], SizeIs(7));
}

TEST_F(GatewayTest, charges_a_session_neither_for_forged_datagrams_nor_for_acknowledgements) {
  const auto browser = connect_browser(1, issue_ice_credentials(1));
  Bytes forged_datagram = browser->sent_datagrams.back();
  forged_datagram.back() ^= 1U;
  for (std::uint32_t index = 0; index < 2000; ++index) {
    gateway.handle_browser_datagram(now, {.port = 1}, forged_datagram);
    send_frame(1);
    browser->dtls.send_record(browser->peer->encode_sack(index, 2));
  }
  browser->dtls.send_record(browser->peer->encode_data(100, Bytes{1}));
  EXPECT_THAT(relayed_datagrams[1], SizeIs(1));
}

TEST_F(GatewayTest, closes_unfinished_idle_and_aborted_connections) {
  check_connectivity(1, issue_ice_credentials(1));
  const auto idle = connect_browser(2, issue_ice_credentials(2));
  const auto aborted = connect_browser(3, issue_ice_credentials(3));
  aborted->dtls.send_record(aborted->peer->encode_packet(6, 0, {}));
  const TimePoint start_time = now;
  for (const auto& [delay, count] : {std::pair{0s, 2}, {5s, 1}, {14s, 1}, {15s, 0}}) {
    gateway.handle_timeout(start_time + delay);
    EXPECT_EQ(gateway.get_statistics().connection_count, count);
  }
}

TEST_F(GatewayTest, keeps_a_connection_of_a_deleted_key_and_opens_no_other) {
  const IceCredentials credentials = issue_ice_credentials(1);
  const auto browser = connect_browser(1, credentials);
  gateway.set_token_keys({{2, {2}}});
  EXPECT_TRUE(check_connectivity(1, credentials));
  browser->dtls.send_record(browser->peer->encode_data(100, Bytes{1}));
  EXPECT_THAT(relayed_datagrams[1], SizeIs(1));
  EXPECT_FALSE(check_connectivity(2, issue_ice_credentials(1)));
}

TEST_F(GatewayTest, reports_only_authentic_records_within_the_limit_as_datagrams_of_a_channel) {
  const IceCredentials credentials = issue_ice_credentials(1);
  const auto browser = connect_browser(1, credentials);
  // The gateway ignores this record, since no connection has its address.
  browser->port = 2;
  browser->dtls.send_record(browser->peer->encode_data(100, Bytes{1, 2}));
  const Bytes record = browser->sent_datagrams.back();
  Bytes forged_record = record;
  forged_record.back() ^= 1U;
  send_frame(1);
  EXPECT_FALSE(gateway.handle_browser_datagram(now, {.port = 2}, record));
  EXPECT_FALSE(gateway.handle_browser_datagram(now, {.port = 1}, forged_record));
  EXPECT_FALSE(gateway.handle_browser_datagram(now, {.port = 1}, encode_binding_request(credentials)));
  EXPECT_TRUE(gateway.handle_browser_datagram(now, {.port = 1}, record));
  browser->port = 1;
  for (std::uint32_t index = 1; index < 500; ++index) {
    browser->dtls.send_record(browser->peer->encode_data(100 + index, Bytes{1}));
  }
  browser->port = 2;
  browser->dtls.send_record(browser->peer->encode_data(600, Bytes{1}));
  EXPECT_FALSE(gateway.handle_browser_datagram(now, {.port = 1}, browser->sent_datagrams.back()));
}

TEST_F(GatewayTest, reports_no_datagram_of_a_connection_without_a_stream) {
  const auto browser = connect_browser(1, issue_ice_credentials(1));
  std::uint32_t tsn = 100;
  const auto send_message = [&] {
    browser->port = 2;
    browser->dtls.send_record(browser->peer->encode_data(tsn++, Bytes{1}));
    return gateway.handle_browser_datagram(now, {.port = 1}, browser->sent_datagrams.back());
  };
  EXPECT_FALSE(send_reply(1));
  EXPECT_FALSE(send_message());
  send_frame(1);
  EXPECT_TRUE(send_message());
  now += Gateway::eviction_delay;
  EXPECT_FALSE(send_message());
}

TEST_F(GatewayTest, gives_a_session_no_further_messages_for_the_datagrams_of_the_edge) {
  const auto browser = connect_browser(1, issue_ice_credentials(1));
  for (std::uint32_t index = 0; index < 2000; ++index) {
    browser->dtls.send_record(browser->peer->encode_data(100 + index, Bytes{1}));
    index % 2 == 0 ? static_cast<void>(send_reply(1)) : send_frame(1);
  }
  EXPECT_THAT(relayed_datagrams[1], SizeIs(500 - 2));
}

TEST_F(GatewayTest, does_not_answer_a_request_for_another_edge) {
  EXPECT_FALSE(check_connectivity(1, issue_ice_credentials(1, Address{.port = 7001})));
  EXPECT_EQ(gateway.get_statistics().rejected_datagram_count, 1);
  EXPECT_EQ(gateway.get_statistics().opened_count, 0);
  EXPECT_TRUE(check_connectivity(1, issue_ice_credentials(1, edge_address)));
}

TEST_F(GatewayTest, opens_one_connection_per_username_fragment) {
  const IceCredentials credentials = issue_ice_credentials(1);
  const auto browser = connect_browser(1, credentials);
  gateway.handle_timeout(now += Gateway::idle_timeout);
  EXPECT_FALSE(check_connectivity(2, credentials));
  EXPECT_EQ(gateway.get_statistics().connection_count, 0);
}

TEST_F(GatewayTest, admits_no_second_address_to_a_handshake) {
  const IceCredentials credentials = issue_ice_credentials(1);
  ASSERT_TRUE(check_connectivity(1, credentials));
  EXPECT_FALSE(check_connectivity(2, credentials));
  const TestBrowser observer(*this, 2);
  EXPECT_THAT(downlinks[2], IsEmpty());
  const auto browser = connect_browser(1, credentials);
  EXPECT_TRUE(check_connectivity(2, credentials));
}

TEST_F(GatewayTest, completes_a_handshake_on_the_second_network_of_a_page) {
  const IceCredentials credentials = issue_ice_credentials(1);
  ASSERT_TRUE(check_connectivity(1, credentials, 1));
  ASSERT_TRUE(check_connectivity(2, credentials, 2));
  ASSERT_TRUE(check_connectivity(2, credentials, 3));
  for (const std::uint32_t replayed_id : {1, 2, 3}) {
    EXPECT_FALSE(check_connectivity(3, credentials, replayed_id)) << "replayed_id=" << replayed_id;
  }
  TestBrowser browser(*this, 2);
  browser.complete_handshake();
  browser.dtls.send_record(browser.peer->encode_data(100, Bytes{1}));
  EXPECT_THAT(relayed_datagrams[2], SizeIs(1));
}

TEST_F(GatewayTest, keeps_the_address_of_a_stream_through_replayed_checks) {
  const IceCredentials credentials = issue_ice_credentials(1);
  const auto browser = connect_browser(1, credentials);
  browser->dtls.send_record(browser->peer->encode_data(100, Bytes{1}));
  ASSERT_TRUE(check_connectivity(browser->port = 2, credentials));
  browser->dtls.send_record(browser->peer->encode_data(101, Bytes{1}));
  for (std::uint16_t port = 3; port < 20; ++port) {
    check_connectivity(port, credentials);
  }
  send_frame(1);
  EXPECT_THAT(downlinks[1], SizeIs(1));
}

TEST_F(GatewayTest, keeps_the_share_of_a_connection_beside_flooding_ones_of_its_session) {
  const auto page = connect_browser(1, issue_ice_credentials(1));
  std::vector<std::unique_ptr<TestBrowser>> observers;
  for (std::uint16_t port = 2; port <= 4; ++port) {
    observers.push_back(connect_browser(port, issue_ice_credentials(1)));
  }
  for (std::uint32_t index = 0; index < 1200; ++index, now += 4ms) {
    for (const auto& observer : observers) {
      for (const std::size_t chunk_count : {280, 1, 1, 1, 1}) {
        observer->dtls.send_record(encode_heartbeats(*observer, chunk_count));
      }
    }
    page->dtls.send_record(page->peer->encode_data(100 + index, Bytes{1}));
    send_frame(1);
    page->dtls.send_record(page->peer->encode_sack(index, 2));
  }
  EXPECT_THAT(relayed_datagrams[1], SizeIs(1200));
  EXPECT_LE(downlinks[2].size() + downlinks[3].size() + downlinks[4].size(), 500 + 4800 - 1200);
}

TEST_F(GatewayTest, keeps_a_connection_that_the_edge_has_answered_through_replayed_requests) {
  const auto page = connect_browser(1, issue_ice_credentials(1));
  send_reply(1);
  for (std::uint16_t port = 2; port < 30; ++port) {
    now += 300ms;
    check_connectivity(port, issue_ice_credentials(1));
  }
  page->dtls.send_record(page->peer->encode_data(100, Bytes{1}));
  EXPECT_THAT(relayed_datagrams[1], SizeIs(1));
}

TEST_F(GatewayTest, counts_and_drops_forged_records_of_any_type_epoch_version_and_size) {
  const auto browser = connect_browser(1, issue_ice_credentials(1));
  std::uint64_t datagram_count = 0;
  const auto encode_record = [&](std::uint8_t type, std::uint16_t version, std::uint16_t epoch, const Bytes& body) {
    Bytes record;
    append_big_endian(record, type, version, epoch, std::uint16_t{0}, 1000U, static_cast<std::uint16_t>(body.size()));
    record.insert(record.end(), body.begin(), body.end());
    return record;
  };
  const Bytes short_record = encode_record(23, DTLS1_2_VERSION, 1, Bytes(12));
  std::vector<Bytes> bodies{short_record, Bytes(20'000)};
  for (std::size_t size = 0; size <= 30; ++size) {
    bodies.emplace_back(size, 2);
  }
  for (const std::uint8_t type : {20, 21, 22, 23, 24}) {
    for (const std::uint16_t version : {DTLS1_2_VERSION, DTLS1_VERSION, 0}) {
      for (const std::uint16_t epoch : {0, 1, 2}) {
        for (const Bytes& body : bodies) {
          Bytes datagram = encode_record(type, version, epoch, body);
          gateway.handle_browser_datagram(now, {.port = 1}, datagram);
          datagram.insert(datagram.end(), short_record.begin(), short_record.end());
          gateway.handle_browser_datagram(now, {.port = 1}, datagram);
          datagram_count += 2;
        }
      }
    }
  }
  EXPECT_EQ(gateway.get_statistics().rejected_datagram_count, datagram_count);
  browser->dtls.send_record(browser->peer->encode_data(100, Bytes{1}));
  EXPECT_THAT(relayed_datagrams[1], SizeIs(1));
}

TEST_F(GatewayTest, limits_the_handshakes_of_a_session_that_aborts_each_connection) {
  for (std::uint16_t port = 1; port <= 500; ++port) {
    if (check_connectivity(port, issue_ice_credentials(1))) {
      TestBrowser browser(*this, port);
      browser.complete_handshake();
      browser.dtls.send_record(browser.peer->encode_packet(6, 0, {}));
    }
    gateway.handle_timeout(now += 2ms);
  }
  EXPECT_EQ(gateway.get_statistics().opened_count, 8 + 3);
}

TEST(Gateway, gives_expired_tokens_no_handshake_or_slot_that_a_valid_one_needs) {
  for (const std::size_t connection_count_max : {8, 1000}) {
    GatewayFixture fixture(connection_count_max);
    for (std::uint16_t port = 1; port <= 4000; ++port) {
      fixture.now += 500us;
      const bool is_valid = port % 500 == 0;
      const bool is_answered = fixture.check_connectivity(port, fixture.issue_ice_credentials(port, {}, is_valid));
      EXPECT_TRUE(is_answered || !is_valid) << "port=" << port;
    }
    fixture.now += Gateway::eviction_delay;
    EXPECT_EQ(fixture.check_connectivity(5000, fixture.issue_ice_credentials(5000, {}, 0)), connection_count_max > 8);
  }
}

TEST(RelayTimeMeter, excludes_handshakes_and_floods) {
  RelayTimeMeter meter;
  meter.record_channel_datagram();
  meter.record_cpu_time(10us);
  EXPECT_EQ(meter.get_relay_time(), 10us);

  meter.record_channel_datagram();
  meter.record_other_datagram(900us);
  meter.record_cpu_time(930us);
  EXPECT_EQ(meter.get_relay_time(), 20us);

  meter.record_other_datagram({});
  meter.record_cpu_time(1s);
  EXPECT_EQ(meter.get_relay_time(), 20us);
  EXPECT_EQ(meter.get_other_time(), 1s - 20us);
}

// Running clients keep their fingerprints through an upgrade of the edges.
TEST(DtlsCertificate, is_a_fixed_function_of_the_token_key) {
  EXPECT_EQ(DtlsCertificate({1, {1}}).compute_fingerprint(),
            "31:F0:01:97:34:46:B0:A1:67:4C:50:63:92:81:81:8D:A2:B1:08:0B:BA:08:7B:BF:A7:03:79:24:77:D4:C1:12");
  EXPECT_NE(DtlsCertificate({1, {2}}).compute_fingerprint(), DtlsCertificate({1, {1}}).compute_fingerprint());
}

}  // namespace
}  // namespace twinrender
