#include "edge/replica/feed_connection.h"

#include "world/site_table.h"

namespace twinrender {
namespace {

constexpr Duration acknowledgement_interval = 50ms;
/// A new connection measures its round trip with this many pings in quick succession.
constexpr std::uint64_t initial_pong_count = 6;
constexpr Duration initial_ping_interval = 10ms;
/// While a pong may be queued behind updates, more pings would only lengthen that queue.
constexpr Duration queued_ping_interval = 500ms;
/// Beyond the round trip.
constexpr Duration pong_timeout = 60ms;
/// Prediction covers a clock estimate that is ahead by at most this, until its window expires.
constexpr Duration clock_error_max = get_tick_duration(prediction_tick_count_max / 2);
constexpr std::size_t pending_state_count_max = prediction_tick_count_max;

}  // namespace

void FeedConnection::set_subscription(SubscriptionId subscription_id) {
  subscription_id_ = subscription_id;
  state_ = {};
  pending_states_.clear();
}

bool FeedConnection::handle_pong(TimePoint now, const FeedPong& pong) {
  const TimePoint ping_time(pong.ping_time);
  if (ping_time > ping_time_ || ping_time <= distant_past || !is_valid_reading(pong.clock) ||
      pong.applied_tick > tick_max) {
    return false;
  }
  round_trip_.add_sample(now, now - ping_time);
  unanswered_ping_time_ = ping_time == ping_time_ ? never : ping_time;
  ++pong_count_;
  first_pong_time_ = std::min(first_pong_time_, now);
  earlier_answer_ = std::exchange(last_answer_, {ping_time, pong.applied_tick});
  // The node read its clock after ping_time, so only lost time explains a reading behind the estimate for ping_time.
  if (pong.clock.epoch == clock_.get_epoch() &&
      clock_.read(ping_time).tick_time - pong.clock.tick_time > clock_error_max) {
    clock_ = {};
  }
  record_response(now, pong.clock, pong.applied_tick);
  return true;
}

bool FeedConnection::handle_update(TimePoint now, const FeedUpdate& update, const WorldVersion& empty_world,
                                   const WorldVersion* published_version) {
  if (!is_valid_reading(update.clock) || update.tick > tick_max) {
    return false;
  }
  record_response(now, update.clock, update.tick);
  if (subscription_id_ == 0 || update.subscription_id != subscription_id_) {
    return true;
  }
  const WorldVersion* base = update.is_snapshot ? &empty_world : state_.version.get();
  state_.version = base != nullptr ? base->apply_update(update, published_version) : nullptr;
  if (!state_.version) {
    return false;
  }
  if (update.is_snapshot || !update.site_changes.empty()) {
    SiteList sites = update.is_snapshot ? SiteList{} : *state_.sites;
    for (const SiteChange& change : update.site_changes) {
      apply_site_change(sites, change);
    }
    state_.sites = std::make_shared<const SiteList>(std::move(sites));
  }
  if (pending_states_.size() == pending_state_count_max) {
    pending_states_.pop_front();
  }
  pending_states_.push_back(state_);
  return true;
}

void FeedConnection::record_response(TimePoint now, const TickClockReading& clock, Tick applied_tick) {
  receive_time_ = now;
  if (std::exchange(applied_tick_, applied_tick) < applied_tick) {
    progress_time_ = now;
  }
  clock_.add_reading(now, clock, 0s);
}

std::optional<FeedRequest> FeedConnection::take_request(TimePoint now, Duration ping_interval, bool has_commands) {
  const bool is_measuring = pong_count_ < initial_pong_count && unanswered_ping_time_ == never;
  if (state_.version && unanswered_ping_time_ != never) {
    ping_interval = std::max(ping_interval, queued_ping_interval);
  }
  const bool is_ping_due = now - ping_time_ >= (is_measuring ? initial_ping_interval : ping_interval);
  const bool is_acknowledgement_due =
      acknowledged_update_count_ != received_update_count_ && now - request_time_ >= acknowledgement_interval;
  if (!has_commands && !is_ping_due && !is_acknowledgement_due && requested_subscription_id_ == subscription_id_) {
    return std::nullopt;
  }
  request_time_ = now;
  requested_subscription_id_ = subscription_id_;
  acknowledged_update_count_ = received_update_count_;
  FeedRequest request{.subscription_id = subscription_id_, .received_update_count = received_update_count_};
  if (is_ping_due) {
    ping_time_ = now;
    unanswered_ping_time_ = std::min(unanswered_ping_time_, now);
    request.ping_time = now.time_since_epoch();
  }
  return request;
}

Duration FeedConnection::get_path_delay() const {
  return round_trip_.has_value() ? round_trip_.get_value() / 2 : Duration{};
}

bool FeedConnection::is_responsive(TimePoint now) const {
  return pong_count_ > 0 && unanswered_ping_time_ >= now - round_trip_.get_value() - pong_timeout;
}

TickClockReading FeedConnection::read_clock(TimePoint now, std::uint64_t current_epoch) const {
  const bool is_superseding = current_epoch != 0 && clock_.get_epoch() > current_epoch;
  return pong_count_ > 0 || is_superseding ? clock_.read(now) : TickClockReading{};
}

}  // namespace twinrender
