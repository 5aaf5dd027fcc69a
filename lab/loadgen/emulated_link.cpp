#include "loadgen/emulated_link.h"

#include <algorithm>

#include "protocol/time.h"

namespace twinrender {
namespace {

/// A tram moves less than 1 m in this time, which changes the delay by microseconds.
constexpr Duration position_interval = 50ms;
/// The IPv4 and UDP headers, which count against the bandwidth.
constexpr std::size_t packet_overhead_size = 28;

bool includes_index(const std::optional<std::vector<std::size_t>>& indexes, std::optional<std::size_t> index) {
  return !indexes || (index && std::ranges::binary_search(*indexes, *index));
}

}  // namespace

EmulatedLink::EmulatedLink(const Scenario& scenario, std::size_t player_index, const SeededRandom& random)
    : scenario_(scenario),
      player_(scenario.players.at(player_index)),
      random_(random),
      has_blackouts_(scenario.link.handover_blackout_ms > 0) {
  for (const LinkEvent& event : scenario.link_events) {
    if (includes_index(event.player_indexes, player_index)) {
      events_.push_back(&event);
      has_blackouts_ = has_blackouts_ || std::ranges::any_of(event.overrides, [](const auto& entry) {
                         return entry.first == &LinkParameters::handover_blackout_ms;
                       });
    }
  }
}

EmulatedLink::ActiveParameters EmulatedLink::get_parameters(Duration time,
                                                            std::optional<std::size_t> site_index) const {
  ActiveParameters parameters{scenario_.link};
  const double time_s = to_seconds(time);
  for (const LinkEvent* event : events_) {
    if (time_s >= event->start_s && time_s < event->end_s && includes_index(event->site_indexes, site_index)) {
      parameters.is_site_specific = parameters.is_site_specific || event->site_indexes.has_value();
      for (const auto& [member, value] : event->overrides) {
        parameters.values.*member = value;
      }
    }
  }
  return parameters;
}

void EmulatedLink::update_position(Duration time) {
  if (time < next_position_time_) {
    return;
  }
  next_position_time_ = time + position_interval;
  position_ = player_.get_position(to_seconds(time));
  if (has_blackouts_) {
    const Projection projection = scenario_.get_projection();
    const ScenarioSite* nearest = &*std::ranges::min_element(scenario_.sites, {}, [&](const ScenarioSite& site) {
      return get_distance_m(position_, projection.project(site.position));
    });
    if (nearest_site_ != nullptr && nearest != nearest_site_) {
      site_change_time_ = time;
    }
    nearest_site_ = nearest;
  }
}

bool EmulatedLink::draw_loss(const LinkParameters& parameters, bool& is_in_burst) {
  const double loss = parameters.loss_percent / 100;
  if (parameters.loss_burst_packets <= 1 || loss <= 0 || loss >= 1) {
    is_in_burst = false;
    return random_.draw_bernoulli(loss);
  }
  // Bursts are at least one packet apart, so a very high loss lengthens them.
  const double end_probability = std::min(1 / parameters.loss_burst_packets, (1 - loss) / loss);
  is_in_burst = random_.draw_bernoulli(is_in_burst ? 1 - end_probability : end_probability * loss / (1 - loss));
  return is_in_burst;
}

std::optional<Duration> EmulatedLink::enqueue(Duration time, const LinkParameters& parameters, std::size_t payload_size,
                                              Channel& channel) {
  if (parameters.bandwidth_kbit_per_s <= 0) {
    return time;
  }
  std::vector<Duration>& queue = channel.departure_times;
  queue.erase(queue.begin(), std::ranges::upper_bound(queue, time));
  if (!queue.empty() && static_cast<double>(queue.size()) >= parameters.queue_packets) {
    return std::nullopt;
  }
  const double size_kbit = static_cast<double>(payload_size + packet_overhead_size) * 8 / 1000;
  return queue.emplace_back((queue.empty() ? time : queue.back()) +
                            from_seconds(size_kbit / parameters.bandwidth_kbit_per_s));
}

EmulatedLink::Arrivals EmulatedLink::transmit(Duration time, LinkDirection direction, const LinkSite& site,
                                              std::size_t payload_size) {
  update_position(time);
  const auto [parameters, is_site_specific] = get_parameters(time, site.index);
  const bool is_in_blackout = site_change_time_ && time >= *site_change_time_ &&
                              time - *site_change_time_ < from_seconds(parameters.handover_blackout_ms / 1000);
  if (is_in_blackout || static_cast<double>(payload_size) > parameters.payload_bytes_max) {
    return {};
  }
  Channel& channel = channels_[static_cast<std::size_t>(direction)];
  const std::optional<Duration> departure_time = enqueue(time, parameters, payload_size, channel);
  if (!departure_time || draw_loss(parameters, channel.is_in_burst[is_site_specific ? 1 : 0])) {
    return {};
  }
  const double delay_ms =
      parameters.base_delay_ms + parameters.delay_per_km_ms * get_distance_m(position_, site.position) / 1000;
  Arrivals arrivals(random_.draw_bernoulli(parameters.duplicate_percent / 100) ? 2 : 1);
  for (Duration& arrival : arrivals) {
    arrival = *departure_time + from_seconds((delay_ms + random_.draw_exponential(parameters.jitter_ms)) / 1000);
  }
  return arrivals;
}

PlanePosition EmulatedLink::measure_position(Duration time) {
  const LinkParameters parameters = get_parameters(time, std::nullopt).values;
  PlanePosition position = player_.get_position(to_seconds(time));
  position.east_m += random_.draw_normal(parameters.position_noise_m);
  position.north_m += random_.draw_normal(parameters.position_noise_m);
  if (random_.draw_bernoulli(parameters.position_outlier_percent / 100)) {
    const double angle = random_.draw_uniform(0, 2 * std::numbers::pi);
    position.east_m += parameters.position_outlier_m * std::sin(angle);
    position.north_m += parameters.position_outlier_m * std::cos(angle);
  }
  return position;
}

}  // namespace twinrender
