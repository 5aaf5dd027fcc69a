#include "daemon/keys.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

class KeysTest : public testing::Test {
 protected:
  KeysTest() { generate_keys(path); }

  TemporaryDirectory directory;
  fs::path path = directory.get_path() / "keys";
};

TEST_F(KeysTest, only_the_owner_can_read_secrets) {
  std::size_t private_file_count = 0;
  for (const fs::directory_entry& file : fs::directory_iterator(path)) {
    if (file.path().extension() != ".pem") {
      EXPECT_EQ(file.status().permissions(), fs::perms::owner_read | fs::perms::owner_write) << file;
      ++private_file_count;
    }
  }
  EXPECT_EQ(private_file_count, 5);
}

TEST_F(KeysTest, each_cluster_has_its_own_secrets) {
  generate_keys(directory.get_path());
  EXPECT_NE(load_admin_secret(path), load_admin_secret(directory.get_path()));
  EXPECT_NE(load_token_keys(path).front().secret, load_token_keys(directory.get_path()).front().secret);
}

TEST_F(KeysTest, generation_changes_nothing_if_a_file_exists) {
  const SecretKey secret = load_token_keys(path).front().secret;
  fs::remove(path / "admin_secret");
  EXPECT_THROW(generate_keys(path), InputError);
  EXPECT_FALSE(fs::exists(path / "admin_secret"));
  EXPECT_EQ(load_token_keys(path).front().secret, secret);
}

TEST_F(KeysTest, rotation_accepts_a_key_before_it_issues_and_until_it_is_retired) {
  const TokenKey old_key = load_token_keys(path).front();
  const SessionToken old_token = issue_credentials(old_key, 1, 100).token;
  const std::uint32_t new_id = add_token_key(path);
  const std::vector<TokenKey> keys_before_activation = load_token_keys(path);
  EXPECT_EQ(keys_before_activation.front().id, old_key.id);

  activate_token_key(path, new_id);
  const SessionCredentials credentials = issue_credentials(load_token_keys(path).front(), 2, 100);
  EXPECT_EQ(credentials.token.key_id, new_id);
  EXPECT_EQ(derive_session_key(keys_before_activation, credentials.token, 0), credentials.session_key);
  EXPECT_TRUE(derive_session_key(load_token_keys(path), old_token, 0));

  EXPECT_THROW(retire_token_key(path, new_id), InputError);
  retire_token_key(path, old_key.id);
  EXPECT_FALSE(derive_session_key(load_token_keys(path), old_token, 0));
  EXPECT_THROW(activate_token_key(path, old_key.id), InputError);
}

TEST_F(KeysTest, malformed_or_missing_files_are_input_errors) {
  std::ofstream(path / "admin_secret") << "\n";
  EXPECT_THROW(std::ignore = load_admin_secret(path), InputError);
  EXPECT_THROW(std::ignore = load_admin_secret(path / "absent"), InputError);
  std::ofstream(path / "token_keys.toml") << "[[key]]\nid = 1\nsecret = 'abc'\n";
  EXPECT_THAT([&] { return load_token_keys(path); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("token_keys.toml:3: secret must have 64")));
}

}  // namespace
}  // namespace twinrender
