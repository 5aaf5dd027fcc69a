#pragma once

#include "client/client_context.h"
#include "protocol/handshake_messages.h"

namespace twinrender {

/// A site that the client is probing.
struct Candidate {
  SiteDescriptor site;
  std::uint32_t tag = 0;  ///< Identifies the site in replies.
  std::optional<SiteStatus> status;
  AddressCookie cookie;  ///< Of the latest status, which a new round discards.
  Duration round_trip{};
  TimePoint reply_time = distant_past;
  /// When the first unexpectedly slow reply came. Only a probe sent since then shows the path's round trip.
  TimePoint slow_reply_time = never;
  TimePoint next_probe_time = distant_past;
  Duration probe_interval{};
  /// Probed ahead of its round, to tell a district's failure from an outage of the radio or the logic tier.
  bool is_distant_sample = false;
  /// The site is passed over until then.
  TimePoint excluded_until = distant_past;
  AttemptReason exclusion_reason = AttemptReason::no_capacity;
};

/// Probes candidate sites and chooses the one to ask for an instance. A handover has one candidate. A join or a
/// recovery starts with the nearest few, and probes the others when those lack room or do not answer.
class SiteSearch {
 public:
  /// sites is ordered best first.
  SiteSearch(TimePoint now, ClientContext& context, AttemptKind kind, SiteList sites);

  /// Returns the candidate that sent reply, or null if reply is ignored.
  const Candidate* handle_reply(TimePoint now, const HandshakeReply& reply, Duration expected_round_trip);
  void send_probes(TimePoint now);
  /// Sends a probe if attach is absent.
  void send_handshake(TimePoint now, const Candidate& candidate, std::optional<AttachRequest> attach);
  /// Sends extra probes at a high rate for the rest of the search.
  void expect_heavy_loss();
  void exclude(TimePoint now, const std::string& site_id, TimePoint until, AttemptReason reason);
  /// Starts a new round, since nothing was probed during the attempt and an outdated status is no refusal. The site
  /// moves behind the other probed ones, so that two broken sites cannot take turns.
  void handle_cancellation(TimePoint now, const std::string& site_id);

  /// Returns the site to ask now, or null. demand_count players are looking for a site at the same time: each picks a
  /// site in proportion to its room, so that they spread in one round without coordination.
  [[nodiscard]] const Candidate* choose_site(TimePoint now, std::uint32_t demand_count, Tick state_tick_min);
  /// Returns the best site's reason if sites answer and none has room.
  [[nodiscard]] std::optional<AttemptReason> get_refusal(TimePoint now) const;

  [[nodiscard]] AttemptKind get_kind() const { return kind_; }
  [[nodiscard]] const Candidate& get_best_candidate() const { return candidates_.front(); }
  [[nodiscard]] Duration get_age(TimePoint now) const { return now - start_time_; }

 private:
  /// Returns 0 for a site that cannot be asked now.
  [[nodiscard]] std::uint32_t get_spare_count(TimePoint now, const Candidate& candidate) const;
  /// True while a probed site that has not answered may still do so.
  [[nodiscard]] bool is_reply_expected(TimePoint now) const;
  [[nodiscard]] std::span<const Candidate> get_probed() const { return std::span(candidates_).first(probed_count_); }
  [[nodiscard]] bool has_full_site() const;
  [[nodiscard]] bool has_room(TimePoint now) const;
  [[nodiscard]] bool has_current_site(TimePoint now) const;
  void add_candidates(SiteList sites);
  void add_distant_samples();
  /// Probes the silent sites ahead of the nearest one with room, so that loss does not send a join to a distant site.
  void repeat_nearer_probes(TimePoint now);
  /// Forgets every status, and makes every probe due.
  void restart_round(TimePoint now);
  bool try_widen(TimePoint now);

  ClientContext& context_;
  AttemptKind kind_;
  TimePoint start_time_;
  std::vector<Candidate> candidates_;
  std::size_t probed_count_;
  /// When the latest sites were added or probed again, or the first reply came, whichever is later.
  TimePoint round_start_time_;
  TimePoint extra_probe_time_;
  TimePoint nearer_probe_time_ = distant_past;
  std::size_t extra_probe_count_ = 0;
  /// Doubles with each lost race for a site's room, which shows that others search too.
  std::uint32_t demand_count_min_ = 1;
  bool has_reply_ = false;
  /// With either, the extra probes continue although sites reply.
  bool is_link_lossy_ = false;
  bool has_lost_request_ = false;
  bool is_last_round_ = false;
  bool is_overflowing_ = false;  ///< See OverflowClaim.
  bool has_distant_samples_ = false;
};

}  // namespace twinrender
