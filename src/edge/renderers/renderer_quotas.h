#pragma once

#include <array>
#include <map>

#include "edge/instance_record.h"

namespace twinrender {

/// Tracks the renderers that each player has used up, so that it cannot take those of others.
/// See journal/bugs/edge/one-player-uses-up-renderers.md.
class RendererQuotas {
 public:
  /// An account, or else a session.
  using Player = std::pair<AccountId, SessionId>;
  /// Each kind has a quota, which the uses of the later kinds count toward too.
  enum class UseKind : std::uint8_t { ordinary, recovery, failure };

  [[nodiscard]] static Player get_player(const InstanceRecord& record) {
    return get_player(record.account_id, record.identity.session_id);
  }
  [[nodiscard]] static Player get_player(AccountId account_id, SessionId session_id) {
    return {account_id, account_id == AccountId{} ? session_id : SessionId{}};
  }

  /// A renderer of player must be reset or replaced, which takes about load_time.
  void record_use(TimePoint now, const Player& player, UseKind kind, Duration load_time);
  /// The pool has made up for all uses so far.
  void clear_unreplaced();
  /// Starts a new count of the renderers that are still being reset or destroyed.
  void clear_unfinished(TimePoint now);
  /// overdue_time is when its reset or destruction became overdue, if it has.
  void record_unfinished(const Player& player, std::optional<TimePoint> overdue_time);

  /// True if player has lately used up more renderers than the quota of kind allows.
  [[nodiscard]] bool is_exceeded(TimePoint now, const Player& player, UseKind kind) const;
  /// Returns the uses of player since clear_unreplaced().
  [[nodiscard]] std::size_t get_unreplaced_count(const Player& player) const;
  /// True if player gets no renderer, since its earlier ones do not finish their calls.
  [[nodiscard]] bool is_blocked(TimePoint now, const Player& player) const;

 private:
  struct Quota {
    /// When its uses will have been paid for, at use_cost each. By UseKind.
    std::array<TimePoint, 3> repayment_times{distant_past, distant_past, distant_past};
    Duration use_cost{};
    std::size_t unreplaced_count = 0;
    int unfinished_count = 0;  ///< Without the overdue ones.
    int overdue_count = 0;
    TimePoint overdue_time = distant_past;  ///< The latest.
  };

  std::map<Player, Quota> quotas_;
};

}  // namespace twinrender
