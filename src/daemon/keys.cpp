#include "daemon/keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>

#include "config/toml_reader.h"
#include "protocol/errors.h"
#include "runtime/system_random.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view token_keys_name = "token_keys.toml";
constexpr std::string_view admin_secret_name = "admin_secret";
constexpr std::string_view authority_name = "authority";
constexpr std::size_t admin_secret_size_min = 32;

/// Fails if path exists. Only a certificate is readable by other users.
void create_file(const fs::path& path, std::string_view contents) {
  const mode_t mode = path.extension() == ".pem" ? 0644 : 0600;
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  if (descriptor < 0 || write(descriptor, contents.data(), contents.size()) != std::ssize(contents) ||
      fsync(descriptor) != 0 || close(descriptor) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + path.string());
  }
}

/// Makes the directory's new names durable, which an fsync of the files does not.
void sync_directory(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0 || fsync(descriptor) != 0 || close(descriptor) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot sync " + path.string());
  }
}

std::string format_secret(const SecretKey& secret) {
  return fmt::format("{:02x}", fmt::join(secret, ""));
}

/// The id is random, so that an edge that reports it has this very key.
TokenKey generate_token_key() {
  SystemRandom random;
  return {random.draw<std::uint32_t>(), random.draw<SecretKey>()};
}

std::string format_token_keys(const std::vector<TokenKey>& keys) {
  std::string text = "# The first key issues tokens. Edges accept all keys.\n";
  for (const TokenKey& key : keys) {
    text += fmt::format("\n[[key]]\nid = {}\nsecret = \"{}\"\n", key.id, format_secret(key.secret));
  }
  return text;
}

/// An edge that reloads meanwhile reads the old or the new keys.
void replace_token_keys(const fs::path& keys_directory, const std::vector<TokenKey>& keys) {
  const fs::path temporary_path = keys_directory / fmt::format("{}.{}", token_keys_name, getpid());
  create_file(temporary_path, format_token_keys(keys));
  fs::rename(temporary_path, keys_directory / token_keys_name);
  sync_directory(keys_directory);
}

TokenKey read_token_key(TomlReader& reader) {
  TokenKey key{static_cast<std::uint32_t>(reader.get_integer("id", 0, UINT32_MAX))};
  const std::string secret = reader.get_string("secret");
  if (secret.size() != 2 * key.secret.size() || !std::ranges::all_of(secret, absl::ascii_isxdigit)) {
    reader.throw_error("secret", fmt::format("secret must have {} hexadecimal digits", 2 * key.secret.size()));
  }
  std::ranges::copy(absl::HexStringToBytes(secret), key.secret.begin());
  return key;
}

std::vector<TokenKey>::iterator get_token_key(std::vector<TokenKey>& keys, std::uint32_t key_id) {
  const auto key = std::ranges::find(keys, key_id, &TokenKey::id);
  if (key == keys.end()) {
    throw InputError(fmt::format("{} has no key with id={}", token_keys_name, key_id));
  }
  return key;
}

}  // namespace

void generate_keys(const fs::path& keys_directory) {
  std::map<fs::path, std::string> files{
      {keys_directory / token_keys_name, format_token_keys({generate_token_key()})},
      {keys_directory / admin_secret_name, format_secret(SystemRandom().draw<SecretKey>()) + '\n'}};
  const ClusterCertificates certificates = generate_certificates();
  for (const auto& [role, identity] : {std::pair{authority_name, certificates.authority},
                                       {logic_role, certificates.logic},
                                       {edge_role, certificates.edge}}) {
    const TlsFiles paths = get_tls_files(keys_directory, role);
    files[paths.certificate] = identity.certificate_pem;
    files[paths.private_key] = identity.private_key_pem;
  }
  for (const auto& [path, contents] : files) {
    if (fs::exists(path)) {
      throw InputError(fmt::format("{} exists already, and keys are never overwritten", path.string()));
    }
  }
  fs::create_directories(keys_directory);
  for (const auto& [path, contents] : files) {
    create_file(path, contents);
  }
  sync_directory(keys_directory);
}

std::vector<TokenKey> load_token_keys(const fs::path& keys_directory) {
  std::vector<TokenKey> keys;
  TomlReader::read_file(keys_directory / token_keys_name, [&](TomlReader& root) {
    root.read_tables("key", [&](TomlReader& table) { keys.push_back(read_token_key(table)); });
    if (keys.empty()) {
      root.throw_error("key", "there must be at least one [[key]] table");
    }
  });
  return keys;
}

std::string load_admin_secret(const fs::path& keys_directory) {
  const fs::path path = keys_directory / admin_secret_name;
  std::ifstream file(path);
  if (!file) {
    throw InputError(fmt::format("{}: {}; `twinrender keys generate` creates it", path.string(),
                                 std::generic_category().message(errno)));
  }
  std::string secret;
  file >> secret;
  if (secret.size() < admin_secret_size_min) {
    throw InputError(
        fmt::format("{}: the secret must have at least {} characters", path.string(), admin_secret_size_min));
  }
  return secret;
}

TlsFiles get_tls_files(const fs::path& keys_directory, std::string_view role) {
  return {keys_directory / fmt::format("{}.pem", authority_name), keys_directory / fmt::format("{}.pem", role),
          keys_directory / fmt::format("{}.key", role)};
}

std::uint32_t add_token_key(const fs::path& keys_directory) {
  std::vector<TokenKey> keys = load_token_keys(keys_directory);
  keys.push_back(generate_token_key());
  replace_token_keys(keys_directory, keys);
  return keys.back().id;
}

void activate_token_key(const fs::path& keys_directory, std::uint32_t key_id) {
  std::vector<TokenKey> keys = load_token_keys(keys_directory);
  std::iter_swap(keys.begin(), get_token_key(keys, key_id));
  replace_token_keys(keys_directory, keys);
}

void retire_token_key(const fs::path& keys_directory, std::uint32_t key_id) {
  std::vector<TokenKey> keys = load_token_keys(keys_directory);
  const auto key = get_token_key(keys, key_id);
  if (key == keys.begin()) {
    throw InputError(fmt::format("the key with id={} issues tokens; activate another key first", key_id));
  }
  keys.erase(key);
  replace_token_keys(keys_directory, keys);
}

}  // namespace twinrender
