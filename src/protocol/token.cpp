#include "protocol/token.h"

#include "protocol/key_derivation.h"
#include "twinrender/game.h"

namespace twinrender {
namespace {

/// Encrypts or decrypts ticket.ciphertext.
void apply_key_stream(const TokenKey& key, SessionTicket& ticket) {
  apply_mask(derive_key(key.secret, "twinrender ticket", ticket.salt), ticket.ciphertext);
}

std::uint64_t compute_tag(const TokenKey& key, const SessionTicket& ticket) {
  return *decode_message<std::uint64_t>(
      derive_key(key.secret, "twinrender ticket tag", ticket.salt, ticket.ciphertext));
}

}  // namespace

SessionCredentials issue_credentials(const TokenKey& key, SessionId session_id, std::int64_t expiry_unix_s) {
  const SessionToken token{key.id, session_id, expiry_unix_s};
  const std::uint64_t salt = *decode_message<std::uint64_t>(derive_key(key.secret, "twinrender salt", token));
  return {token, derive_session_key(key, token), derive_mask_key(key), encrypt_token(key, token, salt)};
}

SecretKey derive_session_key(const TokenKey& key, const SessionToken& token) {
  return derive_key(key.secret, "twinrender session", token);
}

SecretKey derive_mask_key(const TokenKey& key) {
  return derive_key(key.secret, "twinrender mask key");
}

SessionTicket encrypt_token(const TokenKey& key, const SessionToken& token, std::uint64_t salt) {
  Bytes plaintext;
  WireWriter{plaintext}(token.session_id, token.expiry_unix_s);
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
  WireReader{ticket.ciphertext}(token.session_id, token.expiry_unix_s);
  const bool is_session_id_valid = token.session_id != 0 && (token.session_id.get_value() & game_entity_bit) == 0;
  return is_session_id_valid ? std::optional(token) : std::nullopt;
}

}  // namespace twinrender
