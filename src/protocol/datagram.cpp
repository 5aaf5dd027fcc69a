#include "protocol/datagram.h"

#include <limits>

#include "protocol/errors.h"
#include "protocol/key_derivation.h"

namespace twinrender {
namespace {

constexpr std::size_t header_size = 10;
constexpr std::size_t routing_id_offset = header_size - sizeof(RoutingId);
constexpr std::size_t stream_prefix_size = stream_overhead_size - AesGcm::tag_size;

/// The part of a handshake before its ciphertext.
struct HandshakeEnvelope {
  DatagramHeader header;
  std::uint32_t key_id = 0;
  AesGcm::Nonce nonce{};
  std::array<std::uint8_t, sizeof(SessionTicket)> masked_ticket{};

  static void visit_fields(auto& self, auto& visit) { visit(self.header, self.key_id, self.nonce, self.masked_ticket); }

  /// Masks or unmasks the ticket. Another player must not read the one in a reply, since later requests carry it.
  void toggle_mask(const SessionCredentials& credentials) {
    const SecretKey& key =
        header.type == DatagramType::handshake_request ? credentials.mask_key : credentials.session_key;
    apply_mask(derive_key(key, "twinrender mask", nonce), masked_ticket);
  }
};

constexpr std::size_t handshake_prefix_size =
    header_size + sizeof(std::uint32_t) + sizeof(AesGcm::Nonce) + sizeof(SessionTicket);

std::optional<HandshakeEnvelope> parse_handshake_envelope(ByteView datagram) {
  const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
  if (!header || header->type > DatagramType::handshake_reply ||
      datagram.size() < handshake_prefix_size + AesGcm::tag_size) {
    return std::nullopt;
  }
  return decode_message<HandshakeEnvelope>(datagram);
}

SessionTicket unmask_ticket(HandshakeEnvelope envelope, const SessionCredentials& credentials) {
  envelope.toggle_mask(credentials);
  return *decode_message<SessionTicket>(envelope.masked_ticket);
}

AesGcm create_handshake_cipher(const SecretKey& session_key, DatagramType type) {
  return AesGcm(derive_key(session_key, "twinrender handshake", type));
}

std::optional<Bytes> decrypt_handshake(const SecretKey& session_key, const HandshakeEnvelope& envelope,
                                       ByteView datagram) {
  Bytes text(datagram.begin() + handshake_prefix_size, datagram.end());
  if (!create_handshake_cipher(session_key, envelope.header.type)
           .open(envelope.nonce, datagram.first(handshake_prefix_size), text)) {
    return std::nullopt;
  }
  text.resize(text.size() - AesGcm::tag_size);
  return text;
}

AesGcm::Nonce make_stream_nonce(std::uint64_t packet_number) {
  AesGcm::Nonce nonce{};
  std::memcpy(nonce.data(), &packet_number, sizeof packet_number);
  return nonce;
}

}  // namespace

std::optional<DatagramHeader> parse_datagram_header(ByteView datagram) {
  if (datagram.size() < stream_overhead_size || datagram.size() > datagram_size_max) {
    return std::nullopt;
  }
  const auto header = decode_message<DatagramHeader>(datagram);
  const bool is_known_type = header->type >= DatagramType::handshake_request && header->type <= DatagramType::downlink;
  return is_known_type ? header : std::nullopt;
}

void toggle_header_mask(const SecretKey& mask_key, MutableByteView datagram) {
  apply_mask(compute_mask(mask_key, datagram.last<AesGcm::tag_size>()),
             datagram.first(stream_prefix_size).subspan(routing_id_offset));
}

RoutingId unmask_routing_id(const SecretKey& mask_key, ByteView datagram) {
  return *decode_message<RoutingId>(datagram.subspan(routing_id_offset)) ^
         *decode_message<RoutingId>(compute_mask(mask_key, datagram.last<AesGcm::tag_size>()));
}

Bytes seal_handshake(DatagramType type, const SessionCredentials& credentials, ByteView plaintext, RandomSource& random,
                     RoutingId routing_id) {
  HandshakeEnvelope envelope{
      {.type = type, .routing_id = routing_id}, credentials.token.key_id, random.draw<AesGcm::Nonce>()};
  std::ranges::copy(encode_message(credentials.ticket), envelope.masked_ticket.begin());
  envelope.toggle_mask(credentials);
  Bytes datagram = encode_message(envelope);
  datagram.resize(handshake_prefix_size + plaintext.size() + AesGcm::tag_size);
  check_invariant(datagram.size() <= datagram_size_max, "handshake_size={} exceeds datagram_size_max={}",
                  datagram.size(), datagram_size_max);
  const MutableByteView view = datagram;
  create_handshake_cipher(credentials.session_key, type)
      .seal(envelope.nonce, view.first(handshake_prefix_size), plaintext, view.subspan(handshake_prefix_size));
  return datagram;
}

std::optional<OpenedHandshake> open_handshake(const SessionCredentials& credentials, ByteView datagram) {
  const std::optional<HandshakeEnvelope> envelope = parse_handshake_envelope(datagram);
  std::optional<Bytes> plaintext =
      envelope ? decrypt_handshake(credentials.session_key, *envelope, datagram) : std::nullopt;
  if (!plaintext) {
    return std::nullopt;
  }
  OpenedHandshake opened{credentials, std::move(*plaintext)};
  opened.credentials.ticket = unmask_ticket(*envelope, credentials);
  return opened;
}

std::optional<OpenedHandshake> open_handshake_request(std::span<const TokenKey> keys, ByteView datagram,
                                                      RandomSource& random) {
  const std::optional<HandshakeEnvelope> envelope = parse_handshake_envelope(datagram);
  const auto key = envelope ? std::ranges::find(keys, envelope->key_id, &TokenKey::id) : keys.end();
  if (key == keys.end()) {
    return std::nullopt;
  }
  SessionCredentials credentials{.mask_key = derive_mask_key(*key)};
  const std::optional<SessionToken> token = decrypt_ticket(*key, unmask_ticket(*envelope, credentials));
  if (!token || token->expiry_unix_s > key->token_expiry_max_unix_s.value_or(token->expiry_unix_s)) {
    return std::nullopt;
  }
  credentials.token = *token;
  credentials.session_key = derive_session_key(*key, *token);
  std::optional<Bytes> plaintext = decrypt_handshake(credentials.session_key, *envelope, datagram);
  if (!plaintext) {
    return std::nullopt;
  }
  credentials.ticket = encrypt_token(*key, *token, random.draw<std::uint64_t>());
  return OpenedHandshake{credentials, std::move(*plaintext)};
}

std::uint64_t compute_address_cookie(const SecretKey& secret, const Address& address, SessionId session_id,
                                     Duration issue_time) {
  return *decode_message<std::uint64_t>(derive_key(secret, "twinrender cookie", address, session_id, issue_time));
}

RoutingId StreamIdentity::get_routing_id(DatagramType type) const {
  return type == DatagramType::uplink ? *decode_message<RoutingId>(nonce) : attempt_id;
}

StreamCipher::Key::Key(const SecretKey& stream_secret, DatagramType type, std::uint64_t packet_number)
    : cipher(derive_key(stream_secret, "twinrender packet", type, packet_number / packets_per_key)),
      generation(packet_number / packets_per_key) {}

StreamCipher::StreamCipher(const SecretKey& session_key, const StreamIdentity& identity, DatagramType send_type,
                           std::uint64_t first_packet_number)
    : secret_(derive_key(session_key, "twinrender stream", identity.session_id, identity.epoch, identity.worker_index,
                         identity.boot_id, identity.nonce)),
      mask_key_(identity.mask_key),
      send_header_{send_type, identity.worker_index, identity.get_routing_id(send_type)},
      receive_type_(send_type == DatagramType::uplink ? DatagramType::downlink : DatagramType::uplink),
      next_packet_number_(first_packet_number),
      send_key_(secret_, send_type, first_packet_number),
      receive_key_(secret_, receive_type_, 0) {}

void StreamCipher::seal(ByteView plaintext, Bytes& output) {
  check_invariant(plaintext.size() <= stream_plaintext_size_max, "plaintext_size={} exceeds the maximum of {}",
                  plaintext.size(), stream_plaintext_size_max);
  check_invariant(next_packet_number_ < std::numeric_limits<std::uint64_t>::max(),
                  "routing_id={} has exhausted its packet numbers", send_header_.routing_id);
  const std::uint64_t packet_number = next_packet_number_++;
  if (!send_key_.covers_packet(packet_number)) {
    send_key_ = Key(secret_, send_header_.type, packet_number);
  }
  const std::size_t offset = output.size();
  WireWriter{output}(send_header_, packet_number);
  output.resize(offset + plaintext.size() + stream_overhead_size);
  const MutableByteView datagram = MutableByteView(output).subspan(offset);
  send_key_.cipher.seal(make_stream_nonce(packet_number), datagram.first(stream_prefix_size), plaintext,
                        datagram.subspan(stream_prefix_size));
  toggle_header_mask(mask_key_, datagram);
}

std::optional<OpenedDatagram> StreamCipher::open(MutableByteView datagram) {
  if (!parse_datagram_header(datagram)) {
    return std::nullopt;
  }
  toggle_header_mask(mask_key_, datagram);
  const std::uint64_t packet_number = *decode_message<std::uint64_t>(datagram.subspan(header_size));
  if (!window_.is_acceptable(packet_number)) {
    return std::nullopt;
  }
  // A key of another generation replaces the current one only after it has authenticated the newest datagram.
  std::optional<Key> other_key;
  Key& key = receive_key_.covers_packet(packet_number) ? receive_key_
                                                       : other_key.emplace(secret_, receive_type_, packet_number);
  const std::optional<ByteView> plaintext = key.cipher.open(
      make_stream_nonce(packet_number), datagram.first(stream_prefix_size), datagram.subspan(stream_prefix_size));
  if (!plaintext) {
    return std::nullopt;
  }
  const bool is_newest = window_.insert(packet_number);
  if (other_key && is_newest) {
    receive_key_ = std::move(*other_key);
  }
  return OpenedDatagram{*plaintext, packet_number, is_newest};
}

}  // namespace twinrender
