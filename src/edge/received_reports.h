#pragma once

#include <atomic>
#include <memory>

#include "protocol/session_report.h"

namespace twinrender {

/// Events of one session on their way to the logic tier. Their start_time is on the edge's clock.
struct ReceivedReports {
  /// Those that the edge has passed on before come first.
  std::vector<SessionEvent> events;
  std::size_t repeated_count = 0;
  /// That of the instance, for as long as it exists.
  std::weak_ptr<std::atomic<ReportSequence>> stored_sequence;

  [[nodiscard]] std::span<const SessionEvent> get_new_events() const {
    return std::span(events).subspan(repeated_count);
  }
  /// Tells the client that all of them are stored. Calls come from one thread.
  void confirm_storage() const {
    if (const auto sequence = stored_sequence.lock()) {
      *sequence = std::max<ReportSequence>(*sequence, events.back().report.sequence);
    }
  }
};

}  // namespace twinrender
