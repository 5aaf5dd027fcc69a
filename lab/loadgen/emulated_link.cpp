#include "loadgen/emulated_link.h"

#include <algorithm>

#include "protocol/time.h"

namespace twinrender {
namespace {

/// A tram moves less than 1 m in this time, which changes the delay by microseconds.
constexpr Duration position_interval = 50ms;
/// The IPv4 and UDP headers, which count against the bandwidth.
constexpr std::size_t packet_overhead_size = 28;
constexpr Duration usual_jitter_max = tick_period / 2;

}  // namespace

EmulatedLink::EmulatedLink(const Scenario& scenario, std::size_t player_index, const SeededRandom& random)
    : scenario_(scenario),
      player_(scenario.players.at(player_index)),
      player_index_(player_index),
      schedule_(scenario, player_index),
      interruptions_(scenario, player_index, schedule_),
      random_(random) {}

void EmulatedLink::update_position(Duration time) {
  if (time >= next_position_time_) {
    next_position_time_ = time + position_interval;
    position_ = player_.get_position(to_seconds(time));
    interruptions_.update_position(time, position_);
  }
}

bool EmulatedLink::draw_loss(Duration time, const LinkParameters& parameters, LossState& state) {
  const double loss = parameters.loss_percent / 100;
  const std::optional<Duration> previous_time = std::exchange(state.time, time);
  if ((parameters.loss_burst_packets <= 1 && parameters.loss_burst_ms <= 0) || loss <= 0 || loss >= 1) {
    state.is_in_burst = false;
    return random_.draw_bernoulli(loss);
  }
  if (parameters.loss_burst_ms > 0) {
    // The transition probability of a two-state Markov process whose bursts have exponential lengths.
    const double correlation =
        previous_time ? std::exp(-1000 * to_seconds(time - *previous_time) / (parameters.loss_burst_ms * (1 - loss)))
                      : 0;
    state.is_in_burst = random_.draw_bernoulli(std::lerp(loss, state.is_in_burst ? 1.0 : 0.0, correlation));
  } else {
    // Bursts are at least one packet apart, so a very high loss lengthens them.
    const double end_probability = std::min(1 / parameters.loss_burst_packets, (1 - loss) / loss);
    state.is_in_burst =
        random_.draw_bernoulli(state.is_in_burst ? 1 - end_probability : end_probability * loss / (1 - loss));
  }
  return state.is_in_burst;
}

Duration EmulatedLink::get_trace_offset(const LinkParameters& parameters) const {
  return from_seconds(parameters.trace_offset_s + static_cast<double>(player_index_) * parameters.trace_stagger_s);
}

std::optional<Duration> EmulatedLink::enqueue(Duration time, const ActiveLinkSettings& settings,
                                              std::size_t payload_size, Channel& channel) const {
  const LinkParameters& parameters = settings.values;
  const DeliveryTrace* trace = settings.delivery_trace;
  if (parameters.bandwidth_kbit_per_s <= 0 && trace == nullptr) {
    return interruptions_.get_release_time(time, settings);
  }
  std::vector<Duration>& queue = channel.departure_times;
  queue.erase(queue.begin(), std::ranges::upper_bound(queue, time));
  if (!queue.empty() && static_cast<double>(queue.size()) >= parameters.queue_packets) {
    return std::nullopt;
  }
  const Duration start_time = interruptions_.get_release_time(queue.empty() ? time : queue.back(), settings);
  const auto packet_size = static_cast<std::int64_t>(payload_size + packet_overhead_size);
  if (trace == nullptr) {
    return queue.emplace_back(
        start_time + from_seconds(static_cast<double>(packet_size) * 8 / 1000 / parameters.bandwidth_kbit_per_s));
  }
  const Duration offset = get_trace_offset(parameters);
  if (channel.opportunity_index < 0 || trace->get_opportunity_time(channel.opportunity_index) - offset != start_time) {
    channel.opportunity_index = trace->find_opportunity(start_time + offset);
    channel.free_byte_count = DeliveryTrace::opportunity_size;
  }
  for (channel.free_byte_count -= packet_size; channel.free_byte_count < 0;
       channel.free_byte_count += DeliveryTrace::opportunity_size) {
    ++channel.opportunity_index;
  }
  return queue.emplace_back(trace->get_opportunity_time(channel.opportunity_index) - offset);
}

EmulatedLink::Arrivals EmulatedLink::drop_datagram(Duration time) {
  impairment_time_ = std::max(impairment_time_, time);
  return {};
}

EmulatedLink::Arrivals EmulatedLink::transmit(Duration time, LinkDirection direction, const LinkSite& site,
                                              std::size_t payload_size) {
  update_position(time);
  const ActiveLinkSettings settings = schedule_.get_settings(time, direction, site.index);
  const LinkParameters& parameters = settings.values;
  if (interruptions_.detect_blackout(time, parameters) ||
      static_cast<double>(payload_size) > parameters.payload_bytes_max) {
    return drop_datagram(time);
  }
  Channel& channel = channels_[static_cast<std::size_t>(direction)];
  const std::optional<Duration> departure_time = enqueue(time, settings, payload_size, channel);
  if (!departure_time || draw_loss(time, parameters, channel.loss_states[settings.is_site_specific ? 1 : 0])) {
    return drop_datagram(time);
  }
  double delay_ms =
      parameters.base_delay_ms + parameters.delay_per_km_ms * get_distance_m(position_, site.position) / 1000;
  const Duration usual_arrival_max = time + from_seconds(delay_ms / 1000) + usual_jitter_max;
  if (settings.round_trip_trace != nullptr) {
    delay_ms += settings.round_trip_trace->get_round_trip_ms(time + get_trace_offset(parameters)) / 2;
  }
  Arrivals arrivals(random_.draw_bernoulli(parameters.duplicate_percent / 100) ? 2 : 1);
  for (Duration& arrival : arrivals) {
    arrival = std::max(*departure_time, settings.site_stall_end_time) +
              from_seconds((delay_ms + random_.draw_exponential(parameters.jitter_ms)) / 1000);
    impairment_time_ = arrival > usual_arrival_max ? std::max(impairment_time_, arrival) : impairment_time_;
  }
  return arrivals;
}

std::optional<PlanePosition> EmulatedLink::measure_position(Duration time) {
  const ActiveLinkSettings settings = schedule_.get_settings(time, std::nullopt, std::nullopt);
  const LinkParameters& parameters = settings.values;
  const auto draw_percent = [&](double percent) { return percent > 0 && random_.draw_bernoulli(percent / 100); };
  if (draw_percent(parameters.position_missing_percent)) {
    return std::nullopt;
  }
  if (settings.reported_position) {
    previous_fix_ = scenario_.get_projection().project(*settings.reported_position);
  } else if (!previous_fix_ || !draw_percent(parameters.position_stale_percent)) {
    PlanePosition& fix = previous_fix_.emplace(player_.get_position(to_seconds(time) - parameters.position_delay_s));
    const PlanePosition noise{random_.draw_normal(parameters.position_noise_m),
                              random_.draw_normal(parameters.position_noise_m)};
    fix = fix + position_error_.advance_to(to_seconds(time), noise, parameters);
    if (random_.draw_bernoulli(parameters.position_outlier_percent / 100)) {
      const double angle = random_.draw_uniform(0, 2 * std::numbers::pi);
      fix.east_m += parameters.position_outlier_m * std::sin(angle);
      fix.north_m += parameters.position_outlier_m * std::cos(angle);
    }
  }
  return previous_fix_;
}

}  // namespace twinrender
