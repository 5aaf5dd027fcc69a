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

bool is_time_error(std::int64_t error) {
  return error == X509_V_ERR_CERT_HAS_EXPIRED || error == X509_V_ERR_CERT_NOT_YET_VALID;
}

/// Returns the first expiry in the chain.
std::int64_t verify_own_chain(SSL_CTX* context, const TlsFiles& files, TlsContext::ValidityPeriod period) {
  const OpensslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verification(X509_STORE_CTX_new());
  check_openssl(verification && X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context),
                                                    SSL_CTX_get0_certificate(context), nullptr) == 1,
                "preparing the verification of a certificate");
  if (period == TlsContext::ValidityPeriod::ignored) {
    X509_STORE_CTX_set_flags(verification.get(), X509_V_FLAG_NO_CHECK_TIME);
  }
  if (X509_verify_cert(verification.get()) != 1) {
    ERR_clear_error();
    const int error = X509_STORE_CTX_get_error(verification.get());
    if (is_time_error(error)) {
      throw InputError(fmt::format("{}: {}; compare this node's clock with that of the machine that signed it",
                                   files.certificate.string(), X509_verify_cert_error_string(error)));
    }
    throw InputError(fmt::format("{} was not issued by the authority in {}: {}", files.certificate.string(),
                                 files.authority_certificate.string(), X509_verify_cert_error_string(error)));
  }
  std::int64_t expiry_unix_s = std::numeric_limits<std::int64_t>::max();
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verification.get());
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    std::tm expiry{};
    check_openssl(ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, index)), &expiry) == 1, "reading an expiry");
    expiry_unix_s = std::min<std::int64_t>(expiry_unix_s, timegm(&expiry));
  }
  return expiry_unix_s;
}

std::string describe_failure(const SSL* ssl) {
  std::string cause = take_openssl_error();
  const auto result = SSL_get_verify_result(ssl);
  if (result == X509_V_OK) {
    return cause;
  }
  return fmt::format("the peer's certificate chain is invalid ({}); {}", X509_verify_cert_error_string(result),
                     is_time_error(result) ? "check the clock, or run `twinrender keys renew`"
                                           : "both nodes need certificates of the same authority.pem");
}

}  // namespace

TlsContext::TlsContext(const TlsFiles& files, ValidityPeriod period) : context_(SSL_CTX_new(TLS_method())) {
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
  expiry_unix_s_ = verify_own_chain(context, files, period);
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
    throw ConnectionError("TLS failed: " + describe_failure(ssl_.get()));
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
