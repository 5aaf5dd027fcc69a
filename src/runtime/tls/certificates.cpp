#include "runtime/tls/certificates.h"

#include <openssl/ec.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "runtime/system_random.h"
#include "runtime/tls/openssl_support.h"

namespace twinrender {
namespace {

constexpr int validity_day_count = 3650;

struct Identity {
  OpensslPointer<EVP_PKEY, EVP_PKEY_free> key;
  OpensslPointer<X509, X509_free> certificate;
};

/// A null issuer makes a self-signed certificate authority.
Identity create_identity(std::string_view common_name, const Identity* issuer) {
  Identity identity;
  identity.key.reset(EVP_EC_gen("P-256"));
  identity.certificate.reset(X509_new());
  check_openssl(identity.key && identity.certificate, "generating a key");
  X509* certificate = identity.certificate.get();
  const Identity& signer = issuer != nullptr ? *issuer : identity;
  const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> constraints(X509V3_EXT_conf_nid(
      nullptr, nullptr, NID_basic_constraints, issuer != nullptr ? "critical,CA:FALSE" : "critical,CA:TRUE,pathlen:0"));
  const Bytes name(common_name.begin(), common_name.end());
  // Validity starts a day early, for machines whose clocks are behind.
  check_openssl(
      constraints && X509_set_version(certificate, X509_VERSION_3) == 1 &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), SystemRandom().draw<std::uint64_t>() | 1U) == 1 &&
          X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), validity_day_count, 0, nullptr) != nullptr &&
          X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_ASC, name.data(),
                                     name.size(), -1, 0) == 1 &&
          X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) == 1 &&
          X509_set_pubkey(certificate, identity.key.get()) == 1 &&
          X509_add_ext(certificate, constraints.get(), -1) == 1 &&
          X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0,
      "signing a certificate");
  return identity;
}

std::string encode_pem(const auto& write_to) {
  const OpensslPointer<BIO, BIO_free_all> output(BIO_new(BIO_s_mem()));
  check_openssl(output && write_to(output.get()) == 1, "encoding PEM");
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &data));
  return {data, size};
}

CertificateAndKey encode_identity(const Identity& identity) {
  return {encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, identity.certificate.get()); }),
          encode_pem([&](BIO* output) {
            return PEM_write_bio_PrivateKey(output, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace

ClusterCertificates generate_certificates() {
  const Identity authority = create_identity("twinrender cluster authority", nullptr);
  return {encode_identity(authority), encode_identity(create_identity(logic_role, &authority)),
          encode_identity(create_identity(edge_role, &authority))};
}

}  // namespace twinrender
