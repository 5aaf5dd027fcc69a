#include "runner/scenario_cluster.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "daemon/edge_start_check.h"
#include "logic/apply/task_pool.h"
#include "runtime/system_random.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

/// Ports count down from here: below every ephemeral range, and far above the well-known services.
constexpr std::size_t first_port = 16'383;
constexpr std::size_t sessions_per_worker = 100;
constexpr std::size_t feed_node_count_max = 3;

/// Ports are unique in the whole cluster, so that several hosts may be one machine.
NodeConfig create_node_config(const Host& host, std::size_t port, std::size_t admin_port) {
  const std::string address = format_host_address(host, port);
  const bool is_loopback = host.address.starts_with("127.") || host.address == "::1" || host.address == "localhost";
  const std::string wildcard_address = address.starts_with('[') ? "[::]" : "0.0.0.0";
  return {
      .address = address,
      .bind_address = is_loopback ? "" : fmt::format("{}:{}", wildcard_address, port),
      .admin_address = is_loopback ? format_host_address(host, admin_port) : fmt::format("127.0.0.1:{}", admin_port)};
}

/// Learners come before voters, to keep the fan-out away from the quorum. The standbys vary among a node's
/// edges, so that its failure spreads them over the whole group.
std::vector<NodeId> choose_feed_nodes(const Scenario& scenario, std::size_t site_index) {
  std::vector<NodeId> node_ids;
  const auto append_group = [&](NodeId first_id, std::size_t node_count) {
    for (std::size_t offset = 0; offset < node_count && node_ids.size() < feed_node_count_max; ++offset) {
      const std::size_t distance = offset == 0 ? 0 : 1 + (site_index / node_count + offset - 1) % (node_count - 1);
      node_ids.push_back(first_id + (choose_feed_node_index(site_index, scenario.sites.size(), node_count) + distance) %
                                        node_count);
    }
  };
  append_group(scenario.logic_voters + 1, scenario.logic_learners);
  append_group(1, scenario.logic_voters);
  return node_ids;
}

EdgeSettings create_edge_settings(const Scenario& scenario, const ScenarioSite& site, std::size_t core_count) {
  const std::size_t default_worker_count = std::clamp<std::size_t>(
      (site.max_sessions * scenario.estimate_frame_cost_factor() + sessions_per_worker - 1) / sessions_per_worker, 1,
      std::min(core_count, worker_count_max));
  return {.site = {.id = site.id, .position = site.position},
          .max_sessions = site.max_sessions,
          .worker_count = site.worker_count.value_or(default_worker_count),
          .poll_interval = scenario.edge_poll_interval,
          .is_admission_enabled = scenario.is_admission_enabled,
          .codec_name = scenario.codec_name,
          .bitrate_kbit_per_s = scenario.bitrate_kbit_per_s,
          .frame_scale = scenario.frame_scale,
          .render_extra_cost = site.render_extra_cost,
          .render_serial_cost = site.render_serial_cost,
          .defect = site.defect};
}

/// The hosts of a distributed run create their configurations independently, so they derive the name from their input.
std::string create_cluster_name(const Scenario& scenario, std::span<const Host> hosts) {
  if (hosts.size() == 1) {
    return fmt::format("{:016x}", SystemRandom().draw<std::uint64_t>());
  }
  std::string text = fmt::format("{} {}", scenario.name, scenario.seed);
  for (const Host& host : hosts) {
    text += fmt::format(" {} {}", host.name, host.address);
  }
  return fmt::format("{:016x}", hash_bytes(Bytes(text.begin(), text.end())));
}

}  // namespace

void check_scenario_edges(const Scenario& scenario, const Game& game) {
  // The game validates no other setting that differs between sites.
  std::set<std::string_view> defects;
  for (const ScenarioSite& site : scenario.sites) {
    if (defects.insert(site.defect).second) {
      check_edge_start(create_edge_settings(scenario, site, 1), game);
    }
  }
}

std::size_t choose_feed_node_index(std::size_t edge_index, std::size_t edge_count, std::size_t node_count) {
  constexpr std::size_t run_length_max = 4;
  constexpr std::size_t runs_per_node_min = 24;
  return edge_index / std::clamp<std::size_t>(edge_count / node_count / runs_per_node_min, 1, run_length_max) %
         node_count;
}

ClusterConfig create_scenario_cluster(const Scenario& scenario, std::span<const Host> hosts, const Placement& placement,
                                      const ClusterDirectories& directories, std::size_t core_count) {
  ClusterConfig config{.keys_directory = directories.keys_directory,
                       .name = create_cluster_name(scenario, hosts),
                       .is_emulation_enabled = true};
  std::size_t port = first_port;
  for (std::size_t logic_index = 0; logic_index < placement.logic_hosts.size(); ++logic_index, port -= 2) {
    LogicConfig node{create_node_config(hosts[placement.logic_hosts[logic_index]], port, port - 1)};
    node.id = logic_index + 1;
    if (hosts.size() == 1) {
      node.backend_address = create_node_config(hosts.front(), port, first_port + node.id).admin_address;
    }
    if (const auto node_count = std::ranges::count(placement.logic_hosts, placement.logic_hosts[logic_index]);
        node_count > 1) {
      node.apply_thread_count =
          choose_apply_thread_count(static_cast<double>(core_count) / static_cast<double>(node_count));
    }
    node.is_voter = logic_index < scenario.logic_voters;
    node.data_directory = directories.data_directory / fmt::format("logic-{}", node.id);
    config.logic_nodes.push_back(std::move(node));
  }
  for (std::size_t site_index = 0; site_index < scenario.sites.size(); ++site_index, --port) {
    const ScenarioSite& site = scenario.sites[site_index];
    // Clients use UDP and the admin API uses TCP, so they share the number.
    EdgeConfig edge{create_node_config(hosts[placement.site_hosts[site_index]], port, port)};
    edge.settings = create_edge_settings(scenario, site, core_count);
    edge.feed_node_ids = choose_feed_nodes(scenario, site_index);
    edge.load_log_path = directories.load_log_directory / fmt::format("load-{}.csv", site_index);
    edge.backhaul_ms = site.backhaul_ms;
    config.edges.push_back(std::move(edge));
  }
  return config;
}

}  // namespace twinrender
