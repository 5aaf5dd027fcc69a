#pragma once

#include "protocol/handshake_messages.h"

namespace twinrender {

/// Keeps a client on one history. A restored logic tier continues the ticks and the clock epoch only if a running edge
/// has reported them, since it trusts no client with its clock. Otherwise the client cannot follow it and must end.
class HistoryFilter {
 public:
  /// Takes a tick that the client's history has committed.
  void record_state_tick(Tick state_tick);
  /// Turns the reply of an edge that does not continue the client's history into that of an edge without a feed.
  /// clock_epoch is the one that the client follows, or 0.
  void filter_reply(TimePoint now, std::uint64_t clock_epoch, HandshakeReply& reply);
  /// Returns true once such a history has kept committing while the client's has not.
  [[nodiscard]] bool is_history_replaced() const { return is_history_replaced_; }

 private:
  /// The first reply from another history since the last progress of the client's.
  struct Observation {
    TimePoint time;
    HistoryId history_id;
    std::uint64_t clock_epoch = 0;
    Tick state_tick = 0;
  };

  [[nodiscard]] bool is_continuation(const SiteStatus& status, std::uint64_t clock_epoch) const;
  void record_other_history(TimePoint now, const HandshakeReply& reply);

  Tick state_tick_ = 0;
  std::uint64_t cluster_id_ = 0;
  std::optional<Observation> other_history_;
  bool is_history_replaced_ = false;
};

}  // namespace twinrender
