#pragma once

#include <gtest/gtest.h>

#include "protocol/handshake_messages.h"
#include "protocol/stream_messages.h"
#include "protocol/wire.h"
#include "support/scripted_cluster.h"

namespace twinrender {

/// Sends single messages to real edges, as any client could.
class SecurityFixture : public testing::Test {
 protected:
  static constexpr std::size_t edge_count = 4;
  static constexpr Address client_address{.port = 100};
  static constexpr Address other_address{.port = 200};

  struct OpenStream {
    std::size_t edge_index = 0;
    StreamCipher cipher;

    Bytes seal_message(const UplinkMessage& message) {
      Bytes datagram;
      cipher.seal(encode_message(message), datagram);
      return datagram;
    }
  };

  SecurityFixture() {
    cluster.handle_downlink = [this](Packet& packet) { downlinks.push_back(packet); };
  }

  void send_datagram(Bytes datagram, const Address& source = client_address, std::size_t edge_index = 0) {
    cluster.send_packet({Channel::uplink, 0, edge_index, source, std::move(datagram)});
  }

  /// Returns all downlink packets of the following round trip.
  std::vector<Packet> exchange_datagram(Bytes datagram, const Address& source = client_address,
                                        std::size_t edge_index = 0) {
    downlinks.clear();
    send_datagram(std::move(datagram), source, edge_index);
    cluster.run_for(2 * ScriptedCluster::step_duration);
    return std::exchange(downlinks, {});
  }

  Bytes seal_request(const SessionCredentials& sender, std::optional<AttachRequest> attach = std::nullopt,
                     std::size_t plaintext_size = handshake_plaintext_size) {
    Bytes plaintext = encode_message(HandshakeRequest{{}, std::move(attach)});
    plaintext.resize(plaintext_size);
    return seal_handshake(DatagramType::handshake_request, sender, plaintext, cluster.random);
  }

  /// Throws if the edge does not reply.
  HandshakeReply exchange_request(const SessionCredentials& sender, Bytes datagram,
                                  const Address& source = client_address, std::size_t edge_index = 0) {
    std::optional<OpenedHandshake> opened;
    for (const Packet& packet : exchange_datagram(std::move(datagram), source, edge_index)) {
      opened = opened ? opened : open_handshake(sender, packet.data);
    }
    return decode_message<HandshakeReply>(opened.value().plaintext).value();
  }

  /// Probes the edge for a cookie.
  AttachRequest create_attach(const SessionCredentials& sender, StreamEpoch epoch, StreamEpoch source_epoch = 0,
                              std::size_t edge_index = 0) {
    return {.cookie = exchange_request(sender, seal_request(sender), client_address, edge_index).status.cookie,
            .epoch = epoch,
            .source_epoch = source_epoch,
            .kind = AttemptKind::join,
            .compatibility_id = get_tiny_game().get_profile().compatibility_id,
            .join_payload = Bytes{}};
  }

  /// Throws unless the edge admits request.
  OpenStream open_stream(const SessionCredentials& sender, const AttachRequest& request, std::size_t edge_index = 0) {
    const HandshakeReply reply = exchange_request(sender, seal_request(sender, request), client_address, edge_index);
    const auto admission = std::get<Admission>(reply.attach.value().decision);
    const StreamIdentity identity{sender.token.session_id, request.epoch,   admission.worker_index,
                                  admission.boot_id,       admission.nonce, admission.attempt_id,
                                  sender.mask_key};
    return {edge_index, StreamCipher(sender.session_key, identity, DatagramType::uplink)};
  }

  /// Returns once the attach record has committed.
  OpenStream join_session(const SessionCredentials& sender) {
    OpenStream stream = open_stream(sender, create_attach(sender, 1));
    cluster.run_for(100ms);
    return stream;
  }

  /// Returns an update that requests the frame of the first edge's next tick.
  StreamUpdate create_update() {
    return {.role = StreamRole::displayed,
            .clock_epoch = static_cast<std::uint8_t>(cluster.get_edge(0).get_feed().get_clock().get_epoch()),
            .request = {.tick = cluster.get_edge(0).get_statistics().state_tick + 1}};
  }

  /// Expects that the first edge counts datagram and sends no reply.
  void expect_rejection(Bytes datagram, const Address& source = client_address) {
    const std::uint64_t rejected_count = cluster.get_edge(0).get_statistics().rejected_datagram_count;
    EXPECT_TRUE(exchange_datagram(std::move(datagram), source).empty());
    EXPECT_EQ(cluster.get_edge(0).get_statistics().rejected_datagram_count, rejected_count + 1);
  }

  std::size_t count_edge_instances() {
    std::size_t count = 0;
    for (std::size_t index = 0; index < edge_count; ++index) {
      count += cluster.get_edge(index).get_statistics().instance_count;
    }
    return count;
  }

  ScriptedCluster cluster{edge_count, 1};
  const SessionCredentials credentials = ScriptedCluster::create_credentials(1);
  const SessionCredentials other_credentials = ScriptedCluster::create_credentials(2);
  std::vector<Packet> downlinks;
};

}  // namespace twinrender
