// The keys directory. Every function throws InputError, naming the file, if one is missing or malformed.
#pragma once

#include <filesystem>
#include <string>

#include "protocol/token.h"
#include "runtime/tls/certificates.h"

namespace twinrender {

/// Creates a certificate authority, the logic and edge certificates, a token key and the two secrets, all random.
/// Throws InputError, and changes nothing, if keys_directory already holds one of them.
void generate_keys(const std::filesystem::path& keys_directory);
/// Replaces the three certificates, each atomically and with its owner, group and mode. No private key changes.
void renew_certificate_files(const std::filesystem::path& keys_directory,
                             const std::filesystem::path& authority_key_path, int validity_day_count);

[[nodiscard]] bool has_token_keys(const std::filesystem::path& keys_directory);
/// Returns every token key that an edge accepts. The first is the one that issues tokens.
[[nodiscard]] std::vector<TokenKey> load_token_keys(const std::filesystem::path& keys_directory);
/// Returns 16 hexadecimal digits that identify key.secret, and reveal neither it nor a key derived from it.
[[nodiscard]] std::string compute_fingerprint(const TokenKey& key);
[[nodiscard]] std::filesystem::path get_admin_secret_path(const std::filesystem::path& keys_directory);
[[nodiscard]] std::string load_admin_secret(const std::filesystem::path& keys_directory);
[[nodiscard]] std::string load_backend_secret(const std::filesystem::path& keys_directory);
/// role is logic_role or edge_role.
[[nodiscard]] TlsFiles get_tls_files(const std::filesystem::path& keys_directory, std::string_view role);

// A rotation has three steps, so that no edge ever sees a valid token whose key it lacks. Each step replaces
// token_keys.toml atomically, and keeps its owner, group and mode.

/// Adds a key that edges accept once they reload, and that issues no token yet. Returns its id.
std::uint32_t add_token_key(const std::filesystem::path& keys_directory);
/// Throws InputError if key_id is unknown or retired.
void check_key_can_issue(const std::filesystem::path& keys_directory, std::uint32_t key_id);
/// Makes key_id the issuing key. Call it once every edge has loaded that key.
void activate_token_key(const std::filesystem::path& keys_directory, std::uint32_t key_id, std::int64_t now_unix_s);
/// Returns when a key other than the issuing one stopped issuing tokens, at the latest, or 0 if it never issued any.
[[nodiscard]] std::int64_t load_issuing_end_unix_s(const std::filesystem::path& keys_directory, std::uint32_t key_id);
/// Makes a key other than the issuing one reject tokens that expire after now_unix_s + token_lifetime_s. An existing
/// limit stays.
void limit_token_key(const std::filesystem::path& keys_directory, std::uint32_t key_id, std::int64_t now_unix_s,
                     int token_lifetime_s);
/// Raises a key's limit to token_lifetime_s after it was set. Returns false if the key has no limit or a later one, or
/// if that time has passed.
[[nodiscard]] bool try_extend_token_key(const std::filesystem::path& keys_directory, std::uint32_t key_id,
                                        std::int64_t now_unix_s, int token_lifetime_s);
/// Removes a key other than the issuing one. Call it once the key's tokens have expired.
void retire_token_key(const std::filesystem::path& keys_directory, std::uint32_t key_id);

}  // namespace twinrender
