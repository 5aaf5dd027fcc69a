#pragma once

#include <algorithm>
#include <functional>
#include <memory>

#include "protocol/token.h"

namespace twinrender {

/// AES-128-GCM under one key. Calls come from one thread. The build links one of three implementations.
class AesGcm {
 public:
  static constexpr std::size_t tag_size = 16;
  using Nonce = std::array<std::uint8_t, 12>;

  /// Bytes 0 to 15 of key_material are the key. Bytes 16 to 27 are XORed into every nonce, as in TLS 1.3.
  explicit AesGcm(const SecretKey& key_material);
  AesGcm(AesGcm&&) noexcept;
  AesGcm& operator=(AesGcm&&) noexcept;
  ~AesGcm();

  /// Writes the ciphertext and the tag to sealed, which has plaintext.size() + tag_size bytes.
  void seal(const Nonce& nonce, ByteView associated_data, ByteView plaintext, MutableByteView sealed);
  /// Decrypts in place. Returns nothing, and leaves sealed unspecified, if sealed is not authentic.
  [[nodiscard]] std::optional<ByteView> open(const Nonce& nonce, ByteView associated_data, MutableByteView sealed);

 private:
  [[nodiscard]] static Nonce get_nonce_mask(const SecretKey& key_material) {
    Nonce mask{};
    std::copy_n(key_material.begin() + 16, mask.size(), mask.begin());
    return mask;
  }

  [[nodiscard]] Nonce mask_nonce(Nonce nonce) const {
    std::ranges::transform(nonce, nonce_mask_, nonce.begin(), std::bit_xor<>{});
    return nonce;
  }

#ifdef TWINRENDER_USE_IPSEC_MB
  /// Inline, so that it is prefetched with its stream.
  alignas(64) std::array<std::uint8_t, 1024> key_schedule_;
#else
  struct Key;
  std::unique_ptr<Key> key_;
#endif
  Nonce nonce_mask_;
};

}  // namespace twinrender
