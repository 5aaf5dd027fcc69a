#include "protocol/aes_gcm.h"

#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include <atomic>
#include <cstdlib>
#include <thread>

namespace twinrender {
namespace {

/// Returns true if a new key seals and opens test case 2 of the GCM specification.
bool check_test_vector() {
  const Bytes plaintext(16);
  const Bytes expected{0x03, 0x88, 0xda, 0xce, 0x60, 0xb6, 0xa3, 0x92, 0xf3, 0x28, 0xc2, 0xb9, 0x71, 0xb2, 0xfe, 0x78,
                       0xab, 0x6e, 0x47, 0xd4, 0x2c, 0xec, 0x13, 0xbd, 0xf5, 0x3a, 0x67, 0xb2, 0x12, 0x57, 0xbd, 0xdf};
  AesGcm cipher(SecretKey{});
  Bytes sealed(expected.size());
  cipher.seal({}, {}, plaintext, sealed);
  Bytes forged = sealed;
  forged.back() ^= 1U;
  return sealed == expected && !cipher.open({}, {}, forged) &&
         std::ranges::equal(cipher.open({}, {}, sealed).value_or(ByteView{}), plaintext);
}

TEST(AesGcm, works_during_and_after_the_exit_handler_of_openssl) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto run_application = [] {
    OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr);
    std::atomic<int> check_count = 0;
    const std::jthread network_thread([&] {
      for (; check_test_vector(); ++check_count) {
      }
      std::_Exit(1);
    });
    const auto wait_for_checks = [&] {
      for (const int end_count = check_count + 100; check_count < end_count;) {
        std::this_thread::yield();
      }
    };
    wait_for_checks();
    OPENSSL_cleanup();
    wait_for_checks();
    std::_Exit(0);
  };
  EXPECT_EXIT(run_application(), testing::ExitedWithCode(0), "");
}

TEST(AesGcm, can_first_be_used_after_the_exit_handler_of_openssl) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto run_application = [] {
    OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr);
    OPENSSL_cleanup();
    std::_Exit(check_test_vector() ? 0 : 1);
  };
  EXPECT_EXIT(run_application(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace twinrender
