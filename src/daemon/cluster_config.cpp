#include "daemon/cluster_config.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>

#include "config/edge_keys.h"
#include "config/toml_reader.h"
#include "daemon/host_requirements.h"
#include "protocol/errors.h"
#include "protocol/tick_clock.h"
#include "runtime/address_text.h"
#include "runtime/tls/connection.h"

namespace twinrender {
namespace {

constexpr std::int64_t integer_max = std::numeric_limits<std::int64_t>::max();
/// Leaves 4.6 years until tick_max.
constexpr std::int64_t first_tick_max = 60'000'000'000;
static_assert(first_tick_max < tick_max);
constexpr int default_admin_port_offset = 1000;
constexpr std::size_t default_feed_node_count = 3;
constexpr std::string_view edge_defaults_key = "edge_defaults";

template <typename Value, typename Found>
void assign_if_present(Value& value, const std::optional<Found>& found) {
  if (found) {
    value = static_cast<Value>(*found);
  }
}

toml::table create_table(const EdgeIdentity& edge) {
  toml::table table{{"site_id", edge.site_id},
                    {"latitude", edge.position.latitude},
                    {"longitude", edge.position.longitude},
                    {"address", edge.address}};
  if (edge.bind_address) {
    table.insert("bind_address", *edge.bind_address);
  }
  if (edge.admin_address) {
    table.insert("admin_address", *edge.admin_address);
  }
  return table;
}

class ConfigReader {
 public:
  ClusterConfig read_config(TomlReader& reader, const std::optional<EdgeIdentity>& own_edge) {
    config_.keys_directory = reader.get_path("keys_directory");
    assign_if_present(config_.name, reader.find_string("cluster_name"));
    if (config_.name.size() > cluster_name_size_max) {
      reader.throw_error("cluster_name", fmt::format("cluster_name must have at most {} bytes", cluster_name_size_max));
    }
    config_.cluster_id = read_cluster_id(reader);
    assign_if_present(config_.is_emulation_enabled, reader.find_boolean("emulation"));
    assign_if_present(config_.first_tick, reader.find_integer("first_tick", 1, first_tick_max));
    reader.read_tables("logic", [&](TomlReader& table) { config_.logic_nodes.push_back(read_logic_node(table)); });
    if (std::ranges::none_of(config_.logic_nodes, &LogicConfig::is_voter)) {
      reader.throw_error("logic", "there must be at least one [[logic]] table with voter = true");
    }
    const auto add_edge = [&](TomlReader& table) { config_.edges.push_back(read_edge(table)); };
    reader.read_tables("edge", add_edge, edge_defaults_key);
    if (own_edge) {
      // Edges without a table know nothing of each other, so their ids spread them over the feed nodes.
      feed_rotation_ = std::hash<std::string>()(own_edge->site_id);
      reader.read_other_table(create_table(*own_edge), "the edge's flags", add_edge, edge_defaults_key);
      config_.edges.back().settings.is_ephemeral = true;
    } else if (config_.edges.empty()) {
      reader.read_other_table(
          create_table({.site_id = "edge", .address = "edge:1"}), "[edge_defaults]",
          [&](TomlReader& table) { config_.fleet_settings = read_edge(table).settings; }, edge_defaults_key);
    }
    return std::move(config_);
  }

 private:
  static ClusterId read_cluster_id(TomlReader& reader) {
    const std::optional<std::string> text = reader.find_string("cluster_id");
    ClusterId id = 0;
    if (text && (!absl::SimpleHexAtoi(*text, &id) || id == 0 || *text != fmt::format("{:016x}", id))) {
      reader.throw_error("cluster_id",
                         "cluster_id must be the 16 hexadecimal digits that `status` or `recover` prints");
    }
    return id;
  }

  static std::uint16_t check_address(const TomlReader& reader, std::string_view key, const std::string& address) {
    std::uint16_t port = 0;
    try {
      port = split_address(address).port;
    } catch (const InputError& error) {
      reader.throw_error(key, error.what());
    }
    if (port == 0) {
      reader.throw_error(key, fmt::format("the port of {} must not be 0", key));
    }
    return port;
  }

