#include "edge/handshake_server.h"

#include <algorithm>
#include <utility>

#include "protocol/errors.h"
#include "protocol/incarnation_order.h"
#include "protocol/site_listing.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

/// Every protocol version pads its requests to at least this, which suffices for the reply to an unsupported version.
constexpr std::size_t any_version_plaintext_size_min = 192;
/// Far shorter than a closed session's tombstone, so a delayed request cannot reopen the session.
constexpr Duration cookie_lifetime = 3s;

/// A cold restart sets the tick clock back, so only the times of one epoch are comparable. A client of release 0.6.0
/// names none.
bool has_recent_tick_time(const HandshakeRequest& request, const SiteStatus& status) {
  const std::optional<AddressCookie>& cookie = request.renewal_cookie;
  return cookie && cookie->value == tick_time_cookie_value && status.unavailability != AttemptReason::feed_lagging &&
         status.clock.epoch != 0 &&
         (!request.renewal_clocks || request.renewal_clocks->clock_epoch == status.clock.epoch) &&
         cookie->issue_time >= status.clock.tick_time - cookie_lifetime;
}

/// The wall clock is all that a client has after a restart, a suspension or a change of the clock epoch.
bool has_recent_wall_clock(const HandshakeRequest& request, std::int64_t now_unix_s) {
  return request.renewal_clocks && request.renewal_clocks->unix_time_s > now_unix_s - cookie_lifetime / 1s &&
         request.renewal_clocks->unix_time_s < now_unix_s + cookie_lifetime / 1s;
}

/// Adds servers to reply while its encoding fits size_max.
void add_referral(const SiteList& servers, std::uint64_t seed, std::size_t size_max, HandshakeReply& reply) {
  static const std::size_t empty_size = encode_message(HandshakeReply{}).size();
  // The length prefix of the list grows by less than two bytes.
  std::size_t size = encode_message(reply).size();
  for (SiteDescriptor& server : shuffle_servers(servers, seed)) {
    size += encode_message(HandshakeReply{.sites = {server}}).size() - empty_size;
    if (size + sizeof(std::uint16_t) > size_max) {
      return;
    }
    reply.sites.push_back(std::move(server));
  }
}

void fit_history(HandshakeReply& reply, std::size_t request_size, std::optional<Tick> kept_tick) {
  HistoryId& history_id = reply.status.history_id;
  while (!history_id.earlier_restores.empty() && encode_message(reply).size() > request_size) {
    history_id.omit_restores(history_id.earlier_restores.size() - 1, kept_tick);
  }
}

}  // namespace

HandshakeServer::HandshakeServer(std::vector<TokenKey> token_keys, AdmissionHandler& handler, DatagramSender& sender,
                                 RandomSource& random)
    : token_keys_(std::move(token_keys)),
      handler_(handler),
      sender_(sender),
      random_(random),
      cookie_secret_(random.draw<SecretKey>()) {}

void HandshakeServer::record_token(const SessionToken& token) {
  const auto recorded_token = std::ranges::find(last_expiring_tokens_, token.key_id, &SessionToken::key_id);
  if (recorded_token == last_expiring_tokens_.end()) {
    last_expiring_tokens_.push_back(token);
  } else if (token.expiry_unix_s > recorded_token->expiry_unix_s) {
    *recorded_token = token;
  }
}

void HandshakeServer::add_renewal(TimePoint now, SessionId session_id) {
  if (now - renewal_interval_start_time_ >= session_renewal_interval) {
    renewal_interval_start_time_ = now;
    renewed_session_ids_.clear();
  }
  if (renewed_session_ids_.insert(session_id).second) {
    renewals_.push_back({session_id});
  }
}

bool HandshakeServer::is_cookie_valid(TimePoint now, const Address& source, SessionId session_id,
                                      const AddressCookie& cookie) const {
  return cookie.issue_time >= now.time_since_epoch() - cookie_lifetime &&
         cookie.value == compute_address_cookie(cookie_secret_, source, session_id, cookie.issue_time);
}

