#include "scenario/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "config/edge_keys.h"
#include "config/toml_reader.h"
#include "scenario/link_reader.h"
#include "scenario/scenario_limits.h"
#include "scenario/scenario_tables.h"

namespace twinrender {
namespace {

using namespace scenario_limits;

std::size_t get_index(const TomlReader& reader, std::string_view key, const IdentifierIndex& indexes,
                      const std::string& id) {
  const auto entry = indexes.find(id);
  if (entry == indexes.end()) {
    reader.throw_error(key, fmt::format("{} names the unknown identifier {:?}", key, id));
  }
  return entry->second;
}

std::optional<std::vector<std::size_t>> find_indexes(TomlReader& reader, std::string_view key,
                                                     const IdentifierIndex& indexes) {
  const std::optional<std::vector<std::string>> ids = reader.find_strings(key);
  if (!ids) {
    return std::nullopt;
  }
  std::vector<std::size_t> result;
  for (const std::string& id : *ids) {
    result.push_back(get_index(reader, key, indexes, id));
  }
  std::ranges::sort(result);
  return result;
}

/// Returns the target that text names, and the index of its site or logic node. Errors name key.
std::pair<FaultTarget, std::size_t> parse_fault_target(TomlReader& reader, std::string_view key,
                                                       const std::string& text, const Scenario& scenario,
                                                       const IdentifierIndex& site_indexes) {
  for (const auto& [name, target] : fault_role_names) {
    if (text == name) {
      return {target, 0};
    }
  }
  if (constexpr std::string_view prefix = "edge:"; text.starts_with(prefix)) {
    return {FaultTarget::edge_site, get_index(reader, key, site_indexes, text.substr(prefix.size()))};
  }
  const std::size_t node_count = scenario.logic_voters + scenario.logic_learners;
  for (std::size_t index = 0; index < node_count; ++index) {
    if (text == fmt::format("logic:{}", index + 1)) {
      return {FaultTarget::logic_node, index};
    }
  }
  reader.throw_error(key,
                     fmt::format("target is {:?}; expected edge:SITE_ID, edge:handover_source, "
                                 "edge:handover_destination, logic:leader, logic:follower, logic:all, or logic:1 to "
                                 "logic:{}",
                                 text, node_count));
}

Fault read_fault(TomlReader& reader, const Scenario& scenario, const IdentifierIndex& site_indexes) {
  Fault fault{.at_s = reader.get_real("at_s", 0, scenario.duration_s),
              .action = reader.get_enum<FaultAction>("action", fault_action_names),
              .duration_s = reader.find_real("duration_s", 0, time_max_s)};
  std::tie(fault.target, fault.target_index) =
      parse_fault_target(reader, "target", reader.get_string("target"), scenario, site_indexes);

  const bool targets_edge = fault.target == FaultTarget::edge_site || fault.target == FaultTarget::handover_source ||
                            fault.target == FaultTarget::handover_destination;
  if (!targets_edge && (fault.action == FaultAction::drain || fault.action == FaultAction::throttle_feed ||
                        fault.action == FaultAction::limit_cpu)) {
    reader.throw_error("target", fmt::format("action {} needs an edge target, but target is {}",
                                             reader.get_string("action"), reader.get_string("target")));
  }
  if (fault.target == FaultTarget::logic_follower && scenario.logic_voters == 1) {
    reader.throw_error("target", "target logic:follower needs at least 2 logic_voters, but logic_voters is 1");
  }
  if (targets_edge && is_data_loss(fault.action)) {
    fault.duration_s = get_fault_duration_s(fault);
    fault.action = FaultAction::kill;  // An edge stores nothing on disk.
  }
  if (fault.action == FaultAction::throttle_feed) {
    fault.feed_kbit_per_s = reader.get_real("feed_kbit_per_s", 1, 1e8);
  }
  if (fault.action == FaultAction::limit_cpu) {
    fault.cpu_percent = reader.get_real("cpu_percent", 1, 1000);
  }
  return fault;
}

void read_client_settings(TomlReader& reader, Scenario& scenario) {
  ClientTuning& tuning = scenario.client;
  scenario.reprojection = reader.find_enum<ViewProjection>("reprojection", view_projection_names);
  scenario.stereo_percent = reader.find_real("stereo_percent", 0, 100).value_or(0);
  const auto read_threshold = [&](std::string_view key, float& threshold, double minimum, double maximum) {
    threshold = static_cast<float>(reader.find_real(key, minimum, maximum).value_or(threshold));
  };
  tuning.strategy = reader.find_enum<HandoverStrategy>("strategy", handover_strategy_names).value_or(tuning.strategy);
  tuning.selection_policy =
      reader.find_enum<SelectionPolicy>("selection_policy", selection_policy_names).value_or(tuning.selection_policy);
  tuning.is_retransmission_enabled = reader.find_boolean("retransmission").value_or(tuning.is_retransmission_enabled);
  tuning.is_adaptive_parity_enabled =
      reader.find_boolean("adaptive_parity").value_or(tuning.is_adaptive_parity_enabled);
  if (const std::optional<double> budget_ms = reader.find_real("latency_budget_ms", 0, 200)) {
    tuning.latency_budget = std::chrono::round<Duration>(*budget_ms * 1.0ms);
  }
  if (const std::optional<double> lead_ms = reader.find_real("handover_extra_lead_ms", 0, 80)) {
    tuning.handover_extra_lead = std::chrono::round<Duration>(*lead_ms * 1.0ms);
  }
  read_threshold("mean_luma_difference_max", tuning.thresholds.mean_luma_difference_max, 0, 255);
  read_threshold("block_luma_difference_max", tuning.thresholds.block_luma_difference_max, 0, 255);
  read_threshold("block_chroma_difference_max", tuning.thresholds.block_chroma_difference_max, 0, 255);
  read_threshold("window_ssim_min", tuning.thresholds.window_ssim_min, -1, 1);
  SignatureThresholds& lossy = tuning.signature_thresholds;
  lossy.mean_luma_difference_max = tuning.thresholds.mean_luma_difference_max;
  read_threshold("cell_luma_difference_max", lossy.cell_luma_difference_max, 0, 255);
  read_threshold("cell_chroma_difference_max", lossy.cell_chroma_difference_max, 0, 255);
  read_threshold("detail_ratio_max", lossy.detail_ratio_max, 1, 1000);
  tuning.should_verify_frames = reader.find_boolean("verify_frames").value_or(tuning.should_verify_frames);
}

void read_settings(TomlReader& reader, Scenario& scenario) {
  scenario.name = reader.get_string("name");
  scenario.seed = reader.get_integer("seed", 0, std::numeric_limits<std::int64_t>::max());
  scenario.duration_s = reader.get_real("duration_s", 0, time_max_s);
  scenario.warmup_s = reader.get_real("warmup_s", 0, time_max_s);
  if (scenario.warmup_s >= scenario.duration_s) {
    reader.throw_error("warmup_s", fmt::format("warmup_s is {}; expected less than duration_s, which is {}",
                                               scenario.warmup_s, scenario.duration_s));
  }
  scenario.logic_voters =
      reader.find_integer("logic_voters", 1, logic_voter_count_max).value_or(default_logic_voter_count);
  scenario.logic_learners = reader.find_integer("logic_learners", 0, logic_learner_count_max).value_or(0);
  reader.read_table("client", [&](TomlReader& client) { read_client_settings(client, scenario); });
  reader.read_table("edge", [&](TomlReader& edge) {
    read_video_keys(edge, scenario);
    scenario.is_admission_enabled = edge.find_boolean("admission").value_or(true);
    scenario.edge_poll_interval = read_edge_poll_interval(edge);
  });
}

std::filesystem::path get_table_path(TomlReader& reader, std::string_view key) {
  const std::optional<std::filesystem::path> path = find_file_path(reader, key);
  return path ? *path : reader.get_path(key);  // get_path() reports the missing key.
}

BlackoutZone read_blackout_zone(TomlReader& reader, const Scenario& scenario) {
  return {scenario.get_projection().project(
              {reader.get_real("latitude", -90, 90), reader.get_real("longitude", -180, 180)}),
          reader.get_real("radius_m", 1, 100'000), reader.get_real("blackout_ms", 0, delay_max_ms)};
}

/// Consecutive edges or logic nodes.
struct NodeRange {
  FaultTarget target{};  ///< edge_site or logic_node.
  std::size_t first_index = 0;
  std::size_t count = 1;
};

NodeRange parse_node_range(TomlReader& reader, std::string_view key, const std::string& text, const Scenario& scenario,
                           const IdentifierIndex& site_indexes) {
  if (text == "edge:all" && !site_indexes.contains("all")) {
    return {FaultTarget::edge_site, 0, scenario.sites.size()};
  }
  if (text == "logic:all") {
    return {FaultTarget::logic_node, 0, scenario.logic_voters + scenario.logic_learners};
  }
  const auto [target, index] = parse_fault_target(reader, key, text, scenario, site_indexes);
  if (target != FaultTarget::edge_site && target != FaultTarget::logic_node) {
    reader.throw_error(key, fmt::format("target is {:?}; expected edge:SITE_ID, edge:all, logic:N or logic:all", text));
  }
  return {target, index};
}

/// Appends one stall for each node of the table's target, each with its own phase.
void read_node_stalls(TomlReader& reader, const IdentifierIndex& site_indexes, Scenario& scenario) {
  NodeStall stall{.start_s = reader.find_real("start_s", 0, scenario.duration_s).value_or(0),
                  .period_s = reader.get_real("period_s", 0.01, time_max_s)};
  stall.end_s = reader.find_real("end_s", stall.start_s, time_max_s).value_or(scenario.duration_s);
  stall.duration_s = reader.get_real("stall_ms", 0.1, std::min(delay_max_ms, stall.period_s * 1000)) / 1000;
  const NodeRange nodes = parse_node_range(reader, "target", reader.get_string("target"), scenario, site_indexes);
  stall.target = nodes.target;
  for (std::size_t index = 0; index < nodes.count; ++index) {
    NodeStall& node_stall = scenario.node_stalls.emplace_back(stall);
    node_stall.target_index = nodes.first_index + index;
    node_stall.start_s += stall.period_s * static_cast<double>(index) / static_cast<double>(nodes.count);
  }
}

HostSlowdown read_host_slowdown(TomlReader& reader, const IdentifierIndex& site_indexes, const Scenario& scenario) {
  HostSlowdown slowdown{.start_s = reader.find_real("start_s", 0, scenario.duration_s).value_or(0),
                        .stolen_percent = reader.get_real("stolen_percent", 1, 99)};
  slowdown.end_s = reader.find_real("end_s", slowdown.start_s, time_max_s).value_or(scenario.duration_s);
  slowdown.slice_min_ms = reader.find_real("slice_min_ms", 0.1, delay_max_ms).value_or(slowdown.slice_min_ms);
  slowdown.slice_max_ms = reader.find_real("slice_max_ms", slowdown.slice_min_ms, delay_max_ms)
                              .value_or(std::max(slowdown.slice_min_ms, slowdown.slice_max_ms));
  const std::vector<std::string> targets = reader.find_strings("targets").value_or(std::vector<std::string>{});
  if (targets.empty()) {
    reader.throw_error("targets", "targets must name at least one node");
  }
  for (const std::string& text : targets) {
    const NodeRange nodes = parse_node_range(reader, "targets", text, scenario, site_indexes);
    auto& indexes = nodes.target == FaultTarget::edge_site ? slowdown.site_indexes : slowdown.logic_indexes;
    for (std::size_t index = nodes.first_index; index < nodes.first_index + nodes.count; ++index) {
      if (std::ranges::count(indexes, index) > 0) {
        reader.throw_error("targets", fmt::format("the target {:?} repeats a node of targets", text));
      }
      indexes.push_back(index);
    }
  }
  return slowdown;
}

}  // namespace

PlanePosition interpolate_position(const Waypoint& start, const Waypoint& end, double time_s) {
  return start.position + (end.position - start.position) * ((time_s - start.time_s) / (end.time_s - start.time_s));
}

PlanePosition interpolate_position(const std::vector<Waypoint>& waypoints, double time_s) {
  const auto next = std::ranges::upper_bound(waypoints, time_s, {}, &Waypoint::time_s);
  if (next == waypoints.begin()) {
    return next->position;
  }
  return next == waypoints.end() ? waypoints.back().position : interpolate_position(*std::prev(next), *next, time_s);
}

bool Scenario::is_stereo_player(std::size_t player_index) const {
  const auto count_stereo_players = [&](std::size_t count) {
    return std::ceil(static_cast<double>(count) * stereo_percent / 100);
  };
  return count_stereo_players(player_index + 1) > count_stereo_players(player_index);
}

Scenario load_scenario(const std::filesystem::path& path) {
  Scenario scenario;
  TomlReader::read_file(path, [&](TomlReader& reader) {
    read_settings(reader, scenario);
    const IdentifierIndex site_indexes = read_sites(get_table_path(reader, "sites_file"), scenario);
    const IdentifierIndex player_indexes = read_waypoints(get_table_path(reader, "waypoints_file"), scenario);
    read_taps(get_table_path(reader, "taps_file"), player_indexes, scenario);
    LinkReader link_reader;
    reader.read_table("link", [&](TomlReader& link) { link_reader.read_defaults(link, scenario); });
    reader.read_tables("link_events", [&](TomlReader& event) {
      const double start_s = event.get_real("start_s", 0, scenario.duration_s);
      scenario.link_events.push_back({start_s, event.get_real("end_s", start_s, time_max_s),
                                      find_indexes(event, "players", player_indexes),
                                      find_indexes(event, "sites", site_indexes)});
      link_reader.read_event(event, scenario.link_events.back());
    });
    reader.read_tables("blackout_zones", [&](TomlReader& zone) {
      scenario.blackout_zones.push_back(read_blackout_zone(zone, scenario));
    });
    reader.read_tables("node_stalls", [&](TomlReader& stall) { read_node_stalls(stall, site_indexes, scenario); });
    reader.read_tables("host_slowdowns", [&](TomlReader& slowdown) {
      scenario.host_slowdowns.push_back(read_host_slowdown(slowdown, site_indexes, scenario));
    });
    if (const std::optional<std::filesystem::path> head_path = find_file_path(reader, "head_motion_file")) {
      scenario.head_trace = std::make_shared<const HeadTrace>(*head_path);
    }
    reader.read_tables(
        "faults", [&](TomlReader& fault) { scenario.faults.push_back(read_fault(fault, scenario, site_indexes)); });
  });
  return scenario;
}

}  // namespace twinrender
