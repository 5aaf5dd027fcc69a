#include "runner/placement.h"

#include <numeric>

#include "runner/server_forecast.h"

namespace twinrender {
namespace {

constexpr std::size_t sample_count = 16;
/// For a host of role edge and weight 1.
constexpr double servers_per_edge_host = 4;
/// Loads are in sessions of an edge. A stream between two hosts loads the network of both. On virtual machines its
/// packets cost more CPU time than its frames.
constexpr double idle_server_load = 5;
constexpr double player_load = 1;
constexpr double remote_stream_load = 2.5;

/// A value for each of the run's evenly spaced samples.
using Load = std::array<double, sample_count>;
/// A player's server at each sample.
using Itinerary = std::array<std::optional<std::size_t>, sample_count>;

/// The eighth power makes the peak loads decide.
double compute_cost(double load, double weight) {
  const double square = load / weight * (load / weight);
  return weight * square * square * square * square;
}

/// Returns the player's server, unless it has none or several.
std::optional<std::size_t> find_only_server(const Itinerary& itinerary) {
  const std::optional<std::size_t> server_index = std::ranges::max(itinerary);
  const auto is_other = [&](const std::optional<std::size_t>& index) { return index && index != server_index; };
  return std::ranges::any_of(itinerary, is_other) ? std::nullopt : server_index;
}

std::vector<Itinerary> sample_itineraries(const Scenario& scenario, const ServerForecast& forecast) {
  std::vector<Itinerary> itineraries(scenario.players.size());
  for (std::size_t player_index = 0; player_index < itineraries.size(); ++player_index) {
    for (std::size_t sample = 0; sample < sample_count; ++sample) {
      itineraries[player_index][sample] = forecast.find_server_index(
          player_index, (static_cast<double>(sample) + 0.5) * scenario.duration_s / sample_count);
    }
  }
  return itineraries;
}

/// Greedily minimizes the sum of compute_cost() over hosts and samples.
class LoadBalancer {
 public:
  LoadBalancer(std::span<const Host> hosts, std::vector<Itinerary> itineraries)
      : hosts_(hosts),
        district_hosts_(select_hosts(hosts, HostRole::district)),
        itineraries_(std::move(itineraries)),
        host_loads_(hosts.size()) {}

  /// Assigns the largest server first. Its load includes the players who never leave it.
  std::vector<std::size_t> assign_servers(std::size_t server_count) {
    Load idle_load{};
    idle_load.fill(idle_server_load);
    std::vector<Load> loads(server_count, idle_load);
    for (const Itinerary& itinerary : itineraries_) {
      const double load = 1 + (find_only_server(itinerary) ? player_load : remote_stream_load);
      for (std::size_t sample = 0; sample < sample_count; ++sample) {
        if (const std::optional<std::size_t> server_index = itinerary[sample]) {
          loads[*server_index][sample] += load;
        }
      }
    }
    std::vector<std::size_t> order(server_count);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, std::greater{}, [&](std::size_t index) { return std::ranges::max(loads[index]); });
    const std::map<std::size_t, std::size_t> edge_hosts = choose_edge_hosts(order);
    std::vector<std::size_t> server_hosts(server_count);
    for (const std::size_t index : order) {
      server_hosts[index] =
          edge_hosts.contains(index)
              ? edge_hosts.at(index)
              : assign_load([&](std::size_t /*host_index*/, std::size_t sample) { return loads[index][sample]; });
    }
    return server_hosts;
  }

  /// Call it after assign_servers().
  std::vector<std::size_t> assign_players(std::span<const std::size_t> server_hosts) {
    std::vector<std::size_t> player_hosts;
    for (const Itinerary& itinerary : itineraries_) {
      const std::optional<std::size_t> only_server = find_only_server(itinerary);
      if (itinerary == Itinerary{}) {
        player_hosts.push_back(district_hosts_[player_hosts.size() % district_hosts_.size()]);
      } else if (only_server && hosts_[server_hosts[*only_server]].role == HostRole::district) {
        player_hosts.push_back(server_hosts[*only_server]);
      } else {
        player_hosts.push_back(assign_load([&](std::size_t host_index, std::size_t sample) {
          const std::optional<std::size_t> server_index = itinerary[sample];
          return server_index ? player_load + (server_hosts[*server_index] == host_index ? -1 : 1) * remote_stream_load
                              : 0;
        }));
      }
    }
    return player_hosts;
  }

