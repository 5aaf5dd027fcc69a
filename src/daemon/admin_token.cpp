#include "daemon/admin_token.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>
#include <stdexcept>

namespace twinrender {

std::string derive_admin_token(std::string_view admin_secret, std::string_view nonce, std::string_view site_id,
                               std::string_view admin_address) {
  const std::string message = fmt::format("twinrender admin token {}:{}{}:{}{}", site_id.size(), site_id,
                                          admin_address.size(), admin_address, nonce);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  if (HMAC(EVP_sha256(), admin_secret.data(), static_cast<int>(admin_secret.size()),
           reinterpret_cast<const unsigned char*>(message.data()), message.size(), digest.data(), nullptr) == nullptr) {
    throw std::runtime_error("OpenSSL cannot compute HMAC-SHA-256");
  }
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace twinrender
