#include "logic/backend/login_table.h"

#include "protocol/incarnation_order.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

/// Each entry checks one of this many slices of the logins for expiry.
constexpr std::uint64_t slice_count = 4096;
constexpr std::size_t erased_login_count_max = 256;

std::uint64_t hash_login(const auto& login) {
  const std::uint64_t flags = (login.is_closing ? 1U : 0U) | (login.is_revoked ? 2U : 0U);
  return login.account_id == 0 && flags == 0
             ? 0
             : extend_hash(extend_hash(extend_hash(0, login.id), login.account_id), flags);
}

}  // namespace

AccountId LoginTable::get_account(SessionId session_id) const {
  const Login* login = logins_.find(session_id);
  return login != nullptr ? login->account_id : AccountId{};
}

std::vector<SessionId> LoginTable::list_sessions(AccountId account_id) const {
  std::vector<SessionId> session_ids;
  for (auto entry = account_sessions_.lower_bound({account_id, 0});
       entry != account_sessions_.end() && entry->first == account_id; ++entry) {
    session_ids.push_back(entry->second);
  }
  return session_ids;
}

bool LoginTable::is_open(SessionId session_id) const {
  const Login* login = logins_.find(session_id);
  return login != nullptr && login->is_open;
}

bool LoginTable::is_revoked(SessionId session_id) const {
  const Login* login = logins_.find(session_id);
  return login != nullptr && login->is_revoked;
}

bool LoginTable::is_new_login(const AttachCommand& command) const {
  const Login* login = logins_.find(command.session_id);
  return login != nullptr && !login->is_open && command.token_expiry_unix_s != 0 &&
         command.token_expiry_unix_s != login->token_expiry_unix_s &&
         get_request_tick(command.incarnation_id) > get_request_tick(login->closed_incarnation_id);
}

void LoginTable::edit_login(SessionId session_id, const auto& edit) {
  Login* login = logins_.find(session_id);
  login = login != nullptr ? login : &logins_.insert({session_id});
  remove_from_indexes(*login);
  edit(*login);
  add_to_indexes(*login);
}

void LoginTable::open_login(const AttachCommand& command) {
  // An attach of an earlier release names no token, and must leave the table empty.
  if (command.token_expiry_unix_s == 0) {
    return;
  }
  edit_login(command.session_id, [&](Login& login) {
    login.account_id = command.account_id;
    login.is_open = true;
  });
}

void LoginTable::renew_login(const AttachCommand& command) {
  if (command.token_expiry_unix_s != 0) {
    edit_login(command.session_id, [&](Login& login) {
      login.token_expiry_unix_s = command.token_expiry_unix_s;
      login.is_open = true;
    });
  }
}

void LoginTable::mark_closing(SessionId session_id) {
  edit_login(session_id, [](Login& login) { login.is_open = login.is_closing = true; });
}

void LoginTable::close_login(SessionId session_id, IncarnationId incarnation_id, std::uint64_t entry_count) {
  if (logins_.find(session_id) == nullptr) {
    return;
  }
  edit_login(session_id, [&](Login& login) {
    login.account_id = 0;
    login.closed_incarnation_id = std::max(login.closed_incarnation_id, incarnation_id);
    login.end_entry_count = std::max(login.end_entry_count, entry_count_ + entry_count);
    login.is_open = login.is_closing = false;
  });
  // Without a token, no later attach can be told from those of this login.
  if (const Login& login = *logins_.find(session_id); login.token_expiry_unix_s == 0 && !login.is_revoked) {
    logins_.erase(session_id);
  }
}

void LoginTable::revoke_tokens(SessionId session_id) {
  edit_login(session_id, [&](Login& login) {
    login.end_entry_count = entry_count_ + token_lifetime_max / 1s * ticks_per_second;
    login.is_revoked = true;
  });
}

std::vector<SessionId> LoginTable::list_revoked_sessions() const {
  std::vector<SessionId> session_ids;
  for (const Login& login : logins_.get_records()) {
    if (login.is_revoked) {
      session_ids.push_back(login.id);
    }
  }
  return session_ids;
}

void LoginTable::begin_entry() {
  std::size_t index = ++entry_count_ % slice_count;
  for (std::size_t erased_count = 0; index < logins_.get_records().size() && erased_count < erased_login_count_max;) {
    if (const Login& login = logins_.get_records()[index]; !login.is_open && login.end_entry_count <= entry_count_) {
      remove_from_indexes(login);
      // The last login moves to index, and is checked next.
      logins_.erase(login.id);
      ++erased_count;
    } else {
      index += slice_count;
    }
  }
}

void LoginTable::add_to_indexes(const Login& login) {
  hash_ += hash_login(login);
  if (login.account_id != 0) {
    account_sessions_.emplace(login.account_id, login.id);
  }
  if (login.is_closing) {
    closing_ids_.insert(login.id);
  }
}

void LoginTable::remove_from_indexes(const Login& login) {
  hash_ -= hash_login(login);
  account_sessions_.erase({login.account_id, login.id});
  closing_ids_.erase(login.id);
}

bool LoginTable::load_part(WireReader& reader) {
  const auto store_login = [this](const Login& login) {
    check_invariant(logins_.find(login.id) == nullptr, "the snapshot's login of session_id={} is repeated", login.id);
    add_to_indexes(logins_.insert(login));
  };
  return logins_.load_part(reader, store_login, entry_count_);
}

}  // namespace twinrender
