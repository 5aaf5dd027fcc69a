#pragma once

#include <array>
#include <optional>
#include <string>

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
  /// Only the ticket holds it. The edge then demands the AccountProof, so that a player cannot omit its account.
  bool has_account = false;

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

/// The issuer's statement that a session belongs to an account. An attach request carries it.
struct AccountProof {
  AccountId account_id = 0;
  std::uint64_t tag = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.account_id, self.tag); }
  static constexpr std::size_t fixed_field_count = 2;
};

/// What a game's backend gives to one client, over a confidential channel.
struct SessionCredentials {
  SessionToken token;
  SecretKey session_key{};
  /// The same for all tokens of one key. It hides the repetition of a ticket from observers without credentials.
  SecretKey mask_key{};
  /// Stands for the token in a handshake request. Each reply brings another.
  SessionTicket ticket;
  /// In the text of the credentials, it follows the other fields if it is present.
  std::optional<AccountProof> account;

  [[nodiscard]] AccountId get_account_id() const { return account ? account->account_id : AccountId{}; }
  static void visit_fields(auto& self, auto& visit) { visit(self.token, self.session_key, self.mask_key, self.ticket); }
};

[[nodiscard]] SessionCredentials issue_credentials(const TokenKey& key, SessionId session_id,
                                                   std::int64_t expiry_unix_s, AccountId account_id = 0);
/// Returns the hexadecimal text that the client's API takes.
[[nodiscard]] std::string format_credentials(const SessionCredentials& credentials);
/// Returns whether account is what the issuer has given with token, which is nothing unless token.has_account.
[[nodiscard]] bool is_account_authentic(const TokenKey& key, const SessionToken& token,
                                        const std::optional<AccountProof>& account);
[[nodiscard]] SecretKey derive_session_key(const TokenKey& key, const SessionToken& token);
[[nodiscard]] SecretKey derive_mask_key(const TokenKey& key);

[[nodiscard]] SessionTicket encrypt_token(const TokenKey& key, const SessionToken& token, std::uint64_t salt);
/// Returns nothing for a changed ticket or an invalid session_id. The caller checks the expiry, and that the sender has
/// the session key.
[[nodiscard]] std::optional<SessionToken> decrypt_ticket(const TokenKey& key, SessionTicket ticket);

}  // namespace twinrender
