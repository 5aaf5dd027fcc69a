#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "dashboard/event_tail.h"

namespace twinrender {

struct EventCounts {
  /// The completed and cancelled handovers, by bucket.
  FreezeCounts handover_freeze_counts{};
  NamedCounts missed_refresh_counts;  ///< By FreezeCause.
  NamedCounts recovery_counts;        ///< The completed ones, by AttemptReason.

  void add_event(const SessionEvent& event);
};

/// The totals and the latest of the events that clients have reported.
class EventSummary {
 public:
  /// unix_s increases from call to call. Returns the counts of batch.events.
  EventCounts add_batch(double unix_s, const EventBatch& batch);
  /// Returns the summary's members of the dashboard's view.
  [[nodiscard]] nlohmann::json describe_summary() const;

 private:
  /// Keeps the events with the latest start_time, newest first.
  struct LatestEvents {
    std::size_t count_max = 0;
    std::vector<SessionEvent> events;

    void add_event(const SessionEvent& event);
    [[nodiscard]] nlohmann::json describe_events() const;
  };
  /// The completed handovers of one batch, by source and destination.
  struct FlowSample {
    double unix_s = 0;
    std::map<std::pair<std::string, std::string>, int> counts;
  };

  void add_event(const SessionEvent& event);

  Duration start_time_{};
  EventCounts totals_;
  LatestEvents attempts_{12};
  /// The recoveries and the handovers with a freeze, which ordinary handovers would displace within seconds.
  LatestEvents incidents_{50};
  LatestEvents freezes_{50};
  std::deque<FlowSample> flows_;
};

}  // namespace twinrender
