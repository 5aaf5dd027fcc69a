#pragma once

#include "edge/edge_node.h"

namespace twinrender {

/// Returns the events that edge's clients have reported since the last call, each once.
inline std::vector<SessionEvent> take_new_events(EdgeNode& edge) {
  std::vector<SessionEvent> events;
  for (const ReceivedReports& reports : edge.take_received_reports()) {
    std::ranges::copy(reports.get_new_events(), std::back_inserter(events));
  }
  return events;
}

}  // namespace twinrender
