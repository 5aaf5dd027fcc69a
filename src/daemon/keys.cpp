#include "daemon/keys.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>

#include "config/input_file.h"
#include "config/toml_reader.h"
#include "protocol/errors.h"
#include "protocol/key_derivation.h"
#include "runtime/descriptor.h"
#include "runtime/system_random.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view token_keys_name = "token_keys.toml";
constexpr std::string_view admin_secret_name = "admin_secret";
constexpr std::string_view backend_secret_name = "backend_secret";
constexpr std::string_view authority_name = "authority";
constexpr std::size_t secret_size_min = 32;
constexpr std::size_t fingerprint_digit_count = 16;
constexpr std::size_t pem_file_size_max = 64U << 10U;
constexpr std::string_view issuing_end_name = "issuing_end_unix_s";
constexpr std::string_view retirement_name = "retirement_unix_s";
constexpr std::string_view token_expiry_max_name = "token_expiry_max_unix_s";

struct StoredTokenKey : TokenKey {
  std::int64_t issuing_end_unix_s = 0;  ///< 0 if the key has never issued tokens. Unused for the first key.
  std::optional<std::int64_t> retirement_unix_s;
};

/// Fails if path exists. Only a certificate is readable by other users.
Descriptor create_file(const fs::path& path) {
  return {path, O_WRONLY | O_CREAT | O_EXCL, path.extension() == ".pem" ? 0644U : 0600U};
}

/// Replaces the file, or the target of a symbolic link, atomically. Keeps its owner, group and mode, or fails.
void replace_file(const fs::path& path, std::string_view contents) {
  const fs::path target_path = fs::canonical(path);
  const fs::path temporary_path = fmt::format("{}.{}", target_path.string(), getpid());
  const Descriptor file = create_file(temporary_path);
  const absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  file.set_owner_and_mode(Descriptor(target_path, O_RDONLY).get_metadata());
  file.write_contents(contents);
  fs::rename(temporary_path, target_path);
  Descriptor(target_path.parent_path(), O_RDONLY).sync_to_disk();
}

std::string format_secret(const SecretKey& secret) {
  return fmt::format("{:02x}", fmt::join(secret, ""));
}

/// The id is random, so that an edge that reports it has this very key.
TokenKey generate_token_key() {
  SystemRandom random;
  return {random.draw<std::uint32_t>(), random.draw<SecretKey>()};
}

std::string format_token_keys(const std::vector<StoredTokenKey>& keys) {
  std::string text = "# The first key issues tokens. Edges accept all keys.\n";
  for (const StoredTokenKey& key : keys) {
    text += fmt::format("\n[[key]]\nid = {}\nsecret = \"{}\"\n", key.id, format_secret(key.secret));
    if (&key != &keys.front()) {
      text += fmt::format("{} = {}\n", issuing_end_name, key.issuing_end_unix_s);
    }
    if (key.retirement_unix_s) {
      text += fmt::format("{} = {}\n", retirement_name, *key.retirement_unix_s);
    }
    if (key.token_expiry_max_unix_s) {
      text += fmt::format("{} = {}\n", token_expiry_max_name, *key.token_expiry_max_unix_s);
    }
  }
  return text;
}

TokenKey read_token_key(TomlReader& reader) {
  TokenKey key{static_cast<std::uint32_t>(reader.get_integer("id", 0, UINT32_MAX))};
  const std::string secret = reader.get_string("secret");
  if (secret.size() != 2 * key.secret.size() || !std::ranges::all_of(secret, absl::ascii_isxdigit)) {
    reader.throw_error("secret", fmt::format("secret must have {} hexadecimal digits", 2 * key.secret.size()));
  }
  std::ranges::copy(absl::HexStringToBytes(secret), key.secret.begin());
  key.token_expiry_max_unix_s = reader.find_integer(token_expiry_max_name, 0, INT64_MAX);
  return key;
}

