#pragma once

#include <absl/container/btree_set.h>

#include "logic/state/snapshot_table.h"
#include "protocol/commands.h"

namespace twinrender {

/// The longest lifetime of the credentials that a logic node issues, and the least duration of a revocation.
inline constexpr Duration token_lifetime_max = 24h;

/// What the log knows about the tokens of each session id: its account, and whether it may open the session again.
/// Lifetimes count entries, so an outage prolongs them.
class LoginTable {
 public:
  /// Returns 0 unless the session is open.
  [[nodiscard]] AccountId get_account(SessionId session_id) const;
  /// Returns the open sessions of the account in ascending order.
  [[nodiscard]] std::vector<SessionId> list_sessions(AccountId account_id) const;
  [[nodiscard]] bool is_open(SessionId session_id) const;
  [[nodiscard]] bool is_revoked(SessionId session_id) const;
  /// Returns whether the session has been closed, and command comes from a later client with another token. A delayed
  /// command of the closed session has neither.
  [[nodiscard]] bool is_new_login(const AttachCommand& command) const;
  /// Returns the open sessions that the rules or a backend have closed. They take no input or attach.
  [[nodiscard]] const absl::btree_set<SessionId>& get_closing_sessions() const { return closing_ids_; }
  [[nodiscard]] bool is_closing(SessionId session_id) const {
    return !closing_ids_.empty() && closing_ids_.contains(session_id);
  }

  /// Call it before the rules open the session, and close_login() if they refuse.
  void open_login(const AttachCommand& command);
  /// Records the token of a later attach.
  void renew_login(const AttachCommand& command);
  /// Requires that the session is open.
  void mark_closing(SessionId session_id);
  /// The login stays for entry_count entries, which is as long as its session's tombstone.
  void close_login(SessionId session_id, IncarnationId incarnation_id, std::uint64_t entry_count);
  void revoke_tokens(SessionId session_id);
  [[nodiscard]] std::vector<SessionId> list_revoked_sessions() const;
  /// Discards a slice of the expired logins.
  void begin_entry();

  /// It is 0 without an account, a closing session or a revocation.
  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }

  /// See SnapshotTable.
  void save(WireWriter& writer) const {
    writer(entry_count_);
    logins_.save(writer);
  }
  void start_snapshot() { logins_.start_snapshot(encode_message(entry_count_)); }
  bool append_snapshot_part(Bytes& output) { return logins_.append_snapshot_part(output); }
  [[nodiscard]] bool load_part(WireReader& reader);

 private:
  struct Login {
    SessionId id = 0;
    AccountId account_id = 0;  ///< 0 once the session has closed.
    std::int64_t token_expiry_unix_s = 0;
    IncarnationId closed_incarnation_id = 0;
    /// The login is kept while its session is open, and until this entry.
    std::uint64_t end_entry_count = 0;
    bool is_open = false;
    bool is_closing = false;
    bool is_revoked = false;

    static void visit_fields(auto& self, auto& visit) {
      visit(self.id, self.account_id, self.token_expiry_unix_s, self.closed_incarnation_id,
            Compact(self.end_entry_count), self.is_open, self.is_closing, self.is_revoked);
    }
  };

  /// Applies edit to the login, which it creates if necessary.
  void edit_login(SessionId session_id, const auto& edit);
  void add_to_indexes(const Login& login);
  void remove_from_indexes(const Login& login);

  std::uint64_t entry_count_ = 0;
  SnapshotTable<Login> logins_;
  absl::btree_set<std::pair<AccountId, SessionId>> account_sessions_;
  absl::btree_set<SessionId> closing_ids_;
  std::uint64_t hash_ = 0;
};

}  // namespace twinrender
