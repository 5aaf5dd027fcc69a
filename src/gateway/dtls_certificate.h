#pragma once

#include <openssl/x509.h>

#include "protocol/token.h"
#include "runtime/tls/openssl_support.h"

namespace twinrender {

/// The certificate that edges show to the browsers whose credentials come from one token key. It is a function of that
/// key, so all edges have the same one, and it rotates with the key.
struct DtlsCertificate {
  explicit DtlsCertificate(const TokenKey& token_key);

  /// Returns the SHA-256 fingerprint in the notation of SDP: pairs of upper-case hexadecimal digits, with colons.
  [[nodiscard]] std::string compute_fingerprint() const;

  OpensslPointer<EVP_PKEY, EVP_PKEY_free> private_key;
  OpensslPointer<X509, X509_free> certificate;
};

}  // namespace twinrender
