// The plaintexts of handshake datagrams. A client probes a site, then asks it to attach a render instance.
#pragma once

#include "imaging/eyes.h"
#include "protocol/commands.h"
#include "protocol/handover.h"
#include "protocol/history_id.h"
#include "protocol/protocol_versions.h"
#include "protocol/site.h"
#include "protocol/tick_clock.h"
#include "protocol/token.h"
#include "protocol/wire.h"

namespace twinrender {

inline constexpr ProtocolVersions client_protocol_versions{.min = 8, .max = 8};

/// Requests are padded to this size and replies never exceed them, so an unvalidated address gets no more than it sent.
inline constexpr std::size_t handshake_plaintext_size = 199;
/// An attach request is padded to this size, which has room for Admission::site_id.
inline constexpr std::size_t attach_plaintext_size = handshake_plaintext_size + site_id_size_max + 5;
/// A request for sites is padded to this size, which nearly fills a datagram.
inline constexpr std::size_t referral_plaintext_size = 1100;

struct AddressCookie {
  Duration issue_time{};
  std::uint64_t value = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.issue_time, self.value); }
  static constexpr std::size_t fixed_field_count = 2;
};

/// Marks the renewal cookie of a client that gets no timely reply. Its issue_time is the tick time at which the client
/// expects the request to arrive. It proves no address, and only bounds the time in which a replay renews the session.
inline constexpr std::uint64_t tick_time_cookie_value = 0;

/// The same in every protocol version. A reply repeats the request's tag and send_time.
struct HandshakePrefix {
  /// In a request, the client's highest. In a reply, the negotiated one, or the edge's highest if there is none.
  ProtocolVersion version = client_protocol_versions.max;
  std::uint32_t tag = 0;
  Duration send_time{};

  static void visit_fields(auto& self, auto& visit) { visit(self.version, self.tag, self.send_time); }
  static constexpr std::size_t fixed_field_count = 3;
};

/// Idempotent for one epoch.
struct AttachRequest {
  AddressCookie cookie;
  StreamEpoch epoch = 0;
  StreamEpoch source_epoch = 0;
  AttemptKind kind{};
  std::uint64_t compatibility_id = 0;
  /// The source's StreamStatus::pressure, which lets two full sites exchange players.
  std::uint8_t source_pressure = 0;
  std::optional<Bytes> join_payload;
  /// Random for each attempt.
  std::uint64_t attempt_id = 0;
  /// See AttachCommand.
  IncarnationId incarnation_id = 0;
  std::optional<IncarnationId> replaced_incarnation_id;
  /// A recovery has found no other site, so a draining one admits it.
  bool is_last_resort = false;
  std::optional<AccountProof> account;
  std::optional<Eyes> eyes;  ///< Absent for a mono session.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.cookie, self.epoch, self.source_epoch, self.kind, self.compatibility_id, self.source_pressure,
          self.join_payload, self.attempt_id, self.incarnation_id, self.replaced_incarnation_id, self.is_last_resort,
          self.account, self.eyes);
  }
};

/// Sent by a join or a recovery that found every nearby site full. It claims the site's headroom for its kind.
struct OverflowClaim {
  AddressCookie cookie;
  AttemptKind kind{};

  static void visit_fields(auto& self, auto& visit) { visit(self.cookie, self.kind); }
};

/// Ends the session if incarnation_id holds it. It needs no cookie, since a replay names an incarnation that has ended.
struct CloseRequest {
  IncarnationId incarnation_id = 0;
  StreamEpoch highest_epoch = 0;
  /// The first state tick that a client without an open session has seen, or 0. It would have replaced a holder that
  /// had started by then, so that holder's session ends too.
  Tick predecessor_tick_max = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.incarnation_id, self.highest_epoch, self.predecessor_tick_max);
  }
};

/// The clocks of a client that gets no timely reply. They show that its request is no replay.
struct RenewalClocks {
  /// Of the tick time in the renewal cookie, or 0 if the client has never had a reply.
  std::uint64_t clock_epoch = 0;
  std::int64_t unix_time_s = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.clock_epoch, self.unix_time_s); }
};

/// A probe if attach is absent.
struct HandshakeRequest {
  HandshakePrefix prefix;
  std::optional<AttachRequest> attach;
  std::optional<OverflowClaim> overflow;
  /// Postpones the expiry of a session that no edge serves. See also tick_time_cookie_value.
  std::optional<AddressCookie> renewal_cookie;
  std::optional<CloseRequest> close;
  /// The client has ended with session_rolled_back, this many refreshes after its last frame.
  std::optional<std::uint32_t> rollback_missed_count;
  ProtocolVersion version_min = client_protocol_versions.min;
  std::optional<RenewalClocks> renewal_clocks;
  bool should_list_sites = false;  ///< See HandshakeReply::sites.
  /// The first at which the client has held its session. The reply's history_id then shows whether the world has it.
  std::optional<Tick> first_live_tick;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.prefix, self.attach, self.overflow, self.renewal_cookie, self.close, self.rollback_missed_count,
          self.version_min, self.renewal_clocks, self.should_list_sites, self.first_live_tick);
  }
  static constexpr std::size_t fixed_field_count = 1;
};
template <>
inline constexpr Encoding message_encoding<HandshakeRequest> = Encoding::tagged;

