#include "runner/load_balancer.h"

#include <functional>
#include <map>
#include <numeric>
#include <ranges>

#include "scenario/site_load.h"

namespace twinrender {
namespace {

constexpr std::size_t sample_count = 16;
/// This many servers of one site form a group that runs on one host, so that a tram's streams share their bundles.
constexpr std::size_t group_size_max = 2;
/// About one tram.
constexpr std::size_t cohort_size_max = 60;
/// For a host of role edge and weight 1, beside district hosts.
constexpr double groups_per_edge_host = 4;
constexpr int cohort_pass_count = 3;
/// A cohort runs beside one of its servers, beside other players of their hosts, or on one of this many least loaded
/// hosts.
constexpr std::size_t spare_host_count = 8;

// Loads are in sessions of an edge.
constexpr double idle_server_load = 8;
constexpr double player_load = 1;
/// For each of the two hosts: a stream's bytes, and a bundle in every interval of the relay. On virtual machines, the
/// packets of a single stream cost more CPU time than its frames.
constexpr double remote_stream_load = 0.3;
constexpr double host_pair_load_max = 24;
/// The share of the relay's intervals in which one stream has a datagram.
constexpr double bundle_share = 0.12;
/// The link between two hosts has a limited bandwidth, so this many streams on it double remote_stream_load.
constexpr double doubling_stream_count = 100;

/// A value for each of the run's evenly spaced samples.
using Load = std::array<double, sample_count>;

/// Players who visit the same server groups in the same order, and run on one host.
struct Cohort {
  std::vector<std::size_t> player_indexes;
  std::map<std::size_t, Load> stream_counts;  ///< By group index.
  bool is_expected_local = false;             ///< It never leaves one group, and can run on that group's host.
  std::optional<std::size_t> host_index;
};

/// Returns the load that stream_count streams between two hosts put on each.
double compute_network_load(double stream_count) {
  const double datagram_count = bundle_share * stream_count;
  return remote_stream_load * stream_count * (1 + stream_count / doubling_stream_count) +
         host_pair_load_max * datagram_count / (1 + datagram_count);
}

/// The fourth power makes the peak loads decide.
double compute_cost(double load, double weight) {
  const double square = load / weight * (load / weight);
  return weight * square * square;
}

/// Returns each server's group index.
std::vector<std::size_t> create_server_groups(const Scenario& scenario) {
  std::vector<std::size_t> group_indexes(scenario.sites.size());
  std::size_t first_index = 0;
  for (const std::vector<std::size_t>& siblings : group_servers(scenario)) {
    const std::size_t group_count = (siblings.size() + group_size_max - 1) / group_size_max;
    for (std::size_t position = 0; position < siblings.size(); ++position) {
      group_indexes[siblings[position]] = first_index + position % group_count;
    }
    first_index += group_count;
  }
  return group_indexes;
}

/// Returns the largest cohort first.
std::vector<Cohort> create_cohorts(const Scenario& scenario, const ServerForecast& forecast,
                                   std::span<const std::size_t> group_indexes) {
  std::vector<Cohort> cohorts;
  std::map<std::vector<std::size_t>, std::size_t> cohort_indexes;
  for (std::size_t player_index = 0; player_index < scenario.players.size(); ++player_index) {
    std::vector<std::pair<std::size_t, std::size_t>> visits;
    std::vector<std::size_t> itinerary;
    for (std::size_t sample = 0; sample < sample_count; ++sample) {
      const double time_s = (static_cast<double>(sample) + 0.5) * scenario.duration_s / sample_count;
      if (const std::optional<std::size_t> server_index = forecast.find_server_index(player_index, time_s)) {
        visits.emplace_back(sample, itinerary.emplace_back(group_indexes[*server_index]));
      }
    }
    itinerary.erase(std::ranges::unique(itinerary).begin(), itinerary.end());
    std::size_t& cohort_index = cohort_indexes.try_emplace(itinerary, cohorts.size()).first->second;
    if (cohort_index == cohorts.size() || cohorts[cohort_index].player_indexes.size() == cohort_size_max) {
      cohort_index = cohorts.size();
      cohorts.emplace_back();
    }
    cohorts[cohort_index].player_indexes.push_back(player_index);
    for (const auto& [sample, group_index] : visits) {
      ++cohorts[cohort_index].stream_counts[group_index][sample];
    }
  }
  std::ranges::stable_sort(cohorts, std::greater{}, [](const Cohort& cohort) { return cohort.player_indexes.size(); });
  return cohorts;
}

/// Returns what stream_count of the cohort's streams add to their group's host, beyond their sessions.
double estimate_cohort_load(const Cohort& cohort, double stream_count) {
  return cohort.is_expected_local ? player_load * stream_count : compute_network_load(stream_count);
}

std::vector<Load> estimate_group_loads(std::span<const std::size_t> group_indexes, std::span<const Cohort> cohorts) {
  std::vector<Load> loads(std::ranges::max(group_indexes) + 1);
  for (std::size_t sample = 0; sample < sample_count; ++sample) {
    for (const std::size_t group_index : group_indexes) {
      loads[group_index][sample] += idle_server_load;
    }
    for (const Cohort& cohort : cohorts) {
      for (const auto& [group_index, counts] : cohort.stream_counts) {
        loads[group_index][sample] += counts[sample] + estimate_cohort_load(cohort, counts[sample]);
      }
    }
  }
  return loads;
}

/// Returns the hosts of the cohort's servers, from the one with most of its streams.
std::vector<std::size_t> rank_server_hosts(const Cohort& cohort, std::span<const std::size_t> group_hosts) {
  std::map<std::size_t, double> totals;
  for (const auto& [group_index, counts] : cohort.stream_counts) {
    totals[group_hosts[group_index]] += std::accumulate(counts.begin(), counts.end(), 0.0);
  }
  std::vector<std::size_t> host_indexes;
  std::ranges::copy(totals | std::views::keys, std::back_inserter(host_indexes));
  std::ranges::stable_sort(host_indexes, std::greater{}, [&](std::size_t index) { return totals[index]; });
  return host_indexes;
}

/// Greedily minimizes the sum of compute_cost() over hosts and samples.
class LoadBalancer {
 public:
  explicit LoadBalancer(std::span<const Host> hosts)
      : hosts_(hosts),
        server_hosts_(select_server_hosts(hosts)),
        player_hosts_(select_player_hosts(hosts)),
        host_loads_(hosts.size()),
        pair_stream_counts_(hosts.size()) {}

