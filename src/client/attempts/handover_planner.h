#pragma once

#include "client/attempts/attempt_reporter.h"
#include "client/sites/probe_scheduler.h"
#include "client/sites/site_selector.h"

namespace twinrender {

/// What decides, besides the position, whether a player leaves its source.
struct HandoverConditions {
  // See StreamStatus.
  bool should_leave = false;
  bool should_evacuate = false;
  std::uint16_t lateness_ms = 0;
  Duration drain_remaining_time{};

  Duration stall_sum{};       ///< See SilenceDetector::get_stall_sum().
  bool is_feed_slow = false;  ///< The source's feed is slow, and other servers' feeds are not known to be.
  bool is_at_risk = false;    ///< See MarginMonitor. It is false with SlowdownPolicy::stay.
  bool can_carry_twin = true;
  bool is_display_paused = false;
  bool is_settling = false;  ///< The previous switch's freeze is still being measured.
};

struct HandoverPlan {
  GeoPosition site_position;
  Departure departure{};
  /// The source is starved, so the handover takes place only if a sibling is healthy.
  bool needs_healthy_sibling = false;
  /// The source is at risk, so the handover takes place only if the destination is far less late.
  bool is_precaution = false;
};

/// Decides when a handover starts, and announces it first, so that its slack is in place throughout its freeze window.
class HandoverPlanner {
 public:
  explicit HandoverPlanner(SiteSelector& selector) : selector_(selector) {}

  /// Call it at least every second tick. A longer interval is a stall of the device.
  void record_wakeup(TimePoint now);
  /// Returns the handover to start now, if any. Call it once per selection_interval while no attempt runs.
  [[nodiscard]] std::optional<HandoverPlan> plan_handover(TimePoint now, const HandoverConditions& conditions);
  /// Returns the destination to probe for a source at risk, if any. Call it if plan_handover() has returned nothing.
  /// It needs no announcement, since the delays have already added slack.
  [[nodiscard]] std::optional<HandoverPlan> plan_precaution(TimePoint now, const HandoverConditions& conditions);
  /// Call it when the probes for a plan with needs_healthy_sibling end. Returns true if the handover may start. It is
  /// announced only once a sibling is known to be healthy, so servers that all stall cost only the probes.
  [[nodiscard]] bool try_confirm_sibling(TimePoint now, bool is_sibling_healthy);
  [[nodiscard]] Departure get_departure(TimePoint now, const HandoverConditions& conditions) const;
  /// Returns when the device's last stall or suspension ended.
  [[nodiscard]] TimePoint get_device_stall_time() const { return device_stall_time_; }
  [[nodiscard]] bool is_handover_announced() const { return is_handover_announced_; }

 private:
  /// Ends the selector's backoff whenever the time until a drain's deadline has halved, so that a player who cannot
  /// leave adds only a logarithmic number of attempts, and still tries shortly before the edge exits.
  void follow_drain_deadline(TimePoint now, const HandoverConditions& conditions);
  [[nodiscard]] std::optional<HandoverPlan> find_destination(TimePoint now, Departure departure,
                                                             std::uint16_t source_lateness_ms) const;

  SiteSelector& selector_;
  bool is_handover_announced_ = false;
  bool has_healthy_sibling_ = false;
  TimePoint sibling_probe_time_ = distant_past;  ///< When the siblings may be probed again.
  TimePoint precaution_time_ = distant_past;     ///< When plan_precaution() may return a plan again.
  Duration backoff_end_remaining_time_{};        ///< The drain_remaining_time at which the backoff ends next.
  TimePoint announcement_time_ = distant_past;
  TimePoint wakeup_time_ = distant_past;
  TimePoint device_stall_time_ = distant_past;
};

}  // namespace twinrender