/// What a client must agree with in order to decode a site's frames.
struct StreamFormat {
  FrameFormat frame_format;    ///< Of one view.
  std::uint32_t codec_id = 0;  ///< See compute_codec_id().

  static void visit_fields(auto& self, auto& visit) {
    visit(Compact(self.frame_format.width), Compact(self.frame_format.height), self.frame_format.has_alpha,
          self.codec_id);
  }
};

/// Returns 0 for the empty name of a game that does not name its codec.
[[nodiscard]] std::uint32_t compute_codec_id(std::string_view codec_name);

/// Up to this SiteStatus::lateness_ms, arrivals prefer a server's siblings, but no other site.
inline constexpr std::uint16_t site_lateness_tolerance_ms = 150;
/// The SiteStatus::lateness_ms of a server that has a slow_* condition.
inline constexpr std::uint16_t lateness_max_ms = 1000;

struct SiteStatus {
  AddressCookie cookie;
  TickClockReading clock;
  Tick state_tick = 0;
  Duration feed_delay{};  ///< Typical time from the sealing of a tick to its arrival at the edge.
  /// Why the site would refuse every request.
  std::optional<AttemptReason> unavailability;
  /// These two count views, of which a stereo instance takes two.
  std::uint32_t join_spare_count = 0;
  std::uint32_t recovery_spare_count = 0;
  /// Why the site would refuse every handover.
  std::optional<AttemptReason> handover_unavailability;
  SiteStalls stalls;
  StreamFormat stream_format;
  /// By how much the server has delayed many sessions' frames, summed over about 20 s. A server admits whatever its
  /// lateness, for clients that have no better choice.
  std::uint16_t lateness_ms = 0;
  HistoryId history_id;  ///< At state_tick.
  /// How long a further join or recovery would wait for its renderer. 0 if one is ready for it.
  std::uint32_t join_load_delay_ms = 0;
  std::uint32_t recovery_load_delay_ms = 0;
  std::uint8_t render_latency_ms = 0;  ///< The median of its streams. See StreamStatus.
  /// How long a command of the edge, such as an attach, takes to commit and return in its feed.
  std::uint8_t commit_tick_count = 0;
  /// The sum that lateness_ms limits, whether or not the server is slow. It includes StreamStatus::stall_sum_ms.
  std::uint32_t delay_sum_ms = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.cookie, self.clock, self.state_tick, self.feed_delay, self.unavailability, self.join_spare_count,
          self.recovery_spare_count, self.handover_unavailability, self.stalls, self.stream_format,
          Compact(self.lateness_ms), self.history_id, Compact(self.join_load_delay_ms),
          Compact(self.recovery_load_delay_ms), self.render_latency_ms, self.commit_tick_count,
          Compact(self.delay_sum_ms));
  }
  static constexpr std::size_t fixed_field_count = 12;
};

struct Admission {
  BootId boot_id = 0;
  std::uint8_t worker_index = 0;
  std::array<std::uint8_t, 16> nonce{};
  /// Of the request that started the instance. Only its sender may use the instance's keys: a restarted client that
  /// asks for the same epoch would repeat packet numbers under them.
  std::uint64_t attempt_id = 0;
  /// The client's list may have this address under another id. Empty for a request below attach_plaintext_size.
  std::string site_id;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.boot_id, self.worker_index, self.nonce, self.attempt_id, self.site_id);
  }
  static constexpr std::size_t fixed_field_count = 4;
};

struct Refusal {
  AttemptReason reason{};
  Duration retry_delay{};
  std::optional<ResumeHint> resume_hint;

  static void visit_fields(auto& self, auto& visit) { visit(self.reason, self.retry_delay, self.resume_hint); }
};

struct AttachReply {
  StreamEpoch epoch = 0;
  std::variant<Admission, Refusal> decision;

  static void visit_fields(auto& self, auto& visit) { visit(self.epoch, self.decision); }
  static constexpr std::size_t fixed_field_count = 1;
};

struct HandshakeReply {
  HandshakePrefix prefix;
  SiteStatus status;
  /// Absent for a probe, and for a request with an invalid cookie, which the client repeats with status.cookie.
  std::optional<AttachReply> attach;
  /// The referral that should_list_sites asks for: a random sample of the edge's list, as large as the request allows.
  SiteList sites;

  static void visit_fields(auto& self, auto& visit) { visit(self.prefix, self.status, self.attach, self.sites); }
  static constexpr std::size_t fixed_field_count = 1;
};
template <>
inline constexpr Encoding message_encoding<HandshakeReply> = Encoding::tagged;

}  // namespace twinrender
