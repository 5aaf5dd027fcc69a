// The effects that a state machine receives from its host: a daemon or the simulator.
#pragma once

#include <bit>

#include "protocol/address.h"
#include "twinrender/types.h"

namespace twinrender {

class RandomSource {
 public:
  virtual ~RandomSource() = default;

  virtual void fill(MutableByteView output) = 0;

  template <typename Value>
  [[nodiscard]] Value draw() {
    std::array<std::uint8_t, sizeof(Value)> bytes{};
    fill(bytes);
    return std::bit_cast<Value>(bytes);
  }
};

class DatagramSender {
 public:
  virtual ~DatagramSender() = default;

  /// Sends data as consecutive datagrams of segment_size bytes; the last may be shorter. It copies data, never blocks
  /// and may drop datagrams.
  virtual void send_segments(const Address& destination, ByteView data, std::size_t segment_size) = 0;

  void send_datagram(const Address& destination, ByteView datagram) {
    send_segments(destination, datagram, datagram.size());
  }
};

/// Identifies one connection between an edge and a logic node, within one of the two.
using ConnectionId = std::uint64_t;

class MessageSender {
 public:
  virtual ~MessageSender() = default;

  /// Messages of one connection arrive in order and without gaps until it closes. It never blocks and never calls
  /// back. A message for a closed connection is dropped.
  virtual void send_message(ConnectionId connection_id, Bytes message) = 0;
};

}  // namespace twinrender
