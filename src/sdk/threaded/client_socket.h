#pragma once

#include <memory>
#include <optional>

#include "protocol/address.h"
#include "protocol/time.h"
#include "twinrender/types.h"

namespace twinrender {

/// The client library's only I/O: one UDP socket per flow, with an interruptible wait. A port to another system
/// replaces linux_client_socket.cpp.
class ClientSocket {
 public:
  virtual ~ClientSocket() = default;

  /// Sends from a new socket, and closes the oldest of open_flow_count_max. It has no effect if the system refuses one.
  virtual void open_flow() = 0;
  /// Drops datagram if the system refuses it.
  virtual void send_datagram(const Address& destination, ByteView datagram) = 0;
  /// Returns the size of the next datagram, truncated to buffer, or nothing if none waits.
  [[nodiscard]] virtual std::optional<std::size_t> receive_datagram(MutableByteView buffer) = 0;
  /// Also returns after timeout, with sub-millisecond precision, or after a call of interrupt_wait().
  virtual void wait_for_datagram(Duration timeout) = 0;
  /// Ends the current wait, or else the next one. It is the only thread-safe function.
  virtual void interrupt_wait() noexcept = 0;
};

/// The socket is dual-stack if the system has IPv6. Throws std::system_error.
[[nodiscard]] std::unique_ptr<ClientSocket> open_client_socket();

}  // namespace twinrender
