#pragma once

#include <map>
#include <set>

#include "protocol/commands.h"
#include "protocol/time.h"

namespace twinrender {

/// Repeats the renewals of sessions until they have committed. They precede a registration of the edge in one message,
/// of which a node drops only a suffix, so the lease that answers the registration acknowledges them.
class RenewalQueue {
 public:
  void add_renewal(SessionId session_id) { first_request_ticks_[session_id] = std::nullopt; }
  /// Call it for each registration. Returns the commands that must precede it.
  [[nodiscard]] std::vector<RenewCommand> take_renewals(TimePoint now, Tick request_tick);
  /// request_tick is that of the committed registration, and absent if another process owns the site.
  void handle_lease(std::optional<Tick> request_tick);

 private:
  /// Of the first registration that carried each session's renewal.
  std::map<SessionId, std::optional<Tick>> first_request_ticks_;
  /// The request ticks that identify a registration with all renewals that were pending then.
  std::set<Tick> acknowledging_ticks_;
  Tick last_request_tick_ = 0;
  TimePoint send_time_ = distant_past;
};

}  // namespace twinrender