std::vector<StoredTokenKey> load_stored_keys(const fs::path& keys_directory) {
  const fs::path path = keys_directory / token_keys_name;
  std::vector<StoredTokenKey> keys;
  TomlReader::read_file(path, [&](TomlReader& root) {
    // A key that is not the first stopped issuing no later than the file's last change.
    const std::int64_t modification_unix_s = Descriptor(path, O_RDONLY).get_metadata().st_mtime;
    root.read_tables("key", [&](TomlReader& table) {
      keys.push_back({read_token_key(table),
                      table.find_integer(issuing_end_name, 0, UINT32_MAX).value_or(modification_unix_s),
                      table.find_integer(retirement_name, 0, UINT32_MAX)});
      if (std::ranges::count(keys, keys.back().id, &TokenKey::id) > 1) {
        table.throw_error("id", fmt::format("an earlier [[key]] table also has id={}", keys.back().id));
      }
    });
    if (keys.empty()) {
      root.throw_error("key", "there must be at least one [[key]] table");
    }
    if (keys.front().token_expiry_max_unix_s) {
      root.throw_error("key", fmt::format("the first key issues tokens, so it cannot have {}", token_expiry_max_name));
    }
  });
  return keys;
}

/// Concurrent calls run in sequence. An edge that reloads meanwhile reads the old or the new keys.
void update_token_keys(const fs::path& keys_directory,
                       const std::function<void(std::vector<StoredTokenKey>&)>& change_keys) {
  const Descriptor directory(keys_directory, O_RDONLY);
  directory.acquire_lock();
  std::vector<StoredTokenKey> keys = load_stored_keys(keys_directory);
  change_keys(keys);
  replace_file(keys_directory / token_keys_name, format_token_keys(keys));
}

std::vector<StoredTokenKey>::iterator get_token_key(std::vector<StoredTokenKey>& keys, std::uint32_t key_id) {
  const auto key = std::ranges::find(keys, key_id, &TokenKey::id);
  if (key == keys.end()) {
    throw InputError(fmt::format("{} has no key with id={}", token_keys_name, key_id));
  }
  return key;
}

std::vector<StoredTokenKey>::iterator get_unretired_token_key(std::vector<StoredTokenKey>& keys, std::uint32_t key_id) {
  const auto key = get_token_key(keys, key_id);
  if (key->token_expiry_max_unix_s) {
    throw InputError(fmt::format("the key with id={} is retired; `keys rotate` adds a new one", key_id));
  }
  return key;
}

std::vector<StoredTokenKey>::iterator get_inactive_token_key(std::vector<StoredTokenKey>& keys, std::uint32_t key_id) {
  const auto key = get_token_key(keys, key_id);
  if (key == keys.begin()) {
    throw InputError(fmt::format("the key with id={} issues tokens; activate another key first", key_id));
  }
  return key;
}

std::string load_secret(const fs::path& path, std::string_view command) {
  std::ifstream file(path);
  if (!file) {
    throw InputError(
        fmt::format("{}: {}; `{}` creates it", path.string(), std::generic_category().message(errno), command));
  }
  std::string secret;
  file >> secret;
  if (secret.size() < secret_size_min) {
    throw InputError(fmt::format("{}: the secret must have at least {} characters", path.string(), secret_size_min));
  }
  return secret;
}

}  // namespace

void generate_keys(const fs::path& keys_directory) {
  std::map<fs::path, std::string> files{
      {keys_directory / token_keys_name, format_token_keys({{generate_token_key()}})},
      {keys_directory / admin_secret_name, format_secret(SystemRandom().draw<SecretKey>()) + '\n'},
      {keys_directory / backend_secret_name, format_secret(SystemRandom().draw<SecretKey>()) + '\n'}};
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
  const bool is_new_directory = fs::create_directories(keys_directory);
  std::vector<fs::path> created_paths;
  absl::Cleanup remove_created_files = [&] {
    for (const fs::path& path : created_paths) {
      unlink(path.c_str());
    }
    if (is_new_directory) {
      rmdir(keys_directory.c_str());
    }
  };
  for (const auto& [path, contents] : files) {
    const Descriptor file = create_file(path);
    created_paths.push_back(path);
    file.write_contents(contents);
  }
  Descriptor(keys_directory, O_RDONLY).sync_to_disk();
  std::move(remove_created_files).Cancel();
}

void renew_certificate_files(const fs::path& keys_directory, const fs::path& authority_key_path,
                             int validity_day_count) {
  const auto get_path = [&](std::string_view role) { return get_tls_files(keys_directory, role).certificate; };
  const auto read_pem = [](const fs::path& path) { return read_input_file(path, pem_file_size_max); };
  const ClusterCertificates renewed =
      renew_certificates({{read_pem(get_path(authority_name)), read_pem(authority_key_path)},
                          {read_pem(get_path(logic_role))},
                          {read_pem(get_path(edge_role))}},
                         validity_day_count);
  replace_file(get_path(authority_name), renewed.authority.certificate_pem);
  replace_file(get_path(logic_role), renewed.logic.certificate_pem);
  replace_file(get_path(edge_role), renewed.edge.certificate_pem);
}

