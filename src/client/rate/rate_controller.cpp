#include "client/rate/rate_controller.h"

#include "video/frame_signature.h"

namespace twinrender {
namespace {

constexpr double frame_rate_min = 4;
/// A lossy codec's images and signatures get these shares of the usable bytes. The rest is for envelopes, resends and
/// frames above the bitrate.
constexpr double image_share = 0.65;
constexpr double signature_share = 0.18;
/// Below this many bits per pixel, fewer frames look better than coarser ones.
constexpr double bits_per_pixel_min = 0.02;
/// A keyframe and a turn of the head make about this many large frames in a row, each this many times the mean.
constexpr int large_frame_count = 3;
/// More lead hides a queue up to this limit, so a few large frames cost no frame and no twin.
constexpr Duration queue_time_max = 80ms;

double to_kbit_per_s(double size_per_tick) {
  return size_per_tick * ticks_per_second * 8 / 1000;
}

/// Returns the bytes per tick that the link carries. An unlimited one counts as 1 byte per nanosecond.
double get_capacity(const LinkEstimate& link) {
  const double capacity = static_cast<double>(tick_period.count()) / std::max(link.ns_per_byte, 1.0);
  // A silent link is taken for a slow one that is about to deliver the frames of queue_drain_time.
  return link.silence_time > Duration{}
             ? std::min(capacity, link.frame_size * to_seconds(queue_drain_time) / to_seconds(link.silence_time))
             : capacity;
}

/// Returns the bytes per tick that all streams may use.
double get_usable_size(const LinkEstimate& link) {
  return get_usable_capacity(get_capacity(link),
                             link.queue_time + (link.has_overflowed ? queue_drain_time : Duration{}));
}

double get_bitrate_kbit_per_s(const LinkEstimate& link, int stream_count) {
  return to_kbit_per_s(image_share * (get_usable_size(link) / stream_count - 2 * packet_overhead_size));
}

}  // namespace

RateController::RateController(const FrameFormat& format, bool is_lossless) {
  if (!is_lossless) {
    bitrate_min_kbit_per_s_ = std::max(to_kbit_per_s(bits_per_pixel_min * format.width * format.height / 8), 1.0);
    signature_size_ = static_cast<double>(get_signature_size(format));
  }
}

bool RateController::can_lower_quality(const LinkEstimate& link, int stream_count) const {
  // A queue that exceeds queue_drain_time shows that the encoder has not met its bitrate.
  return bitrate_min_kbit_per_s_ > 0 && get_bitrate_kbit_per_s(link, stream_count) > bitrate_min_kbit_per_s_ &&
         link.queue_time < queue_drain_time;
}

double RateController::get_frame_share(const LinkEstimate& link, int stream_count) const {
  // Behind a queue, the mean lags the frames that caused it.
  const double frame_size = link.frame_size + (link.is_congested() ? link.frame_size_deviation : 0);
  const double share = get_usable_size(link) / std::max(stream_count * frame_size, 1.0);
  // The full frame rate is worth half of the spare capacity that link_utilization_max leaves.
  return share >= (link.is_congested() ? 1 : (1 + link_utilization_max) / 2) || can_lower_quality(link, stream_count)
             ? 1
             : share;
}

bool RateController::confirm_overload(TimePoint now, const LinkEstimate& link, int stream_count) {
  const Duration elapsed = std::min(now - std::exchange(plan_time_, now), tick_period);
  if (std::exchange(stream_count_, stream_count) != stream_count || can_lower_quality(link, stream_count)) {
    backlog_time_ = {};
  } else {
    const double load = stream_count * link.frame_size / (link_utilization_max * get_capacity(link));
    backlog_time_ = std::max(backlog_time_, (link.is_congested() ? link.excess_delay : Duration{}) + link.silence_time);
    backlog_time_ = std::clamp(backlog_time_ + from_seconds((load - 1) * to_seconds(elapsed)), {}, queue_time_max);
  }
  is_overloaded_ = backlog_time_ == queue_time_max || (is_overloaded_ && backlog_time_ > Duration{});
  return is_overloaded_ && get_frame_share(link, stream_count) < 1;
}

const ByteBudget& RateController::plan_budget(TimePoint now, const LinkEstimate& link, const StreamDemand& demand) {
  const bool is_overloaded = confirm_overload(now, link, demand.stream_count);
  // A twin yields first.
  const bool should_omit_frames = is_overloaded && (demand.stream_count == 1 || link.silence_time > Duration{});
  const double frame_rate =
      std::min<double>((should_omit_frames ? get_frame_share(link, 1) : 1) * ticks_per_second, demand.frame_rate_max);
  budget_ = {.frame_rate = static_cast<std::uint8_t>(std::max(frame_rate, frame_rate_min)),
             .should_cancel_twin = is_overloaded};
  recent_frame_rate_.add_sample(now, budget_.frame_rate);
  budget_.pacing_gap =
      get_tick_duration(static_cast<std::int64_t>(count_omitted_ticks(recent_frame_rate_.get_value())));
  // Fewer frames would not drain the queue of other flows, but their parity, resends and second renderings may fill it.
  budget_.spare_shard_count = link.has_growing_queue ? 0 : shard_count_max;
  const bool has_large_frames = signature_size_ > 0 || link.data_shard_count > 2 * paced_burst_shard_count;
  // Two losses in one large frame may be a coincidence.
  const bool may_overflow = link.has_long_bursts() || link.has_frequent_bursts;
  const bool is_limited = link.ns_per_byte > 0 || link.silence_time > Duration{};
  if (link.frame_size == 0 || !(is_limited || (has_large_frames && may_overflow))) {
    return budget_;
  }

  const double usable_size = get_usable_size(link);
  const double packet_size = link.frame_size / link.data_shard_count;
  const double typical_size = link.frame_size + link.frame_size_deviation;
  budget_.spare_shard_count = static_cast<int>(std::clamp<double>(
      std::floor((usable_size - demand.stream_count * typical_size) / packet_size), -1, budget_.spare_shard_count));
  if (link.is_probing && link.loss_share >= lossy_loss_share) {
    // Only frames of several datagrams show whether the probe has caused this loss.
    budget_.spare_shard_count = std::max(budget_.spare_shard_count, demand.stream_count);
  }
  budget_.can_carry_twin = can_lower_quality(link, 2) || usable_size >= 2 * (typical_size + 2 * packet_overhead_size);
  if (signature_size_ > 0) {
    // The bitrate falls before the twin starts.
    const int stream_count = demand.is_near_handover && budget_.can_carry_twin ? 2 : demand.stream_count;
    budget_.bitrate_kbit_per_s =
        static_cast<std::uint32_t>(std::max(get_bitrate_kbit_per_s(link, stream_count), bitrate_min_kbit_per_s_));
    budget_.signature_percent =
        static_cast<std::uint8_t>(100 * std::clamp(signature_share * usable_size / (2 * signature_size_), 0.1, 1.0));
  }

  double send_size = (has_large_frames ? link_utilization_max : 1) * get_capacity(link);
  if (has_large_frames) {
    // A loss burst without a queue may be the overflow of a short one, which the pairs' spacing does not show.
    if (link.has_loss_bursts) {
      // One burst per poll overflows no queue, and leaves small frames room for their parity and resends.
      const auto size_min =
          static_cast<double>(paced_burst_shard_count * datagram_size_max * (tick_period / default_edge_poll_interval));
      send_size = std::min(send_size, demand.stream_count * std::max({large_frame_count * link.frame_size,
                                                                      link.frame_size_max / 2, size_min}));
    }
    budget_.pacing_kbit_per_s = static_cast<std::uint32_t>(to_kbit_per_s(send_size / demand.stream_count)) + 1;
  }
  const auto get_send_time = [&](double size) { return from_seconds(size / send_size / ticks_per_second); };
  budget_.pacing_gap += get_send_time(packet_size);
  budget_.transmission_time = std::min(get_send_time(typical_size + demand.parity_count * packet_size), tick_period);
  // The other stream takes half of a paced link, and otherwise one frame's time.
  const double large_size =
      link.frame_size_max + demand.parity_count * std::min<double>(link.frame_size_max, datagram_size_max);
  const Duration large_time =
      get_send_time(large_size + (has_large_frames && demand.is_near_handover ? large_size : link.frame_size));
  const Duration queueing_time = large_time + (large_frame_count - 1) * std::max(large_time - tick_period, Duration{});
  budget_.queueing_time = std::clamp(queueing_time - queue_time_min, Duration{}, queue_time_max);
  return budget_;
}

}  // namespace twinrender