 private:
  /// Returns the hosts of role edge by server index. Their servers have evenly spaced positions in order.
  [[nodiscard]] std::map<std::size_t, std::size_t> choose_edge_hosts(std::span<const std::size_t> order) const {
    std::vector<std::size_t> slots;
    for (const std::size_t host_index : select_hosts(hosts_, HostRole::edge)) {
      slots.insert(slots.end(), static_cast<std::size_t>(std::ceil(servers_per_edge_host * hosts_[host_index].weight)),
                   host_index);
    }
    std::map<std::size_t, std::size_t> edge_hosts;
    for (std::size_t slot = 0; slot < slots.size(); ++slot) {
      edge_hosts[order[order.size() - 1 - (2 * slot + 1) * order.size() / (2 * slots.size())]] = slots[slot];
    }
    return edge_hosts;
  }

  /// Adds get_load(host_index, sample) to the district host where it costs least, and returns that host.
  std::size_t assign_load(const auto& get_load) {
    std::pair<double, std::size_t> best{std::numeric_limits<double>::infinity(), 0};
    for (const std::size_t host_index : district_hosts_) {
      const Load& load = host_loads_[host_index];
      const double weight = hosts_[host_index].weight;
      double cost = 0;
      for (std::size_t sample = 0; sample < sample_count; ++sample) {
        cost += compute_cost(load[sample] + get_load(host_index, sample), weight) - compute_cost(load[sample], weight);
      }
      best = std::min(best, {cost, host_index});
    }
    for (std::size_t sample = 0; sample < sample_count; ++sample) {
      host_loads_[best.second][sample] += get_load(best.second, sample);
    }
    return best.second;
  }

  std::span<const Host> hosts_;
  std::vector<std::size_t> district_hosts_;
  std::vector<Itinerary> itineraries_;
  std::vector<Load> host_loads_;
};

/// Returns the host of the server that most players leave, or reach, soon after the fault's time. It skips the hosts of
/// the earlier faults of the same time, which would find the same overlap.
std::size_t choose_overlap_host(const Scenario& scenario, const Fault& fault, const ServerForecast& forecast,
                                const Placement& placement) {
  const auto is_taken = [&](std::size_t server_index) {
    return std::ranges::any_of(placement.overlap_fault_hosts, [&](const auto& entry) {
      return entry.second == placement.site_hosts[server_index] && scenario.faults[entry.first].at_s == fault.at_s;
    });
  };
  std::vector<std::size_t> change_counts(scenario.sites.size());
  for (std::uint32_t window_s = 1; std::ranges::max(change_counts) == 0 && fault.at_s + window_s <= scenario.duration_s;
       window_s *= 2) {
    for (std::size_t player_index = 0; player_index < scenario.players.size(); ++player_index) {
      const std::optional<std::size_t> source = forecast.find_server_index(player_index, fault.at_s);
      const std::optional<std::size_t> destination = forecast.find_server_index(player_index, fault.at_s + window_s);
      if (source && destination && source != destination) {
        const std::size_t server_index = fault.target == FaultTarget::handover_source ? *source : *destination;
        change_counts[server_index] += is_taken(server_index) ? 0 : 1;
      }
    }
  }
  return placement.site_hosts[std::ranges::max_element(change_counts) - change_counts.begin()];
}

}  // namespace

std::vector<std::size_t> select_share(std::span<const std::size_t> assigned_hosts, std::size_t host_index) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < assigned_hosts.size(); ++index) {
    if (assigned_hosts[index] == host_index) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::vector<std::size_t> select_hosts(std::span<const Host> hosts, HostRole role) {
  std::vector<std::size_t> indexes(hosts.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::erase_if(indexes, [&](std::size_t index) { return hosts[index].role != role; });
  return indexes;
}

Placement compute_placement(const Scenario& scenario, std::span<const Host> hosts) {
  const std::vector<std::size_t> district_hosts = select_hosts(hosts, HostRole::district);
  const std::vector<std::size_t> dedicated_hosts = select_hosts(hosts, HostRole::logic);
  const std::vector<std::size_t>& logic_hosts = dedicated_hosts.empty() ? district_hosts : dedicated_hosts;
  Placement placement;
  for (std::size_t logic_index = 0; logic_index < scenario.logic_voters + scenario.logic_learners; ++logic_index) {
    placement.logic_hosts.push_back(logic_hosts[logic_index % logic_hosts.size()]);
  }

  const ServerForecast forecast(scenario);
  LoadBalancer balancer(hosts, sample_itineraries(scenario, forecast));
  placement.site_hosts = balancer.assign_servers(scenario.sites.size());
  placement.player_hosts = balancer.assign_players(placement.site_hosts);
  for (std::size_t fault_index = 0; fault_index < scenario.faults.size(); ++fault_index) {
    const Fault& fault = scenario.faults[fault_index];
    if (fault.target == FaultTarget::handover_source || fault.target == FaultTarget::handover_destination) {
      placement.overlap_fault_hosts.emplace(fault_index, choose_overlap_host(scenario, fault, forecast, placement));
    }
  }
  return placement;
}

}  // namespace twinrender
