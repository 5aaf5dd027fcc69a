#include "runner/placement.h"

#include <numeric>

#include "runner/server_forecast.h"

namespace twinrender {
namespace {

constexpr std::size_t sample_count = 16;
/// For a host of role edge and weight 1.
constexpr double servers_per_edge_host = 4;
/// The CPU load of a server without players, in sessions. A simulated player costs about one session.
constexpr double idle_server_load = 5;

/// A number of sessions or streams at each of the run's evenly spaced samples.
using Load = std::array<double, sample_count>;
/// A player's server at each sample.
using Itinerary = std::array<std::optional<std::size_t>, sample_count>;

double compute_dot_product(const Load& first, const Load& second) {
  return std::inner_product(first.begin(), first.end(), second.begin(), 0.0);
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

/// Returns the indexes of keys, that of the highest key first.
std::vector<std::size_t> rank_descending(std::span<const double> keys) {
  std::vector<std::size_t> indexes(keys.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, std::greater{}, [&](std::size_t index) { return keys[index]; });
  return indexes;
}

/// Greedily minimizes the sum, over hosts and samples, of the squared CPU and network loads divided by the weight.
class LoadBalancer {
 public:
  LoadBalancer(std::span<const Host> hosts, std::vector<Itinerary> itineraries)
      : hosts_(hosts),
        district_hosts_(select_hosts(hosts, HostRole::district)),
        itineraries_(std::move(itineraries)),
        cpu_loads_(hosts.size()),
        network_loads_(hosts.size()) {}

  std::vector<std::size_t> assign_servers(std::span<const ScenarioSite> servers) {
    std::vector<Load> loads(servers.size());
    for (const Itinerary& itinerary : itineraries_) {
      for (std::size_t sample = 0; sample < sample_count; ++sample) {
        if (const std::optional<std::size_t> server_index = itinerary[sample]) {
          ++loads[*server_index][sample];
        }
      }
    }
    std::vector<double> sizes(loads.size());
    std::ranges::transform(loads, loads, sizes.begin(), compute_dot_product);
    const std::vector<std::size_t> order = rank_descending(sizes);
    const std::map<std::size_t, std::size_t> edge_hosts = choose_edge_hosts(order);
    std::vector<std::size_t> server_hosts(servers.size());
    for (const std::size_t server_index : order) {
      Load cpu_load = loads[server_index];
      std::ranges::for_each(cpu_load, [](double& value) { value += idle_server_load; });
      const auto get_cost = [&](std::size_t host_index) {
        return (2 * compute_dot_product(cpu_loads_[host_index], cpu_load) + compute_dot_product(cpu_load, cpu_load)) /
               hosts_[host_index].weight;
      };
      const std::size_t host_index = edge_hosts.contains(server_index)
                                         ? edge_hosts.at(server_index)
                                         : std::ranges::min(district_hosts_, {}, get_cost);
      server_hosts[server_index] = host_index;
      for (std::size_t sample = 0; sample < sample_count; ++sample) {
        cpu_loads_[host_index][sample] += cpu_load[sample];
        // Every stream crosses the network until its player is assigned to this host.
        network_loads_[host_index][sample] += loads[server_index][sample];
      }
    }
    return server_hosts;
  }

  /// Call it after assign_servers(). The players who stay longest on one server choose first, since they save the most
  /// traffic by running on its host.
  std::vector<std::size_t> assign_players(std::span<const std::size_t> server_hosts) {
    std::vector<double> longest_stays(itineraries_.size());
    std::ranges::transform(itineraries_, longest_stays.begin(), [](const Itinerary& itinerary) {
      std::ptrdiff_t count_max = 0;
      for (const std::optional<std::size_t>& server_index : itinerary) {
        count_max = std::max(count_max, server_index ? std::ranges::count(itinerary, server_index) : 0);
      }
      return static_cast<double>(count_max);
    });
    std::vector<std::size_t> player_hosts(itineraries_.size());
    for (const std::size_t player_index : rank_descending(longest_stays)) {
      player_hosts[player_index] = longest_stays[player_index] > 0
                                       ? assign_player(itineraries_[player_index], server_hosts)
                                       : district_hosts_[player_index % district_hosts_.size()];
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

  std::size_t assign_player(const Itinerary& itinerary, std::span<const std::size_t> server_hosts) {
    // Calls visit(sample, change of the host's network load) for each sample at which the player is playing.
    const auto visit_samples = [&](std::size_t host_index, const auto& visit) {
      for (std::size_t sample = 0; sample < sample_count; ++sample) {
        if (const std::optional<std::size_t> server_index = itinerary[sample]) {
          visit(sample, server_hosts[*server_index] == host_index ? -1.0 : 1.0);
        }
      }
    };
    std::pair<double, std::size_t> best{std::numeric_limits<double>::infinity(), 0};
    for (const std::size_t host_index : district_hosts_) {
      double cost = 0;
      visit_samples(host_index, [&](std::size_t sample, double change) {
        cost += cpu_loads_[host_index][sample] + change * network_loads_[host_index][sample] + 1;
      });
      best = std::min(best, {cost / hosts_[host_index].weight, host_index});
    }
    visit_samples(best.second, [&](std::size_t sample, double change) {
      ++cpu_loads_[best.second][sample];
      network_loads_[best.second][sample] += change;
    });
    return best.second;
  }

  std::span<const Host> hosts_;
  std::vector<std::size_t> district_hosts_;
  std::vector<Itinerary> itineraries_;
  /// By host index.
  std::vector<Load> cpu_loads_;
  std::vector<Load> network_loads_;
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
  placement.site_hosts = balancer.assign_servers(scenario.sites);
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
