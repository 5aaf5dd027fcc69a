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
