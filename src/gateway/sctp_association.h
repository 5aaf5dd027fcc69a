#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>

#include "protocol/environment.h"
#include "protocol/time.h"

namespace twinrender {

/// The SCTP (RFC 9260, 3758) under one negotiated data channel that is unordered and has no retransmissions. It has no
/// queue and no congestion window, since the client's rate controller governs the datagrams inside. It acknowledges
/// lost messages too, which keeps the browser's window open. See journal/browser-transport.md.
class SctpAssociation {
 public:
  using PacketSender = std::function<void(ByteView packet)>;
  using MessageHandler = absl::FunctionRef<void(ByteView message)>;

  SctpAssociation(RandomSource& random, PacketSender send_packet);

  /// Counts up to the first malformed chunk. Each may cost a datagram to the edge or to the browser.
  [[nodiscard]] static int count_chunks(ByteView packet);
  [[nodiscard]] static bool starts_with_acknowledgement(ByteView packet);
  /// Returns false if packet is malformed or of another association. DTLS has authenticated it.
  bool handle_packet(TimePoint now, ByteView packet, MessageHandler handle_message);
  /// The first call starts the handshake. Call it at least every 50 ms.
  void handle_timeout(TimePoint now);
  /// Acknowledges the received messages again unless new ones arrive first. After an outage, a browser's window is full
  /// of lost messages, and only an acknowledgement or its exponential timeout makes it skip them.
  void repeat_acknowledgement(TimePoint now);
  /// Drops message unless is_established(). It has at most datagram_size_max bytes.
  void send_message(ByteView message);

  [[nodiscard]] bool is_established() const { return state_ == State::established; }
  [[nodiscard]] bool is_closed() const { return state_ == State::closed; }

 private:
  enum class State { cookie_wait, cookie_echoed, established, closed };

  struct Fragment {
    std::uint32_t tsn = 0;
    std::uint8_t flags = 0;
    Bytes data;
  };

  bool handle_chunk(TimePoint now, std::uint8_t type, std::uint8_t flags, ByteView value,
                    MessageHandler handle_message);
  bool handle_init_ack(TimePoint now, ByteView value);
  void handle_sack(ByteView value);
  void record_tsn(TimePoint now, std::uint32_t tsn);
  void reassemble_message(Fragment fragment, MessageHandler handle_message);
  void send_handshake_chunk(TimePoint now);

  /// Starts packet_ with the common header and the pending control chunks.
  void start_packet();
  void append_chunk(std::uint8_t type, std::uint8_t flags, ByteView tail, auto... fields);
  void finish_packet();

  PacketSender send_packet_;
  State state_ = State::cookie_wait;
  std::uint32_t local_tag_;
  std::uint32_t peer_tag_ = 0;
  Bytes cookie_;
  TimePoint handshake_deadline_ = distant_past;
  std::uint32_t next_tsn_;
  /// Lets the browser forget the gaps up to it.
  std::optional<std::uint32_t> forward_tsn_;
  std::uint32_t highest_received_tsn_ = 0;
  TimePoint sack_deadline_ = never;
  /// Indexed by TSN. A browser splits a datagram into at most three.
  std::array<Fragment, 8> fragments_;
  Bytes packet_;
};

}  // namespace twinrender
