// See the README's known issues.
#include "security_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

using HandshakeKnownIssue = SecurityFixture;

TEST_F(HandshakeKnownIssue, one_player_cannot_claim_the_headroom_of_an_empty_edge) {
  const SiteStatus status = exchange_request(credentials, seal_request(credentials)).status;
  Bytes plaintext = encode_message(HandshakeRequest{.overflow = OverflowClaim{status.cookie, AttemptKind::join}});
  plaintext.resize(handshake_plaintext_size);
  exchange_request(credentials,
                   seal_handshake(DatagramType::handshake_request, credentials, plaintext, cluster.random));
  const SiteStatus other_status =
      exchange_request(other_credentials, seal_request(other_credentials), other_address).status;
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(other_status.join_spare_count, status.join_spare_count));
}

TEST_F(HandshakeKnownIssue, a_replayed_request_does_not_consume_a_nonce_each_time) {
  constexpr std::size_t replay_count = 100;
  const Bytes request = seal_request(credentials);
  std::set<Bytes> replies;
  for (std::size_t index = 0; index < replay_count; ++index) {
    for (const Packet& packet : exchange_datagram(request)) {
      replies.insert(packet.data);
    }
  }
  ASSERT_FALSE(replies.empty());
  EXPECT_KNOWN_FAILURE(EXPECT_LT(replies.size(), replay_count));
}

}  // namespace
}  // namespace twinrender