bool has_token_keys(const fs::path& keys_directory) {
  return fs::exists(keys_directory / token_keys_name);
}

std::vector<TokenKey> load_token_keys(const fs::path& keys_directory) {
  const std::vector<StoredTokenKey> keys = load_stored_keys(keys_directory);
  return {keys.begin(), keys.end()};
}

std::string compute_fingerprint(const TokenKey& key) {
  return format_secret(derive_key(key.secret, "twinrender fingerprint")).substr(0, fingerprint_digit_count);
}

fs::path get_admin_secret_path(const fs::path& keys_directory) {
  return keys_directory / admin_secret_name;
}

std::string load_admin_secret(const fs::path& keys_directory) {
  return load_secret(get_admin_secret_path(keys_directory), "twinrender keys generate");
}

std::string load_backend_secret(const fs::path& keys_directory) {
  return load_secret(keys_directory / backend_secret_name, "(umask 077; openssl rand -hex 32 > backend_secret)");
}

TlsFiles get_tls_files(const fs::path& keys_directory, std::string_view role) {
  return {keys_directory / fmt::format("{}.pem", authority_name), keys_directory / fmt::format("{}.pem", role),
          keys_directory / fmt::format("{}.key", role)};
}

std::uint32_t add_token_key(const fs::path& keys_directory) {
  const TokenKey key = generate_token_key();
  update_token_keys(keys_directory, [&](std::vector<StoredTokenKey>& keys) { keys.push_back({key}); });
  return key.id;
}

void check_key_can_issue(const fs::path& keys_directory, std::uint32_t key_id) {
  std::vector<StoredTokenKey> keys = load_stored_keys(keys_directory);
  get_unretired_token_key(keys, key_id);
}

void activate_token_key(const fs::path& keys_directory, std::uint32_t key_id, std::int64_t now_unix_s) {
  update_token_keys(keys_directory, [&](std::vector<StoredTokenKey>& keys) {
    keys.front().issuing_end_unix_s = now_unix_s;
    std::iter_swap(keys.begin(), get_unretired_token_key(keys, key_id));
  });
}

std::int64_t load_issuing_end_unix_s(const fs::path& keys_directory, std::uint32_t key_id) {
  std::vector<StoredTokenKey> keys = load_stored_keys(keys_directory);
  return get_inactive_token_key(keys, key_id)->issuing_end_unix_s;
}

void limit_token_key(const fs::path& keys_directory, std::uint32_t key_id, std::int64_t now_unix_s,
                     int token_lifetime_s) {
  update_token_keys(keys_directory, [&](std::vector<StoredTokenKey>& keys) {
    StoredTokenKey& key = *get_inactive_token_key(keys, key_id);
    if (!key.token_expiry_max_unix_s) {
      key.retirement_unix_s = now_unix_s;
      key.token_expiry_max_unix_s = now_unix_s + token_lifetime_s;
    }
  });
}

bool try_extend_token_key(const fs::path& keys_directory, std::uint32_t key_id, std::int64_t now_unix_s,
                          int token_lifetime_s) {
  bool is_extended = false;
  update_token_keys(keys_directory, [&](std::vector<StoredTokenKey>& keys) {
    StoredTokenKey& key = *get_inactive_token_key(keys, key_id);
    const std::int64_t limit_unix_s = key.retirement_unix_s ? *key.retirement_unix_s + token_lifetime_s : 0;
    is_extended = key.token_expiry_max_unix_s && limit_unix_s > std::max(now_unix_s, *key.token_expiry_max_unix_s);
    if (is_extended) {
      key.token_expiry_max_unix_s = limit_unix_s;
    }
  });
  return is_extended;
}

void retire_token_key(const fs::path& keys_directory, std::uint32_t key_id) {
  update_token_keys(keys_directory,
                    [&](std::vector<StoredTokenKey>& keys) { keys.erase(get_inactive_token_key(keys, key_id)); });
}

}  // namespace twinrender
