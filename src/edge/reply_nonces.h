#pragma once

#include <algorithm>

#include "protocol/aes_gcm.h"
#include "protocol/environment.h"
#include "protocol/errors.h"
#include "protocol/key_derivation.h"

namespace twinrender {

/// The nonces of an edge's handshake replies, which count from a random start. Anyone who has recorded a request can
/// draw replies without limit, so random nonces would eventually collide.
class ReplyNonces final : public RandomSource {
 public:
  /// secret is random for each process.
  explicit ReplyNonces(const SecretKey& secret)
      : nonce_(*decode_message<AesGcm::Nonce>(derive_key(secret, "twinrender reply nonce"))) {}

  void fill(MutableByteView output) override {
    check_invariant(output.size() == nonce_.size(), "size={} is not that of a nonce", output.size());
    for (std::uint8_t& byte : nonce_) {
      if (++byte != 0) {
        break;
      }
    }
    std::ranges::copy(nonce_, output.begin());
  }

 private:
  AesGcm::Nonce nonce_;
};

}  // namespace twinrender
