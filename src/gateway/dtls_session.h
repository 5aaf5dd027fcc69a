#pragma once

#include <absl/functional/function_ref.h>
#include <openssl/ssl.h>

#include <functional>

#include "gateway/dtls_certificate.h"
#include "twinrender/types.h"

namespace twinrender {

using DtlsContext = OpensslPointer<SSL_CTX, SSL_CTX_free>;

/// Returns the context of a server. It asks for no client certificate, since ICE has authenticated the browser.
[[nodiscard]] DtlsContext create_dtls_context(const DtlsCertificate& certificate);

/// One end of DTLS 1.2, without a socket. The context's method decides which end.
class DtlsSession {
 public:
  using DatagramWriter = std::function<void(ByteView datagram)>;

  DtlsSession(SSL_CTX& context, DatagramWriter write_datagram);
  DtlsSession(const DtlsSession&) = delete;
  DtlsSession& operator=(const DtlsSession&) = delete;

  /// Passes each authentic record to handle_record, which may call send_record(). After the handshake, no other
  /// record has an effect. An empty datagram starts the handshake of a client.
  void handle_datagram(ByteView datagram, absl::FunctionRef<void(ByteView record)> handle_record);
  /// Retransmits the handshake when OpenSSL's own clock says so.
  void handle_timeout();
  /// Requires is_established().
  void send_record(ByteView record);

  [[nodiscard]] bool is_established() const { return !is_closed_ && SSL_is_init_finished(ssl_.get()) == 1; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  static const BIO_METHOD* get_bio_method();
  void read_record(ByteView sealed_record, absl::FunctionRef<void(ByteView record)> handle_record);

  DatagramWriter write_datagram_;
  ByteView unread_datagram_;
  bool is_closed_ = false;
  OpensslPointer<SSL, SSL_free> ssl_;
};

}  // namespace twinrender
