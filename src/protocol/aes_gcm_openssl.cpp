#include <openssl/core_names.h>
#include <openssl/evp.h>

#include "protocol/aes_gcm.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

std::array<OSSL_PARAM, 2> make_tag_parameters(MutableByteView sealed) {
  return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, sealed.last(AesGcm::tag_size).data(), AesGcm::tag_size),
           OSSL_PARAM_END}};
}

/// The cipher has a library context of its own, so the application can still configure the default one.
const EVP_CIPHER* get_cipher() {
  static OSSL_LIB_CTX* const library_context = OSSL_LIB_CTX_new();
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(library_context, "AES-128-GCM", nullptr);
  return cipher;
}

/// OpenSSL's exit handler may run beside a client's threads. A fetch crashes after it, but a fetched cipher works.
[[gnu::constructor]] void fetch_cipher_at_load() {
  get_cipher();
}

}  // namespace

struct AesGcm::Key {
  void transform(bool is_encryption, const Nonce& nonce, ByteView associated_data, ByteView input,
                 MutableByteView output) const {
    int size = 0;
    check_invariant(
        EVP_CipherInit_ex2(context.get(), nullptr, nullptr, nonce.data(), is_encryption, nullptr) == 1 &&
            EVP_CipherUpdate(context.get(), nullptr, &size, associated_data.data(), associated_data.size()) == 1 &&
            EVP_CipherUpdate(context.get(), output.data(), &size, input.data(), input.size()) == 1,
        "AES-GCM failed for input_size={}", input.size());
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

AesGcm::AesGcm(const SecretKey& key_material)
    : key_(std::make_unique<Key>()), nonce_mask_(get_nonce_mask(key_material)) {
  check_invariant(key_->context && EVP_CipherInit_ex2(key_->context.get(), get_cipher(), key_material.data(), nullptr,
                                                      1, nullptr) == 1,
                  "OpenSSL does not provide AES-128-GCM");
}

AesGcm::AesGcm(AesGcm&&) noexcept = default;
AesGcm& AesGcm::operator=(AesGcm&&) noexcept = default;
AesGcm::~AesGcm() = default;

void AesGcm::seal(const Nonce& nonce, ByteView associated_data, ByteView plaintext, MutableByteView sealed) {
  key_->transform(true, mask_nonce(nonce), associated_data, plaintext, sealed);
  int size = 0;
  check_invariant(EVP_CipherFinal_ex(key_->context.get(), sealed.data(), &size) == 1 &&
                      EVP_CIPHER_CTX_get_params(key_->context.get(), make_tag_parameters(sealed).data()) == 1,
                  "AES-GCM produced no tag for plaintext_size={}", plaintext.size());
}

std::optional<ByteView> AesGcm::open(const Nonce& nonce, ByteView associated_data, MutableByteView sealed) {
  if (sealed.size() < tag_size) {
    return std::nullopt;
  }
  const MutableByteView text = sealed.first(sealed.size() - tag_size);
  key_->transform(false, mask_nonce(nonce), associated_data, text, text);
  int size = 0;
  const bool is_authentic = EVP_CIPHER_CTX_set_params(key_->context.get(), make_tag_parameters(sealed).data()) == 1 &&
                            EVP_CipherFinal_ex(key_->context.get(), text.data(), &size) == 1;
  return is_authentic ? std::optional<ByteView>(text) : std::nullopt;
}

}  // namespace twinrender
