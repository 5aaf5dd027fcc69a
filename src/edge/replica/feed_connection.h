#pragma once

#include <deque>

#include "edge/replica/world_version.h"

namespace twinrender {

/// The replica that one subscription has built.
struct FeedState {
  WorldVersionPointer version;
  std::shared_ptr<const SiteList> sites;
};

/// An edge's state of one open connection to a feed node: its liveness, its clock and its subscription.
class FeedConnection {
 public:
  struct Answer {
    TimePoint ping_time = distant_past;
    Tick applied_tick = 0;
  };

  /// The last part of an incomplete message.
  struct Transfer {
    TimePoint time = distant_past;
    double received_ratio = 0;
  };

  explicit FeedConnection(TimePoint now) : receive_time_(now) {}

  /// Requests a snapshot. A subscription_id of 0 ends the subscription.
  void set_subscription(SubscriptionId subscription_id);
  [[nodiscard]] SubscriptionId get_subscription_id() const { return subscription_id_; }
  /// Returns false if pong is malformed.
  [[nodiscard]] bool handle_pong(TimePoint now, const FeedPong& pong);
  void handle_partial_message(TimePoint now, double received_ratio) {
    receive_time_ = progress_time_ = now;
    transfer_ = {now, received_ratio};
  }
  /// Counts an update, valid or not, for the next acknowledgement.
  void count_update() { ++received_update_count_; }
  /// Returns false if update is malformed; the subscription is then unusable. Ignores an ended subscription's updates.
  /// published_version, which may be null, supplies omitted records.
  [[nodiscard]] bool handle_update(TimePoint now, const FeedUpdate& update, const WorldVersion& empty_world,
                                   const WorldVersion* published_version);
  /// Returns the connection's fields of the request that is due, if any.
  [[nodiscard]] std::optional<FeedRequest> take_request(TimePoint now, Duration ping_interval, bool has_commands);

  /// The subscription's states that the caller has not removed yet, oldest first.
  [[nodiscard]] std::deque<FeedState>& get_pending_states() { return pending_states_; }
  [[nodiscard]] Tick get_applied_tick() const { return applied_tick_; }
  /// Returns the subscription's newest tick, or 0.
  [[nodiscard]] Tick get_delivered_tick() const { return state_.version ? state_.version->get_tick() : Tick{}; }
  /// Returns the pong before the last.
  [[nodiscard]] const Answer& get_earlier_answer() const { return earlier_answer_; }
  [[nodiscard]] TimePoint get_first_pong_time() const { return first_pong_time_; }
  [[nodiscard]] TimePoint get_receive_time() const { return receive_time_; }
  [[nodiscard]] const Transfer& get_transfer() const { return transfer_; }
  /// Returns that transfer's time, or when the node last reported a higher applied tick.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }
  /// Returns 0 before the first pong.
  [[nodiscard]] Duration get_path_delay() const;
  /// Returns true if the node answers pings in time, which proves both directions of the connection.
  [[nodiscard]] bool is_responsive(TimePoint now) const;
  /// Returns the node's clock without the correction for get_path_delay(). Its epoch is 0 before the first pong, unless
  /// it supersedes current_epoch: the state of a new epoch must never be used with the previous clock.
  [[nodiscard]] TickClockReading read_clock(TimePoint now, std::uint64_t current_epoch) const;

 private:
  void record_response(TimePoint now, const TickClockReading& clock, Tick applied_tick);

  SubscriptionId subscription_id_ = 0;
  SubscriptionId requested_subscription_id_ = 0;
  FeedState state_;
  std::deque<FeedState> pending_states_;
  std::uint64_t received_update_count_ = 0;
  std::uint64_t acknowledged_update_count_ = 0;

  TimePoint receive_time_;
  TimePoint progress_time_ = distant_past;
  Transfer transfer_;
  TimePoint request_time_ = distant_past;
  TimePoint ping_time_ = distant_past;
  TimePoint unanswered_ping_time_ = never;
  std::uint64_t pong_count_ = 0;
  WindowedMinimum<Duration> round_trip_{10s};
  /// The path delay is applied on reading, so that an early, inflated round trip leaves no trace.
  TickClock clock_;
  Tick applied_tick_ = 0;
  TimePoint first_pong_time_ = never;
  Answer last_answer_;
  Answer earlier_answer_;
};

}  // namespace twinrender
