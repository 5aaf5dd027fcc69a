// OpenSSL's EVP interface uses global state, which its exit handler frees while a client's threads may still run. The
// older SHA-256 functions have none.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include "protocol/sha256.h"

namespace twinrender {

static_assert(SecretKey{}.size() == SHA256_DIGEST_LENGTH);

SecretKey compute_sha256(std::initializer_list<ByteView> parts) {
  SHA256_CTX context;
  SHA256_Init(&context);
  for (const ByteView part : parts) {
    SHA256_Update(&context, part.data(), part.size());
  }
  SecretKey hash{};
  SHA256_Final(hash.data(), &context);
  OPENSSL_cleanse(&context, sizeof context);
  return hash;
}

void erase_secret(MutableByteView secret) {
  OPENSSL_cleanse(secret.data(), secret.size());
}

}  // namespace twinrender
