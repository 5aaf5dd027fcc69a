#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "protocol/time.h"

namespace twinrender {

/// Each player who waits for room may have one silent instance ended before its lease, once per claim_interval.
class EvictionCredits {
 public:
  static constexpr Duration claim_interval = 60s;

  void record_claim(TimePoint now, SessionId session_id) {
    for (; !spent_claims_.empty() && now - spent_claims_.front().time >= claim_interval; spent_claims_.pop_front()) {
      session_ids_.erase(spent_claims_.front().session_id.get_value());
    }
    if (session_ids_.insert(session_id.get_value()).second) {
      waiting_session_ids_.push_back(session_id);
    }
  }

  [[nodiscard]] bool has_credit() const { return !waiting_session_ids_.empty(); }

  /// Requires has_credit().
  void spend_credit(TimePoint now) {
    spent_claims_.push_back({waiting_session_ids_.front(), now});
    waiting_session_ids_.pop_front();
  }

  /// Call it once nobody waits.
  void discard_credits() {
    for (; has_credit(); waiting_session_ids_.pop_front()) {
      session_ids_.erase(waiting_session_ids_.front().get_value());
    }
  }

 private:
  struct SpentClaim {
    SessionId session_id;
    TimePoint time;
  };

  std::deque<SessionId> waiting_session_ids_;
  std::deque<SpentClaim> spent_claims_;
  absl::flat_hash_set<std::uint64_t> session_ids_;  ///< Of both queues.
};

}  // namespace twinrender
