#pragma once

#include "edge/admission_control.h"
#include "edge/feed_lag_monitor.h"
#include "edge/handshake_server.h"
#include "edge/instance_table.h"
#include "edge/worker_pool.h"

namespace twinrender {

/// Decides which sessions enter a site and which are asked to leave it. See journal/admission.md.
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

  explicit SiteAdmission(const Site& site) : site_(site), control_(site.settings, site.profile) {}

  [[nodiscard]] SiteStatus get_site_status(TimePoint now) const override;
  void handle_overflow(TimePoint now, AttemptKind kind) override;
  std::variant<Admission, Refusal> admit(TimePoint now, const SessionCredentials& credentials, const Address& address,
                                         AttachRequest request) override;

  /// Measures the capacity from the work of interval, and sheds what exceeds it: twins first, then served sessions.
  void regulate_load(Duration interval, WorkTotals work);
  void start_drain(double sessions_per_s) { drain_rate_ = sessions_per_s; }
  void cancel_drain() { drain_rate_.reset(); }
  void set_migrations_paused(bool is_paused) { are_migrations_paused_ = is_paused; }

  /// See StreamStatus::pressure.
  [[nodiscard]] std::uint8_t get_pressure() const;
  [[nodiscard]] bool is_headroom_claimed(TimePoint now) const {
    return now < std::max(recovery_overflow_end_time_, join_overflow_end_time_);
  }
  void fill_statistics(EdgeStatistics& statistics) const;
  /// Returns the highest instance count since the last call.
  [[nodiscard]] std::size_t take_peak_instance_count() {
    return std::exchange(peak_instance_count_, site_.table.get_size());
  }

 private:
  /// Returns the instance count at which requests of kind are refused, exchanges aside.
  [[nodiscard]] std::size_t get_limit(TimePoint now, AttemptKind kind) const;
  [[nodiscard]] bool has_room(TimePoint now, const AttachRequest& request) const;
  [[nodiscard]] std::optional<AttemptReason> get_unavailability(TimePoint now, AttemptKind kind) const;
  [[nodiscard]] std::optional<AttemptReason> find_refusal(TimePoint now, SessionId session_id,
                                                          const AttachRequest& request) const;
  const InstanceRecord* start_instance(TimePoint now, const SessionCredentials& credentials, const Address& address,
                                       AttachRequest request);

  Site site_;
  AdmissionControl control_;
  std::optional<double> drain_rate_;
  double departure_credit_ = 0;
  bool are_migrations_paused_ = false;
  /// Until these times, players without a picture claim the headroom. Recoveries precede joins, and both handovers.
  TimePoint recovery_overflow_end_time_ = distant_past;
  TimePoint join_overflow_end_time_ = distant_past;

  std::uint64_t admitted_count_ = 0;
  std::uint64_t refused_count_ = 0;
  std::size_t peak_instance_count_ = 0;
};

}  // namespace twinrender
