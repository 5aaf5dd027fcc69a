#include <fmt/core.h>
#include <toml++/toml.h>

#include <fstream>

#include "daemon/cluster_config.h"

namespace twinrender {
namespace {

std::int64_t to_integer(auto value) {
  return static_cast<std::int64_t>(value);
}

/// A path below config_directory is relative, so that a copy of that directory does not use the original's data.
std::string format_path(const std::filesystem::path& path, const std::filesystem::path& config_directory) {
  const std::filesystem::path absolute_path = absolute(path);
  const std::filesystem::path relative_path = absolute_path.lexically_relative(config_directory);
  return relative_path.empty() || *relative_path.begin() == ".." ? absolute_path : relative_path;
}

toml::table make_node_table(const NodeConfig& node, toml::table table) {
  table.insert("address", node.address);
  if (!node.bind_address.empty()) {
    table.insert("bind_address", node.bind_address);
  }
  table.insert("realtime_priority", node.realtime_priority);
  if (!node.admin_address.empty()) {
    table.insert("admin_address", node.admin_address);
  }
  return table;
}

toml::table make_logic_table(const LogicConfig& node, const std::filesystem::path& config_directory) {
  toml::table table = make_node_table(
      node, toml::table{{"id", to_integer(node.id)},
                        {"voter", node.is_voter},
                        {"data_directory", format_path(node.data_directory, config_directory)},
                        {"snapshot_interval_entry_count", to_integer(node.snapshot_interval_entry_count)},
                        {"apply_thread_count", to_integer(node.apply_thread_count)},
                        {"timeline_retention_s", node.timeline_retention_s},
                        {"timeline_memory_mib", to_integer(node.timeline_memory_mib)}});
  if (!node.backend_address.empty()) {
    table.insert("backend_address", node.backend_address);
  }
  return table;
}

toml::table make_edge_table(const EdgeConfig& edge, const std::filesystem::path& config_directory) {
  const EdgeSettings& settings = edge.settings;
  toml::table table{{"site_id", settings.site.id},
                    {"latitude", settings.site.position.latitude},
                    {"longitude", settings.site.position.longitude},
                    {"max_sessions", to_integer(settings.max_sessions)},
                    {"worker_count", to_integer(settings.worker_count)},
                    {"poll_interval_ms", settings.poll_interval / 1ms},
                    {"utilization_max", settings.utilization_max},
                    {"spare_renderer_count", to_integer(settings.spare_renderer_count)},
                    {"codec", settings.codec_name},
                    {"bitrate_kbit_per_s", to_integer(settings.bitrate_kbit_per_s)},
                    {"frame_scale", to_integer(settings.frame_scale)},
                    {"render_extra_cost", to_integer(settings.render_extra_cost)},
                    {"render_serial_cost", to_integer(settings.render_serial_cost)},
                    {"admission", settings.is_admission_enabled},
                    {"defect", settings.defect},
                    {"udp_offload", edge.udp.is_offload_enabled},
                    {"drain_sessions_per_s", edge.drain_sessions_per_s},
                    {"drain_timeout_s", edge.drain_timeout_s},
                    {"max_browser_connections", to_integer(edge.max_browser_connections)},
                    {"backhaul_ms", edge.backhaul_ms},
                    {"egress_mbit_per_s", edge.egress_mbit_per_s}};
  toml::array feed_node_ids;
  for (const NodeId id : edge.feed_node_ids) {
    feed_node_ids.push_back(to_integer(id));
  }
  if (!feed_node_ids.empty()) {
    table.insert("feed_node_ids", std::move(feed_node_ids));
  }
  if (!edge.load_log_path.empty()) {
    table.insert("load_log_path", format_path(edge.load_log_path, config_directory));
  }
  return make_node_table(edge, std::move(table));
}

void insert_tables(toml::table& root, std::string_view key, const auto& nodes, const auto& make_table) {
  toml::array tables;
  for (const auto& node : nodes) {
    tables.push_back(make_table(node));
  }
  if (!tables.empty()) {
    root.insert(key, std::move(tables));
  }
}

}  // namespace

void write_cluster_config(const ClusterConfig& config, const std::filesystem::path& path) {
  const std::filesystem::path directory = absolute(path).parent_path();
  toml::table root{{"keys_directory", format_path(config.keys_directory, directory)},
                   {"cluster_name", config.name},
                   {"emulation", config.is_emulation_enabled},
                   {"first_tick", to_integer(config.first_tick)}};
  if (config.cluster_id != 0) {
    root.insert("cluster_id", fmt::format("{:016x}", config.cluster_id));
  }
  insert_tables(root, "logic", config.logic_nodes,
                [&](const LogicConfig& node) { return make_logic_table(node, directory); });
  insert_tables(root, "edge", config.edges, [&](const EdgeConfig& edge) { return make_edge_table(edge, directory); });
  std::ofstream file(path);
  if (!(file << root << '\n' << std::flush)) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

}  // namespace twinrender