bool HandshakeServer::handle_datagram(TimePoint now, const Address& source, RoutingId routing_id, ByteView datagram) {
  const auto opened = now_unix_s_ ? open_handshake_request(token_keys_, datagram, random_) : std::nullopt;
  if (!opened || opened->plaintext.size() < any_version_plaintext_size_min) {
    return false;
  }
  const std::uint64_t tag = *decode_message<std::uint64_t>(datagram.last(sizeof(std::uint64_t)));
  RecentRequest& recent = recent_requests_[tag % recent_requests_.size()];
  if (recent.tag == tag && recent.source == source && recent.time > now - cookie_lifetime && !recent.reply.empty()) {
    sender_.send_datagram(source, recent.reply);
    return false;
  }
  recent = {tag, source, now};
  const auto& [credentials, plaintext] = *opened;
  const SessionToken& token = credentials.token;
  HandshakeReply reply{.prefix = *decode_message<HandshakePrefix>(plaintext)};
  // Only the prefix is readable if the client has no version as recent as this edge's oldest.
  std::optional<HandshakeRequest> request = decode_message<HandshakeRequest>(plaintext);
  const std::optional<ProtocolVersion> version = client_protocol_versions.negotiate_version(
      {.min = request ? request->version_min : ProtocolVersion{}, .max = reply.prefix.version});
  if (version && plaintext.size() < handshake_plaintext_size) {
    return false;
  }
  reply.prefix.version = version.value_or(client_protocol_versions.max);
  if (*now_unix_s_ >= token.expiry_unix_s) {
    // The sender has proved that it holds the token's key, and learns nothing of the site.
    reply.status.unavailability = AttemptReason::token_expired;
    send_reply(recent, routing_id, credentials, reply, plaintext.size());
    return false;
  }
  record_token(token);

  // Without a common version, the reply's is outside the client's range, and the client reports that.
  if (version) {
    if (!request ||
        (request->attach && !is_account_authentic(*std::ranges::find(token_keys_, token.key_id, &TokenKey::id), token,
                                                  request->attach->account))) {
      return false;
    }
    bool is_overflow_join = false;
    if (request->overflow && is_cookie_valid(now, source, token.session_id, request->overflow->cookie)) {
      handler_.handle_overflow(now, token.session_id, source, request->overflow->kind);
      is_overflow_join = request->overflow->kind == AttemptKind::join;
    }
    if (request->rollback_missed_count) {
      restore_freezes_.add_report(now, token.session_id, *request->rollback_missed_count);
    }
    std::optional<Duration> cookie_age;
    if (request->attach && is_cookie_valid(now, source, token.session_id, request->attach->cookie)) {
      const StreamEpoch epoch = request->attach->epoch;
      cookie_age = now - TimePoint(request->attach->cookie.issue_time);
      reply.attach = {epoch,
                      handler_.decide_attach(now, credentials, source, std::move(*request->attach), is_overflow_join)};
      if (auto* admission = std::get_if<Admission>(&reply.attach->decision);
          admission != nullptr && plaintext.size() < attach_plaintext_size) {
        admission->site_id.clear();
      }
    }
    reply.status = handler_.get_site_status(now, is_overflow_join, source);
    reply.status.history_id = history_id_;
    reply.status.history_id.omit_restores(reply_restore_count_max, request->first_live_tick);
    if (is_overflow_join && !request->attach && reply.status.join_spare_count == 0) {
      refused_joins_.add_refusal(now, token.session_id);
    }
    if (has_recent_tick_time(*request, reply.status) || has_recent_wall_clock(*request, *now_unix_s_) ||
        (request->renewal_cookie && is_cookie_valid(now, source, token.session_id, *request->renewal_cookie))) {
      add_renewal(now, token.session_id);
    }
    if (request->close) {
      if (const auto* refusal = reply.attach ? std::get_if<Refusal>(&reply.attach->decision) : nullptr;
          cookie_age && (refusal == nullptr || refusal->reason == AttemptReason::stale_request)) {
        // Each probe renews the cookie, so a successor may have started before it, but not before the connect.
        // A client of release 0.6.0 states no tick of its connect.
        Tick& bound_tick = request->close->predecessor_tick_max;
        bound_tick = std::min(subtract_saturated(reply.status.state_tick, count_ticks(*cookie_age)),
                              bound_tick != 0 ? bound_tick : get_request_tick(request->close->incarnation_id));
      }
      session_closer_.add_request(now, token, *request);
    }
    const Duration issue_time = now.time_since_epoch();
    reply.status.cookie = {issue_time, compute_address_cookie(cookie_secret_, source, token.session_id, issue_time)};
    if (request->should_list_sites && sites_) {
      add_referral(*sites_, random_.draw<std::uint64_t>(), plaintext.size(), reply);
    }
  }

  fit_history(reply, plaintext.size(), request ? request->first_live_tick : std::nullopt);
  send_reply(recent, routing_id, credentials, reply, plaintext.size());
  return true;
}

void HandshakeServer::send_reply(RecentRequest& request, RoutingId routing_id, const SessionCredentials& credentials,
                                 const HandshakeReply& reply, std::size_t request_size) {
  const Bytes encoded = encode_message(reply);
  check_invariant(encoded.size() <= request_size, "reply_size={} exceeds request_size={}", encoded.size(),
                  request_size);
  request.reply = seal_handshake(DatagramType::handshake_reply, credentials, encoded, reply_nonces_, routing_id);
  sender_.send_datagram(request.source, request.reply);
}

}  // namespace twinrender
