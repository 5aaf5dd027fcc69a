#pragma once

#include <map>
#include <set>

#include "client/sites/probe_scheduler.h"
#include "client/sites/site_selector.h"
#include "protocol/environment.h"

namespace twinrender {

/// A smaller difference in the wait for a renderer is not worth a more distant server or a second attach.
inline constexpr Duration load_delay_tolerance = 250ms;

/// What a SiteSearch uses of its client.
struct SearchEnvironment {
  const SiteSelector& selector;
  RandomSource& random;
  SessionId session_id;
  std::uint32_t& last_tag;  ///< See ProbeScheduler::set_sites().
  std::function<void(TimePoint, const Candidate&, const HandshakeRequest&)> send_request;
  /// Returns the tick that the leader was sealing at a time.
  std::function<Tick(TimePoint)> get_current_tick;
};

struct SearchCriteria {
  /// The players of the failed source, who all search at the same time.
  std::uint32_t demand_count = 1;
  Tick state_tick_min = 0;
  /// Makes a site with a lagging or penalized server the last choice. A sibling that is current only because it serves
  /// nobody would lag with the same view.
  bool is_lag_shared = false;
  /// The source's server, while it may still have the session's instance. No choice waits for its reply.
  std::string_view excluded_site_id;
  /// The source may still return. The choice then waits for no retransmitted probe, and takes only a server that has
  /// spare capacity and a ready renderer.
  bool is_hedge = false;
  /// See ReplacementBackoff.
  std::span<const std::string> delayed_server_ids;
};

/// Finds the server for a join or a recovery. Its scope is the nearest few sites, and grows while they lack capacity.
/// A scope of n sites has up to n / k servers of the k-th site, which represent their siblings. The widest scope moves
/// on to more distant sites while it offers nothing, and the search then asks working servers for further sites.
class SiteSearch {
 public:
  SiteSearch(TimePoint now, SearchEnvironment environment, AttemptKind kind, Duration expected_round_trip);

  /// Call it at least once per tick.
  void send_probes(TimePoint now);
  /// See ProbeScheduler::handle_reply().
  const Candidate* handle_reply(TimePoint now, const HandshakeReply& reply);
  /// Sets the rate of retransmissions for the replacement of source_id. On a lossy link, they do not back off while an
  /// attempt could still meet recovery_deadline. The source's server gets none until the search is prolonged, since a
  /// stalled one would answer them all before it renders.
  void set_source(const std::string& source_id, bool is_link_lossy);
  /// Excludes the site until its refusal may have ceased to hold.
  void record_refusal(TimePoint now, const std::string& site_id, const Refusal& refusal);

  /// Returns the server to ask now, or null. Each player picks a site in proportion to its spare capacity, so that all
  /// spread in one round without coordination. Every server of a silent site is assumed to add the same demand.
  [[nodiscard]] const Candidate* choose_site(TimePoint now, const SearchCriteria& criteria);
  /// Returns the least penalized of the servers with room that have a renderer soonest, or null.
  [[nodiscard]] const Candidate* find_least_penalized(TimePoint now, const SearchCriteria& criteria) const;
  /// Returns a server other than site_id that has stated since start_time that it has a renderer clearly sooner than in
  /// ready_delay, or null. An older status does not count the other players of a failed source. The scope
  /// grows while it has no such server.
  [[nodiscard]] const Candidate* find_faster_server(TimePoint now, std::string_view site_id, Duration ready_delay,
                                                    TimePoint start_time, const SearchCriteria& criteria);
  /// Returns those of the nearest few sites that have answered, or nothing while another one still may.
  [[nodiscard]] std::optional<std::vector<const Candidate*>> list_nearest_candidates(TimePoint now) const;
  /// Returns the best site's reason if sites answer and none admits the player.
  [[nodiscard]] std::optional<AttemptReason> find_refusal(TimePoint now) const;
  /// Returns the claim that a handshake with candidate carries.
  [[nodiscard]] std::optional<OverflowClaim> get_overflow_claim(const Candidate& candidate) const;
  /// See ProbeScheduler for these two.
  [[nodiscard]] Duration get_queueing_delay(std::uint32_t tag) const { return scheduler_.get_queueing_delay(tag); }
  [[nodiscard]] TimePoint get_queue_end_time() const { return scheduler_.get_queue_end_time(); }
  /// True if a probe sent at probe_time belongs to the only round that asks all servers of the scope at once.
  [[nodiscard]] bool is_in_first_round(TimePoint probe_time) const {
    return probe_time < start_time_ + retransmission_interval;
  }
  /// True once the search has outlasted an ordinary recovery and a leader failover.
  [[nodiscard]] bool is_prolonged(TimePoint now) const { return now - start_time_ >= status_lifetime; }
  /// True once recovery_deadline leaves time for no more than one attempt.
  [[nodiscard]] bool is_last_attempt_due(TimePoint now) const {
    return now - start_time_ >= recovery_deadline - attempt_timeout;
  }
  [[nodiscard]] AttemptKind get_kind() const { return kind_; }

 private:
  struct Exclusion {
    TimePoint end_time;
    AttemptReason reason{};
  };

  /// The servers of one site in the scope, by their ranks in scheduler_.
  struct SiteSample {
    std::size_t first_rank = 0;
    std::size_t sample_size = 0;
    std::size_t server_count = 0;
  };