  void check_unique(const TomlReader& reader, std::string_view table_name, std::string_view key, const auto& value) {
    if (!unique_values_.insert(fmt::format("{}.{}={}", table_name, key, value)).second) {
      reader.throw_error(key, fmt::format("an earlier [[{}]] table also has {}={}", table_name, key, value));
    }
  }

  void check_emulation(const TomlReader& reader, std::string_view key, bool is_used) const {
    if (is_used && !config_.is_emulation_enabled) {
      reader.throw_error(key, fmt::format("this value of {} is for tests and requires emulation = true", key));
    }
  }

  NodeConfig read_node(TomlReader& reader, std::string_view table_name) {
    NodeConfig node{.address = reader.get_string("address")};
    const int port = check_address(reader, "address", node.address);
    check_unique(reader, table_name, "address", node.address);
    if (const std::string host = split_address(node.address).host; host == "0.0.0.0" || host == "::") {
      reader.throw_error("address", "address is advertised to others; put a wildcard in bind_address");
    }
    assign_if_present(node.bind_address, reader.find_string("bind_address"));
    check_address(reader, "bind_address", node.get_bind_address());
    node.admin_address =
        reader.find_string("admin_address").value_or(fmt::format("127.0.0.1:{}", port + default_admin_port_offset));
    check_address(reader, "admin_address", node.admin_address);
    assign_if_present(node.realtime_priority, reader.find_integer("realtime_priority", 0, 99));
    return node;
  }

