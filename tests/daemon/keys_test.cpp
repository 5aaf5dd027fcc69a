#include "daemon/keys.h"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>
#include <utime.h>

#include <fstream>
#include <thread>

#include "support/credentials.h"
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
  EXPECT_EQ(private_file_count, 6);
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
  const SessionCredentials old_credentials = issue_credentials(old_key, 1, 100);
  const std::uint32_t new_id = add_token_key(path);
  const std::vector<TokenKey> keys_before_activation = load_token_keys(path);
  EXPECT_EQ(keys_before_activation.front().id, old_key.id);

  activate_token_key(path, new_id, 50);
  const SessionCredentials credentials = issue_credentials(load_token_keys(path).front(), 2, 100);
  EXPECT_EQ(credentials.token.key_id, new_id);
  EXPECT_TRUE(is_accepted(keys_before_activation, credentials));
  EXPECT_TRUE(is_accepted(load_token_keys(path), old_credentials));

  EXPECT_THROW(retire_token_key(path, new_id), InputError);
  retire_token_key(path, old_key.id);
  EXPECT_FALSE(is_accepted(load_token_keys(path), old_credentials));
  EXPECT_THROW(activate_token_key(path, old_key.id, 60), InputError);
}

TEST_F(KeysTest, the_end_of_issuing_survives_later_changes) {
  const std::uint32_t old_id = load_token_keys(path).front().id;
  activate_token_key(path, add_token_key(path), 50);
  EXPECT_EQ(load_issuing_end_unix_s(path, add_token_key(path)), 0);
  EXPECT_EQ(load_issuing_end_unix_s(path, old_id), 50);
}

TEST_F(KeysTest, the_end_of_issuing_defaults_to_the_modification_time) {
  const fs::path file_path = path / "token_keys.toml";
  std::ofstream(file_path, std::ios::app) << "[[key]]\nid = 7\nsecret = '" << std::string(64, 'a') << "'\n";
  const utimbuf times{.modtime = 1234};
  ASSERT_EQ(utime(file_path.c_str(), &times), 0);
  add_token_key(path);
  EXPECT_EQ(load_issuing_end_unix_s(path, 7), 1234);
}

TEST_F(KeysTest, rotation_keeps_the_owner_group_mode_and_symbolic_link) {
  const fs::path target_path = directory.get_path() / "shared_keys.toml";
  fs::rename(path / "token_keys.toml", target_path);
  fs::create_symlink(target_path, path / "token_keys.toml");
  // Only root can give a file to another user.
  const uid_t owner_id = geteuid() == 0 ? 1234 : geteuid();
  const gid_t group_id = geteuid() == 0 ? 5678 : getegid();
  ASSERT_EQ(chown(target_path.c_str(), owner_id, group_id), 0);
  ASSERT_EQ(chmod(target_path.c_str(), 0640), 0);

  const std::uint32_t old_id = load_token_keys(path).front().id;
  activate_token_key(path, add_token_key(path), 50);
  retire_token_key(path, old_id);

  EXPECT_TRUE(fs::is_symlink(path / "token_keys.toml"));
  struct stat metadata{};
  ASSERT_EQ(stat((path / "token_keys.toml").c_str(), &metadata), 0);
  EXPECT_EQ(metadata.st_uid, owner_id);
  EXPECT_EQ(metadata.st_gid, group_id);
  EXPECT_EQ(metadata.st_mode & ALLPERMS, 0640);
}

TEST_F(KeysTest, concurrent_additions_lose_no_key) {
  std::vector<std::jthread> threads(8);
  std::ranges::generate(threads, [this] { return std::jthread([this] { add_token_key(path); }); });
  threads.clear();
  EXPECT_EQ(load_token_keys(path).size(), 9);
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
