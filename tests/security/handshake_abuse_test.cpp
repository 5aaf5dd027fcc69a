// See docs/known-issues.md.
#include "security_fixture.h"

namespace twinrender {
namespace {

using HandshakeAbuse = SecurityFixture;

TEST_F(HandshakeAbuse, one_player_cannot_claim_the_headroom_of_an_empty_edge) {
  const SiteStatus status = exchange_request(credentials, seal_request(credentials)).status;
  Bytes plaintext = encode_message(HandshakeRequest{.overflow = OverflowClaim{status.cookie, AttemptKind::join}});
  plaintext.resize(handshake_plaintext_size);
  exchange_request(credentials,
                   seal_handshake(DatagramType::handshake_request, credentials, plaintext, cluster.random));
  const SiteStatus other_status =
      exchange_request(other_credentials, seal_request(other_credentials), other_address).status;
  EXPECT_EQ(other_status.join_spare_count, status.join_spare_count);
}

TEST_F(HandshakeAbuse, a_replayed_request_does_not_consume_a_nonce_each_time) {
  constexpr std::size_t replay_count = 100;
  const Bytes request = seal_request(credentials);
  std::set<Bytes> replies;
  for (std::size_t index = 0; index < replay_count; ++index) {
    for (const Packet& packet : exchange_datagram(request)) {
      replies.insert(packet.data);
    }
  }
  ASSERT_FALSE(replies.empty());
  EXPECT_LT(replies.size(), replay_count);
}

TEST_F(HandshakeAbuse, a_claim_at_an_edge_with_room_shortens_no_lease) {
  OpenStream resident = join_session(other_credentials);
  send_datagram(resident.seal_message(create_update()));
  for (int round = 0; round < 5; ++round) {
    for (const AttemptKind kind : {AttemptKind::join, AttemptKind::recovery}) {
      const AddressCookie cookie = exchange_request(credentials, seal_request(credentials)).status.cookie;
      Bytes plaintext = encode_message(HandshakeRequest{.overflow = OverflowClaim{cookie, kind}});
      plaintext.resize(handshake_plaintext_size);
      send_datagram(seal_handshake(DatagramType::handshake_request, credentials, plaintext, cluster.random));
      cluster.run_for(200ms);
    }
  }
  EXPECT_EQ(count_edge_instances(), 1U);
}

TEST_F(HandshakeAbuse, each_player_who_claims_a_full_edge_ends_one_silent_instance) {
  std::uint64_t session_id = 10;
  const auto count_spare_instances = [&] {
    return exchange_request(credentials, seal_request(credentials)).status.recovery_spare_count;
  };
  // These players fall silent once they are displayed.
  const auto fill_edge = [&] {
    while (count_spare_instances() > 0) {
      const SessionCredentials resident = ScriptedCluster::create_credentials(session_id++);
      AttachRequest request = create_attach(resident, 1);
      request.kind = AttemptKind::recovery;
      send_datagram(open_stream(resident, request).seal_message(create_update()));
    }
  };
  const auto claim_headroom = [&](const SessionCredentials& claimant) {
    const AddressCookie cookie = exchange_request(claimant, seal_request(claimant)).status.cookie;
    Bytes plaintext = encode_message(HandshakeRequest{.overflow = OverflowClaim{cookie, AttemptKind::recovery}});
    plaintext.resize(handshake_plaintext_size);
    send_datagram(seal_handshake(DatagramType::handshake_request, claimant, plaintext, cluster.random));
    cluster.run_for(200ms);
  };
  fill_edge();
  cluster.run_for(1200ms);
  ASSERT_EQ(count_spare_instances(), 0U);
  claim_headroom(credentials);
  ASSERT_EQ(count_spare_instances(), 1U);
  fill_edge();
  for (int round = 0; round < 4; ++round) {
    claim_headroom(credentials);
  }
  EXPECT_EQ(count_spare_instances(), 0U);
  claim_headroom(other_credentials);
  EXPECT_EQ(count_spare_instances(), 1U);

  // A claimant who has taken its room may need it again.
  AttachRequest request = create_attach(other_credentials, 1);
  request.kind = AttemptKind::recovery;
  open_stream(other_credentials, request);
  ASSERT_EQ(count_spare_instances(), 0U);
  claim_headroom(other_credentials);
  EXPECT_EQ(count_spare_instances(), 1U);
}

/// Each instance of a browser takes a tenth of the gateway's thread.
struct GatewayHost final : EdgeHost {
  [[nodiscard]] HostSample take_sample() const override {
    return {.gateway_time = gateway_time += edge_maintenance_interval / 10 * browser_count};
  }
  [[nodiscard]] bool is_gateway_path(const Address& source) const override { return source == path; }

  Address path;
  int browser_count = 0;
  mutable Duration gateway_time{};
};

TEST_F(HandshakeAbuse, browsers_that_fill_the_gateway_leave_room_for_native_clients) {
  static GatewayHost host;
  host = {};
  host.path = client_address;
  cluster.get_edge(0).set_host(host);
  std::vector<OpenStream> streams;
  for (; host.browser_count < 12; ++host.browser_count) {
    const SessionCredentials browser = ScriptedCluster::create_credentials(10 + host.browser_count);
    streams.push_back(open_stream(browser, create_attach(browser, 1)));
  }
  for (int step = 0; step < 120; ++step) {
    for (OpenStream& stream : streams) {
      send_datagram(stream.seal_message(create_update()));
    }
    cluster.run_for(tick_period);
  }
  ASSERT_EQ(cluster.get_edge(0).get_statistics().capacity_limit, "gateway");
  const auto is_admitted = [&](const SessionCredentials& sender, const Address& source) {
    AttachRequest request = create_attach(sender, 1);
    const SiteStatus status = exchange_request(sender, seal_request(sender), source).status;
    request.cookie = status.cookie;
    const HandshakeReply reply = exchange_request(sender, seal_request(sender, request), source);
    EXPECT_EQ(std::holds_alternative<Admission>(reply.attach.value().decision), status.join_spare_count > 0);
    return status.join_spare_count > 0;
  };
  EXPECT_FALSE(is_admitted(credentials, client_address));
  EXPECT_TRUE(is_admitted(other_credentials, other_address));
}

TEST_F(HandshakeAbuse, the_replies_to_replays_from_many_addresses_have_consecutive_nonces) {
  constexpr std::size_t nonce_offset = 14;
  const Bytes request = seal_request(credentials);
  std::optional<std::uint64_t> previous_nonce;
  for (std::uint16_t port = 1; port <= 300; ++port) {
    const Bytes reply = exchange_datagram(request, {.port = port}).at(0).data;
    const std::uint64_t nonce = decode_message<std::uint64_t>(ByteView(reply).subspan(nonce_offset)).value();
    ASSERT_EQ(nonce, std::exchange(previous_nonce, nonce).value_or(nonce - 1) + 1);
  }
}

}  // namespace
}  // namespace twinrender
