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

/// Uses new P-256 keys. The certificates are valid for ten years.
[[nodiscard]] ClusterCertificates generate_certificates();

}  // namespace twinrender
