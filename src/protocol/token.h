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
  /// Set for a retired key, which authenticates no token with a later expiry.
  std::optional<std::int64_t> token_expiry_max_unix_s;
};

/// It needs no signature: a changed token derives another session key, which its sender does not have.
struct SessionToken {
  std::uint32_t key_id = 0;
  SessionId session_id = 0;
  std::int64_t expiry_unix_s = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.key_id, self.session_id, self.expiry_unix_s); }
};

/// A token's session_id and expiry_unix_s, encrypted for the edges. Only they can link two tickets with different
/// salts.
struct SessionTicket {
  std::uint64_t salt = 0;
  std::array<std::uint8_t, 16> ciphertext{};
  /// Without it, a player could test a guess of another's token by changing that one's ticket into its own.
  std::uint64_t tag = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.salt, self.ciphertext, self.tag); }
};

/// What a game's backend gives to one client, over a confidential channel.
struct SessionCredentials {
  SessionToken token;
  SecretKey session_key{};
  /// The same for all tokens of one key. It hides the repetition of a ticket from observers without credentials.
  SecretKey mask_key{};
  /// Stands for the token in a handshake request. Each reply brings another.
  SessionTicket ticket;

  static void visit_fields(auto& self, auto& visit) { visit(self.token, self.session_key, self.mask_key, self.ticket); }
};

[[nodiscard]] SessionCredentials issue_credentials(const TokenKey& key, SessionId session_id,
                                                   std::int64_t expiry_unix_s);
[[nodiscard]] SecretKey derive_session_key(const TokenKey& key, const SessionToken& token);
[[nodiscard]] SecretKey derive_mask_key(const TokenKey& key);

[[nodiscard]] SessionTicket encrypt_token(const TokenKey& key, const SessionToken& token, std::uint64_t salt);
/// Returns nothing for a changed ticket or an invalid session_id. The caller checks the expiry, and that the sender has
/// the session key.
[[nodiscard]] std::optional<SessionToken> decrypt_ticket(const TokenKey& key, SessionTicket ticket);

}  // namespace twinrender
