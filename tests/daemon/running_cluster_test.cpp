// Runs the node programs as threads of this process, so that ThreadSanitizer sees them, and operates them through the
// command line.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <future>

#include "creatures/creatures_game.h"
#include "daemon/cluster_admin.h"
#include "daemon/daemons.h"
#include "daemon/keys.h"
#include "emulation/fault_commands.h"
#include "emulation/network_emulation.h"
#include "runner/child_process.h"
#include "simulator/forwarding_game.h"
#include "support/loopback_nodes.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"
#include "twinrender/command_line.h"
#include "twinrender/engine_process.h"

namespace twinrender {
namespace {

using testing::HasSubstr;

class RunningClusterTest : public testing::Test {
 protected:
  /// One voter, so that a slow machine causes no election, and one edge with two workers.
  void start_cluster(bool is_emulation_enabled) {
    config.keys_directory = directory.get_path() / "keys";
    config.is_emulation_enabled = is_emulation_enabled;
    EdgeConfig& edge = config.edges.emplace_back(EdgeConfig{make_node_config(7010)});
    edge.settings.site.id = "north";
    edge.settings.worker_count = 2;
    edge.settings.spare_renderer_count = spare_renderer_count;
    edge.feed_node_ids = {1};
    edge.load_log_path = directory.get_path() / "load.csv";
    generate_keys(config.keys_directory);
    add_logic_node(1);
    nodes.push_back(std::async(
        std::launch::async, [this, copy = config] { run_logic_daemon(copy, 1, true, *game, add_network_emulation); }));
    nodes.push_back(std::async(
        std::launch::async, [this, copy = config] { run_edge_daemon(copy, "north", *game, add_network_emulation); }));
    wait_until([&] { return make_client(edge).is_ready(); });
  }

  void add_logic_node(NodeId id) {
    config.logic_nodes.push_back({make_node_config(7000 + id), id, id == 1, directory.get_path() / std::to_string(id)});
    write_cluster_config(config, config_path);
  }

  void TearDown() override {
    std::raise(SIGTERM);
    for (std::future<void>& node : nodes) {
      node.get();
    }
  }

  [[nodiscard]] AdminClient make_client(const NodeConfig& node) const {
    return {node.admin_address, load_admin_secret(config.keys_directory)};
  }
  [[nodiscard]] EdgeStatus get_edge_status() const { return make_client(config.edges[0]).get_edge_status(); }

  /// Returns the standard output.
  std::string run_command(std::vector<std::string> arguments, int expected_status = 0) {
    arguments.insert(arguments.begin(), "twinrender");
    arguments.insert(arguments.end(), {"--config", config_path});
    std::vector<char*> pointers;
    std::ranges::transform(arguments, std::back_inserter(pointers), [](std::string& text) { return text.data(); });
    testing::internal::CaptureStdout();
    const int status = run_command_line(pointers.size(), pointers.data(), *game);
    std::string output = testing::internal::GetCapturedStdout();
    EXPECT_EQ(status, expected_status) << testing::PrintToString(arguments);
    return output;
  }

