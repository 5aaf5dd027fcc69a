#include "runtime/tls/tls_session.h"

#include <array>

#include "protocol/errors.h"

namespace twinrender {
namespace {

void check_loaded(int result, const std::filesystem::path& path) {
  if (result != 1) {
    throw InputError(fmt::format("{}: cannot load the file: {}", path.string(),
                                 exists(path) ? take_openssl_error() : "it does not exist"));
  }
}

}  // namespace

TlsContext::TlsContext(const TlsFiles& files) : context_(SSL_CTX_new(TLS_method())) {
  SSL_CTX* context = context_.get();
  check_openssl(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                    SSL_CTX_set_num_tickets(context, 0) == 1,
                "creating the TLS context");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // The peer has the authority's certificate already, and decoding it would lengthen every handshake.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  check_loaded(SSL_CTX_load_verify_file(context, files.authority_certificate.c_str()), files.authority_certificate);
  check_loaded(SSL_CTX_use_certificate_file(context, files.certificate.c_str(), SSL_FILETYPE_PEM), files.certificate);
  check_loaded(SSL_CTX_use_PrivateKey_file(context, files.private_key.c_str(), SSL_FILETYPE_PEM), files.private_key);
}

TlsSession::TlsSession(const TlsContext& context, bool is_client, std::uint64_t key_record_count_max)
    : ssl_(SSL_new(context.context_.get())), key_record_count_max_(key_record_count_max) {
  check_openssl(ssl_ != nullptr, "creating a TLS session");
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (is_client) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

void TlsSession::decrypt(ByteView ciphertext, Bytes& plaintext) {
  ERR_clear_error();
  BIO_write(SSL_get_rbio(ssl_.get()), ciphertext.data(), ciphertext.size());
  std::array<std::uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> record;
  int result = 0;
  while ((result = SSL_read(ssl_.get(), record.data(), record.size())) > 0) {
    plaintext.insert(plaintext.end(), record.begin(), record.begin() + result);
  }
  if (SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ) {
    throw ConnectionError("TLS failed: " + take_openssl_error());
  }
}

bool TlsSession::encrypt(ByteView plaintext) {
  if (plaintext.empty()) {
    return true;
  }
  if (key_record_count_ >= key_record_count_max_) {
    key_record_count_ = 0;
    if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
      return false;
    }
  }
  key_record_count_ += (plaintext.size() - 1) / SSL3_RT_MAX_PLAIN_LENGTH + 1;
  return SSL_write(ssl_.get(), plaintext.data(), plaintext.size()) > 0;
}

void TlsSession::take_ciphertext(Bytes& ciphertext) {
  BIO* output = SSL_get_wbio(ssl_.get());
  ciphertext.resize(BIO_ctrl_pending(output));
  BIO_read(output, ciphertext.data(), ciphertext.size());
}

bool TlsSession::is_established() const {
  return SSL_is_init_finished(ssl_.get()) == 1;
}

std::string TlsSession::get_peer_role() const {
  std::array<char, ub_common_name + 1> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(SSL_get0_peer_certificate(ssl_.get())), NID_commonName, name.data(),
                            name.size());
  return name.data();
}

}  // namespace twinrender
