// Rush hour, and the presets that add an event or faults to it.
#include <algorithm>

#include "protocol/errors.h"
#include "scenario/generator/presets.h"
#include "scenario/generator/rush_hour.h"

namespace twinrender {
namespace {

/// The design target of 1,000 handovers per second for 100,000 players, with a margin of 30%.
constexpr double handovers_per_player_s = 0.013;

constexpr std::size_t event_players_per_site = 400;
constexpr double event_taps_per_s = 8;
constexpr double burst_period_s = 5;
constexpr double burst_length_s = 4;

constexpr double fault_spacing_min_s = 7;
constexpr double fault_length_s = 3;
constexpr auto fault_sequence = std::to_array<std::pair<FaultAction, FaultTarget>>({
    {FaultAction::kill, FaultTarget::handover_source},
    {FaultAction::kill, FaultTarget::logic_leader},
    {FaultAction::pause, FaultTarget::handover_destination},
    {FaultAction::restart_empty_disk, FaultTarget::logic_follower},
    {FaultAction::isolate, FaultTarget::handover_source},
    {FaultAction::pause, FaultTarget::logic_leader},
    {FaultAction::drain, FaultTarget::edge_site},
    {FaultAction::restart_old_disk, FaultTarget::logic_follower},
    {FaultAction::kill, FaultTarget::handover_destination},
    {FaultAction::isolate, FaultTarget::logic_leader},
    {FaultAction::throttle_feed, FaultTarget::edge_site},
    {FaultAction::restart, FaultTarget::logic_node},
    {FaultAction::pause, FaultTarget::edge_site},
    {FaultAction::limit_cpu, FaultTarget::edge_site},
    {FaultAction::kill, FaultTarget::logic_all},
});

RushHourOptions make_rush_hour_options(const GeneratorOptions& options) {
  return {.player_count = *options.player_count,
          .handovers_per_s =
              options.handovers_per_s ? *options.handovers_per_s : handovers_per_player_s * *options.player_count,
          .churn_session_s = options.churn_session_s};
}

}  // namespace

Scenario generate_rush_hour(const GeneratorOptions& options) {
  ScenarioBuilder builder(options);
  add_rush_hour_traffic(builder, make_rush_hour_options(options));
  return builder.finish_scenario();
}

std::size_t get_event_player_count(const GeneratorOptions& options) {
  const std::size_t event_player_count = options.event_player_count.value_or(*options.player_count / 8);
  if (event_player_count > *options.player_count) {
    throw InputError(fmt::format("--event-players is {}; expected at most --players, which is {}", event_player_count,
                                 *options.player_count));
  }
  return event_player_count;
}

std::size_t get_event_site_count(std::size_t event_player_count) {
  return std::max<std::size_t>(event_player_count / event_players_per_site, 3);
}

Scenario generate_crowd_event(const GeneratorOptions& options) {
  const std::size_t event_player_count = get_event_player_count(options);
  ScenarioBuilder builder(options, get_event_site_count(event_player_count));
  RushHourOptions traffic = make_rush_hour_options(options);
  traffic.player_count -= event_player_count;
  traffic.has_center_crossings = true;
  add_rush_hour_traffic(builder, traffic);

  const double duration_s = builder.get_duration_s();
  const double event_start_s = std::max(duration_s / 4, ScenarioBuilder::warmup_s);
  const auto burst_count = static_cast<int>(std::ceil((duration_s * 3 / 4 - event_start_s) / burst_period_s));
  for (std::size_t count = 0; count < event_player_count; ++count) {
    const Track track{{0, builder.get_random().draw_offset(venue_radius_m)}};
    ScenarioPlayer& player = builder.add_player("event", track, duration_s);
    for (int burst = 0; burst < burst_count; ++burst) {
      const double start_s = event_start_s + burst * burst_period_s;
      player.taps.push_back({start_s, start_s + burst_length_s, event_taps_per_s});
    }
  }
  return builder.finish_scenario();
}

Scenario generate_faults(const GeneratorOptions& options) {
  // The first fault follows the warm-up by 3 s, and the last one has 5 s more than the others to heal.
  constexpr double first_fault_s = ScenarioBuilder::warmup_s + 3;
  constexpr double reserved_s = first_fault_s + 5;
  const double spacing_s = (*options.duration_s - reserved_s) / fault_sequence.size();
  if (spacing_s < fault_spacing_min_s) {
    throw InputError(fmt::format("--duration is {}; the faults preset needs at least {}", *options.duration_s,
                                 reserved_s + fault_spacing_min_s * fault_sequence.size()));
  }
  if (options.logic_voters < 3) {
    throw InputError(fmt::format("--logic-voters is {}; the faults preset needs at least 3", options.logic_voters));
  }
  Scenario scenario = generate_rush_hour(options);
  std::size_t site_fault_count = 0;
  for (const auto& [action, target] : fault_sequence) {
    scenario.faults.push_back({
        .at_s = first_fault_s + spacing_s * scenario.faults.size(),
        .action = action,
        .target = target,
        .target_index = target == FaultTarget::edge_site ? site_fault_count++ % scenario.sites.size() : 0,
        .duration_s = fault_length_s,
        .feed_kbit_per_s = action == FaultAction::throttle_feed ? 64.0 : 0.0,
        .cpu_percent = action == FaultAction::limit_cpu ? 75.0 : 0.0,
    });
  }
  return scenario;
}

}  // namespace twinrender
