#pragma once

#include <map>

#include "protocol/datagram.h"
#include "protocol/handshake_messages.h"
#include "protocol/wire.h"
#include "support/scripted_cluster.h"

namespace twinrender {

/// Holds one session's keys, so that a fuzzer can work on plaintexts. Every datagram of the session in one direction
/// must pass through both open_packet() and seal_packet(), since this class numbers the packets itself.
class PacketCipher {
 public:
  PacketCipher(const SessionCredentials& credentials, RandomSource& random)
      : credentials_(credentials), random_(random) {}

  /// Derives a stream's keys if packet admits one.
  void observe_packet(const Packet& packet) {
    if (packet.channel != Channel::downlink || !is_handshake(packet)) {
      return;
    }
    const auto reply = decode_message<HandshakeReply>(open_packet(packet).value());
    if (const auto* admission = reply->attach ? std::get_if<Admission>(&reply->attach->decision) : nullptr) {
      const StreamIdentity identity{credentials_.token.session_id,
                                    reply->attach->epoch,
                                    admission->worker_index,
                                    admission->boot_id,
                                    admission->nonce,
                                    admission->attempt_id,
                                    credentials_.mask_key};
      for (const DatagramType type : {DatagramType::uplink, DatagramType::downlink}) {
        streams_.try_emplace(identity.get_routing_id(type), credentials_.session_key, identity);
      }
    }
  }

  [[nodiscard]] static bool is_handshake(const Packet& packet) {
    return parse_datagram_header(packet.data).value().type <= DatagramType::handshake_reply;
  }

  /// Returns nothing for a stream whose keys are unknown.
  [[nodiscard]] std::optional<Bytes> open_packet(Packet packet) {
    if (is_handshake(packet)) {
      const std::optional<OpenedHandshake> opened = open_handshake(credentials_, packet.data);
      return opened ? std::optional(opened->plaintext) : std::nullopt;
    }
    StreamCipher* cipher = find_cipher(packet, packet.channel == Channel::downlink);
    const std::optional<OpenedDatagram> opened = cipher != nullptr ? cipher->open(packet.data) : std::nullopt;
    return opened ? std::optional(Bytes(opened->plaintext.begin(), opened->plaintext.end())) : std::nullopt;
  }

  /// Replaces the plaintext of a packet that open_packet() has opened. It truncates what exceeds a datagram.
  void seal_packet(Packet& packet, ByteView plaintext) {
    if (is_handshake(packet)) {
      constexpr std::size_t handshake_overhead_size = 74;
      packet.data = seal_handshake(
          parse_datagram_header(packet.data)->type, credentials_,
          plaintext.first(std::min(plaintext.size(), datagram_size_max - handshake_overhead_size)), random_);
      return;
    }
    StreamCipher* cipher = find_cipher(packet, packet.channel == Channel::uplink);
    packet.data.clear();
    cipher->seal(plaintext.first(std::min(plaintext.size(), stream_plaintext_size_max)), packet.data);
  }

 private:
  struct Ciphers {
    Ciphers(const SecretKey& key, const StreamIdentity& identity)
        : client(key, identity, DatagramType::uplink), edge(key, identity, DatagramType::downlink) {}

    StreamCipher client;
    StreamCipher edge;
  };

  StreamCipher* find_cipher(const Packet& packet, bool is_client) {
    const auto stream = streams_.find(unmask_routing_id(credentials_.mask_key, packet.data));
    if (stream == streams_.end()) {
      return nullptr;
    }
    return is_client ? &stream->second.client : &stream->second.edge;
  }

  SessionCredentials credentials_;
  RandomSource& random_;
  std::map<RoutingId, Ciphers> streams_;
};

}  // namespace twinrender