  /// Returns each group's host. It assigns the largest group first.
  const std::vector<std::size_t>& assign_groups(std::span<const Load> loads) {
    std::vector<std::size_t> order(loads.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, std::greater{}, [&](std::size_t index) { return std::ranges::max(loads[index]); });
    const std::map<std::size_t, std::size_t> edge_hosts = choose_edge_hosts(order);
    group_hosts_.resize(loads.size());
    for (const std::size_t index : order) {
      group_hosts_[index] = edge_hosts.contains(index)
                                ? edge_hosts.at(index)
                                : add_to_best_host(server_hosts_, [&](std::size_t host_index, double sign) {
                                    return add_load(host_index, loads[index], sign);
                                  });
    }
    return group_hosts_;
  }

  /// Call it after assign_groups(), whose estimates it replaces.
  void assign_cohorts(std::span<Cohort> cohorts) {
    for (const Cohort& cohort : cohorts) {
      for (const auto& [group_index, counts] : cohort.stream_counts) {
        Load estimate;
        std::ranges::transform(counts, estimate.begin(), std::bind_front(estimate_cohort_load, std::cref(cohort)));
        add_load(group_hosts_[group_index], estimate, -1);
      }
    }
    for (int pass = 0; pass < cohort_pass_count; ++pass) {
      for (Cohort& cohort : cohorts) {
        const auto add = std::bind_front(&LoadBalancer::add_cohort, this, std::cref(cohort));
        if (cohort.host_index) {
          add(*cohort.host_index, -1);
        }
        cohort.host_index = add_to_best_host(list_candidate_hosts(cohort), add);
      }
    }
  }

 private:
  /// Returns the hosts of role edge that only supplement server_hosts_, by group index. Their groups have evenly spaced
  /// positions in order.
  [[nodiscard]] std::map<std::size_t, std::size_t> choose_edge_hosts(std::span<const std::size_t> order) const {
    std::vector<std::size_t> slots;
    for (const std::size_t host_index : select_hosts(hosts_, HostRole::edge)) {
      if (!std::ranges::binary_search(server_hosts_, host_index)) {
        slots.insert(slots.end(), static_cast<std::size_t>(std::ceil(groups_per_edge_host * hosts_[host_index].weight)),
                     host_index);
      }
    }
    std::map<std::size_t, std::size_t> edge_hosts;
    for (std::size_t slot = 0; slot < slots.size(); ++slot) {
      edge_hosts[order[order.size() - 1 - (2 * slot + 1) * order.size() / (2 * slots.size())]] = slots[slot];
    }
    return edge_hosts;
  }

