#include <gtest/gtest.h>

#include "protocol/aes_gcm.h"
#include "protocol/sha256.h"

namespace twinrender {
namespace {

std::string format_bytes(ByteView bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

TEST(AesGcm, matches_test_case_2_of_the_specification_and_rejects_every_changed_byte) {
  const Bytes plaintext(16);
  AesGcm cipher(SecretKey{});
  Bytes sealed(plaintext.size() + AesGcm::tag_size);
  cipher.seal({}, {}, plaintext, sealed);
  EXPECT_EQ(format_bytes(sealed), "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf");
  for (std::size_t index = 0; index < sealed.size(); ++index) {
    Bytes forged = sealed;
    forged[index] ^= 1U;
    EXPECT_FALSE(cipher.open({}, {}, forged)) << "index=" << index;
  }
  Bytes copy = sealed;
  EXPECT_FALSE(cipher.open({}, plaintext, copy));
  EXPECT_FALSE(cipher.open({}, {}, MutableByteView(copy).first(AesGcm::tag_size - 1)));
  EXPECT_EQ(format_bytes(cipher.open({}, {}, sealed).value()), format_bytes(plaintext));
}

TEST(Sha256, matches_the_first_example_of_the_standard) {
  EXPECT_EQ(format_bytes(compute_sha256({Bytes{'a'}, {}, Bytes{'b', 'c'}})),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

}  // namespace
}  // namespace twinrender
