#include "runtime/tls/certificates.h"

#include <openssl/ec.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "protocol/errors.h"
#include "runtime/system_random.h"
#include "runtime/tls/openssl_support.h"

namespace twinrender {
namespace {

using KeyPointer = OpensslPointer<EVP_PKEY, EVP_PKEY_free>;
using CertificatePointer = OpensslPointer<X509, X509_free>;
using BioPointer = OpensslPointer<BIO, BIO_free_all>;

constexpr std::string_view authority_common_name = "twinrender cluster authority";

struct ClusterKeys {
  EVP_PKEY* authority;
  EVP_PKEY* logic;
  EVP_PKEY* edge;
};

/// Adds those that RFC 5280 requires. issuer equals certificate for the authority.
bool add_extensions(X509* certificate, X509* issuer, std::string_view name) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const auto add_extension = [&](int id, const char* value) {
    const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value));
    return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  };
  const bool is_authority = certificate == issuer;
  return add_extension(NID_basic_constraints, is_authority ? "critical,CA:TRUE,pathlen:0" : "critical,CA:FALSE") &&
         add_extension(NID_key_usage, is_authority ? "critical,keyCertSign,cRLSign" : "critical,digitalSignature") &&
         add_extension(NID_subject_key_identifier, "hash") &&
         (is_authority || (add_extension(NID_authority_key_identifier, "keyid:always") &&
                           add_extension(NID_ext_key_usage, "serverAuth,clientAuth") &&
                           add_extension(NID_subject_alt_name, fmt::format("DNS:{}", name).c_str())));
}

/// A null issuer makes the self-signed certificate of the authority.
CertificatePointer create_certificate(std::string_view common_name, EVP_PKEY* key, X509* issuer,
                                      EVP_PKEY* authority_key, int validity_day_count) {
  CertificatePointer result(X509_new());
  X509* certificate = result.get();
  issuer = issuer != nullptr ? issuer : certificate;
  const Bytes name(common_name.begin(), common_name.end());
  // Validity starts in 1970, so that no difference between the signer's clock and a node's can postpone it.
  check_openssl(
      result && X509_set_version(certificate, X509_VERSION_3) == 1 &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), SystemRandom().draw<std::uint64_t>() | 1U) == 1 &&
          ASN1_TIME_set(X509_getm_notBefore(certificate), 0) != nullptr &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), validity_day_count, 0, nullptr) != nullptr &&
          X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_ASC, name.data(),
                                     name.size(), -1, 0) == 1 &&
          X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
          X509_set_pubkey(certificate, key) == 1 && add_extensions(certificate, issuer, common_name) &&
          X509_sign(certificate, authority_key, EVP_sha256()) > 0,
      "signing a certificate");
  return result;
}

std::string encode_pem(const auto& write_to) {
  const BioPointer output(BIO_new(BIO_s_mem()));
  check_openssl(output && write_to(output.get()) == 1, "encoding PEM");
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &data));
  return {data, size};
}

std::string encode_certificate(const CertificatePointer& certificate) {
  return encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); });
}

std::string encode_private_key(const KeyPointer& key) {
  return encode_pem(
      [&](BIO* output) { return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr); });
}

/// Fills no private_key_pem.
ClusterCertificates sign_certificates(const ClusterKeys& keys, int validity_day_count) {
  const CertificatePointer authority =
      create_certificate(authority_common_name, keys.authority, nullptr, keys.authority, validity_day_count);
  const auto sign_role = [&](std::string_view role, EVP_PKEY* key) {
    return encode_certificate(create_certificate(role, key, authority.get(), keys.authority, validity_day_count));
  };
  return {{encode_certificate(authority)}, {sign_role(logic_role, keys.logic)}, {sign_role(edge_role, keys.edge)}};
}

BioPointer open_pem(const std::string& text) {
  return BioPointer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

KeyPointer read_certified_key(const CertificateAndKey& identity, std::string_view role,
                              const KeyPointer& authority_key) {
  const CertificatePointer certificate(
      PEM_read_bio_X509(open_pem(identity.certificate_pem).get(), nullptr, nullptr, nullptr));
  if (!certificate || X509_verify(certificate.get(), authority_key.get()) != 1) {
    throw InputError(fmt::format("the {} certificate is malformed, or the authority's key did not sign it", role));
  }
  return KeyPointer(X509_get_pubkey(certificate.get()));
}

}  // namespace

ClusterCertificates generate_certificates(int validity_day_count) {
  const KeyPointer authority(EVP_EC_gen("P-256"));
  const KeyPointer logic(EVP_EC_gen("P-256"));
  const KeyPointer edge(EVP_EC_gen("P-256"));
  check_openssl(authority && logic && edge, "generating a key");
  ClusterCertificates certificates = sign_certificates({authority.get(), logic.get(), edge.get()}, validity_day_count);
  certificates.authority.private_key_pem = encode_private_key(authority);
  certificates.logic.private_key_pem = encode_private_key(logic);
  certificates.edge.private_key_pem = encode_private_key(edge);
  return certificates;
}

ClusterCertificates renew_certificates(const ClusterCertificates& previous, int validity_day_count) {
  const KeyPointer authority(
      PEM_read_bio_PrivateKey(open_pem(previous.authority.private_key_pem).get(), nullptr, nullptr, nullptr));
  if (!authority) {
    throw InputError("the authority's key is no private key in PEM format: " + take_openssl_error());
  }
  std::ignore = read_certified_key(previous.authority, "authority", authority);
  const KeyPointer logic = read_certified_key(previous.logic, logic_role, authority);
  const KeyPointer edge = read_certified_key(previous.edge, edge_role, authority);
  return sign_certificates({authority.get(), logic.get(), edge.get()}, validity_day_count);
}

}  // namespace twinrender