  TemporaryDirectory directory;
  std::filesystem::path config_path = directory.get_path() / "cluster.toml";
  std::unique_ptr<Game> game = create_creatures_game();
  std::uint32_t spare_renderer_count = EdgeSettings{}.spare_renderer_count;
  ClusterConfig config;
  std::vector<std::future<void>> nodes;
};

TEST_F(RunningClusterTest, an_operator_drains_pauses_and_removes_a_site) {
  start_cluster(false);
  EXPECT_THAT(run_command({"status"}), testing::AllOf(HasSubstr("leader"), HasSubstr("north")));
  run_command({"drain", "south"}, 2);
  run_command({"drain", "north", "--rate", "5"});
  EXPECT_TRUE(get_edge_status().statistics.is_draining);
  EXPECT_FALSE(make_client(config.edges[0]).is_ready());
  run_command({"drain", "north", "--cancel"});
  EXPECT_FALSE(get_edge_status().statistics.is_draining);
  run_command({"migrations", "pause"});
  EXPECT_TRUE(get_edge_status().statistics.are_migrations_paused);
  run_command({"site", "remove", "north"});
  EXPECT_TRUE(ClusterAdmin(config).query_leader().sites.empty());
  EXPECT_THROW(set_node_isolated(make_client(config.edges[0]), true), AdminError);
  EXPECT_THROW(throttle_edge_feed(make_client(config.edges[0]), 1), AdminError);
  wait_until([&] {
    std::ifstream file(config.edges[0].load_log_path);
    return std::count(std::istreambuf_iterator<char>(file), {}, '\n') >= 2;
  });
}

TEST_F(RunningClusterTest, a_new_key_issues_tokens_only_once_every_edge_has_it) {
  start_cluster(false);
  const std::uint32_t first_id = load_token_keys(config.keys_directory).front().id;
  run_command({"keys", "rotate"});
  const std::uint32_t second_id = load_token_keys(config.keys_directory).front().id;
  EXPECT_THAT(get_edge_status().token_key_ids, testing::ElementsAre(first_id, second_id));
  run_command({"keys", "retire", std::to_string(first_id), "--token-lifetime", "0"});
  EXPECT_THAT(get_edge_status().token_key_ids, testing::ElementsAre(second_id));
  add_token_key(config.keys_directory);
  std::raise(SIGHUP);
  wait_until([&] { return get_edge_status().token_key_ids.size() == 2; });

  config.edges.push_back({make_node_config(7011), {.site = {.id = "stopped"}}});
  write_cluster_config(config, config_path);
  EXPECT_THAT(run_command({"status"}, 1), HasSubstr("unreachable"));
  // Another edge answers for this one, so it is not known to be down.
  config.edges.back().admin_address = config.edges.front().admin_address;
  write_cluster_config(config, config_path);
  run_command({"keys", "rotate"}, 1);
  EXPECT_EQ(load_token_keys(config.keys_directory).front().id, second_id);
}

TEST_F(RunningClusterTest, commands_do_not_act_on_a_cluster_with_another_name) {
  config.name = "production";
  start_cluster(false);
  ClusterConfig other_config = config;
  other_config.name = "staging";
  write_cluster_config(other_config, config_path);
  EXPECT_THAT(run_command({"status"}, 1), testing::ContainsRegex("production.*staging"));
  run_command({"drain", "north"}, 1);
  run_command({"site", "remove", "north", "--timeout", "0.2"}, 1);
  EXPECT_FALSE(get_edge_status().statistics.is_draining);
  wait_until([&] { return ClusterAdmin(config).query_leader().sites.size() == 1; });
}

/// Each engine has a descendant with 64 MiB of private memory.
class LauncherGame final : public ForwardingGame {
 public:
  explicit LauncherGame(const Game& game) : ForwardingGame(game), profile_(game.get_profile()) {
    profile_.has_inline_renderers = false;
  }

  [[nodiscard]] const GameProfile& get_profile() const override { return profile_; }
  [[nodiscard]] std::unique_ptr<AsyncRenderer> create_async_renderer(const RendererSettings& /*settings*/,
                                                                     RendererListener& listener) const override {
    return create_engine_renderer(
        {.command = {"sh", "-c", R"("$0" use_resources & "$0" echo; exit)", SCRIPTED_ENGINE_PATH},
         .request_timeout = 60s},
        get_profile(), listener);
  }

 private:
  GameProfile profile_;
};

TEST_F(RunningClusterTest, an_edge_measures_the_descendants_of_its_engines) {
  static const std::unique_ptr<Game> rules = create_creatures_game();
  game = std::make_unique<LauncherGame>(*rules);
  spare_renderer_count = 2;
  start_cluster(false);
  wait_until([&] { return get_edge_status().statistics.renderer_memory_bytes > std::uint64_t{2 * 64} << 20U; });
}

TEST_F(RunningClusterTest, a_learner_joins_and_leaves) {
  start_cluster(false);
  add_logic_node(2);
  // libraft formats its trace messages in static buffers, so two nodes on two threads would race.
  ChildProcess learner({TWINRENDER_PROGRAM, "logic", "--config", config_path, "--id", "2"},
                       directory.get_path() / "learner.log");
  run_command({"member", "add", "2"});
  wait_until([&] { return make_client(config.logic_nodes[1]).is_ready(); });
  EXPECT_THAT(run_command({"member", "list"}), HasSubstr("learner"));
  run_command({"member", "remove", "1"}, 1);
  run_command({"member", "remove", "2"});
  EXPECT_EQ(ClusterAdmin(config).query_leader().members.size(), 1);
  learner.send_signal(SIGTERM);
  wait_until([&] { return learner.get_wait_status().has_value(); });
  EXPECT_EQ(learner.get_wait_status(), 0);
}

TEST_F(RunningClusterTest, an_edge_loses_its_feed_while_either_side_is_isolated) {
  start_cluster(true);
  for (const AdminClient& client : {make_client(config.edges[0]), make_client(config.logic_nodes[0])}) {
    set_node_isolated(client, true);
    wait_until([&] { return !get_edge_status().is_ready(); });
    set_node_isolated(client, false);
    wait_until([&] { return get_edge_status().is_ready(); });
  }
}

}  // namespace
}  // namespace twinrender
