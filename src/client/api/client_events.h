#pragma once

#include <deque>
#include <memory>
#include <variant>

#include "protocol/handover.h"
#include "protocol/site.h"

namespace twinrender {

struct SiteUpdate;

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
  /// resumed it. session_rolled_back: a restore has lost inputs or the join, and a new client may connect.
  AttemptReason reason = AttemptReason::session_closed;
};

/// An edge has told the client of servers, and that has changed its list.
struct SitesChanged {
  std::shared_ptr<const SiteUpdate> update;
};

/// Why no frame comes. Of several that apply, as at different sites, the first is reported. docs/integration.md
/// explains each.
enum class OutageReason : std::uint8_t {
  no_sites,
  no_position,
  no_refresh,
  undecodable_frames,
  token_expired,
  wrong_compatibility_id,
  stereo_unsupported,
  round_trip_too_long,
  loading,
  no_capacity,
  refused,
  logic_outage,
  frames_lost,
  draining,
  wrong_protocol,
  wrong_frame_format,
  wrong_codec,
  no_reply,
};
inline constexpr auto outage_reason_names = std::to_array<std::string_view>(
    {"no_sites", "no_position", "no_refresh", "undecodable_frames", "token_expired", "wrong_compatibility_id",
     "stereo_unsupported", "round_trip_too_long", "loading", "no_capacity", "refused", "logic_outage", "frames_lost",
     "draining", "wrong_protocol", "wrong_frame_format", "wrong_codec", "no_reply"});

constexpr std::string_view get_name(OutageReason value) {
  return get_enum_name(outage_reason_names, value);
}

/// No new frame has come for 1 s. The client keeps trying, and repeats this event whenever the reason changes.
struct FramesStopped {
  OutageReason reason{};
  /// With OutageReason::loading, the edge's estimate of the time until the first frame, or 0.
  Duration ready_delay{};
};

/// The first new frame after FramesStopped.
struct FramesResumed {
  Duration gap{};
};

/// Precedes the first frame.
struct SessionStarted {
  /// false if this client has opened the session, also anew after an earlier one with its id had expired.
  bool is_resumed = false;
};

/// A logic node had diverged and has been outvoted. Frames up to state_tick may have shown its state.
struct StateCorrected {
  Tick state_tick = 0;
};

using ClientEvent = std::variant<InputAcknowledged, AttemptFinished, JoinRefused, SessionExpired, SitesChanged,
                                 FramesStopped, FramesResumed, SessionStarted, StateCorrected>;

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
