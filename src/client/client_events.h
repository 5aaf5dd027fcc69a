#pragma once

#include <deque>
#include <memory>
#include <variant>

#include "protocol/handover.h"
#include "protocol/site.h"

namespace twinrender {

/// Reported once per input, in sequence order, and again if an edge ever names another tick for it.
struct InputAcknowledged {
  InputSequence sequence = 0;
  Tick tick = 0;
  TimePoint time;
};

/// A completed handover is reported 1 s after its switch, when its freeze and flicker are known.
struct AttemptFinished {
  TimePoint start_time;  ///< When the attach request was first sent.
  AttemptSummary summary;
};

/// No site in reach admits the player. The client keeps trying, and repeats this event while it is refused.
struct JoinRefused {
  AttemptReason reason{};
};

/// The client has ended and sends nothing more.
struct SessionExpired {
  /// session_closed: the session is over, and a new one needs new credentials. session_replaced: another client has
  /// resumed it. session_rolled_back: a restore has lost acknowledged inputs, and a new client may resume it.
  AttemptReason reason = AttemptReason::session_closed;
};

struct SitesChanged {
  std::shared_ptr<const SiteList> sites;
};

using ClientEvent = std::variant<InputAcknowledged, AttemptFinished, JoinRefused, SessionExpired, SitesChanged>;

/// Discards the oldest event if the application leaves more than event_count_max unread.
class EventQueue {
 public:
  static constexpr std::size_t event_count_max = 4096;

  void push(ClientEvent event) {
    if (events_.size() == event_count_max) {
      events_.pop_front();
    }
    events_.push_back(std::move(event));
  }

  [[nodiscard]] std::optional<ClientEvent> pop() {
    if (events_.empty()) {
      return std::nullopt;
    }
    std::optional<ClientEvent> event = std::move(events_.front());
    events_.pop_front();
    return event;
  }

 private:
  std::deque<ClientEvent> events_;
};

}  // namespace twinrender
