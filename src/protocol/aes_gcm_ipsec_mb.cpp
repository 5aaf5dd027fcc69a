#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include "protocol/aes_gcm.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

/// Threads share the manager, since the GCM calls only read its table of functions for this CPU.
IMB_MGR* get_manager() {
  static IMB_MGR* const shared_manager = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    check_invariant(manager != nullptr, "alloc_mb_mgr failed");
    IMB_ARCH architecture = IMB_ARCH_NONE;
    init_mb_mgr_auto(manager, &architecture);
    check_invariant(architecture != IMB_ARCH_NONE, "the CPU lacks AES-NI; build with TWINRENDER_USE_IPSEC_MB=OFF");
    return manager;
  }();
  return shared_manager;
}

gcm_key_data* get_key_data(auto& key_schedule) {
  static_assert(sizeof(gcm_key_data) <= sizeof key_schedule);
  return reinterpret_cast<gcm_key_data*>(key_schedule.data());
}

}  // namespace

AesGcm::AesGcm(const SecretKey& key_material) : nonce_mask_(get_nonce_mask(key_material)) {
  IMB_AES128_GCM_PRE(get_manager(), key_material.data(), get_key_data(key_schedule_));
}

AesGcm::AesGcm(AesGcm&&) noexcept = default;
AesGcm& AesGcm::operator=(AesGcm&&) noexcept = default;
AesGcm::~AesGcm() {
  OPENSSL_cleanse(key_schedule_.data(), key_schedule_.size());
}

void AesGcm::seal(const Nonce& nonce, ByteView associated_data, ByteView plaintext, MutableByteView sealed) {
  gcm_context_data context;
  IMB_AES128_GCM_ENC(get_manager(), get_key_data(key_schedule_), &context, sealed.data(), plaintext.data(),
                     plaintext.size(), mask_nonce(nonce).data(), associated_data.data(), associated_data.size(),
                     sealed.last(tag_size).data(), tag_size);
}

std::optional<ByteView> AesGcm::open(const Nonce& nonce, ByteView associated_data, MutableByteView sealed) {
  if (sealed.size() < tag_size) {
    return std::nullopt;
  }
  const MutableByteView text = sealed.first(sealed.size() - tag_size);
  gcm_context_data context;
  // The library leaves the tag unwritten if it rejects a parameter, and this value then matches no received tag.
  std::array<std::uint8_t, tag_size> tag{static_cast<std::uint8_t>(~sealed[text.size()])};
  IMB_AES128_GCM_DEC(get_manager(), get_key_data(key_schedule_), &context, text.data(), text.data(), text.size(),
                     mask_nonce(nonce).data(), associated_data.data(), associated_data.size(), tag.data(), tag_size);
  const bool is_authentic = CRYPTO_memcmp(tag.data(), sealed.last(tag_size).data(), tag_size) == 0;
  return is_authentic ? std::optional<ByteView>(text) : std::nullopt;
}

}  // namespace twinrender
