#include "security/security_fixture.h"

namespace twinrender {
namespace {

using Amplification = SecurityFixture;

std::size_t count_bytes(const std::vector<Packet>& packets, const Address& destination) {
  std::size_t size = 0;
  for (const Packet& packet : packets) {
    size += packet.client_address == destination ? packet.data.size() : 0;
  }
  return size;
}

TEST_F(Amplification, handshake_reply_is_no_larger_than_a_request_of_any_size) {
  const AttachRequest request = create_attach(credentials, 1);
  for (std::size_t size = 0; size <= handshake_plaintext_size + 1; ++size) {
    for (const Address& source : {client_address, other_address}) {
      const Bytes datagram = seal_request(credentials, request, size);
      const std::size_t reply_size = count_bytes(exchange_datagram(datagram, source), source);
      EXPECT_LE(reply_size, datagram.size());
      EXPECT_EQ(reply_size > 0, size >= handshake_plaintext_size);
    }
  }
}

TEST_F(Amplification, shorter_request_of_an_unsupported_version_gets_a_reply_that_is_no_larger) {
  HandshakeRequest request;
  request.prefix.version = client_protocol_versions.min - 1;
  Bytes plaintext = encode_message(request);
  plaintext.resize(192);
  const Bytes datagram = seal_handshake(DatagramType::handshake_request, credentials, plaintext, cluster.random);
  const std::size_t reply_size = count_bytes(exchange_datagram(datagram, client_address), client_address);
  EXPECT_GT(reply_size, 0U);
  EXPECT_LE(reply_size, datagram.size());
}

TEST_F(Amplification, new_address_receives_no_more_than_it_sent_until_it_returns_the_challenge) {
  OpenStream stream = join_session(credentials);
  std::optional<PathChallenge> challenge;
  for (std::uint64_t index = 0; index < 90; ++index) {
    const std::array<UplinkMessage, 3> messages{create_update(), PoseHistory{}, PathChallenge{index}};
    const Bytes datagram = stream.seal_message(messages[index % messages.size()]);
    std::vector<Packet> replies = exchange_datagram(datagram, other_address);
    EXPECT_LE(count_bytes(replies, other_address), datagram.size());
    for (Packet& reply : replies) {
      if (reply.client_address == other_address) {
        const ByteView plaintext = stream.cipher.open(reply.data).value().plaintext;
        challenge = std::get<PathChallenge>(decode_message<DownlinkMessage>(plaintext).value());
      }
    }
  }
  EXPECT_GT(cluster.get_edge(0).get_statistics().rendered_frame_count, 0U);

  exchange_datagram(stream.seal_message(challenge.value()), other_address);
  const Bytes update = stream.seal_message(create_update());
  send_datagram(update, other_address);
  cluster.run_for(100ms);
  EXPECT_GT(count_bytes(downlinks, other_address), update.size());
  EXPECT_EQ(count_bytes(downlinks, client_address), 0U);
}

}  // namespace
}  // namespace twinrender
