#include "protocol/token.h"

#include "protocol/key_derivation.h"
#include "twinrender/game.h"

namespace twinrender {
namespace {

/// Stands for SessionToken::has_account in a ticket's session id, whose top bit is otherwise clear.
constexpr std::uint64_t account_bit = game_entity_bit;

/// Encrypts or decrypts ticket.ciphertext.
void apply_key_stream(const TokenKey& key, SessionTicket& ticket) {
  apply_mask(derive_key(key.secret, "twinrender ticket", ticket.salt), ticket.ciphertext);
}

std::uint64_t compute_tag(const TokenKey& key, const SessionTicket& ticket) {
  return *decode_message<std::uint64_t>(
      derive_key(key.secret, "twinrender ticket tag", ticket.salt, ticket.ciphertext));
}

std::uint64_t compute_account_tag(const TokenKey& key, const SessionToken& token, AccountId account_id) {
  return *decode_message<std::uint64_t>(derive_key(key.secret, "twinrender account", token, account_id));
}

}  // namespace

SessionCredentials issue_credentials(const TokenKey& key, SessionId session_id, std::int64_t expiry_unix_s,
                                     AccountId account_id) {
  const SessionToken token{key.id, session_id, expiry_unix_s, account_id != 0};
  const std::uint64_t salt = *decode_message<std::uint64_t>(derive_key(key.secret, "twinrender salt", token));
  SessionCredentials credentials{token, derive_session_key(key, token), derive_mask_key(key),
                                 encrypt_token(key, token, salt)};
  if (token.has_account) {
    credentials.account = {account_id, compute_account_tag(key, token, account_id)};
  }
  return credentials;
}

std::string format_credentials(const SessionCredentials& credentials) {
  Bytes bytes = encode_message(credentials);
  if (credentials.account) {
    WireWriter{bytes}(*credentials.account);
  }
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

bool is_account_authentic(const TokenKey& key, const SessionToken& token, const std::optional<AccountProof>& account) {
  return account ? account->tag == compute_account_tag(key, token, account->account_id) : !token.has_account;
}

SecretKey derive_session_key(const TokenKey& key, const SessionToken& token) {
  return derive_key(key.secret, "twinrender session", token);
}

SecretKey derive_mask_key(const TokenKey& key) {
  return derive_key(key.secret, "twinrender mask key");
}

SessionTicket encrypt_token(const TokenKey& key, const SessionToken& token, std::uint64_t salt) {
  Bytes plaintext;
  WireWriter{plaintext}(token.session_id.get_value() | (token.has_account ? account_bit : 0), token.expiry_unix_s);
  SessionTicket ticket{salt};
  std::ranges::copy(plaintext, ticket.ciphertext.begin());
  apply_key_stream(key, ticket);
  ticket.tag = compute_tag(key, ticket);
  return ticket;
}

std::optional<SessionToken> decrypt_ticket(const TokenKey& key, SessionTicket ticket) {
  if (ticket.tag != compute_tag(key, ticket)) {
    return std::nullopt;
  }
  apply_key_stream(key, ticket);
  SessionToken token{key.id};
  std::uint64_t flagged_id = 0;
  WireReader{ticket.ciphertext}(flagged_id, token.expiry_unix_s);
  token.session_id = flagged_id & ~account_bit;
  token.has_account = (flagged_id & account_bit) != 0;
  return token.session_id != 0 ? std::optional(token) : std::nullopt;
}

}  // namespace twinrender
