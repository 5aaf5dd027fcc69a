#pragma once

#include <map>

#include "protocol/identifiers.h"
#include "protocol/time.h"

namespace twinrender {

/// Counts the players who wait to join because this edge and its neighbors are full. Such a player sends only probes,
/// so no attempt or instance shows it.
class RefusedJoinTracker {
 public:
  void add_refusal(TimePoint now, SessionId session_id) { refusal_times_[session_id] = now; }
  void discard_old_refusals(TimePoint now) {
    std::erase_if(refusal_times_, [now](const auto& entry) { return now - entry.second > refusal_lifetime; });
  }
  [[nodiscard]] std::uint32_t get_player_count() const { return refusal_times_.size(); }

 private:
  /// Exceeds the interval of a waiting client's probes, and that of the dashboard's queries.
  static constexpr Duration refusal_lifetime = 3s;

  std::map<SessionId, TimePoint> refusal_times_;
};

}  // namespace twinrender
