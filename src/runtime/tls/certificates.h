#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace twinrender {

/// A certificate's common name is its holder's role.
inline constexpr std::string_view logic_role = "logic";
inline constexpr std::string_view edge_role = "edge";

struct TlsFiles {
  std::filesystem::path authority_certificate;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

struct CertificateAndKey {
  std::string certificate_pem;
  std::string private_key_pem;
};

struct ClusterCertificates {
  CertificateAndKey authority;
  CertificateAndKey logic;
  CertificateAndKey edge;
};

inline constexpr int default_validity_day_count = 3650;

/// Uses new P-256 keys.
[[nodiscard]] ClusterCertificates generate_certificates(int validity_day_count = default_validity_day_count);

/// Signs the public keys of previous again. Names and keys stay, so that nodes with the previous and the new
/// certificates accept each other. Of the private keys, it needs only the authority's, and returns none. Throws
/// InputError.
[[nodiscard]] ClusterCertificates renew_certificates(const ClusterCertificates& previous, int validity_day_count);

}  // namespace twinrender
