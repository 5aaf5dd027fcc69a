#pragma once

#include <map>

#include "client/client_context.h"
#include "client/sites/probe_scheduler.h"

namespace twinrender {

/// How long a client without frames waits for a site's reply or for its next datagram, besides the round trip.
inline constexpr Duration reply_timeout = 150ms;

/// Finds the site for a join or a recovery. Its scope is the nearest few sites, and grows while they lack capacity.
class SiteSearch {
 public:
  SiteSearch(TimePoint now, ClientContext& context, AttemptKind kind, Duration expected_round_trip);

  /// Call it at least once per tick.
  void send_probes(TimePoint now);
  /// See ProbeScheduler::handle_reply().
  const Candidate* handle_reply(TimePoint now, const HandshakeReply& reply) {
    return scheduler_.handle_reply(now, reply);
  }
  /// Excludes the site until its refusal may have ceased to hold.
  void record_refusal(TimePoint now, const std::string& site_id, const Refusal& refusal);

  /// Returns the site to ask now, or null. demand_count players are looking for a site at the same time: each picks a
  /// site in proportion to its spare capacity, so that they spread in one round without coordination.
  [[nodiscard]] const Candidate* choose_site(TimePoint now, std::uint32_t demand_count, Tick state_tick_min);
  /// Returns those of the nearest few sites that have answered, or nothing while another one still may.
  [[nodiscard]] std::optional<std::vector<const Candidate*>> list_nearest_candidates(TimePoint now) const;
  /// Returns the best site's reason if sites answer and none admits the player.
  [[nodiscard]] std::optional<AttemptReason> find_refusal(TimePoint now) const;
  /// Returns the claim that a handshake with candidate carries.
  [[nodiscard]] std::optional<OverflowClaim> get_overflow_claim(const Candidate& candidate) const;
  [[nodiscard]] AttemptKind get_kind() const { return kind_; }

 private:
  struct Exclusion {
    TimePoint end_time;
    AttemptReason reason{};
  };

  void rank_sites(TimePoint now, std::size_t site_count);
  /// Probes one site beyond the scope, to tell a district's failure from an outage of the radio or the logic tier.
  void send_distant_probe(TimePoint now);
  void send_probe(TimePoint now, const Candidate& candidate);
  [[nodiscard]] bool try_widen_scope(TimePoint now);
  void claim_overflow(TimePoint now);

  /// Returns the ranks in scope.
  [[nodiscard]] auto get_scope() const;
  /// Returns 0 for a site that cannot be asked now.
  [[nodiscard]] std::uint32_t get_spare_count(TimePoint now, const Candidate& candidate) const;
  [[nodiscard]] bool is_reply_pending(TimePoint now, std::size_t rank) const;
  /// True if a fresh status shows a working feed.
  [[nodiscard]] bool has_current_site(TimePoint now) const;

  ClientContext& context_;
  AttemptKind kind_;
  TimePoint start_time_;
  ProbeScheduler scheduler_;
  std::size_t scope_size_;
  /// The sites are ranked lazily, since most searches end within the first scope.
  std::size_t ranked_site_count_ = 0;
  TimePoint ranking_time_ = distant_past;
  TimePoint distant_probe_time_;
  std::size_t distant_probe_count_ = 0;
  std::map<std::string, Exclusion> exclusions_;
  /// Doubles with each lost race for a site's capacity, which shows that others search too.
  std::uint32_t demand_count_min_ = 1;
  bool is_overflowing_ = false;  ///< See OverflowClaim.
};

}  // namespace twinrender
