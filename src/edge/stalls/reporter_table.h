#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/stall_messages.h"

namespace twinrender {

/// An edge concludes nothing from the radios of fewer concurrent sessions.
inline constexpr std::size_t reporter_count_min = 4;

/// What an edge knows of one session's stall reports.
struct Reporter {
  TimePoint first_report_time;
  TimePoint last_report_time;
  CoarsePosition position;
  /// Of its last gap that neither a boundary nor a hotspot explains.
  TimePoint gap_time = distant_past;
  std::uint8_t gap_ms = 0;
  /// When a gap of it last entered a ReportStallsCommand.
  TimePoint sample_time = distant_past;
};

/// The sessions that have reported in the last few seconds.
using ReporterTable = absl::flat_hash_map<SessionId, Reporter>;

}  // namespace twinrender
