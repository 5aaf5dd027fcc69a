#pragma once

#include <array>
#include <optional>

#include "protocol/identifiers.h"

namespace twinrender {

using SecretKey = std::array<std::uint8_t, 32>;

/// A secret that the token issuer shares with the edges. During a rotation the edges hold several.
struct TokenKey {
  std::uint32_t id = 0;
  SecretKey secret{};
};

/// Sent in clear. It needs no signature: a changed token derives another session key, which its sender does not have.
struct SessionToken {
  std::uint32_t key_id = 0;
  SessionId session_id = 0;
  std::int64_t expiry_unix_s = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.key_id, self.session_id, self.expiry_unix_s); }
};

/// What a game's backend gives to one client, over a confidential channel.
struct SessionCredentials {
  SessionToken token;
  SecretKey session_key{};

  static void visit_fields(auto& self, auto& visit) { visit(self.token, self.session_key); }
};

[[nodiscard]] SessionCredentials issue_credentials(const TokenKey& key, SessionId session_id,
                                                   std::int64_t expiry_unix_s);

/// Returns nothing if token names no key in keys, or has an invalid session_id. The caller checks the expiry.
[[nodiscard]] std::optional<SecretKey> derive_session_key(std::span<const TokenKey> keys, const SessionToken& token);

}  // namespace twinrender
