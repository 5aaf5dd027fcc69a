#include "daemon/http_connection.h"

namespace twinrender {

bool HttpConnection::receive_bytes() {
  std::array<std::uint8_t, 16U << 10U> buffer;
  const ssize_t size = recv(socket.native_handle(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size <= 0) {
    return size < 0 && (errno == EAGAIN || errno == EINTR);
  }
  if (!tls) {
    received.append(buffer.begin(), buffer.begin() + size);
    return true;
  }
  Bytes bytes;
  bool has_failed = false;
  try {
    tls->decrypt(ByteView(buffer).first(size), bytes);
  } catch (const ConnectionError&) {
    has_failed = true;
  }
  received.append(bytes.begin(), bytes.end());
  // The socket's buffer has room for a handshake or an alert, unless the peer does not read.
  tls->take_ciphertext(bytes);
  const bool has_sent = bytes.empty() || send(socket.native_handle(), bytes.data(), bytes.size(),
                                              MSG_DONTWAIT | MSG_NOSIGNAL) == std::ssize(bytes);
  return has_sent && !has_failed;
}

std::optional<Bytes> HttpConnection::encrypt_bytes(ByteView plaintext) {
  std::optional<Bytes> ciphertext;
  if (tls->encrypt(plaintext)) {
    tls->take_ciphertext(ciphertext.emplace());
  }
  return ciphertext;
}

}  // namespace twinrender
