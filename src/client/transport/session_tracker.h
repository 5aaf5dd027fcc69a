#pragma once

#include "client/api/client_events.h"
#include "protocol/commands.h"
#include "protocol/history_id.h"
#include "protocol/stream_messages.h"

namespace twinrender {

/// Tells the application how its session began and ended, and when the state in its frames has been corrected.
class SessionTracker {
 public:
  void record_frame(const FrameHeader& header, EventQueue& events) {
    if (!first_unreported_tick_) {
      first_unreported_tick_ = header.state_tick;
      events.push(SessionStarted{header.is_session_resumed});
    }
    record_live_tick(header.state_tick);
  }

  /// This client's incarnation has held the session at state_tick.
  void record_live_tick(Tick state_tick) {
    first_live_tick_ = live_tick_ ? std::min(first_live_tick_, state_tick) : state_tick;
    live_tick_ = std::max(live_tick_.value_or(0), state_tick);
    if (state_tick >= history_id_.restore_tick) {
      live_cluster_id_ = history_id_.cluster_id;
      first_cluster_id_ = first_cluster_id_ != 0 ? first_cluster_id_ : live_cluster_id_;
      live_restore_tick_ = history_id_.restore_tick;
    }
    renewal_time_ = never;
    reply_wait_start_time_ = never;
  }

  /// An edge had history_id at state_tick.
  void record_history(const HistoryId& history_id, Tick state_tick) {
    // A reply omits the earlier restores that do not fit, so one that has shown the join stays.
    if (history_id == history_id_ ? is_join_lost() : state_tick > history_tick_) {
      history_id_ = history_id;
    }
    history_tick_ = std::max(history_tick_, state_tick);
  }

  [[nodiscard]] std::optional<Tick> get_first_live_tick() const {
    return live_tick_ ? std::optional(first_live_tick_) : std::nullopt;
  }

  /// Returns the tick of the last restore's backup, if that was of another cluster.
  [[nodiscard]] std::optional<Tick> find_imported_tick() const {
    const bool is_imported =
        history_id_.backup_cluster_id != 0 && history_id_.backup_cluster_id != history_id_.cluster_id;
    return is_imported ? std::optional(history_id_.backup_tick) : std::nullopt;
  }

  /// Call it for each handshake that could renew the session. Returns true at intervals while no stream does that.
  [[nodiscard]] bool try_start_renewal(TimePoint now) {
    const bool is_due = now >= renewal_time_;
    if (is_due || renewal_time_ == never) {
      renewal_time_ = now + session_renewal_interval;
    }
    return is_due;
  }

  void record_probe(TimePoint now) { reply_wait_start_time_ = std::min(reply_wait_start_time_, now); }
  void record_reply(TimePoint now, TimePoint request_time) {
    if (request_time >= reply_wait_start_time_ && request_time <= now) {
      reply_wait_start_time_ = request_time;
      reply_round_trip_ = now - request_time;
      if (request_time <= suspension_start_time_) {
        reply_round_trip_ -= suspension_duration_;
      }
    }
  }
  /// The client has not run from start_time to end_time. A reply may have waited in its socket for all of that time.
  void record_suspension(TimePoint start_time, TimePoint end_time) {
    suspension_start_time_ = start_time;
    suspension_duration_ = end_time - start_time;
  }
  /// True if the probes of the last session_renewal_interval have got neither a reply nor a frame.
  [[nodiscard]] bool is_reply_overdue(TimePoint now) const {
    return now - session_renewal_interval >= reply_wait_start_time_;
  }
  /// Of the latest handshake reply, without a suspension.
  [[nodiscard]] Duration get_reply_round_trip() const { return reply_round_trip_; }

  /// Takes SiteUpdate::corrected_tick.
  void handle_correction(Tick corrected_tick, EventQueue& events) {
    if (first_unreported_tick_ && corrected_tick >= *first_unreported_tick_) {
      first_unreported_tick_ = corrected_tick + 1;
      events.push(StateCorrected{corrected_tick});
    }
  }

  [[nodiscard]] AttemptReason get_end_reason(const StreamEnd& end) const {
    if ((end.reason == AttemptReason::session_closed || end.reason == AttemptReason::session_replaced) &&
        is_join_lost()) {
      return AttemptReason::session_rolled_back;
    }
    // A cold copy repeats ticks. An incarnation that began after this one's join is still a successor.
    if (end.reason != AttemptReason::session_closed && live_tick_ && end.incarnation_end_tick > first_live_tick_ &&
        !is_join_lost()) {
      return AttemptReason::session_replaced;
    }
    return live_tick_ ? end.get_reason(*live_tick_) : end.reason;
  }

 private:
  /// Returns true if the history has changed since live_tick_, to one in which this incarnation never began.
  [[nodiscard]] bool is_join_lost() const {
    return live_tick_ && (*live_tick_ < history_id_.restore_tick || live_cluster_id_ != history_id_.cluster_id) &&
           !history_id_.is_in_backup(first_cluster_id_, first_live_tick_) &&
           !history_id_.is_in_backup(live_cluster_id_, std::max(first_live_tick_, live_restore_tick_));
  }

  std::optional<Tick> live_tick_;
  Tick first_live_tick_ = 0;
  std::uint64_t first_cluster_id_ = 0;  ///< Of first_live_tick_.
  std::uint64_t live_cluster_id_ = 0;   ///< Of live_tick_.
  Tick live_restore_tick_ = 0;          ///< Of the last restore before live_tick_.
  HistoryId history_id_;
  Tick history_tick_ = 0;
  TimePoint renewal_time_ = never;
  /// The send time of the first probe since the last frame, or of the newest answered request since then.
  TimePoint reply_wait_start_time_ = never;
  Duration reply_round_trip_{};
  TimePoint suspension_start_time_ = distant_past;
  Duration suspension_duration_{};
  /// The first state tick that a frame may have shown and no StateCorrected covers.
  std::optional<Tick> first_unreported_tick_;
};

}  // namespace twinrender
