#pragma once

#include "edge/admission/admission_policy.h"
#include "edge/admission/frame_rate_limiter.h"
#include "edge/admission/health_monitor.h"
#include "edge/feed_lag_monitor.h"
#include "edge/handshake_server.h"
#include "edge/instance_table.h"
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
  };

  explicit SiteAdmission(const Site& site)
      : site_(site),
        estimator_(site.settings, site.profile),
        policy_(site.table.get_reservation_pool(), estimator_.get_estimate()) {}

  [[nodiscard]] SiteStatus get_site_status(TimePoint now) const override;
  void handle_overflow(TimePoint now, AttemptKind kind) override { policy_.claim_headroom(now, kind); }
  std::variant<Admission, Refusal> decide_attach(TimePoint now, const SessionCredentials& credentials,
                                                 const Address& address, AttachRequest request) override;

  /// Updates the capacity and the health. It sheds what exceeds the capacity: twins first, then served sessions, whose
  /// frame rates it lowers meanwhile if frames are late.
  void regulate_load(const LoadSample& sample);
  void start_drain(double sessions_per_s) { drain_rate_ = sessions_per_s; }
  void cancel_drain() { drain_rate_.reset(); }
  void set_migrations_paused(bool is_paused) { are_migrations_paused_ = is_paused; }

  /// See StreamStatus::pressure.
  [[nodiscard]] std::uint8_t get_pressure() const;
  [[nodiscard]] bool is_headroom_claimed(TimePoint now) const { return policy_.is_headroom_claimed(now); }
  [[nodiscard]] double get_probe_load() const { return estimator_.get_probe_load(); }
  void fill_statistics(EdgeStatistics& statistics) const;
  /// Returns the highest instance count since the last call.
  [[nodiscard]] std::size_t take_peak_instance_count() {
    return std::exchange(peak_instance_count_, site_.table.get_size());
  }

 private:
  [[nodiscard]] std::optional<AttemptReason> get_unavailability(TimePoint now, AttemptKind kind) const;
  /// Checks everything but the capacity.
  [[nodiscard]] std::optional<Refusal> find_refusal(TimePoint now, SessionId session_id,
                                                    const AttachRequest& request) const;
  /// Returns a hint if request is a join that the replica shows to conflict with another incarnation.
  [[nodiscard]] std::optional<ResumeHint> find_resume_hint(SessionId session_id, const AttachRequest& request) const;
  const InstanceRecord* start_instance(TimePoint now, const SessionCredentials& credentials, const Address& address,
                                       AttachRequest request, Reservation reservation);
  void evacuate_sessions();

  Site site_;
  CapacityEstimator estimator_;
  AdmissionPolicy policy_;
  HealthMonitor health_;
  FrameRateLimiter frame_rate_limiter_;
  FrameRateLimit frame_rate_limit_;
  /// The highest instance count of the current slow period, and the number of evacuations that are due.
  std::size_t slow_instance_count_ = 0;
  double evacuation_credit_ = 0;
  std::optional<double> drain_rate_;
  double departure_credit_ = 0;
  bool are_migrations_paused_ = false;

  std::uint64_t admitted_count_ = 0;
  std::uint64_t refused_count_ = 0;
  std::size_t peak_instance_count_ = 0;
};

}  // namespace twinrender
