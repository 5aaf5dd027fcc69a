#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "protocol/time.h"

namespace twinrender {

/// Each player who waits for room may have silent instances ended before their lease. A credit frees one view.
/// A session spends at most those of one instance until its next admission, or for claim_interval.
class EvictionCredits {
 public:
  static constexpr Duration claim_interval = 60s;

  /// The edge has spare_count views for session_id, which needs up to view_count_max.
  void record_claim(TimePoint now, SessionId session_id, std::uint32_t spare_count, std::uint32_t view_count_max) {
    Claim& claim = claims_[session_id];
    if (claim.is_admitted || now - claim_interval >= claim.spend_time) {
      claim.spent_count = 0;
      claim.is_admitted = false;
    }
    for (; std::max(spare_count, claim.spent_count) + claim.credit_count < view_count_max; ++claim.credit_count) {
      credits_.push_back(session_id);
    }
  }

  /// The session has used the room that it claimed. Its unspent credits remain for the player whose room that was.
  void record_admission(SessionId session_id) {
    if (const auto claim = claims_.find(session_id); claim != claims_.end()) {
      claim->second.is_admitted = true;
    }
  }

  [[nodiscard]] bool has_credit() const { return !credits_.empty(); }

  /// Spends up to view_count credits.
  void spend_credits(TimePoint now, std::uint32_t view_count) {
    for (; view_count > 0 && has_credit(); --view_count, credits_.pop_front()) {
      Claim& claim = claims_.at(credits_.front());
      --claim.credit_count;
      ++claim.spent_count;
      claim.spend_time = now;
    }
  }

  /// Call it once nobody waits.
  void discard_credits() {
    for (; has_credit(); credits_.pop_front()) {
      claims_.at(credits_.front()).credit_count = 0;
    }
  }

  void remove_expired_claims(TimePoint now) {
    std::erase_if(claims_, [&](const auto& entry) {
      const Claim& claim = entry.second;
      return claim.credit_count == 0 && (claim.is_admitted || now - claim_interval >= claim.spend_time);
    });
  }

 private:
  struct Claim {
    std::uint32_t credit_count = 0;  ///< Its entries in credits_.
    std::uint32_t spent_count = 0;
    TimePoint spend_time = distant_past;
    bool is_admitted = false;
  };

  std::deque<SessionId> credits_;  ///< Oldest first.
  std::map<SessionId, Claim> claims_;
};

}  // namespace twinrender