  /// What one site can admit.
  struct SiteOffer {
    const Candidate* server = nullptr;
    std::uint64_t spare_count = 0;  ///< Extrapolated to all of its servers.
  };

  void rank_sites(TimePoint now);
  /// Returns how long this search's request would wait for a renderer of server, which has a status.
  [[nodiscard]] Duration get_load_delay(const Candidate& server) const;
  [[nodiscard]] SiteOffer get_offer(TimePoint now, const SiteSample& sample, const SearchCriteria& criteria) const;
  /// True if a site in the scope offers a server that get_lateness_penalty_m() ranks ahead of server.
  [[nodiscard]] bool has_healthy_neighbor(TimePoint now, const Candidate& server, const SearchCriteria& criteria) const;
  /// Returns the nearest draining server with room, which is better than no frames.
  [[nodiscard]] const Candidate* find_draining_server(TimePoint now, const SearchCriteria& criteria) const;
  /// Probes the rest of the widest scope once per search, since send_distant_probe() takes seconds to cover it.
  void sweep_distant_sites(TimePoint now);
  /// Probes one site beyond the scope, to tell a district's failure from an outage of the radio or the logic tier.
  void send_distant_probe(TimePoint now);
  /// Probes one site beyond the widest scope. A sweep of them all would fill a slow uplink in every outage.
  void send_remote_probe(TimePoint now);
  /// Successive values of probe_index cover the ranks in [first_rank, end_rank) evenly, and 0 takes the farthest.
  void send_sampled_probe(TimePoint now, std::size_t probe_index, std::size_t first_rank, std::size_t end_rank) const;
  /// Returns the rank of the first site beyond the widest scope.
  [[nodiscard]] std::size_t get_first_remote_rank() const;
  void send_probe(TimePoint now, const Candidate& candidate) const;
  [[nodiscard]] bool can_widen_scope(TimePoint now) const;
  void widen_scope(TimePoint now);
  /// Replaces the widest scope with the nearest sites that it has not had yet, or with the nearest ones after the last.
  void advance_scope(TimePoint now);
  /// Asks a few current servers for the sites that they know.
  void request_referrals(TimePoint now);
  void claim_overflow(TimePoint now);

  /// Returns the ranks in scope.
  [[nodiscard]] auto get_scope() const;
  /// Returns 0 for a site that cannot be asked now.
  [[nodiscard]] std::uint32_t get_spare_count(TimePoint now, const Candidate& candidate,
                                              const SearchCriteria& criteria) const;
  /// True if the site's status is fresh, and neither criteria nor a refusal excludes it.
  [[nodiscard]] bool is_eligible(TimePoint now, const Candidate& candidate, const SearchCriteria& criteria) const;
  [[nodiscard]] bool is_reply_pending(TimePoint now, std::size_t rank, const SearchCriteria& criteria = {}) const;
  [[nodiscard]] bool is_any_reply_pending(TimePoint now, std::size_t end_rank, const SearchCriteria& criteria) const;
  /// True if all probed servers of the site have timed out.
  [[nodiscard]] bool is_site_silent(TimePoint now, const SiteSample& sample, const SearchCriteria& criteria = {}) const;
  /// Requires a status.
  [[nodiscard]] bool has_stale_state(const Candidate& candidate) const;
  /// True if a fresh status shows a working feed, among the ranks below end_rank.
  [[nodiscard]] bool has_current_site(TimePoint now,
                                      std::size_t end_rank = std::numeric_limits<std::size_t>::max()) const;

  SearchEnvironment environment_;
  AttemptKind kind_;
  TimePoint start_time_;
  ProbeScheduler scheduler_;
  std::size_t scope_size_;
  /// The latitudes and longitudes of the sites that the widest scope has passed in its present cycle.
  std::set<std::pair<double, double>> passed_sites_;
  bool is_cycle_complete_ = false;  ///< The present scope was chosen when all known sites had been passed.
  bool has_completed_cycle_ = false;
  std::size_t ranked_server_count_ = 0;
  TimePoint referral_time_ = distant_past;
  std::size_t referral_server_count_ = 0;  ///< Of the servers that were known at referral_time_.
  Duration expected_round_trip_;
  /// When the scope's sites were last all probed anew.
  TimePoint scope_probe_time_ = distant_past;
  /// One server of each more distant site follows them in scheduler_ from the first distant probe on.
  std::vector<SiteSample> samples_;
  TimePoint ranking_time_ = distant_past;
  TimePoint distant_probe_time_;
  std::size_t distant_probe_count_ = 0;
  bool should_repeat_distant_probe_ = false;  ///< The last one may have found the only current site.
  std::size_t remote_probe_count_ = 0;
  TimePoint remote_probe_time_ = distant_past;
  std::size_t sweep_rank_ = 0;
  TimePoint sweep_time_ = distant_past;  ///< Of the next probe of sweep_distant_sites().
  std::map<std::string, Exclusion> exclusions_;
  /// Doubles with each lost race for a site's capacity, which shows that others search too.
  std::uint32_t demand_count_min_ = 1;
  bool has_sent_last_probes_ = false;  ///< See find_faster_server().
  bool is_overflowing_ = false;        ///< See OverflowClaim.
};

}  // namespace twinrender
