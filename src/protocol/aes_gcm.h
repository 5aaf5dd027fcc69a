#pragma once

#include <openssl/types.h>

#include <memory>

#include "protocol/token.h"

namespace twinrender {

/// AES-128-GCM under one key. Calls come from one thread.
class AesGcm {
 public:
  static constexpr std::size_t tag_size = 16;
  using Nonce = std::array<std::uint8_t, 12>;

  /// Bytes 0 to 15 of key_material are the key. Bytes 16 to 27 are XORed into every nonce, as in TLS 1.3.
  explicit AesGcm(const SecretKey& key_material);

  /// Writes the ciphertext and the tag to sealed, which has plaintext.size() + tag_size bytes.
  void seal(const Nonce& nonce, ByteView associated_data, ByteView plaintext, MutableByteView sealed);
  /// Decrypts in place. Returns nothing, and leaves sealed unspecified, if sealed is not authentic.
  [[nodiscard]] std::optional<ByteView> open(const Nonce& nonce, ByteView associated_data, MutableByteView sealed);

 private:
  struct ContextDeleter {
    void operator()(EVP_CIPHER_CTX* context) const;
  };

  void transform(bool is_encryption, Nonce nonce, ByteView associated_data, ByteView input, MutableByteView output);

  std::unique_ptr<EVP_CIPHER_CTX, ContextDeleter> context_;
  Nonce nonce_mask_{};
};

}  // namespace twinrender
