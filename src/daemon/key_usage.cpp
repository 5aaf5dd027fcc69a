#include "daemon/key_usage.h"

#include <fmt/format.h>

#include <set>

#include "daemon/keys.h"

namespace twinrender {

std::vector<std::string> list_key_uses(std::uint32_t key_id, std::int64_t issuing_end_unix_s, int token_lifetime_s,
                                       const EdgeReplies& replies, std::int64_t now_unix_s) {
  std::vector<std::string> uses;
  if (const std::int64_t remaining_s = issuing_end_unix_s + token_lifetime_s - now_unix_s;
      issuing_end_unix_s != 0 && remaining_s > 0) {
    uses.push_back(fmt::format("it issued tokens until {} s ago, so with --token-lifetime {} they expire in up to {} s",
                               now_unix_s - issuing_end_unix_s, token_lifetime_s, remaining_s));
  }
  for (const auto& [status, error, failure] : replies) {
    if (!status) {
      uses.push_back("an edge did not report its tokens: " + error);
      continue;
    }
    for (const SessionToken& token : status->last_expiring_tokens) {
      if (token.key_id == key_id && token.expiry_unix_s > now_unix_s) {
        uses.push_back(fmt::format("site {} authenticated session {}, whose token expires in {} s", status->site.id,
                                   token.session_id, token.expiry_unix_s - now_unix_s));
      } else if (token.key_id == key_id && status->statistics.instance_count > 0) {
        uses.push_back(
            fmt::format("site {} has streams of this key, which would end; `drain` moves those with a renewed token",
                        status->site.id));
      }
    }
  }
  return uses;
}

std::vector<std::string> list_expiry_limit_errors(const EdgeStatus& status, std::span<const TokenKey> keys) {
  std::vector<std::string> errors;
  for (const auto& [id, limit_unix_s] : status.retired_token_keys) {
    const auto key = std::ranges::find(keys, id, &TokenKey::id);
    const std::int64_t expected_unix_s =
        key != keys.end() ? key->token_expiry_max_unix_s.value_or(limit_unix_s) : limit_unix_s;
    if (limit_unix_s != expected_unix_s) {
      errors.push_back(
          fmt::format("{} has token_expiry_max_unix_s={} for key {}, expected {}: copy token_keys.toml to its machine",
                      status.site.id, limit_unix_s, id, expected_unix_s));
    }
  }
  return errors;
}

std::optional<std::string> find_fingerprint_error(const EdgeStatus& status, const TokenKey& key) {
  const auto entry = status.token_key_fingerprints.find(std::to_string(key.id));
  const std::string expected_fingerprint = compute_fingerprint(key);
  if (entry == status.token_key_fingerprints.end() || entry->second == expected_fingerprint) {
    return std::nullopt;
  }
  return fmt::format(
      "{:?} has another secret for key {}, with fingerprint={:?}, expected {:?}: copy token_keys.toml to its machine",
      status.site.id, key.id, entry->second, expected_fingerprint);
}

std::vector<std::string> list_token_key_errors(const EdgeStatus& status, std::span<const TokenKey> keys) {
  std::vector<std::string> errors = list_expiry_limit_errors(status, keys);
  std::set<std::uint32_t> ids;
  std::set<std::uint32_t> retired_ids;
  for (const TokenKey& key : keys) {
    (key.token_expiry_max_unix_s ? retired_ids : ids).insert(key.id);
    if (const std::optional<std::string> fingerprint_error = find_fingerprint_error(status, key)) {
      errors.push_back(*fingerprint_error);
    }
  }
  std::set<std::uint32_t> edge_retired_ids;
  for (const RetiredTokenKey& key : status.retired_token_keys) {
    edge_retired_ids.insert(key.id);
  }
  if (!std::ranges::is_permutation(status.token_key_ids, ids) || edge_retired_ids != retired_ids) {
    errors.push_back(fmt::format(
        "{:?} has token_key_ids=[{}] and retired_token_keys=[{}], expected [{}] and [{}]: copy token_keys.toml to "
        "its machine",
        status.site.id, fmt::join(status.token_key_ids, ", "), fmt::join(edge_retired_ids, ", "), fmt::join(ids, ", "),
        fmt::join(retired_ids, ", ")));
  }
  return errors;
}

}  // namespace twinrender
