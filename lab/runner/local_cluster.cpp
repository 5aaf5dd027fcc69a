#include "runner/local_cluster.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "daemon/keys.h"

namespace twinrender {

NodeCommand get_node_command(const LogicConfig& node) {
  return {fmt::format("logic-{}", node.id), {"logic"}, fmt::format("--id={}", node.id)};
}

NodeCommand get_node_command(const EdgeConfig& node) {
  // A site's id is arbitrary text, so it is part of a file name only if it is plain.
  const std::string& site_id = node.settings.site.id;
  const bool is_plain = std::ranges::all_of(
      site_id, [](char character) { return absl::ascii_isalnum(character) || character == '-' || character == '_'; });
  return {is_plain ? "edge-" + site_id : fmt::format("edge-hash.{:016x}", std::hash<std::string>{}(site_id)),
          {"edge"},
          "--site=" + site_id};
}

LocalCluster::LocalCluster(std::filesystem::path program, ClusterConfig config, std::filesystem::path config_path,
                           std::filesystem::path log_directory)
    : program_(std::move(program)),
      config_(std::move(config)),
      config_path_(std::move(config_path)),
      log_directory_(std::move(log_directory)),
      admin_secret_(load_admin_secret(config_.keys_directory)) {
  std::filesystem::create_directories(log_directory_);
}

std::unique_ptr<SupervisedNode> LocalCluster::create_node(const NodeCommand& command, const NodeConfig& node_config) {
  // NOLINTNEXTLINE(modernize-make-unique): it cannot initialize an aggregate with an immovable member
  std::unique_ptr<SupervisedNode> node(
      new SupervisedNode{{command.name, command.get_arguments(program_, config_path_), log_directory_},
                         {node_config.admin_address, admin_secret_}});
  nodes_.push_back(node.get());
  return node;
}

void LocalCluster::start_logic_node(std::size_t logic_index, bool should_bootstrap) {
  const LogicConfig& config = config_.logic_nodes.at(logic_index);
  NodeCommand command = get_node_command(config);
  command.subcommand = logic_subcommand_;
  SupervisedNode& node = *(logic_nodes_[logic_index] = create_node(command, config));
  node.data_directory = config.data_directory;
  node.process.start_process(should_bootstrap ? std::vector<std::string>{"--bootstrap"} : std::vector<std::string>{});
}

void LocalCluster::start_edge(std::size_t edge_index) {
  const EdgeConfig& config = config_.edges.at(edge_index);
  edges_[edge_index] = create_node(get_node_command(config), config);
  edges_[edge_index]->process.start_process();
}

const SupervisedProcess* LocalCluster::find_unready_node() {
  while (ready_count_ < nodes_.size() && nodes_[ready_count_]->admin.is_ready()) {
    ++ready_count_;
  }
  return ready_count_ < nodes_.size() ? &nodes_[ready_count_]->process : nullptr;
}

std::vector<ProcessFailure> LocalCluster::take_failures() {
  std::vector<ProcessFailure> failures;
  for (SupervisedNode* node : nodes_) {
    if (std::optional<ProcessFailure> failure = node->process.take_failure()) {
      failures.push_back(std::move(*failure));
    }
  }
  return failures;
}

ProcessUsage LocalCluster::measure_usage(const NodeMap& nodes) {
  ProcessUsage total;
  for (const auto& [index, node] : nodes) {
    const ProcessUsage usage = node->process.measure_usage();
    total.cpu_seconds += usage.cpu_seconds;
    total.peak_rss_bytes += usage.peak_rss_bytes;
  }
  return total;
}

}  // namespace twinrender
