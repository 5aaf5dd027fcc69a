#pragma once

#include "scenario/scenario.h"
#include "scenario/scenario_limits.h"

namespace twinrender {

enum class Preset : std::uint8_t { rush_hour, crowd_event, arrival_burst, boundary, faults };
inline constexpr std::array<std::string_view, 5> preset_names{"rush-hour", "crowd-event", "arrival-burst", "boundary",
                                                              "faults"};

/// docs/scenarios.md gives the default of each absent value.
struct GeneratorOptions {
  Preset preset = Preset::rush_hour;
  std::uint64_t seed = 1;
  std::optional<std::size_t> player_count;
  std::optional<std::size_t> site_count;
  std::optional<double> duration_s;
  std::size_t logic_voters = scenario_limits::default_logic_voter_count;
  std::size_t logic_learners = 0;
  /// rush-hour and crowd-event: above 1, the city consists of this many suburbs that no vehicle leaves.
  std::size_t suburb_count = 1;
  /// Gives each site as many servers as its peak needs at this many players each. Without it, each site has one.
  std::optional<std::uint32_t> players_per_server;

  /// Real inputs. Without them the city is synthetic.
  std::optional<std::filesystem::path> sites_path;
  std::optional<std::filesystem::path> tram_routes_path;
  std::optional<std::filesystem::path> train_routes_path;

  /// Presets with rush-hour traffic: the mean session length, after which a new player replaces the old one.
  std::optional<double> churn_session_s;
  /// Presets with rush-hour traffic: vehicles are added until the players make this many handovers per second.
  std::optional<std::uint32_t> handovers_per_s;
  /// crowd-event: how many of the players attend.
  std::optional<std::size_t> event_player_count;
  /// arrival-burst: whether CPU limits the site instead of max_sessions, and its ScenarioSite::render_extra_cost then.
  bool is_cpu_limited = false;
  std::uint32_t render_extra_cost = 60;
  /// arrival-burst: whether that cost is the site's ScenarioSite::render_serial_cost instead, whose duration varies
  /// less on a shared physical core. It is off because it does not resemble drawing; turn it on for repeatable runs on
  /// a shared machine. See journal/admission.md.
  bool is_cost_serial = false;
};

/// The same options and input files always give the same scenario. Throws InputError for unusable ones.
[[nodiscard]] Scenario generate_scenario(const GeneratorOptions& options);

/// Writes scenario.toml and its tables into directory, which it creates if needed. Returns the TOML file's path.
/// Unless is_forced, throws InputError if that would replace a file that was edited or not generated.
[[nodiscard]] std::filesystem::path write_generated_scenario(const GeneratorOptions& options,
                                                             const std::filesystem::path& directory,
                                                             bool is_forced = false);

}  // namespace twinrender
