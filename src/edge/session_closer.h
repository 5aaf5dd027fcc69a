#pragma once

#include <map>

#include "edge/replica/feed_client.h"
#include "protocol/handshake_messages.h"

namespace twinrender {

/// Closes the sessions of clients that may have no instance. The log closes a session only through a live instance, so
/// an attach that cannot open a session precedes each close. Neither affects another incarnation.
class SessionCloser {
 public:
  /// A session has one pending request, that of its latest incarnation, which bounds the commands of one token.
  /// request has a close, and an authentic account if it has an attach. A token with an account needs that proof to end
  /// a predecessor, since the backend may have given the session id to another account.
  void add_request(TimePoint now, const SessionToken& token, const HandshakeRequest& request);
  /// Ends a request whose incarnation does not hold the session, or redirects it to a predecessor that does.
  void handle_rejection(const AttachRejection& rejection);
  /// Call it with each new state, so that an outage of the logic tier uses up no repeats.
  void submit_commands(TimePoint now, FeedClient& feed, BootId boot_id, Tick state_tick);

 private:
  struct PendingClose {
    CloseRequest request;
    TimePoint submit_time;
    AccountId account_id = 0;
    std::int64_t token_expiry_unix_s = 0;
    int submit_count = 0;
  };

  std::map<SessionId, PendingClose> pending_closes_;
};

}  // namespace twinrender