  [[nodiscard]] std::vector<std::size_t> list_candidate_hosts(const Cohort& cohort) const {
    std::vector<std::size_t> host_indexes(std::min(spare_host_count, player_hosts_.size()));
    const auto get_load = [&](std::size_t host_index) {
      return std::accumulate(host_loads_[host_index].begin(), host_loads_[host_index].end(), 0.0) /
             hosts_[host_index].weight;
    };
    std::ranges::partial_sort_copy(player_hosts_, host_indexes, {}, get_load, get_load);
    for (const auto& [group_index, counts] : cohort.stream_counts) {
      if (hosts_[group_hosts_[group_index]].role == HostRole::district) {
        host_indexes.push_back(group_hosts_[group_index]);
      }
      for (const auto& [player_host, stream_counts] : pair_stream_counts_[group_hosts_[group_index]]) {
        host_indexes.push_back(player_host);
      }
    }
    return host_indexes;
  }

  /// Calls add(host_index, 1) for the host where that costs least, and returns it. add(host_index, -1) undoes a call.
  static std::size_t add_to_best_host(std::span<const std::size_t> host_indexes, const auto& add) {
    std::pair<double, std::size_t> best{std::numeric_limits<double>::infinity(), 0};
    for (const std::size_t host_index : host_indexes) {
      best = std::min(best, {add(host_index, 1), host_index});
      add(host_index, -1);
    }
    add(best.second, 1);
    return best.second;
  }

  /// Adds factor times load to a host, and returns the change in cost.
  double add_load(std::size_t host_index, const Load& load, double factor) {
    const double weight = hosts_[host_index].weight;
    double cost = 0;
    for (std::size_t sample = 0; sample < sample_count; ++sample) {
      double& total = host_loads_[host_index][sample];
      cost += compute_cost(total + factor * load[sample], weight) - compute_cost(total, weight);
      total += factor * load[sample];
    }
    return cost;
  }

  /// Adds sign times the cohort's players and remote streams, and returns the change in cost.
  double add_cohort(const Cohort& cohort, std::size_t host_index, double sign) {
    double cost = 0;
    for (const auto& [group_index, counts] : cohort.stream_counts) {
      cost += add_load(host_index, counts, sign * player_load);
      if (const std::size_t server_host = group_hosts_[group_index]; server_host != host_index) {
        Load& totals = pair_stream_counts_[server_host][host_index];
        Load change;
        for (std::size_t sample = 0; sample < sample_count; ++sample) {
          const double previous_load = compute_network_load(totals[sample]);
          totals[sample] += sign * counts[sample];
          change[sample] = compute_network_load(totals[sample]) - previous_load;
        }
        cost += add_load(host_index, change, 1) + add_load(server_host, change, 1);
      }
    }
    return cost;
  }

  std::span<const Host> hosts_;
  std::vector<std::size_t> server_hosts_;
  std::vector<std::size_t> player_hosts_;
  std::vector<std::size_t> group_hosts_;
  std::vector<Load> host_loads_;
  std::vector<std::map<std::size_t, Load>> pair_stream_counts_;  ///< By the servers' host, then the players' host.
};

}  // namespace

HostAssignment balance_load(const Scenario& scenario, const ServerForecast& forecast, std::span<const Host> hosts) {
  const std::vector<std::size_t> group_indexes = create_server_groups(scenario);
  std::vector<Cohort> cohorts = create_cohorts(scenario, forecast, group_indexes);
  const bool has_districts = !select_hosts(hosts, HostRole::district).empty();
  for (Cohort& cohort : cohorts) {
    cohort.is_expected_local = has_districts && cohort.stream_counts.size() == 1;
  }
  LoadBalancer balancer(hosts);
  const std::vector<std::size_t>& group_hosts = balancer.assign_groups(estimate_group_loads(group_indexes, cohorts));
  balancer.assign_cohorts(cohorts);

  HostAssignment assignment{.player_hosts = std::vector<std::size_t>(scenario.players.size())};
  for (const std::size_t group_index : group_indexes) {
    assignment.server_hosts.push_back(group_hosts[group_index]);
  }
  std::ranges::stable_sort(cohorts, {}, [&](const Cohort& cohort) { return rank_server_hosts(cohort, group_hosts); });
  for (const Cohort& cohort : cohorts) {
    for (const std::size_t player_index : cohort.player_indexes) {
      assignment.player_hosts[player_index] = cohort.host_index.value_or(0);
      assignment.player_order.push_back(player_index);
    }
  }
  return assignment;
}

}  // namespace twinrender
