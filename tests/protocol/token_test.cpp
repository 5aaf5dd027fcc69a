#include "protocol/token.h"

#include <gtest/gtest.h>

#include "hex.h"

namespace twinrender {
namespace {

constexpr std::array keys{TokenKey{6, {9}}, TokenKey{7, {1, 2, 3}}};
constexpr std::int64_t expiry_unix_s = 1000;

// Computed from docs/security.md with Python's cryptography package.
TEST(Token, session_key_matches_vector) {
  EXPECT_EQ(format_hex(issue_credentials(keys[1], 0x1122, expiry_unix_s).session_key),
            "ce5c020298fafe41ddf0b0e0d3d4f4c131532855c5f17a12f9d5331cacc7c6cc");
}

TEST(Token, every_key_of_a_rotation_is_accepted) {
  for (const TokenKey& key : keys) {
    const SessionCredentials credentials = issue_credentials(key, 1, expiry_unix_s);
    EXPECT_EQ(derive_session_key(keys, credentials.token), credentials.session_key);
  }
}

TEST(Token, unknown_key_and_invalid_session_id_are_rejected) {
  EXPECT_EQ(derive_session_key(keys, {8, 1, expiry_unix_s}), std::nullopt);
  EXPECT_EQ(derive_session_key(keys, {7, 0, expiry_unix_s}), std::nullopt);
  EXPECT_EQ(derive_session_key(keys, {7, api::SessionId{1} << 63U, expiry_unix_s}), std::nullopt);
}

TEST(Token, changed_field_derives_another_key) {
  const SessionCredentials credentials = issue_credentials(keys[1], 1, expiry_unix_s);
  for (const SessionToken& forged :
       {SessionToken{6, 1, expiry_unix_s}, SessionToken{7, 2, expiry_unix_s}, SessionToken{7, 1, expiry_unix_s + 1}}) {
    EXPECT_NE(derive_session_key(keys, forged).value(), credentials.session_key);
  }
}

}  // namespace
}  // namespace twinrender
