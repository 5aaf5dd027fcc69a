#include "gateway/dtls_session.h"

#include <algorithm>
#include <cstring>

#include "gateway/network_order.h"

namespace twinrender {
namespace {

/// It bounds only the datagrams of the handshake.
constexpr long handshake_mtu = 1200;
constexpr std::size_t record_size_max = 2048;
constexpr std::size_t record_header_size = 13;
/// The explicit nonce and the tag of AES-GCM.
constexpr std::size_t encryption_overhead_size = 8 + 16;

/// Returns the first record of datagram, or an empty view if it is truncated.
ByteView get_first_record(ByteView datagram) {
  if (datagram.size() < record_header_size) {
    return {};
  }
  const std::size_t size = record_header_size + load_big_endian<std::uint16_t>(datagram, record_header_size - 2);
  return datagram.first(size <= datagram.size() ? size : 0);
}

/// OpenSSL ends the connection at an encrypted record without room for its nonce and tag, before any authentication.
/// After a header with another version, it parses that record's body as further records.
bool is_acceptable_record(ByteView record, bool is_established) {
  if (load_big_endian<std::uint16_t>(record, 3) == 0) {
    return !is_established;
  }
  const std::size_t body_size = record.size() - record_header_size;
  return load_big_endian<std::uint16_t>(record, 1) == DTLS1_2_VERSION && body_size >= encryption_overhead_size &&
         body_size <= encryption_overhead_size + record_size_max;
}

/// OpenSSL's first timeout of 1 s would use up half of a recovery.
unsigned get_retransmission_timeout_us(SSL* /*ssl*/, unsigned previous_timeout_us) {
  return std::clamp(2 * previous_timeout_us, 50'000U, 400'000U);
}

}  // namespace

DtlsContext create_dtls_context(const DtlsCertificate& certificate) {
  DtlsContext context(SSL_CTX_new(DTLS_server_method()));
  check_openssl(context && SSL_CTX_set_min_proto_version(context.get(), DTLS1_2_VERSION) == 1 &&
                    SSL_CTX_set_cipher_list(context.get(), "ECDHE-ECDSA-AES128-GCM-SHA256") == 1 &&
                    SSL_CTX_use_certificate(context.get(), certificate.certificate.get()) == 1 &&
                    SSL_CTX_use_PrivateKey(context.get(), certificate.private_key.get()) == 1,
                "creating a DTLS context");
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_max_cert_list(context.get(), record_size_max);
  return context;
}

const BIO_METHOD* DtlsSession::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "twinrender datagram");
    check_openssl(result != nullptr, "BIO_meth_new");
    BIO_meth_set_write(result, [](BIO* bio, const char* data, int size) {
      static_cast<DtlsSession*>(BIO_get_data(bio))
          ->write_datagram_({reinterpret_cast<const std::uint8_t*>(data), static_cast<std::size_t>(size)});
      return size;
    });
    BIO_meth_set_read(result, [](BIO* bio, char* data, int size_max) {
      const ByteView datagram = std::exchange(static_cast<DtlsSession*>(BIO_get_data(bio))->unread_datagram_, {});
      if (datagram.empty() || std::ssize(datagram) > size_max) {
        BIO_set_retry_read(bio);
        return -1;
      }
      BIO_clear_retry_flags(bio);
      std::memcpy(data, datagram.data(), datagram.size());
      return static_cast<int>(datagram.size());
    });
    BIO_meth_set_ctrl(result, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return result;
  }();
  return method;
}

DtlsSession::DtlsSession(SSL_CTX& context, DatagramWriter write_datagram)
    : write_datagram_(std::move(write_datagram)), ssl_(SSL_new(&context)) {
  BIO* bio = ssl_ ? BIO_new(get_bio_method()) : nullptr;
  check_openssl(bio != nullptr, "creating a DTLS session");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_options(ssl_.get(), SSL_OP_NO_QUERY_MTU);
  SSL_set_mtu(ssl_.get(), handshake_mtu);
  DTLS_set_timer_cb(ssl_.get(), get_retransmission_timeout_us);
  (SSL_is_server(ssl_.get()) == 1 ? SSL_set_accept_state : SSL_set_connect_state)(ssl_.get());
}

void DtlsSession::handle_datagram(ByteView datagram, absl::FunctionRef<void(ByteView)> handle_record) {
  if (datagram.empty()) {
    read_record({}, handle_record);
  }
  for (ByteView record; !(record = get_first_record(datagram)).empty(); datagram = datagram.subspan(record.size())) {
    if (is_acceptable_record(record, is_established())) {
      read_record(record, handle_record);
    }
  }
}

void DtlsSession::read_record(ByteView sealed_record, absl::FunctionRef<void(ByteView)> handle_record) {
  unread_datagram_ = sealed_record;
  std::array<std::uint8_t, record_size_max> record;
  while (!is_closed_) {
    const int size = SSL_read(ssl_.get(), record.data(), record.size());
    if (size <= 0) {
      is_closed_ = SSL_get_error(ssl_.get(), size) != SSL_ERROR_WANT_READ;
      ERR_clear_error();
      break;
    }
    handle_record(ByteView(record).first(size));
  }
  unread_datagram_ = {};
}

void DtlsSession::handle_timeout() {
  if (!is_closed_ && !is_established() && DTLSv1_handle_timeout(ssl_.get()) < 0) {
    is_closed_ = true;
    ERR_clear_error();
  }
}

void DtlsSession::send_record(ByteView record) {
  if (SSL_write(ssl_.get(), record.data(), static_cast<int>(record.size())) <= 0) {
    is_closed_ = true;
    ERR_clear_error();
  }
}

}  // namespace twinrender
