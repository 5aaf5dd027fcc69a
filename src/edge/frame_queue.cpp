#include "edge/frame_queue.h"

#include "protocol/prefetch.h"

namespace twinrender {
namespace {

/// The worker does not keep up while a frame has waited for longer than this, and has less than this left.
constexpr Duration backlog_wait_time = tick_period / 2;
/// Gives each instance a picture that is hardly older than at the lowest frame rate.
constexpr Duration starvation_time = 300ms;
/// A client probes other servers after this silence.
constexpr Duration keepalive_interval = 2 * tick_period;
/// The order by deadline uses the slack of all sessions, so a new backlog leaves this share of them in it. The share
/// falls to 0 within deferral_time.
constexpr double ordinary_share_max = 0.75;
constexpr Duration deferral_time = 500ms;
/// The backlog of a stall shows no lack of capacity, so it defers nobody for this long. That also covers the extra
/// frames with which clients then add playout delay.
constexpr Duration stall_recovery_time = 250ms;
/// A deferred session still costs its updates, keepalives, resend requests and probes, about half as much as its
/// frames. Once its frame is this long past its deadline, it is throttled, which ends them.
constexpr Duration throttle_delay = 2 * tick_period;
/// The polls without a waiting frame that release all instances. The load of each returns only a round trip later.
constexpr std::size_t release_poll_count = 64;
/// The load of a released instance has returned after this time.
constexpr Duration release_response_time = 3 * tick_period;
/// A handover's freeze counts for this long after the switch.
constexpr Duration handover_window = 1s;

}  // namespace

void FrameQueue::remove_instance(std::size_t index) {
  const std::int64_t rank = std::exchange(entries_[index], entries_.back()).admission_rank;
  entries_.pop_back();
  for (Entry& entry : entries_) {
    entry.admission_rank -= entry.admission_rank > rank ? 1 : 0;
  }
}

void FrameQueue::prefetch_entries() const {
  prefetch_span(std::span(entries_));
}

void FrameQueue::finish_frame(TimePoint now, std::size_t index, const PendingFrame& next_frame, bool has_sent) {
  Entry& entry = entries_[index];
  entry.send_time = has_sent ? now : entry.send_time;
  const Tick tick = std::exchange(entry.frame, next_frame).tick;
  entry.due_time += get_tick_duration(static_cast<std::int64_t>(std::max(next_frame.tick, tick) - tick));
  entry.twin_time = next_frame.role == StreamRole::twin ? now : entry.twin_time;
}

void FrameQueue::prioritize_frames(TimePoint now) {
  const auto unlimited_count = std::ranges::count_if(
      entries_, [](const Entry& entry) { return entry.frame.is_established && !entry.frame.is_rate_limited; });
  const auto ordinary_count =
      static_cast<std::int64_t>(ordinary_share_max * static_cast<double>(unlimited_count) *
                                (1 - to_seconds(now - deferral_start_time_) / to_seconds(deferral_time)));
  for (DueFrame& frame : due_frames_) {
    const Entry& entry = entries_[frame.index];
    const bool has_just_switched = entry.frame.role == StreamRole::displayed && now - entry.twin_time < handover_window;
    if (frame.urgency == FrameUrgency::arrival) {
      continue;
    }
    if (entry.send_time < now - starvation_time) {
      frame.urgency = FrameUrgency::starved;
    } else if ((has_just_switched || entry.frame.role == StreamRole::handing_over) && now >= deferral_start_time_) {
      frame = {FrameUrgency::handover, entry.admission_rank, frame.index};
    } else if (entry.frame.is_rate_limited && now >= deferral_start_time_) {
      frame.urgency = FrameUrgency::rate_limited;
    } else if (entry.admission_rank >= ordinary_count && now >= deferral_start_time_) {
      frame = {FrameUrgency::deferred, entry.admission_rank, frame.index};
    }
  }
}

void FrameQueue::send_keepalives(TimePoint now, absl::FunctionRef<void(std::size_t index)> send_status) {
  if (deferral_start_time_ == never) {
    return;
  }
  for (const DueFrame& frame : due_frames_) {
    Entry& entry = entries_[frame.index];
    if (entry.frame.is_established && now - entry.due_time > tick_period &&
        std::max(entry.send_time, entry.keepalive_time) < now - keepalive_interval) {
      entry.keepalive_time = now;
      send_status(frame.index);
    }
  }
}

void FrameQueue::update_throttling(TimePoint now,
                                   absl::FunctionRef<void(std::size_t index, bool is_throttled)> set_throttled) {
  for (const DueFrame& frame : due_frames_) {
    Entry& entry = entries_[frame.index];
    if ((frame.urgency == FrameUrgency::deferred || frame.urgency == FrameUrgency::rate_limited) &&
        entry.frame.deadline < now - throttle_delay && !entry.is_throttled) {
      entry.is_throttled = has_throttled_instances_ = true;
      entry.keepalive_time = now;
      set_throttled(frame.index, true);
    }
  }
  for (std::size_t count = 1 + entries_.size() / release_poll_count;
       count > 0 && has_throttled_instances_ && due_frames_.empty(); --count) {
    const auto entry = std::ranges::min_element(
        entries_, {}, [](const Entry& other) { return std::pair(!other.is_throttled, other.admission_rank); });
    has_throttled_instances_ = entry != entries_.end() && std::exchange(entry->is_throttled, false);
    if (has_throttled_instances_) {
      release_time_ = now;
      set_throttled(entry - entries_.begin(), false);
    }
  }
}

std::span<const DueFrame> FrameQueue::collect_due_frames(TimePoint now, Tick state_tick, Duration expected_delay,
                                                         std::size_t count_max) {
  const TimePoint poll_time = std::min(now, next_poll_time_);
  bool has_pending_frame = false;
  bool has_backlog = false;
  due_frames_.clear();
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    has_pending_frame = has_pending_frame || entry.frame.deadline != never;
    if (entry.frame.is_due(now, state_tick, poll_interval_)) {
      entry.due_time = std::min(entry.due_time, poll_time);
      has_backlog = has_backlog || (now - entry.due_time > backlog_wait_time &&
                                    entry.frame.deadline < now + expected_delay + backlog_wait_time);
      // A join or twin gets its first frame only if there is room for it. Otherwise its client asks another server.
      due_frames_.push_back(
          entry.frame.is_established
              ? DueFrame{FrameUrgency::ordinary, entry.frame.deadline.time_since_epoch().count(), index}
              : DueFrame{FrameUrgency::arrival, entry.admission_rank, index});
    } else {
      entry.due_time = never;
    }
  }
  next_poll_time_ = has_pending_frame ? now + poll_interval_ : never;
  stall_time_ = now - poll_time > poll_interval_ ? now : stall_time_;
  if (has_backlog) {
    // The slack covers a short backlog, unless a send queue or a quota's stall takes a part of it.
    const Duration tolerated_time = expected_delay > Duration{} ? Duration{} : tick_period;
    if (deferral_start_time_ == never) {
      // A backlog that released instances bring back continues the previous one, so the oldest sessions stay out of it.
      deferral_start_time_ = now - release_time_ < release_response_time
                                 ? previous_deferral_start_time_
                                 : std::max(now + tolerated_time, stall_time_ + stall_recovery_time);
      previous_deferral_start_time_ = deferral_start_time_;
    } else if (now < deferral_start_time_) {
      // A further stall renews the backlog. The bound lets an overload with recurring stalls defer sessions too.
      deferral_start_time_ =
          std::max(deferral_start_time_, std::min(stall_time_, previous_deferral_start_time_) + stall_recovery_time);
    }
    prioritize_frames(now);
  } else {
    deferral_start_time_ = never;
  }
  if (is_oldest_first_) {
    for (DueFrame& frame : due_frames_) {
      frame.rank = frame.urgency == FrameUrgency::ordinary ? entries_[frame.index].admission_rank : frame.rank;
    }
  }
  const std::size_t count = std::min(count_max, due_frames_.size());
  std::ranges::partial_sort(due_frames_, due_frames_.begin() + static_cast<std::ptrdiff_t>(count));
  return std::span(due_frames_).first(count);
}

}  // namespace twinrender
