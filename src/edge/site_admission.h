#pragma once

#include "edge/admission/admission_policy.h"
#include "edge/admission/cpu_controller.h"
#include "edge/admission/egress_budget.h"
#include "edge/admission/eviction_credits.h"
#include "edge/admission/host_headroom.h"
#include "edge/admission/server_rating.h"
#include "edge/feed_lag_monitor.h"
#include "edge/handshake_server.h"
#include "edge/instance_table.h"
#include "edge/renderers/renderer_pool.h"
#include "edge/stalls/stall_monitor.h"
#include "edge/worker_pool.h"

namespace twinrender {

/// Validates attach requests, starts the instances that AdmissionPolicy admits, and asks sessions to leave.
/// See journal/admission.md.
class SiteAdmission final : public AdmissionHandler {
 public:
  /// The parts of the site, which outlive this object.
  struct Site {
    const EdgeSettings& settings;
    const GameProfile& profile;
    BootId boot_id = 0;
    const FeedClient& feed;
    const EdgeView& view;
    const FeedLagMonitor& lag_monitor;
    InstanceTable& table;
    const WorkerPool& workers;
    RandomSource& random;
    RendererPool* renderer_pool = nullptr;  ///< Null for a game with inline renderers.
  };

  explicit SiteAdmission(const Site& site);

  /// host outlives this object.
  void set_host(const EdgeHost& host) { host_ = &host; }

  [[nodiscard]] SiteStatus get_site_status(TimePoint now, bool is_overflow_join, const Address& address) const override;
  void handle_overflow(TimePoint now, SessionId session_id, const Address& address, AttemptKind kind) override;
  std::variant<Admission, Refusal> decide_attach(TimePoint now, const SessionCredentials& credentials,
                                                 const Address& address, AttachRequest request,
                                                 bool is_overflow_join) override;

  /// Updates the capacity and the health. It sheds what exceeds the capacity: twins first, then served sessions. If
  /// those cannot leave and frames are late, it lowers frame rates.
  void regulate_load(TimePoint now, LoadSample sample);
  void record_stall(const Stall& stall) { controller_.record_stall(stall); }
  void start_drain(double sessions_per_s) { drain_rate_ = sessions_per_s; }
  void cancel_drain() { drain_rate_.reset(); }
  void set_migrations_paused(bool is_paused) { are_migrations_paused_ = is_paused; }

  /// Sets the fields of view that admission decides.
  void fill_view(TimePoint now, EdgeView& view) const;
  [[nodiscard]] PoolLimits get_pool_limits() const;
  void configure_pacer(TimePoint now, CpuPacer& pacer) const { controller_.configure_pacer(now, pacer); }
  [[nodiscard]] double get_handshake_load() const { return estimator_.get_handshake_load(); }
  void fill_statistics(EdgeStatistics& statistics) const;
  /// Returns the highest instance count since the last call.
  [[nodiscard]] std::size_t take_peak_instance_count() {
    return std::exchange(peak_instance_count_, site_.table.get_size());
  }

 private:
  [[nodiscard]] bool is_relayed(const Address& address) const {
    return host_ != nullptr && host_->is_gateway_path(address);
  }
  [[nodiscard]] std::optional<AttemptReason> get_unavailability(TimePoint now, AttemptKind kind,
                                                                bool is_last_resort = false) const;
  [[nodiscard]] std::uint16_t get_lateness_ms() const;
  /// Checks everything but the capacity.
  [[nodiscard]] std::optional<Refusal> find_refusal(TimePoint now, SessionId session_id,
                                                    const AttachRequest& request) const;
  /// Returns a hint if request is a join that the replica shows to conflict with another incarnation.
  [[nodiscard]] std::optional<ResumeHint> find_resume_hint(SessionId session_id, const AttachRequest& request) const;
  const InstanceRecord* start_instance(TimePoint now, const SessionCredentials& credentials, const Address& address,
                                       AttachRequest request, Reservation reservation);
  /// Removes from sample the lateness that says nothing about this server.
  void excuse_feed_outage(TimePoint now, LoadSample& sample);
  void update_capacity(TimePoint now, LoadSample& sample);
  void reserve_link_slack(CapacityEstimate& capacity) const;
  /// Returns how many sessions must leave so that peaks of the frame size fit a lasting limit of the link.
  [[nodiscard]] std::size_t count_link_departures() const;
  void limit_frame_rates();
  void shed_sessions();
  /// Frees capacity for the players who have claimed the headroom.
  void evict_silent_instances(TimePoint now);
  void evacuate_sessions(TimePoint now);

  Site site_;
  const EdgeHost* host_ = nullptr;
  CapacityEstimator estimator_;
  bool has_estimator_sample_ = false;
  CpuController controller_;
  AdmissionPolicy policy_;
  /// For browsers, which the gateway's capacity limits too.
  AdmissionPolicy relayed_policy_;
  EvictionCredits eviction_credits_;
  ServerRating rating_;
  StallMonitor stall_monitor_;
  bool is_trial_running_ = false;  ///< As of the capacity of policy_. See CpuSupply.
  EgressBudget egress_;
  HostHeadroom host_headroom_;
  TimePoint feed_lag_time_ = distant_past;
  std::size_t limited_instance_count_ = 0;
  /// The highest instance count of the current evacuation, and the number of evacuations that are due.
  std::size_t slow_instance_count_ = 0;
  double evacuation_credit_ = 0;
  std::optional<double> drain_rate_;
  double departure_credit_ = 0;
  bool are_migrations_paused_ = false;

  double recent_arrival_count_ = 0;  ///< Decays exponentially.
  std::uint64_t admitted_count_ = 0;
  std::uint64_t refused_count_ = 0;
  std::size_t peak_instance_count_ = 0;
};

}  // namespace twinrender
