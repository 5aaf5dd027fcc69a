#pragma once

#include "edge/stalls/hotspot_finder.h"
#include "protocol/commands.h"
#include "protocol/delay_forecast.h"

namespace twinrender {

/// Learns a site's recurring stalls from its clients' reports and its own pauses, and exchanges them with the log.
class StallAggregator {
 public:
  StallAggregator(GeoPosition site_position, BootId boot_id, Duration poll_interval);
  StallAggregator(const StallAggregator&) = delete;
  StallAggregator& operator=(const StallAggregator&) = delete;

  /// Call it at every poll of the edge. A late call is a pause. worker_delay is the longest delay since the previous
  /// call of any worker's poll.
  void record_poll(TimePoint now, Duration worker_delay = {});
  void add_report(TimePoint now, const ReportedStall& stall);
  /// Returns a command once per second, which the feed answers with a StallDigest. Call it several times per second.
  [[nodiscard]] std::optional<ReportStallsCommand> take_command(TimePoint now, Tick state_tick);
  /// Returns true if get_stalls() or get_hotspots() has changed.
  bool handle_digest(TimePoint now, StallDigest digest);

  /// See StreamStatus::pause_ms.
  [[nodiscard]] Duration get_pause_length() const { return pause_length_; }
  [[nodiscard]] const SiteStalls& get_stalls() const { return stalls_; }
  [[nodiscard]] const std::vector<Hotspot>& get_hotspots() const { return hotspots_; }

 private:
  [[nodiscard]] std::uint8_t get_radio_gap_ms(TimePoint now) const;

  BootId boot_id_;
  Duration poll_interval_;
  std::optional<TimePoint> poll_time_;
  std::optional<TimePoint> command_time_;
  ReporterTable reporters_;
  /// The reports for the next command, from near a boundary and from elsewhere.
  GapSample boundary_sample_;
  GapSample interior_sample_;
  GapStatistics interior_gaps_;
  DelayForecast delays_;
  Duration pause_length_{};
  HotspotFinder hotspot_finder_;

  SiteStalls stalls_;
  std::vector<Hotspot> hotspots_;
  TimePoint change_time_ = distant_past;
};

}  // namespace twinrender
