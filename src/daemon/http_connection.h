#pragma once

#include <asio/ip/tcp.hpp>
#include <optional>

#include "runtime/tls/tls_session.h"

namespace twinrender {

/// An accepted connection of an HttpServer, with or without TLS. No function blocks.
struct HttpConnection {
  asio::ip::tcp::socket socket;
  std::optional<TlsSession> tls;
  std::string received;  ///< The plaintext that no request has consumed.

  /// Appends up to about 16 KiB of what has arrived to received. Returns false if the connection has ended or failed.
  [[nodiscard]] bool receive_bytes();
  /// Requires tls. Returns the bytes to send for plaintext, or nothing after a failure.
  [[nodiscard]] std::optional<Bytes> encrypt_bytes(ByteView plaintext);
};

}  // namespace twinrender
