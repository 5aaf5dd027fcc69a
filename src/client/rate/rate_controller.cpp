#include "client/rate/rate_controller.h"

#include "protocol/erasure_code.h"

namespace twinrender {
namespace {

constexpr double utilization_max = 0.9;
/// The utilization falls with the wait time, so that a short queue drains in about this time.
constexpr Duration drain_time = 400ms;
constexpr double utilization_min = 0.4;
/// After a queue has drained, its delivery rate stops limiting the budget: it doubles in this time, and then ever
/// faster.
constexpr Duration probe_time = 1s;
constexpr double ns_per_byte_min = 1;
constexpr double size_weight = 1.0 / 8;
constexpr double frame_rate_min = 4;
/// The share of a full datagram that the encoder's output may fill, beside the headers.
constexpr double encoded_share = 0.85;
/// A budget of this many times the streams' size is no limit.
constexpr double unlimited_budget_ratio = 4;

}  // namespace

void RateController::record_arrival(TimePoint now, const ShardArrival& arrival) {
  const Duration spacing = now - std::exchange(arrival_time_, now);
  excess_delay_ = arrival.excess_delay;
  if (std::abs(arrival.index_step) == 1) {
    dispersion_.add_sample(
        now, static_cast<double>(arrival.index_step * spacing.count()) / static_cast<double>(arrival.packet_size));
  }
  queue_.record_arrival(arrival, spacing);
  if (queue_.has_queue()) {
    queue_time_ = now;
    queue_ns_per_byte_ = queue_.get_ns_per_byte();
  }
  if (arrival.frame_size > 0) {
    record_frame_size(arrival);
    const double probe_ratio = to_seconds(now - queue_time_) / to_seconds(probe_time);
    ns_per_byte_ = std::max({dispersion_.get_ns_per_byte(now), ns_per_byte_min,
                             probe_ratio < 4 ? queue_ns_per_byte_ * std::exp2(-probe_ratio * probe_ratio) : 0});
  }
}

void RateController::record_frame_size(const ShardArrival& arrival) {
  const double weight = frame_size_ == 0 ? 1 : size_weight;
  packet_size_ += weight * (static_cast<double>(arrival.packet_size) - packet_size_);
  frame_size_ += weight * (static_cast<double>(arrival.frame_size) - frame_size_);
  frame_size_deviation_ +=
      weight * (std::abs(static_cast<double>(arrival.frame_size) - frame_size_) - frame_size_deviation_);
}

double RateController::get_budget_size() const {
  const double drain_share = is_congested() ? to_seconds(queue_.get_wait_time()) / to_seconds(drain_time) : 0;
  return std::max(utilization_max - drain_share, utilization_min) * static_cast<double>(tick_period.count()) /
         ns_per_byte_;
}

double RateController::get_budget_kbit_per_s() const {
  return encoded_share * get_budget_size() / stream_count_ * ticks_per_second * 8 / 1000;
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

std::uint8_t RateController::get_frame_rate() const {
  if (frame_size_ == 0) {
    return ticks_per_second;
  }
  const double share = bitrate_min_kbit_per_s_ > 0 ? get_budget_kbit_per_s() / bitrate_min_kbit_per_s_
                                                   : get_budget_size() / (stream_count_ * frame_size_);
  // The full frame rate is worth the spare capacity that utilization_max leaves.
  const bool does_fit = share >= (is_congested() ? 1 : (1 + utilization_max) / 2);
  return does_fit ? ticks_per_second : static_cast<std::uint8_t>(std::max(share * ticks_per_second, frame_rate_min));
}

std::uint32_t RateController::get_bitrate_kbit_per_s() const {
  if (bitrate_min_kbit_per_s_ == 0 || frame_size_ == 0 ||
      get_budget_size() > unlimited_budget_ratio * stream_count_ * frame_size_) {
    return 0;
  }
  return std::max(static_cast<std::uint32_t>(get_budget_kbit_per_s()), bitrate_min_kbit_per_s_);
}

Duration RateController::get_pacing_gap() const {
  const int frame_rate = get_frame_rate();
  return get_tick_duration((ticks_per_second - 1) / frame_rate) + Duration(std::llround(ns_per_byte_ * packet_size_));
}

}  // namespace twinrender
