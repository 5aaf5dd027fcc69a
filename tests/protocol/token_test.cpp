#include "protocol/token.h"

#include <gtest/gtest.h>

#include "hex.h"
#include "protocol/wire.h"
#include "support/credentials.h"

namespace twinrender {
namespace {

constexpr std::array keys{TokenKey{6, {9}}, TokenKey{7, {1, 2, 3}}};
constexpr std::int64_t expiry_unix_s = 1000;

// Computed from docs/security.md with Python's cryptography package.
TEST(Token, credentials_match_vector) {
  EXPECT_EQ(format_hex(encode_message(issue_credentials(keys[1], 0x1122, expiry_unix_s))),
            "070000002211000000000000e803000000000000"
            "ce5c020298fafe41ddf0b0e0d3d4f4c131532855c5f17a12f9d5331cacc7c6cc"
            "946e57af18c0ef0b73bf32ef9645962d15b23d2dfaa4eec1b244f2b017e612b3"
            "38aeb40088c2661409c7ef5b98ec9fbcf5adcc3e4ff45d3f2550a6a99f9f583a");
}

// Computed from docs/security.md and docs/backend.md with Python's hmac module.
TEST(Token, ticket_and_account_match_vector) {
  EXPECT_EQ(format_credentials(issue_credentials(keys[1], 0x1122, expiry_unix_s, 9)).substr(168),
            "38aeb40088c2661409c7ef5b98ec9f3cf5adcc3e4ff45d3f89f1982a7b959a4b"
            "0900000000000000fc2a5757ebd1eb5d");
}

TEST(Token, every_key_of_a_rotation_is_accepted) {
  for (const TokenKey& key : keys) {
    EXPECT_TRUE(is_accepted(keys, issue_credentials(key, 1, expiry_unix_s)));
  }
}

TEST(Token, unknown_key_and_invalid_session_id_are_rejected) {
  EXPECT_FALSE(is_accepted(keys, issue_credentials({8, keys[1].secret}, 1, expiry_unix_s)));
  EXPECT_FALSE(is_accepted(keys, issue_credentials(keys[1], 0, expiry_unix_s)));
  EXPECT_FALSE(is_accepted(keys, issue_credentials(keys[1], api::SessionId{1} << 63U, expiry_unix_s)));
}

TEST(Token, player_cannot_confirm_a_guess_by_changing_anothers_ticket_into_its_own) {
  SessionCredentials credentials = issue_credentials(keys[1], 1, expiry_unix_s);
  credentials.ticket = issue_credentials(keys[1], 2, expiry_unix_s).ticket;
  credentials.ticket.ciphertext[0] ^= 1U ^ 2U;
  EXPECT_FALSE(is_accepted(keys, credentials));
}

TEST(Token, changed_field_derives_another_key) {
  const SessionCredentials credentials = issue_credentials(keys[1], 1, expiry_unix_s);
  for (const SessionToken& forged :
       {SessionToken{6, 1, expiry_unix_s}, SessionToken{7, 2, expiry_unix_s}, SessionToken{7, 1, expiry_unix_s + 1}}) {
    EXPECT_NE(derive_session_key(keys[1], forged), credentials.session_key);
  }
}

}  // namespace
}  // namespace twinrender
