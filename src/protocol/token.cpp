#include "protocol/token.h"

#include <algorithm>

#include "protocol/key_derivation.h"
#include "twinrender/game.h"

namespace twinrender {

SessionCredentials issue_credentials(const TokenKey& key, SessionId session_id, std::int64_t expiry_unix_s) {
  const SessionToken token{key.id, session_id, expiry_unix_s};
  return {token, derive_key(key.secret, "twinrender session", token)};
}

std::optional<SecretKey> derive_session_key(std::span<const TokenKey> keys, const SessionToken& token) {
  const auto key = std::ranges::find(keys, token.key_id, &TokenKey::id);
  const bool is_session_id_valid = token.session_id != 0 && (token.session_id.get_value() & game_entity_bit) == 0;
  if (key == keys.end() || !is_session_id_valid) {
    return std::nullopt;
  }
  return issue_credentials(*key, token.session_id, token.expiry_unix_s).session_key;
}

}  // namespace twinrender
