#include "runner/detached_cluster.h"

#include <algorithm>

#include "daemon/cluster_admin.h"
#include "daemon/keys.h"
#include "daemon/process_resources.h"
#include "history/history_tables.h"
#include "protocol/errors.h"
#include "runner/detached_process.h"
#include "runner/output_directory.h"
#include "runner/scenario_cluster.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

constexpr Duration poll_interval = 100ms;
constexpr std::size_t shown_log_line_count = 5;

std::vector<NodeCommand> list_node_commands(const ClusterConfig& config) {
  std::vector<NodeCommand> commands;
  const auto get_command = [](const auto& node) { return get_node_command(node); };
  std::ranges::transform(config.logic_nodes, std::back_inserter(commands), get_command);
  std::ranges::transform(config.edges, std::back_inserter(commands), get_command);
  return commands;
}

std::vector<std::string> list_answering_nodes(const ClusterConfig& config) {
  std::vector<std::string> names;
  const auto add_names = [&](const auto& nodes, const auto& replies) {
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      if (replies[index].status) {
        names.push_back(get_node_command(nodes[index]).name);
      }
    }
  };
  const ClusterAdmin admin(config);
  add_names(config.logic_nodes, admin.query_logic_nodes());
  add_names(config.edges, admin.query_edges());
  return names;
}

struct Readiness {
  bool has_leader = false;
  std::vector<std::string> unready_names;
  /// They cannot become ready before `member add`.
  std::vector<NodeId> nonmember_ids;
};

Readiness query_readiness(const ClusterConfig& config) {
  const ClusterAdmin admin(config);
  const LogicReplies logic_replies = admin.query_logic_nodes();
  const std::optional<LogicStatus> leader = find_leader(logic_replies);
  Readiness readiness{.has_leader = leader.has_value()};
  for (std::size_t index = 0; index < logic_replies.size(); ++index) {
    const std::optional<LogicStatus>& status = logic_replies[index].status;
    if (status && leader && std::ranges::count(leader->members, status->id, &Member::id) == 0) {
      readiness.nonmember_ids.push_back(status->id);
    } else if (!status || !leader || !status->is_ready) {
      readiness.unready_names.push_back(get_node_command(config.logic_nodes[index]).name);
    }
  }
  const EdgeReplies edge_replies = admin.query_edges();
  for (std::size_t index = 0; index < edge_replies.size(); ++index) {
    if (const std::optional<EdgeStatus>& status = edge_replies[index].status; !status || !status->statistics.is_ready) {
      readiness.unready_names.push_back(get_node_command(config.edges[index]).name);
    }
  }
  return readiness;
}

}  // namespace

fs::path DetachedCluster::get_lock_path(const std::string& name) const {
  return directory_ / "locks" / (name + ".lock");
}

fs::path DetachedCluster::get_log_path(const std::string& name) const {
  return directory_ / "logs" / (name + ".log");
}

void DetachedCluster::create_config(const Scenario& scenario, const std::string& address) const {
  const std::array hosts{Host{.name = "local", .address = address}};
  ClusterConfig config = create_scenario_cluster(scenario, hosts, compute_placement(scenario, hosts),
                                                 {directory_ / "keys", directory_ / "data"}, count_available_cores());
  for (EdgeConfig& edge : config.edges) {
    edge.load_log_path.clear();
    // The default feed nodes follow later changes to the [[logic]] tables.
    if (scenario.logic_learners == 0) {
      edge.feed_node_ids.clear();
    }
  }
  fs::create_directories(directory_);
  write_cluster_config(config, get_config_path());
}

std::vector<std::string> DetachedCluster::start_nodes(const ClusterConfig& config, const fs::path& program) const {
  const bool is_new = !fs::exists(get_bootstrap_marker_path());
  if (is_new && !fs::exists(config.keys_directory)) {
    generate_keys(config.keys_directory);
  }
  fs::create_directories(get_lock_path("").parent_path());
  fs::create_directories(get_log_path("").parent_path());
  for (const std::string& name : list_answering_nodes(config)) {
    if (!find_lock_holder(get_lock_path(name))) {
      throw std::runtime_error(fmt::format("a process that was not started from {} answers at the admin_address of {}",
                                           directory_.string(), name));
    }
  }
  std::vector<std::string> started_names;
  for (const NodeCommand& command : list_node_commands(config)) {
    if (!find_lock_holder(get_lock_path(command.name))) {
      std::vector<std::string> arguments = command.get_arguments(program, get_config_path());
      if (is_new && command.subcommand.front() == "logic") {
        arguments.emplace_back("--bootstrap");
      }
      start_detached_process(arguments, get_log_path(command.name), get_lock_path(command.name));
      started_names.push_back(command.name);
    }
  }
  return started_names;
}

std::vector<NodeId> DetachedCluster::wait_until_ready(const ClusterConfig& config, Duration timeout) const {
  const auto throw_node_error = [this](const std::string& name, std::string_view cause) {
    throw std::runtime_error(fmt::format("{} {}. The last lines of {}:\n{}", name, cause, get_log_path(name).string(),
                                         read_last_lines(get_log_path(name), shown_log_line_count)));
  };
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    Readiness readiness = query_readiness(config);
    if (readiness.has_leader && !fs::exists(get_bootstrap_marker_path())) {
      write_text_file(get_bootstrap_marker_path(), "");
    }
    if (readiness.unready_names.empty()) {
      return std::move(readiness.nonmember_ids);
    }
    for (const std::string& name : readiness.unready_names) {
      if (!find_lock_holder(get_lock_path(name))) {
        throw_node_error(name, "has exited");
      }
    }
    if (std::chrono::steady_clock::now() > deadline) {
      throw_node_error(readiness.unready_names.front(), fmt::format("is not ready after {} s", timeout / 1s));
    }
    std::this_thread::sleep_for(poll_interval);
  }
}

std::size_t DetachedCluster::stop_nodes(const std::optional<std::string>& name) const {
  // The list is sorted, so the edges stop while they still have a feed.
  std::vector<fs::path> lock_paths = list_files(get_lock_path("").parent_path(), "", ".lock");
  std::erase_if(lock_paths, [&](const fs::path& path) { return name && path.stem() != *name; });
  if (lock_paths.empty()) {
    throw InputError(fmt::format("{}: `cluster up` has started no node{}", directory_.string(),
                                 name ? " with the name " + *name : ""));
  }
  return std::ranges::count_if(lock_paths, stop_detached_process);
}

}  // namespace twinrender
