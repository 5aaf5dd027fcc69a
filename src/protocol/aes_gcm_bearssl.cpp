// Constant-time AES-GCM in portable C.
#include <bearssl.h>

#include "protocol/aes_gcm.h"
#include "protocol/sha256.h"

namespace twinrender {
namespace {

constexpr std::size_t key_size = 16;

}  // namespace

struct AesGcm::Key {
  explicit Key(const SecretKey& key_material) {
    br_aes_ct64_ctr_init(&schedule, key_material.data(), key_size);
    br_gcm_init(&context, &schedule.vtable, br_ghash_ctmul64);
  }
  Key(const Key&) = delete;
  Key& operator=(const Key&) = delete;
  ~Key() { erase_secret({reinterpret_cast<std::uint8_t*>(this), sizeof *this}); }

  void transform_in_place(bool is_encryption, const Nonce& nonce, ByteView associated_data, MutableByteView text) {
    br_gcm_reset(&context, nonce.data(), nonce.size());
    br_gcm_aad_inject(&context, associated_data.data(), associated_data.size());
    br_gcm_flip(&context);
    br_gcm_run(&context, is_encryption ? 1 : 0, text.data(), text.size());
  }

  br_aes_ct64_ctr_keys schedule{};
  br_gcm_context context{};  ///< Points to schedule.
};

AesGcm::AesGcm(const SecretKey& key_material)
    : key_(std::make_unique<Key>(key_material)), nonce_mask_(get_nonce_mask(key_material)) {}

AesGcm::AesGcm(AesGcm&&) noexcept = default;
AesGcm& AesGcm::operator=(AesGcm&&) noexcept = default;
AesGcm::~AesGcm() = default;

void AesGcm::seal(const Nonce& nonce, ByteView associated_data, ByteView plaintext, MutableByteView sealed) {
  std::copy_n(plaintext.data(), plaintext.size(), sealed.data());
  key_->transform_in_place(true, mask_nonce(nonce), associated_data, sealed.first(plaintext.size()));
  br_gcm_get_tag(&key_->context, sealed.last(tag_size).data());
}

std::optional<ByteView> AesGcm::open(const Nonce& nonce, ByteView associated_data, MutableByteView sealed) {
  if (sealed.size() < tag_size) {
    return std::nullopt;
  }
  const MutableByteView text = sealed.first(sealed.size() - tag_size);
  key_->transform_in_place(false, mask_nonce(nonce), associated_data, text);
  const bool is_authentic = br_gcm_check_tag(&key_->context, sealed.last(tag_size).data()) == 1;
  return is_authentic ? std::optional<ByteView>(text) : std::nullopt;
}

}  // namespace twinrender
