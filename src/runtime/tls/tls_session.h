// TLS 1.3 on memory buffers. Unlike asio::ssl::stream, which takes one event-loop turn and one system call per 16 KiB
// record, it lets a node that polls on a timer send a whole message at once.
#pragma once

#include <openssl/ssl.h>

#include "runtime/tls/certificates.h"
#include "runtime/tls/openssl_support.h"
#include "twinrender/types.h"

namespace twinrender {

/// The peer broke the protocol or failed authentication. The connection must close.
class ConnectionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A node's identity. Both sides of a session must present a certificate of the same authority.
class TlsContext {
 public:
  /// A wrong clock at boot is no invalid configuration, but a reload must not replace certificates with unusable ones.
  enum class ValidityPeriod : std::uint8_t { ignored, checked };

  /// Throws InputError with the file and cause.
  explicit TlsContext(const TlsFiles& files, ValidityPeriod period = ValidityPeriod::ignored);

  /// Makes a server's sessions demand no certificate.
  void accept_anonymous_clients() { SSL_CTX_set_verify(context_.get(), SSL_VERIFY_NONE, nullptr); }

  /// Returns when the node's certificate or its authority's expires, whichever is first.
  [[nodiscard]] std::int64_t get_expiry_unix_s() const { return expiry_unix_s_; }

 private:
  friend class TlsSession;
  OpensslPointer<SSL_CTX, SSL_CTX_free> context_;
  std::int64_t expiry_unix_s_ = 0;
};

class TlsSession {
 public:
  /// RFC 8446, section 5.5, permits 2^24.5 records per AES-GCM key, and OpenSSL does not count them.
  static constexpr std::uint64_t default_key_record_count_max = std::uint64_t{1} << 23U;

  /// The session replaces its sending key once that has encrypted key_record_count_max records.
  TlsSession(const TlsContext& context, bool is_client,
             std::uint64_t key_record_count_max = default_key_record_count_max);

  /// Advances the handshake, and appends the plaintext of complete records to plaintext. A client starts the handshake
  /// with an empty ciphertext. Throws ConnectionError.
  void decrypt(ByteView ciphertext, Bytes& plaintext);
  /// Requires is_established(), unless plaintext is empty. Returns false if the session has failed.
  [[nodiscard]] bool encrypt(ByteView plaintext);
  /// Replaces ciphertext with the bytes that must go to the peer.
  void take_ciphertext(Bytes& ciphertext);

  [[nodiscard]] bool is_established() const;
  /// Requires is_established(). Returns the common name in the peer's certificate.
  [[nodiscard]] std::string get_peer_role() const;

 private:
  OpensslPointer<SSL, SSL_free> ssl_;
  std::uint64_t key_record_count_max_;
  std::uint64_t key_record_count_ = 0;
};

}  // namespace twinrender
