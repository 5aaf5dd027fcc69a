#pragma once

#include <set>
#include <utility>

#include "edge/refused_join_tracker.h"
#include "edge/reply_nonces.h"
#include "edge/restore_freeze_tracker.h"
#include "edge/session_closer.h"
#include "protocol/datagram.h"
#include "protocol/handshake_messages.h"

namespace twinrender {

/// The site's decisions that a handshake needs.
class AdmissionHandler {
 public:
  virtual ~AdmissionHandler() = default;

  /// The caller sets the cookie. is_overflow_join is true if the request has a valid OverflowClaim of a join.
  [[nodiscard]] virtual SiteStatus get_site_status(TimePoint now, bool is_overflow_join,
                                                   const Address& address) const = 0;
  /// See OverflowClaim. The client has proved its address.
  virtual void handle_overflow(TimePoint now, SessionId session_id, const Address& address, AttemptKind kind) = 0;
  /// The client has proved that it holds credentials and receives at address.
  virtual std::variant<Admission, Refusal> decide_attach(TimePoint now, const SessionCredentials& credentials,
                                                         const Address& address, AttachRequest request,
                                                         bool is_overflow_join) = 0;
};

/// Authenticates handshake requests, validates their addresses and answers them. It keeps no state for an unproven
/// address, except one CloseRequest and one rollback report per session, and an entry of a fixed table of recent
/// requests.
class HandshakeServer {
 public:
  HandshakeServer(std::vector<TokenKey> token_keys, AdmissionHandler& handler, DatagramSender& sender,
                  RandomSource& random);

  void set_token_keys(std::vector<TokenKey> token_keys) { token_keys_ = std::move(token_keys); }
  void set_wall_clock(std::int64_t now_unix_s) { now_unix_s_ = now_unix_s; }
  void set_sites(std::shared_ptr<const SiteList> sites) { sites_ = std::move(sites); }
  void set_history_id(const HistoryId& history_id) { history_id_ = history_id; }
  /// Returns the renewals since the last call, of which a session gets one per session_renewal_interval.
  [[nodiscard]] std::vector<RenewCommand> take_renewals() { return std::exchange(renewals_, {}); }
  [[nodiscard]] SessionCloser& get_session_closer() { return session_closer_; }
  [[nodiscard]] RestoreFreezeTracker& get_restore_freezes() { return restore_freezes_; }
  void discard_old_refusals(TimePoint now) { refused_joins_.discard_old_refusals(now); }
  [[nodiscard]] std::uint32_t get_refused_player_count() const { return refused_joins_.get_player_count(); }
  [[nodiscard]] const SecretKey& get_cookie_secret() const { return cookie_secret_; }
  /// Returns, for each token key, the authenticated token that expires last.
  [[nodiscard]] const std::vector<SessionToken>& get_last_expiring_tokens() const { return last_expiring_tokens_; }

  /// Returns false, and sends nothing, if datagram is malformed or not authentic. A recent repetition yields false and
  /// the same reply again. An authentic one whose token has expired also yields false, and a reply that says only that.
  bool handle_datagram(TimePoint now, const Address& source, RoutingId routing_id, ByteView datagram);

 private:
  struct RecentRequest {
    std::uint64_t tag = 0;
    Address source;
    TimePoint time = distant_past;
    Bytes reply;
  };

  /// Stores the sealed reply in request, and sends it.
  void send_reply(RecentRequest& request, RoutingId routing_id, const SessionCredentials& credentials,
                  const HandshakeReply& reply, std::size_t request_size);
  void add_renewal(TimePoint now, SessionId session_id);
  void record_token(const SessionToken& token);
  [[nodiscard]] bool is_cookie_valid(TimePoint now, const Address& source, SessionId session_id,
                                     const AddressCookie& cookie) const;

  std::vector<TokenKey> token_keys_;
  std::vector<SessionToken> last_expiring_tokens_;
  AdmissionHandler& handler_;
  DatagramSender& sender_;
  RandomSource& random_;
  /// Random for each start, so a request from before a restart is not admitted after it.
  SecretKey cookie_secret_;
  ReplyNonces reply_nonces_{cookie_secret_};
  /// Indexed by the tag, modulo the size.
  std::vector<RecentRequest> recent_requests_{1024};
  std::optional<std::int64_t> now_unix_s_;
  HistoryId history_id_;
  std::shared_ptr<const SiteList> sites_;
  SessionCloser session_closer_;
  RestoreFreezeTracker restore_freezes_;
  RefusedJoinTracker refused_joins_;
  std::vector<RenewCommand> renewals_;
  /// Since renewal_interval_start_time_.
  std::set<SessionId> renewed_session_ids_;
  TimePoint renewal_interval_start_time_ = distant_past;
};

}  // namespace twinrender
