#include "daemon/cluster_config.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Lines 1 to 9.
constexpr std::string_view logic_tier = R"(keys_directory = "keys"
[[logic]]
id = 1
address = "[::1]:7001"
data_directory = "data/1"
[[logic]]
id = 2
address = "logic2.example:7002"
data_directory = "/data/2"
)";
/// Lines 10 to 14.
constexpr std::string_view first_edge = R"([[edge]]
site_id = "<script>"
address = "192.0.2.1:7100"
latitude = -37.8
longitude = 145
)";

class ClusterConfigTest : public testing::Test {
 protected:
  ClusterConfig load_text(const std::string& text) {
    std::ofstream(path) << text;
    return load_cluster_config(path);
  }

  ClusterConfig load_with_suffix(std::string_view suffix) {
    return load_text(fmt::format("{}{}{}", logic_tier, first_edge, suffix));
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "cluster.toml";
};

TEST_F(ClusterConfigTest, defaults_are_safe_and_paths_are_relative_to_the_file) {
  const ClusterConfig config =
      load_with_suffix("[[edge]]\nsite_id = 'b'\naddress = 'b:7100'\nlatitude = 0\nlongitude = 0\n");
  EXPECT_FALSE(config.is_emulation_enabled);
  EXPECT_EQ(config.keys_directory, directory.get_path() / "keys");
  EXPECT_EQ(config.get_logic_node(2).data_directory, "/data/2");
  EXPECT_EQ(config.get_logic_node(1).get_bind_address(), "[::1]:7001");
  EXPECT_EQ(config.get_logic_node(1).admin_address, "127.0.0.1:8001");
  EXPECT_THAT(config.get_edge("<script>").feed_node_ids, ElementsAre(1, 2));
  EXPECT_THAT(config.get_edge("b").feed_node_ids, ElementsAre(2, 1));
  EXPECT_THROW(std::ignore = config.get_edge("c"), InputError);
  EXPECT_THROW(std::ignore = config.get_logic_node(3), InputError);
}

TEST_F(ClusterConfigTest, errors_name_the_line_and_cause) {
  const std::string logic_table = "[[logic]]\ndata_directory = 'd'\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"max_session = 5", ":15: unknown key"},
      {"worker_count = 65", ":15: worker_count is 65"},
      {"bind_address = '::1:7000'", ":15: address \"::1:7000\" must have the form"},
      {"admin_address = '127.0.0.1:0'", ":15: the port of admin_address must not be 0"},
      {"feed_node_ids = [1, 9]", ":15: feed_node_ids names 9"},
      {"feed_node_ids = [1, 1]", ":15: feed_node_ids repeats 1"},
      {"feed_node_ids = []", ":15: feed_node_ids must not be empty"},
      {"backhaul_ms = 1", ":15: this value of backhaul_ms is for tests"},
      {"admission = false", ":15: this value of admission is for tests"},
      {"defect = 'chroma'", ":15: this value of defect is for tests"},
      {"[[edge]]\naddress = 'b:1'\nsite_id = '<script>'", ":17: an earlier [[edge]] table also has site_id=<script>"},
      {"[[edge]]\naddress = 'b:1'\nsite_id = ''", ":17: site_id must have 1 to 128 bytes"},
      {logic_table + "address = 'c:1'\nid = 2", ":18: an earlier [[logic]] table also has id=2"},
      {logic_table + "address = '[::1]:7001'\nid = 3", ":17: an earlier [[logic]] table also has address"},
      {logic_table + "address = '0.0.0.0:1'\nid = 3", ":17: address is advertised"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { load_with_suffix(test_case.first); },
                testing::ThrowsMessage<InputError>(HasSubstr("cluster.toml" + test_case.second)));
  }
  EXPECT_THAT([&] { load_text("keys_directory = 'k'"); },
              testing::ThrowsMessage<InputError>(HasSubstr("at least one [[logic]]")));
}

auto get_fields(const EdgeConfig& edge) {
  const EdgeSettings& settings = edge.settings;
  return std::tie(edge.address, edge.bind_address, edge.admin_address, edge.realtime_priority, edge.feed_node_ids,
                  edge.udp.is_offload_enabled, edge.load_log_path, edge.drain_sessions_per_s, edge.drain_timeout_s,
                  edge.backhaul_ms, edge.egress_mbit_per_s, edge.max_browser_connections, settings.site,
                  settings.max_sessions, settings.worker_count, settings.poll_interval, settings.utilization_max,
                  settings.spare_renderer_count, settings.is_admission_enabled, settings.codec_name,
                  settings.render_extra_cost, settings.render_serial_cost, settings.defect);
}

TEST_F(ClusterConfigTest, writing_preserves_every_value) {
  ClusterConfig config = load_with_suffix("");
  config.is_emulation_enabled = true;
  config.first_tick = TickCount{1} << 35U;
  config.logic_nodes[1].is_voter = false;
  config.logic_nodes[1].snapshot_interval_entry_count = 7;
  const SiteDescriptor site{"\"quoted\"\n", {-37.812345678901, 1e-7}};
  const EdgeSettings settings{.site = site,
                              .max_sessions = 5,
                              .worker_count = 6,
                              .poll_interval = 8ms,
                              .utilization_max = 0.7,
                              .is_admission_enabled = false,
                              .codec_name = "lz4",
                              .render_extra_cost = 8,
                              .render_serial_cost = 9,
                              .defect = "chroma",
                              .spare_renderer_count = 11};
  const NodeConfig node{"a:1", "[::]:2", "b:3", 4};
  config.edges[0] = {node, settings, {2}, {!UdpOptions{}.is_offload_enabled}, "/load.csv", 9, 10, 1.5, 100};
  write_cluster_config(config, path);
  const ClusterConfig loaded = load_cluster_config(path);
  EXPECT_EQ(loaded.first_tick, config.first_tick);
  EXPECT_EQ(loaded.keys_directory, config.keys_directory);
  EXPECT_EQ(loaded.logic_nodes[1].get_member(), config.logic_nodes[1].get_member());
  EXPECT_EQ(loaded.logic_nodes[1].snapshot_interval_entry_count, 7);
  EXPECT_EQ(get_fields(loaded.edges[0]), get_fields(config.edges[0]));
}

TEST_F(ClusterConfigTest, writing_omits_a_default_bind_address) {
  write_cluster_config(load_with_suffix(""), path);
  EXPECT_EQ(load_cluster_config(path).edges[0].bind_address, "");
}

}  // namespace
}  // namespace twinrender
