#include "client/rate/rate_controller.h"

#include "protocol/erasure_code.h"

namespace twinrender {
namespace {

constexpr double utilization_max = 0.9;
/// The utilization falls with the wait time, so that a short queue drains in about this time.
constexpr Duration drain_time = 400ms;
constexpr double utilization_min = 0.4;
/// A capacity that is no longer measured is probed: it doubles in this time, and then ever
/// faster.
constexpr Duration probe_time = 600ms;
constexpr double ns_per_byte_min = 1;
constexpr double size_weight = 1.0 / 8;
constexpr double frame_rate_min = 4;
/// A frame's bytes on the wire, beside the encoder's: its header and first envelope, and a share for further envelopes.
constexpr double frame_overhead_size = 160;
constexpr double encoded_share = 0.92;
/// Below this many bits per pixel, fewer frames look better than coarser ones.
constexpr double bits_per_pixel_min = 0.02;
/// A budget of this many times the streams' size is no limit.
constexpr double unlimited_budget_ratio = 4;
/// The margin for jitter covers this much queueing.
constexpr Duration covered_queueing_time = 6ms;
/// A keyframe and a turn of the head make about this many large frames in a row.
constexpr int large_frame_count = 3;
/// More lead hides a queue up to these limits, so a few large frames cost no frame and no twin. A twin yields first.
constexpr Duration wait_time_max = 80ms;
constexpr Duration overload_time_max = 250ms;
/// An overload that follows another this soon is no exception.
constexpr Duration overload_memory = 1s;
constexpr Duration twin_wait_time_max = 70ms;
constexpr Duration twin_overload_time_max = 200ms;
/// For this long after a queue, a silent link is taken for a slow one, which is about to deliver this many frames.
constexpr Duration bottleneck_memory = 10s;
constexpr double silent_frame_count = 12;

}  // namespace

RateController::RateController(const FrameFormat& format, bool is_lossless)
    : bitrate_min_kbit_per_s_(
          is_lossless ? 0
                      : std::max(bits_per_pixel_min * format.width * format.height * ticks_per_second / 1000, 1.0)) {}

void RateController::record_arrival(TimePoint now, const ShardArrival& arrival) {
  const Duration spacing = now - std::exchange(arrival_time_, now);
  excess_delay_ = arrival.excess_delay;
  if (std::abs(arrival.index_step) == 1) {
    dispersion_.add_sample(
        now, static_cast<double>(arrival.index_step * spacing.count()) / static_cast<double>(arrival.packet_size));
  }
  queue_.record_arrival(arrival, spacing, queue_measurement_.get_ns_per_byte(now) > 0);
  if (const std::optional<double> ns_per_byte = dispersion_.get_ns_per_byte(now)) {
    dispersion_measurement_ = {now, *ns_per_byte};
  }
  has_overflowed_ = has_overflowed_ && queue_.has_queue();
  if (queue_.has_queue()) {
    queue_measurement_ = {now, queue_.get_ns_per_byte()};
  } else if (queue_.is_delay_rising()) {
    // Probing pauses while a queue may be forming.
    queue_measurement_.time += spacing;
  }
  ns_per_byte_ = std::max(
      {dispersion_measurement_.get_ns_per_byte(now), queue_measurement_.get_ns_per_byte(now), ns_per_byte_min});
  if (arrival.frame_size > 0) {
    record_frame_size(now, arrival);
  }
  twin_overload_.update_state(now, get_frame_share(2) < 1, get_wait_time() > twin_wait_time_max,
                              twin_overload_time_max);
  overload_.update_state(now, get_frame_share(1) < 1, get_wait_time() > wait_time_max, overload_time_max);
}

void RateController::record_silence(TimePoint now) {
  if (frame_size_ == 0 || now - queue_measurement_.time > bottleneck_memory) {
    return;
  }
  const double silence_ns = static_cast<double>((now - arrival_time_).count());
  if (const double ns_per_byte = silence_ns / (silent_frame_count * frame_size_); ns_per_byte > ns_per_byte_) {
    ns_per_byte_ = ns_per_byte;
    overload_.update_state(now, get_frame_share(1) < 1, true, {});
  }
}

double RateController::Measurement::get_ns_per_byte(TimePoint now) const {
  const double age = to_seconds(now - time) / to_seconds(probe_time);
  return age < 4 && ns_per_byte > 0 ? ns_per_byte * std::exp2(-age * age) : 0;
}

void RateController::Overload::update_state(TimePoint now, bool is_over_budget, bool is_urgent, Duration timeout) {
  start_time = is_over_budget ? std::min(start_time, now) : never;
  is_confirmed =
      is_over_budget && (now - confirmation_time < overload_memory || is_urgent || now - start_time >= timeout);
  confirmation_time = is_confirmed ? now : confirmation_time;
}

void RateController::record_frame_size(TimePoint now, const ShardArrival& arrival) {
  frame_size_max_.add_sample(now, static_cast<double>(arrival.frame_size));
  const double weight = frame_size_ == 0 ? 1 : size_weight;
  packet_size_ += weight * (static_cast<double>(arrival.packet_size) - packet_size_);
  frame_size_ += weight * (static_cast<double>(arrival.frame_size) - frame_size_);
  frame_size_deviation_ +=
      weight * (std::abs(static_cast<double>(arrival.frame_size) - frame_size_) - frame_size_deviation_);
}

double RateController::get_budget_size() const {
  const double drain_share = has_overflowed_ ? 1 : to_seconds(get_wait_time()) / to_seconds(drain_time);
  return std::max(utilization_max - drain_share, utilization_min) * static_cast<double>(tick_period.count()) /
         ns_per_byte_;
}

double RateController::get_budget_kbit_per_s(int stream_count) const {
  return encoded_share * (get_budget_size() / stream_count - frame_overhead_size) * ticks_per_second * 8 / 1000;
}

int RateController::get_spare_shard_count(int frame_count) const {
  if (frame_size_ == 0) {
    return shard_count_max;
  }
  const double spare_size = get_budget_size() - frame_count * (frame_size_ + frame_size_deviation_);
  return static_cast<int>(std::max(std::floor(spare_size / packet_size_), -double{shard_count_max}));
}

Duration RateController::get_transmission_time(int parity_count) const {
  const double size = frame_size_ + frame_size_deviation_ + parity_count * packet_size_;
  return std::min(from_seconds(ns_per_byte_ * size / 1e9), tick_period);
}

Duration RateController::get_queueing_time(int parity_count) const {
  if (frame_size_ == 0) {
    return {};
  }
  const double size_max = frame_size_max_.get_value();
  const Duration tick_time = from_seconds(
      ns_per_byte_ / 1e9 * (size_max + parity_count * std::min(size_max, double{datagram_size_max}) + frame_size_));
  const Duration queueing_time = tick_time + (large_frame_count - 1) * std::max(tick_time - tick_period, Duration{});
  return std::clamp(queueing_time - covered_queueing_time, Duration{}, wait_time_max);
}

bool RateController::can_lower_quality(int stream_count) const {
  // A queue that outlasts drain_time shows that the encoder has not met its bitrate.
  return bitrate_min_kbit_per_s_ > 0 && get_budget_kbit_per_s(stream_count) > bitrate_min_kbit_per_s_ &&
         get_wait_time() < drain_time;
}

double RateController::get_frame_share(int stream_count) const {
  if (frame_size_ == 0 || can_lower_quality(stream_count)) {
    return 1;
  }
  const double share = get_budget_size() / (stream_count * frame_size_);
  // The full frame rate is worth half of the spare capacity that utilization_max leaves.
  return share >= (is_congested() ? 1 : (1 + utilization_max) / 2) ? 1 : share;
}

bool RateController::can_carry_twin() const {
  return can_lower_quality(2) || get_spare_shard_count(2) >= 1;
}

std::uint8_t RateController::get_frame_rate() const {
  const double share = overload_.is_confirmed ? get_frame_share(1) : 1;
  return static_cast<std::uint8_t>(
      std::max(std::min<double>(share * ticks_per_second, frame_rate_max_), frame_rate_min));
}

std::uint32_t RateController::get_bitrate_kbit_per_s(int stream_count) const {
  if (bitrate_min_kbit_per_s_ == 0 || frame_size_ == 0 ||
      get_budget_size() > unlimited_budget_ratio * stream_count * frame_size_) {
    return 0;
  }
  return static_cast<std::uint32_t>(std::max(get_budget_kbit_per_s(stream_count), bitrate_min_kbit_per_s_));
}

Duration RateController::get_pacing_gap() const {
  return get_tick_duration(static_cast<std::int64_t>(count_omitted_ticks(get_frame_rate()))) +
         Duration(std::llround(ns_per_byte_ * packet_size_));
}

}  // namespace twinrender
