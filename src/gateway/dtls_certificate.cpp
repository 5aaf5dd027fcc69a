#include "gateway/dtls_certificate.h"

#include <fmt/format.h>

#include "protocol/key_derivation.h"

namespace twinrender {
namespace {

using KeyPointer = OpensslPointer<EVP_PKEY, EVP_PKEY_free>;

/// Reads secret as the scalar of an ECPrivateKey (RFC 5915), from which OpenSSL computes the public key.
KeyPointer create_p256_key(SecretKey secret) {
  secret[0] &= 0x7fU;  // Keeps the scalar below the order of the group.
  Bytes encoded{0x30, 0x31, 0x02, 0x01, 0x01, 0x04, 0x20};
  encoded.insert(encoded.end(), secret.begin(), secret.end());
  encoded.insert(encoded.end(), {0xa0, 0x0a, 0x06, 0x08, 0x2a, 0x86, 0x48, 0xce, 0x3d, 0x03, 0x01, 0x07});
  const std::uint8_t* data = encoded.data();
  return KeyPointer(d2i_PrivateKey(EVP_PKEY_EC, nullptr, &data, std::ssize(encoded)));
}

bool set_common_name(X509_NAME* name, std::string_view text) {
  const Bytes bytes(text.begin(), text.end());
  return X509_NAME_add_entry_by_NID(name, NID_commonName, V_ASN1_UTF8STRING, bytes.data(), bytes.size(), -1, 0) == 1;
}

}  // namespace

// Browsers need a P-256 key and check only the fingerprint. Ed25519 signs the certificate, since its signature is
// deterministic. A change of any field changes the fingerprint that running clients expect.
DtlsCertificate::DtlsCertificate(const TokenKey& token_key)
    : private_key(create_p256_key(derive_key(token_key.secret, "twinrender dtls key"))), certificate(X509_new()) {
  const SecretKey issuer_secret = derive_key(token_key.secret, "twinrender dtls issuer");
  const KeyPointer issuer_key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, issuer_secret.data(), issuer_secret.size()));
  X509* fields = certificate.get();
  check_openssl(private_key && issuer_key && certificate &&
                    ASN1_INTEGER_set_uint64(X509_get_serialNumber(fields), 1) == 1 &&
                    ASN1_TIME_set_string_X509(X509_getm_notBefore(fields), "19700101000000Z") == 1 &&
                    ASN1_TIME_set_string_X509(X509_getm_notAfter(fields), "99991231235959Z") == 1 &&
                    set_common_name(X509_get_subject_name(fields), "edge") &&
                    set_common_name(X509_get_issuer_name(fields), "token key") &&
                    X509_set_pubkey(fields, private_key.get()) == 1 && X509_sign(fields, issuer_key.get(), nullptr) > 0,
                "creating a DTLS certificate");
}

std::string DtlsCertificate::compute_fingerprint() const {
  SecretKey digest{};
  check_openssl(X509_digest(certificate.get(), EVP_sha256(), digest.data(), nullptr) == 1, "X509_digest");
  return fmt::format("{:02X}", fmt::join(digest, ":"));
}

}  // namespace twinrender
