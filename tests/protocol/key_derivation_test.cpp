#include "protocol/key_derivation.h"

#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include <cstdlib>
#include <thread>

#include "protocol/sha256.h"

namespace twinrender {
namespace {

TEST(KeyDerivation, mask_is_the_sha256_of_its_secret_and_sample) {
  SecretKey secret{};
  for (int round = 0; round < 100; ++round) {
    const SecretKey sample = compute_sha256({secret});
    const SecretKey mask = compute_mask(secret, std::span(sample).first<16>());
    ASSERT_EQ(mask, compute_sha256({secret, std::span(sample).first<16>()}));
    secret = mask;
  }
}

TEST(KeyDerivation, works_after_the_exit_handler_of_openssl) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto run_application = [] {
    OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr);
    SecretKey expected_key{};
    std::jthread([&] { expected_key = derive_key({1}, "label"); }).join();
    OPENSSL_cleanup();
    std::_Exit(derive_key({1}, "label") == expected_key ? 0 : 1);
  };
  EXPECT_EXIT(run_application(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace twinrender
