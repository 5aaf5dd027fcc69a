// The encrypted envelope of every datagram between client and edge.
#pragma once

#include <optional>

#include "protocol/aes_gcm.h"
#include "protocol/commands.h"
#include "protocol/environment.h"
#include "protocol/replay_window.h"
#include "protocol/time.h"
#include "protocol/token.h"

namespace twinrender {

inline constexpr std::size_t datagram_size_max = 1200;

enum class DatagramType : std::uint8_t { handshake_request = 1, handshake_reply, uplink, downlink };

/// A random value by which the receiver of a datagram finds its stream, whatever the address. A handshake reply repeats
/// that of its request.
using RoutingId = std::uint64_t;

/// The authenticated prefix of every datagram. Nothing in it links two streams or handshakes of one session.
struct DatagramHeader {
  DatagramType type{};
  /// The edge worker that receives the datagram; 0 in a handshake. The kernel steers by this byte.
  std::uint8_t worker_index = 0;
  RoutingId routing_id = 0;  ///< Masked in a stream. See unmask_routing_id().

  static void visit_fields(auto& self, auto& visit) { visit(self.type, self.worker_index, self.routing_id); }
};

inline constexpr std::size_t worker_index_offset = 1;
/// Header, 8-byte packet number and 16-byte tag.
inline constexpr std::size_t stream_overhead_size = 10 + 8 + 16;
inline constexpr std::size_t stream_plaintext_size_max = datagram_size_max - stream_overhead_size;
/// A stream changes its key after this many datagrams, within AES-GCM's confidentiality limit (RFC 9001, 6.6).
inline constexpr std::uint64_t packets_per_key = std::uint64_t{1} << 23U;

/// Returns nothing if datagram is too short or too long, or has an unknown type. The header is not yet authenticated.
[[nodiscard]] std::optional<DatagramHeader> parse_datagram_header(ByteView datagram);

/// Masks or unmasks the routing id and the packet number of a stream's datagram, which would otherwise link a client's
/// addresses. Both functions require a datagram that parse_datagram_header() accepts.
void toggle_header_mask(const SecretKey& mask_key, MutableByteView datagram);
[[nodiscard]] RoutingId unmask_routing_id(const SecretKey& mask_key, ByteView datagram);

struct OpenedHandshake {
  SessionCredentials credentials;  ///< With a new ticket, for the receiver's next datagram.
  Bytes plaintext;
};

/// Handshake datagrams carry a masked ticket and are sealed under the session key with a random nonce. A request and a
/// reply with plaintexts of equal size have equal size.
[[nodiscard]] Bytes seal_handshake(DatagramType type, const SessionCredentials& credentials, ByteView plaintext,
                                   RandomSource& random, RoutingId routing_id = 0);
/// Returns nothing if datagram is not authentic. The result has the datagram's ticket.
[[nodiscard]] std::optional<OpenedHandshake> open_handshake(const SessionCredentials& credentials, ByteView datagram);
/// Returns nothing unless datagram is authentic under a token of one of keys. The caller checks the expiry.
[[nodiscard]] std::optional<OpenedHandshake> open_handshake_request(std::span<const TokenKey> keys, ByteView datagram,
                                                                    RandomSource& random);

/// Proves that a client receives at an address: only the edge that holds secret can compute it.
[[nodiscard]] std::uint64_t compute_address_cookie(const SecretKey& secret, const Address& address,
                                                   SessionId session_id, Duration issue_time);

/// Names one render instance. The edge draws nonce at admission, so that a replayed request cannot repeat a key.
struct StreamIdentity {
  SessionId session_id = 0;
  StreamEpoch epoch = 0;
  std::uint8_t worker_index = 0;
  BootId boot_id = 0;
  std::array<std::uint8_t, 16> nonce{};
  std::uint64_t attempt_id = 0;
  SecretKey mask_key{};  ///< See SessionCredentials.

  /// Each end chooses the id of the datagrams that it receives.
  [[nodiscard]] RoutingId get_routing_id(DatagramType type) const;
};

struct OpenedDatagram {
  ByteView plaintext;
  std::uint64_t packet_number = 0;
  /// No authentic datagram had a higher packet number. Only such a datagram may start an address change.
  bool is_newest = false;
};

/// AES-GCM with one key per direction, packet numbers as nonces, and a replay window.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): the aligned keys derive from secret_, so they follow it.
class StreamCipher {
 public:
  /// send_type is uplink at the client and downlink at the edge.
  StreamCipher(const SecretKey& session_key, const StreamIdentity& identity, DatagramType send_type,
               std::uint64_t first_packet_number = 0);

  /// Appends one datagram of plaintext.size() + stream_overhead_size bytes to output.
  void seal(ByteView plaintext, Bytes& output);
  /// Decrypts in place. Returns nothing for a forged, replayed or too old datagram.
  [[nodiscard]] std::optional<OpenedDatagram> open(MutableByteView datagram);

 private:
  /// The key of one direction for packets_per_key consecutive packet numbers.
  struct Key {
    Key(const SecretKey& stream_secret, DatagramType type, std::uint64_t packet_number);

    [[nodiscard]] bool covers_packet(std::uint64_t packet_number) const {
      return packet_number / packets_per_key == generation;
    }

    AesGcm cipher;
    std::uint64_t generation;
  };

  SecretKey secret_;
  SecretKey mask_key_;
  DatagramHeader send_header_;
  DatagramType receive_type_;
  std::uint64_t next_packet_number_;
  Key send_key_;
  Key receive_key_;
  ReplayWindow window_;
};

}  // namespace twinrender
