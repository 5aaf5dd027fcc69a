#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <asio/ip/address.hpp>

#include "commands/lab_commands.h"
#include "protocol/errors.h"
#include "runner/detached_cluster.h"
#include "runner/host_list.h"
#include "runtime/descriptor.h"
#include "scenario/generator/generator.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

struct ClusterOptions {
  fs::path directory;
  fs::path scenario_path;
  std::string address;
  int timeout_s = 60;
  std::optional<std::string> node_name;

  [[nodiscard]] fs::path get_default_scenario_path() const { return directory / "scenario/scenario.toml"; }
};

std::string quote_for_shell(const std::string& text) {
  const bool is_plain = std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("/._-").find(character) != std::string_view::npos;
  });
  return is_plain ? text : "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'";
}

std::string check_loopback_address(const std::string& text) {
  std::error_code error;
  return asio::ip::make_address(text, error).is_loopback() ? "" : text + " is not an address in 127.0.0.0/8, or ::1";
}

void create_config(const DetachedCluster& cluster, const ClusterOptions& options) {
  fs::path scenario_path = options.scenario_path;
  if (scenario_path.empty()) {
    scenario_path = options.get_default_scenario_path();
    if (!fs::exists(scenario_path)) {
      scenario_path = write_generated_scenario({.player_count = 100, .site_count = 6, .duration_s = 300},
                                               scenario_path.parent_path());
    }
  }
  cluster.create_config(load_scenario(scenario_path),
                        options.address.empty() ? create_loopback_host().address : options.address);
}

void print_next_commands(const std::string& program, const ClusterOptions& options,
                         const std::vector<NodeId>& nonmember_ids) {
  const std::string config_option = "--config " + quote_for_shell(options.directory / "cluster.toml");
  const fs::path scenario_path =
      options.scenario_path.empty() ? options.get_default_scenario_path() : options.scenario_path;
  fmt::print("The cluster is ready. Next:\n");
  for (const NodeId id : nonmember_ids) {
    fmt::print("  {} member add {} {}\n", program, id, config_option);
  }
  fmt::print("  {0} status {1}\n  {0} dashboard {1} --demo-player\n", program, config_option);
  fmt::print("  {} loadgen {} --scenario {} --output {} --name local\n", program, config_option,
             fs::exists(scenario_path) ? quote_for_shell(scenario_path) : "FILE",
             quote_for_shell(options.directory / "load"));
  fmt::print("  {} cluster down {}\n", program, quote_for_shell(options.directory));
}

void execute_up(const ClusterOptions& options) {
  fs::create_directories(options.directory);
  // A concurrent command waits here, and then finds the configuration, the keys and the running nodes.
  const Descriptor directory(options.directory, O_RDONLY);
  directory.acquire_lock();
  const DetachedCluster cluster(options.directory);
  if (!fs::exists(cluster.get_config_path())) {
    create_config(cluster, options);
  } else if (!options.scenario_path.empty() || !options.address.empty()) {
    fmt::print(stderr, "{} exists, so --scenario and --address do not change the cluster.\n",
               cluster.get_config_path().string());
  }
  const ClusterConfig config = load_cluster_config(cluster.get_config_path());
  const std::vector<std::string> names = cluster.start_nodes(config, fs::read_symlink("/proc/self/exe"));
  fmt::print("Started {} of {} nodes{}{}\n", names.size(), config.logic_nodes.size() + config.edges.size(),
             names.empty() ? "" : ": ", fmt::join(names, " "));
  std::fflush(stdout);
  print_next_commands(quote_for_shell(program_invocation_name), options,
                      cluster.wait_until_ready(config, std::chrono::seconds(options.timeout_s)));
}

}  // namespace

void add_cluster_command(CLI::App& app, CommandContext& /*context*/) {
  const auto options = std::make_shared<ClusterOptions>();
  CLI::App* command = app.add_subcommand("cluster", "A lasting cluster on this machine")->require_subcommand(1);

  CLI::App* up = command->add_subcommand("up", "Create the cluster if it is new, and start the nodes that do not run");
  up->add_option("directory", options->directory, "Holds the configuration, keys, data and logs")->required();
  up->add_option("--scenario", options->scenario_path, "A new cluster gets its sites; default: a small city");
  up->add_option("--address", options->address, "A new cluster's loopback address; default: a random 127.x.y.z")
      ->check(check_loopback_address);
  up->add_option("--timeout", options->timeout_s, "Seconds to wait for readiness")
      ->check(CLI::Range(1, 86'400))
      ->capture_default_str();
  up->callback([options] { execute_up(*options); });

  CLI::App* down = command->add_subcommand("down", "Stop the nodes and keep their data");
  down->add_option("directory", options->directory, "The directory given to `cluster up`")->required();
  down->add_option("--node", options->node_name, "Stop only this node, such as logic-2 or edge-s1");
  down->callback([options] {
    fmt::print("Stopped {} nodes; the data remains.\n",
               DetachedCluster(options->directory).stop_nodes(options->node_name));
  });
}

}  // namespace twinrender
