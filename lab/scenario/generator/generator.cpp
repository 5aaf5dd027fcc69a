#include "scenario/generator/generator.h"

#include <algorithm>

#include "protocol/errors.h"
#include "scenario/csv_writer.h"
#include "scenario/generator/generated_files.h"
#include "scenario/generator/presets.h"
#include "scenario/generator/site_splitting.h"
#include "scenario/generator/suburbs.h"
#include "scenario/link_keys.h"

namespace twinrender {
namespace {

struct PresetDefinition {
  Scenario (*generate)(const GeneratorOptions&);
  std::size_t default_player_count;
  double default_duration_s;
};

/// In the order of Preset.
constexpr std::array<PresetDefinition, preset_names.size()> preset_definitions{{
    {generate_rush_hour, 2000, 60},
    {generate_crowd_event, 2000, 60},
    {generate_arrival_burst, arrival_burst_player_count, 60},
    {generate_boundary, 400, 90},
    {generate_faults, 2000, 125},
}};

double round_thousandths(double value) {
  return std::round(value * 1e3) / 1e3;
}
/// Rounds to about 1 cm.
double round_degrees(double degrees) {
  return std::round(degrees * 1e7) / 1e7;
}

void write_sites(const Scenario& scenario, const std::filesystem::path& path) {
  CsvWriter writer(
      path, "site_id,latitude,longitude,max_sessions,backhaul_ms,worker_count,render_extra_cost,render_serial_cost");
  for (const ScenarioSite& site : scenario.sites) {
    writer.write_row(site.id, round_degrees(site.position.latitude), round_degrees(site.position.longitude),
                     site.max_sessions, site.backhaul_ms, site.worker_count, site.render_extra_cost,
                     site.render_serial_cost);
  }
  writer.flush();
}

void write_players(const Scenario& scenario, const std::filesystem::path& directory) {
  CsvWriter waypoints(directory / "waypoints.csv", "player_id,time_s,latitude,longitude");
  CsvWriter taps(directory / "taps.csv", "player_id,start_s,end_s,taps_per_s");
  const Projection projection = scenario.get_projection();
  for (const ScenarioPlayer& player : scenario.players) {
    for (const Waypoint& waypoint : player.waypoints) {
      const GeoPosition position = projection.unproject(waypoint.position);
      waypoints.write_row(player.id, round_thousandths(waypoint.time_s), round_degrees(position.latitude),
                          round_degrees(position.longitude));
    }
    for (const TapInterval& interval : player.taps) {
      taps.write_row(player.id, round_thousandths(interval.start_s), round_thousandths(interval.end_s),
                     round_thousandths(interval.taps_per_s));
    }
  }
  waypoints.flush();
  taps.flush();
}

std::string format_fault(const Scenario& scenario, const Fault& fault) {
  std::string target;
  if (fault.target == FaultTarget::edge_site) {
    target = "edge:" + scenario.sites[fault.target_index].id;
  } else if (fault.target == FaultTarget::logic_node) {
    target = fmt::format("logic:{}", fault.target_index + 1);
  } else {
    target = std::ranges::find(fault_role_names, fault.target, &decltype(fault_role_names)::value_type::second)->first;
  }
  return fmt::format("\n[[faults]]\nat_s = {}\naction = {:?}\ntarget = {:?}\nduration_s = {}\n{}{}",
                     round_thousandths(fault.at_s), get_enum_name(fault_action_names, fault.action), target,
                     fault.duration_s.value(),
                     fault.feed_kbit_per_s > 0 ? fmt::format("feed_kbit_per_s = {}\n", fault.feed_kbit_per_s) : "",
                     fault.cpu_percent > 0 ? fmt::format("cpu_percent = {}\n", fault.cpu_percent) : "");
}

void write_settings(const Scenario& scenario, const std::filesystem::path& path) {
  std::ofstream file(path);
  file << fmt::format(R"(name = {:?}
seed = {}
duration_s = {}
warmup_s = {}
logic_voters = {}
logic_learners = {}
sites_file = "sites.csv"
waypoints_file = "waypoints.csv"
taps_file = "taps.csv"

[link]
)",
                      scenario.name, scenario.seed, scenario.duration_s, scenario.warmup_s, scenario.logic_voters,
                      scenario.logic_learners);
  for (const LinkKey& key : link_keys) {
    file << fmt::format("{} = {}\n", key.name, scenario.link.*key.member);
  }
  for (const Fault& fault : scenario.faults) {
    file << format_fault(scenario, fault);
  }
  if (!file.flush()) {
    throw std::system_error(errno, std::generic_category(), fmt::format("{}: cannot write the file", path.string()));
  }
}

}  // namespace

Scenario generate_scenario(const GeneratorOptions& options) {
  const PresetDefinition& definition = preset_definitions.at(static_cast<std::size_t>(options.preset));
  GeneratorOptions completed_options = options;
  completed_options.player_count = options.player_count.value_or(definition.default_player_count);
  completed_options.duration_s = options.duration_s.value_or(definition.default_duration_s);
  Scenario scenario =
      options.suburb_count > 1 ? generate_suburbs(completed_options) : definition.generate(completed_options);
  scenario.logic_learners = options.logic_learners;
  if (options.players_per_server) {
    split_sites(*options.players_per_server, scenario);
  }
  return scenario;
}

std::filesystem::path write_generated_scenario(const GeneratorOptions& options, const std::filesystem::path& directory,
                                               bool is_forced) {
  const Scenario scenario = generate_scenario(options);
  const std::filesystem::path sites_path = directory / "sites.csv";
  std::error_code error;
  if (options.sites_path && std::filesystem::equivalent(*options.sites_path, sites_path, error)) {
    throw InputError(
        fmt::format("{}: the output would replace this input; choose another --output", sites_path.string()));
  }
  write_generated_files(directory, is_forced, [&](const std::filesystem::path& staging_directory) {
    write_sites(scenario, staging_directory / sites_path.filename());
    write_players(scenario, staging_directory);
    write_settings(scenario, staging_directory / "scenario.toml");
  });
  return directory / "scenario.toml";
}

}  // namespace twinrender
