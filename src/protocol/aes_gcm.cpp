#include "protocol/aes_gcm.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <algorithm>

#include "protocol/errors.h"

namespace twinrender {
namespace {

constexpr std::size_t key_size = 16;

std::array<OSSL_PARAM, 2> make_tag_parameters(MutableByteView sealed) {
  return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, sealed.last(AesGcm::tag_size).data(), AesGcm::tag_size),
           OSSL_PARAM_END}};
}

}  // namespace

void AesGcm::ContextDeleter::operator()(EVP_CIPHER_CTX* context) const {
  EVP_CIPHER_CTX_free(context);
}

AesGcm::AesGcm(const SecretKey& key_material) : context_(EVP_CIPHER_CTX_new()) {
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
  check_invariant(context_ && EVP_CipherInit_ex2(context_.get(), cipher, key_material.data(), nullptr, 1, nullptr) == 1,
                  "OpenSSL does not provide AES-128-GCM");
  std::copy_n(key_material.begin() + key_size, nonce_mask_.size(), nonce_mask_.begin());
}

void AesGcm::transform(bool is_encryption, Nonce nonce, ByteView associated_data, ByteView input,
                       MutableByteView output) {
  std::ranges::transform(nonce, nonce_mask_, nonce.begin(), std::bit_xor<>{});
  EVP_CIPHER_CTX* context = context_.get();
  int size = 0;
  check_invariant(EVP_CipherInit_ex2(context, nullptr, nullptr, nonce.data(), is_encryption, nullptr) == 1 &&
                      EVP_CipherUpdate(context, nullptr, &size, associated_data.data(), associated_data.size()) == 1 &&
                      EVP_CipherUpdate(context, output.data(), &size, input.data(), input.size()) == 1,
                  "AES-GCM failed for input_size={}", input.size());
}

void AesGcm::seal(const Nonce& nonce, ByteView associated_data, ByteView plaintext, MutableByteView sealed) {
  transform(true, nonce, associated_data, plaintext, sealed);
  int size = 0;
  check_invariant(EVP_CipherFinal_ex(context_.get(), sealed.data(), &size) == 1 &&
                      EVP_CIPHER_CTX_get_params(context_.get(), make_tag_parameters(sealed).data()) == 1,
                  "AES-GCM produced no tag for plaintext_size={}", plaintext.size());
}

std::optional<ByteView> AesGcm::open(const Nonce& nonce, ByteView associated_data, MutableByteView sealed) {
  if (sealed.size() < tag_size) {
    return std::nullopt;
  }
  const MutableByteView text = sealed.first(sealed.size() - tag_size);
  transform(false, nonce, associated_data, text, text);
  int size = 0;
  const bool is_authentic = EVP_CIPHER_CTX_set_params(context_.get(), make_tag_parameters(sealed).data()) == 1 &&
                            EVP_CipherFinal_ex(context_.get(), text.data(), &size) == 1;
  return is_authentic ? std::optional<ByteView>(text) : std::nullopt;
}

}  // namespace twinrender
