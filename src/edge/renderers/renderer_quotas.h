#pragma once

#include <map>

#include "edge/instance_record.h"

namespace twinrender {

/// Tracks the renderers that each player has used up, so that it cannot take those of others.
/// See journal/bugs/edge/one-player-uses-up-renderers.md.
class RendererQuotas {
 public:
  /// An account, or else a session.
  using Player = std::pair<AccountId, SessionId>;

  [[nodiscard]] static Player get_player(const InstanceRecord& record) {
    return get_player(record.account_id, record.identity.session_id);
  }
  [[nodiscard]] static Player get_player(AccountId account_id, SessionId session_id) {
    return {account_id, account_id == AccountId{} ? session_id : SessionId{}};
  }

  /// A renderer of player must be reset or replaced, which takes about load_time.
  void record_use(TimePoint now, const Player& player, Duration load_time);
  /// Starts a new count of the renderers that are still being reset or destroyed.
  void clear_unfinished(TimePoint now);
  /// overdue_time is when its reset or destruction became overdue, if it has.
  void record_unfinished(const Player& player, std::optional<TimePoint> overdue_time);

  /// True if player has lately used up so many renderers that it gets only those that nobody else needs.
  [[nodiscard]] bool is_exceeded(TimePoint now, const Player& player) const;
  /// True if player gets no renderer, since its earlier ones do not finish their calls.
  [[nodiscard]] bool is_blocked(TimePoint now, const Player& player) const;

 private:
  struct Quota {
    /// When its uses will have been paid for, at use_cost each.
    TimePoint repayment_time = distant_past;
    Duration use_cost{};
    int unfinished_count = 0;  ///< Without the overdue ones.
    int overdue_count = 0;
    TimePoint overdue_time = distant_past;  ///< The latest.
  };

  std::map<Player, Quota> quotas_;
};

}  // namespace twinrender
