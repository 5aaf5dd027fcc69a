#include "protocol/key_derivation.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <memory>

#include "protocol/errors.h"

namespace twinrender {
namespace {

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

MacContext create_hmac_context() {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> hmac(EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
  check_invariant(hmac != nullptr, "OpenSSL does not provide HMAC");
  MacContext context(EVP_MAC_CTX_new(hmac.get()), EVP_MAC_CTX_free);
  std::string digest_name = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
                              OSSL_PARAM_construct_end()};
  check_invariant(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1,
                  "OpenSSL does not provide HMAC with digest={}", digest_name);
  return context;
}

}  // namespace

SecretKey expand_key(const SecretKey& secret, ByteView info) {
  // A new context takes a process-wide lock, so each thread keeps one.
  thread_local const MacContext context = create_hmac_context();
  constexpr std::uint8_t block_index = 1;
  SecretKey key{};
  check_invariant(EVP_MAC_init(context.get(), secret.data(), secret.size(), nullptr) == 1 &&
                      EVP_MAC_update(context.get(), info.data(), info.size()) == 1 &&
                      EVP_MAC_update(context.get(), &block_index, 1) == 1 &&
                      EVP_MAC_final(context.get(), key.data(), nullptr, key.size()) == 1,
                  "HMAC failed for info_size={}", info.size());
  return key;
}

}  // namespace twinrender
