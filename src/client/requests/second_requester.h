#pragma once

#include "client/pose/pose_tracker.h"
#include "client/requests/request_log.h"
#include "client/session/client_context.h"

namespace twinrender {

/// Asks again, just in time and with a new pose, for each tick whose first request was sent with added playout delay.
/// See journal/second-rendering.md.
class SecondRequester {
 public:
  SecondRequester(ClientContext& context, const RequestLog& requests, PoseTracker& poses)
      : context_(context), requests_(requests), poses_(poses) {}

  /// Null streams are skipped. Returns the time of the next call.
  TimePoint send_requests(TimePoint now, std::span<Stream* const> streams, const PlayoutConditions& conditions);
  /// True while each tick gets a request.
  [[nodiscard]] bool is_active(TimePoint now) const { return now - request_time_ < 2 * tick_period; }

 private:
  /// True if the link and the device have room for twice the frames.
  [[nodiscard]] bool has_spare_capacity(const PlayoutConditions& conditions) const;
  [[nodiscard]] bool is_requested_early(Tick tick) const;
  [[nodiscard]] bool needs_second_rendering(Tick tick) const;
  /// Pauses the requests if most of the recent ones were not displayed. A pause that follows the previous within
  /// clean_interval is longer.
  void review_requests(TimePoint now);
  void send_request(TimePoint now, Tick tick, std::span<Stream* const> streams, const PlayoutConditions& conditions);

  ClientContext& context_;
  const RequestLog& requests_;
  PoseTracker& poses_;
  Tick due_tick_ = 0;      ///< Of the previous call.
  Tick early_tick_ = 0;    ///< The last one that was requested early and again.
  int request_count_ = 0;  ///< Since the last review_requests() that had enough.
  Duration pause_length_{};
  TimePoint request_time_ = distant_past;
  TimePoint pause_end_time_ = distant_past;
};

}  // namespace twinrender