  LogicConfig read_logic_node(TomlReader& reader) {
    LogicConfig node{read_node(reader, "logic")};
    node.id = reader.get_integer("id", 1, integer_max);
    check_unique(reader, "logic", "id", node.id);
    assign_if_present(node.is_voter, reader.find_boolean("voter"));
    if (const std::optional<std::string> address = reader.find_string("backend_address")) {
      check_address(reader, "backend_address", node.backend_address = *address);
    }
    node.data_directory = reader.get_path("data_directory");
    assign_if_present(node.snapshot_interval_entry_count,
                      reader.find_integer("snapshot_interval_entry_count", 1, 1'000'000));
    assign_if_present(node.apply_thread_count, reader.find_integer("apply_thread_count", 0, 256));
    assign_if_present(node.timeline_retention_s, reader.find_real("timeline_retention_s", 1, 30 * 86'400));
    assign_if_present(node.timeline_memory_mib, reader.find_integer("timeline_memory_mib", 1, 1 << 20));
    return node;
  }

  EdgeConfig read_edge(TomlReader& reader) {
    EdgeConfig edge{read_node(reader, "edge")};
    edge.settings = read_edge_settings(reader);
    edge.feed_node_ids = read_feed_node_ids(reader);
    assign_if_present(edge.udp.is_offload_enabled, reader.find_boolean("udp_offload"));
    assign_if_present(edge.load_log_path, reader.find_path("load_log_path"));
    assign_if_present(edge.drain_sessions_per_s, reader.find_real("drain_sessions_per_s", 0.001, 1e6));
    assign_if_present(edge.drain_timeout_s, reader.find_real("drain_timeout_s", 0, 86'400));
    assign_if_present(edge.egress_mbit_per_s, reader.find_real("egress_mbit_per_s", 0, 1e6));
    assign_if_present(edge.max_browser_connections, reader.find_integer("max_browser_connections", 0, 8192));
    assign_if_present(edge.backhaul_ms, reader.find_real("backhaul_ms", 0, 10'000));
    check_emulation(reader, "backhaul_ms", edge.backhaul_ms > 0);
    return edge;
  }

  EdgeSettings read_edge_settings(TomlReader& reader) {
    EdgeSettings settings;
    settings.site.id = reader.get_string("site_id");
    if (settings.site.id.empty() || settings.site.id.size() > site_id_size_max) {
      reader.throw_error("site_id", fmt::format("site_id must have 1 to {} bytes", site_id_size_max));
    }
    check_unique(reader, "edge", "site_id", settings.site.id);
    settings.site.position = {reader.get_real("latitude", -90, 90), reader.get_real("longitude", -180, 180)};
    assign_if_present(settings.max_sessions, reader.find_integer("max_sessions", 0, UINT32_MAX));
    // A worker takes sessions only once the previous ones are half busy, so spare workers cost almost nothing.
    settings.worker_count =
        std::clamp<std::size_t>(std::min<std::size_t>(core_count_, settings.max_sessions), 1, worker_count_max);
    assign_if_present(settings.worker_count, reader.find_integer("worker_count", 1, worker_count_max));
    settings.poll_interval = read_edge_poll_interval(reader);
    assign_if_present(settings.utilization_max, reader.find_real("utilization_max", 0.01, 1));
    assign_if_present(settings.spare_renderer_count, reader.find_integer("spare_renderer_count", 0, 10'000));
    read_video_keys(reader, settings);
    assign_if_present(settings.render_extra_cost, reader.find_integer("render_extra_cost", 0, 1'000'000));
    assign_if_present(settings.render_serial_cost, reader.find_integer("render_serial_cost", 0, 1'000'000));
    assign_if_present(settings.is_admission_enabled, reader.find_boolean("admission"));
    check_emulation(reader, "admission", !settings.is_admission_enabled);
    assign_if_present(settings.defect, reader.find_string("defect"));
    check_emulation(reader, "defect", !settings.defect.empty());
    return settings;
  }

  /// By default, consecutive edges prefer consecutive logic nodes.
  std::vector<NodeId> read_feed_node_ids(TomlReader& reader) const {
    const std::vector<LogicConfig>& nodes = config_.logic_nodes;
    std::vector<NodeId> ids;
    const auto listed_ids = reader.find_integers("feed_node_ids");
    if (!listed_ids) {
      for (std::size_t index = 0; index < std::min(nodes.size(), default_feed_node_count); ++index) {
        ids.push_back(nodes[(feed_rotation_.value_or(config_.edges.size()) % nodes.size() + index) % nodes.size()].id);
      }
      return ids;
    }
    for (const std::int64_t id : *listed_ids) {
      if (std::ranges::count(nodes, static_cast<NodeId>(id), &LogicConfig::id) == 0) {
        reader.throw_error("feed_node_ids", fmt::format("feed_node_ids names {}, but no [[logic]] has that id", id));
      }
      if (std::ranges::count(*listed_ids, id) > 1) {
        reader.throw_error("feed_node_ids", fmt::format("feed_node_ids repeats {}", id));
      }
      ids.push_back(id);
    }
    if (ids.empty()) {
      reader.throw_error("feed_node_ids", "feed_node_ids must not be empty");
    }
    return ids;
  }

  ClusterConfig config_;
  std::size_t core_count_ = static_cast<std::size_t>(measure_core_count());
  std::set<std::string> unique_values_;
  std::optional<std::size_t> feed_rotation_;
};

}  // namespace

const LogicConfig& ClusterConfig::get_logic_node(NodeId id) const {
  const auto node = std::ranges::find(logic_nodes, id, &LogicConfig::id);
  if (node == logic_nodes.end()) {
    throw InputError(fmt::format("the configuration has no [[logic]] table with id={}", id));
  }
  return *node;
}

std::vector<EdgeSettings> ClusterConfig::list_edge_settings() const {
  std::vector<EdgeSettings> settings;
  std::ranges::transform(edges, std::back_inserter(settings), &EdgeConfig::settings);
  return settings.empty() ? std::vector{fleet_settings} : settings;
}

const EdgeConfig* ClusterConfig::find_edge(std::string_view site_id) const {
  const auto edge = std::ranges::find(edges, site_id, [](const EdgeConfig& each) { return each.settings.site.id; });
  return edge != edges.end() ? &*edge : nullptr;
}

const EdgeConfig& ClusterConfig::get_edge(std::string_view site_id) const {
  const EdgeConfig* edge = find_edge(site_id);
  if (edge == nullptr) {
    throw InputError(fmt::format("the configuration has no [[edge]] table with site_id={}", site_id));
  }
  return *edge;
}

ClusterConfig ClusterConfig::select_site(std::string_view site_id) const {
  const GeoPosition position = get_edge(site_id).settings.site.position;
  ClusterConfig selection = *this;
  std::erase_if(selection.edges, [&](const EdgeConfig& edge) { return edge.settings.site.position != position; });
  return selection;
}

ClusterConfig load_cluster_config(const std::filesystem::path& path, const std::optional<EdgeIdentity>& own_edge) {
  ClusterConfig config;
  TomlReader::read_file(path, [&](TomlReader& reader) { config = ConfigReader().read_config(reader, own_edge); });
  return config;
}

}  // namespace twinrender
