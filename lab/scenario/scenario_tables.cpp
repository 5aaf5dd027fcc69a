#include "scenario/scenario_tables.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "edge/edge_settings.h"
#include "scenario/scenario_limits.h"

namespace twinrender {
namespace {

using namespace scenario_limits;

/// Also removes the no-break and zero-width spaces that text copied from a web page has.
std::string_view trim_identifier(std::string_view id) {
  for (std::size_t size = 0; std::exchange(size, id.size()) != id.size();) {
    for (const std::string_view space : {" ", "\t", "\r", "\n", "\u00A0", "\u200B", "\uFEFF"}) {
      id.remove_prefix(id.starts_with(space) ? space.size() : 0);
      id.remove_suffix(id.ends_with(space) ? space.size() : 0);
    }
  }
  return id;
}

}  // namespace

// Identifiers appear in JSON reports, which must be UTF-8, and in command arguments, which cannot hold NUL.
void IdentifierChecker::check_identifier(const std::string& id) {
  if (id.empty() || id.size() > site_id_size_max) {
    reader_.throw_error(fmt::format("{} has {} bytes; expected 1 to {}", column_name_, id.size(), site_id_size_max));
  }
  if (id.find('\0') != std::string::npos) {
    reader_.throw_error(fmt::format("{} {:?} contains a NUL byte", column_name_, id));
  }
  try {
    std::ignore = nlohmann::json(id).dump();
  } catch (const nlohmann::json::type_error&) {
    reader_.throw_error(fmt::format("{} is not valid UTF-8; save the file as UTF-8", column_name_));
  }
  const std::string& first_id = ids_by_trimmed_id_.try_emplace(std::string(trim_identifier(id)), id).first->second;
  if (first_id != id) {
    reader_.throw_error(
        fmt::format("{} {:?} differs from the earlier {:?} only in surrounding spaces; remove them, or rename one",
                    column_name_, id, first_id));
  }
}

IdentifierIndex read_sites(const std::filesystem::path& path, Scenario& scenario) {
  CsvReader reader(path, table_size_max);
  const std::size_t id_column = reader.get_column("site_id");
  const PositionColumns position_columns(reader);
  const std::size_t max_sessions_column = reader.get_column("max_sessions");
  const std::size_t backhaul_column = reader.get_column("backhaul_ms");
  const auto worker_count_column = reader.find_column("worker_count");
  const auto extra_cost_column = reader.find_column("render_extra_cost");
  const auto serial_cost_column = reader.find_column("render_serial_cost");
  const auto defect_column = reader.find_column("defect");

  IdentifierIndex site_indexes;
  IdentifierChecker id_checker(reader, "site_id");
  while (reader.read_row()) {
    ScenarioSite site{
        .id = std::string(reader.get_text(id_column)),
        .position = position_columns.get_position(),
        .max_sessions = reader.get_number(max_sessions_column, 0U, session_count_max),
        .backhaul_ms = reader.get_number(backhaul_column, 0.0, delay_max_ms),
        .worker_count = reader.find_number<std::uint32_t>(worker_count_column, 1, worker_count_max),
        .render_extra_cost = reader.find_number(extra_cost_column, 0U, render_extra_cost_max).value_or(0),
        .render_serial_cost = reader.find_number(serial_cost_column, 0U, render_extra_cost_max).value_or(0),
        .defect = std::string(defect_column ? reader.get_trimmed_text(*defect_column) : ""),
    };
    id_checker.check_identifier(site.id);
    if (!site_indexes.emplace(site.id, scenario.sites.size()).second) {
      reader.throw_error(fmt::format("duplicate site_id {:?}", site.id));
    }
    if (scenario.sites.size() == site_count_max) {
      reader.throw_error(fmt::format("the table exceeds the limit of {} sites", site_count_max));
    }
    scenario.sites.push_back(std::move(site));
  }
  if (scenario.sites.empty()) {
    reader.throw_error("the table has no sites");
  }
  return site_indexes;
}

IdentifierIndex read_waypoints(const std::filesystem::path& path, Scenario& scenario) {
  CsvReader reader(path, table_size_max);
  const std::size_t id_column = reader.get_column("player_id");
  const std::size_t time_column = reader.get_column("time_s");
  const PositionColumns position_columns(reader);
  const Projection projection = scenario.get_projection();

  IdentifierIndex player_indexes;
  IdentifierChecker id_checker(reader, "player_id");
  std::string id;
  while (reader.read_row()) {
    id = reader.get_text(id_column);
    const auto [entry, is_new] = player_indexes.try_emplace(id, scenario.players.size());
    if (is_new) {
      id_checker.check_identifier(id);
      if (scenario.players.size() == player_count_max) {
        reader.throw_error(fmt::format("the table exceeds the limit of {} players", player_count_max));
      }
      scenario.players.push_back({.id = id});
    }
    scenario.players[entry->second].waypoints.push_back(
        {reader.get_number(time_column, 0.0, time_max_s), projection.project(position_columns.get_position())});
  }
  if (scenario.players.empty()) {
    reader.throw_error("the table has no waypoints");
  }
  for (ScenarioPlayer& player : scenario.players) {
    std::ranges::stable_sort(player.waypoints, {}, &Waypoint::time_s);
  }
  return player_indexes;
}

void read_taps(const std::filesystem::path& path, const IdentifierIndex& player_indexes, Scenario& scenario) {
  if (std::error_code error; std::filesystem::file_size(path, error) == 0) {
    return;
  }
  CsvReader reader(path, table_size_max);
  const std::size_t id_column = reader.get_column("player_id");
  const std::size_t start_column = reader.get_column("start_s");
  const std::size_t end_column = reader.get_column("end_s");
  const std::size_t rate_column = reader.get_column("taps_per_s");

  std::string id;
  while (reader.read_row()) {
    id = reader.get_text(id_column);
    const auto entry = player_indexes.find(id);
    if (entry == player_indexes.end()) {
      reader.throw_error(fmt::format("unknown player_id {:?}; it has no waypoints", id));
    }
    const double start_s = reader.get_number(start_column, 0.0, time_max_s);
    scenario.players[entry->second].taps.push_back({start_s, reader.get_number(end_column, start_s, time_max_s),
                                                    reader.get_number(rate_column, 0.0, taps_per_s_max)});
  }
}

}  // namespace twinrender
