#include "scenario/generator/generator.h"

#include <set>

#include "input_files_fixture.h"
#include "scenario/generator/city_files.h"
#include "scenario/site_load.h"
#include "support/selection_trial.h"

namespace twinrender {
namespace {

class GeneratorTest : public InputFilesTest {
 protected:
  Scenario generate_and_load(const GeneratorOptions& options) {
    return load_scenario(write_generated_scenario(options, get_path("output")));
  }

  std::string read_waypoints_file() {
    std::ifstream file(get_path("output/waypoints.csv"));
    return {std::istreambuf_iterator<char>(file), {}};
  }
};

SelectionFigures play_scenario(const Scenario& scenario, std::string_view id_prefix = "") {
  return SelectionTrial(scenario, scenario.client.selection_policy).play_players(id_prefix);
}

std::ptrdiff_t count_players_at(const Scenario& scenario, double time_s, std::string_view id_prefix = "") {
  return std::ranges::count_if(scenario.players, [&](const ScenarioPlayer& player) {
    return player.id.starts_with(id_prefix) && player.waypoints.front().time_s <= time_s &&
           time_s < player.waypoints.back().time_s;
  });
}

TEST_F(GeneratorTest, every_preset_loads_at_any_size_and_depends_only_on_the_seed) {
  for (std::size_t index = 0; index < preset_names.size(); ++index) {
    for (const std::size_t player_count : {1, 40, 600}) {
      GeneratorOptions options{.preset = static_cast<Preset>(index), .player_count = player_count};
      EXPECT_EQ(generate_and_load(options).players.size(), player_count);
      const std::string waypoints = read_waypoints_file();
      generate_and_load(options);
      EXPECT_EQ(read_waypoints_file(), waypoints);
      options.seed = 2;
      generate_and_load(options);
      EXPECT_NE(read_waypoints_file(), waypoints);
    }
  }
}

TEST_F(GeneratorTest, players_per_server_divides_each_site_by_its_peak_and_keeps_its_capacity) {
  const Scenario whole = generate_scenario({.preset = Preset::faults, .player_count = 600});
  const Scenario split = generate_and_load({.preset = Preset::faults, .player_count = 600, .players_per_server = 50});
  const std::vector<std::uint32_t> peak_loads = estimate_peak_loads(whole);
  auto server = split.sites.begin();
  for (std::size_t index = 0; index < whole.sites.size(); ++index) {
    const auto end = std::find_if(server, split.sites.end(),
                                  [&](const ScenarioSite& other) { return other.position != server->position; });
    EXPECT_EQ(end - server, (peak_loads[index] + 49) / 50);
    std::uint32_t session_count = 0;
    for (; server != end; ++server) {
      session_count += server->max_sessions;
    }
    EXPECT_EQ(session_count, whole.sites[index].max_sessions);
  }
  EXPECT_EQ(split.sites[std::ranges::find(split.faults, FaultAction::throttle_feed, &Fault::action)->target_index].id,
            "s2-1");
  EXPECT_THAT([] { return generate_scenario({.player_count = 5000, .players_per_server = 1}); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("--players-per-server 1 needs")));
}

TEST_F(GeneratorTest, handovers_per_s_replaces_the_default_rate) {
  const Scenario scenario = generate_scenario({.handovers_per_s = 13});
  EXPECT_NEAR(play_scenario(scenario).handover_count / (scenario.duration_s - scenario.warmup_s), 16, 3);
}

TEST_F(GeneratorTest, rush_hour_reaches_the_handover_rate_within_the_guards) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const Scenario scenario = generate_and_load({.seed = seed});
    const SelectionFigures figures = play_scenario(scenario);
    EXPECT_EQ(scenario.sites.size(), 15U);
    EXPECT_GE(figures.handover_count / (scenario.duration_s - scenario.warmup_s), 20);
    EXPECT_LE(figures.get_overdue_percent(), 1);
  }
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    EXPECT_GE(play_scenario(generate_scenario({.seed = seed, .player_count = 40, .duration_s = 20})).handover_count, 4);
  }
}

TEST_F(GeneratorTest, rush_hour_is_uneven_and_has_realistic_speeds) {
  const Scenario scenario = generate_and_load({.player_count = 5000});
  std::vector<double> tap_rates;
  for (const ScenarioPlayer& player : scenario.players) {
    tap_rates.push_back(player.taps.at(0).taps_per_s);
    const double speed_max = player.id.starts_with("walker") ? 2 : 30;
    for (auto end = player.waypoints.begin() + 1; end != player.waypoints.end(); ++end) {
      ASSERT_LE(get_distance_m(end[-1].position, end->position), speed_max * (end->time_s - end[-1].time_s) + 0.1);
    }
  }
  std::ranges::sort(tap_rates, std::greater());
  EXPECT_NEAR(std::reduce(tap_rates.begin(), tap_rates.begin() + 250) / std::reduce(tap_rates.begin(), tap_rates.end()),
              0.4, 0.02);
  std::vector<std::uint32_t> loads = estimate_peak_loads(scenario);
  for (std::size_t index = 0; index < loads.size(); ++index) {
    EXPECT_GT(scenario.sites[index].max_sessions, 1.4 * loads[index]);
  }
  std::ranges::sort(loads);
  EXPECT_GT(loads.back(), 2.5 * loads[loads.size() / 2]);
}

TEST_F(GeneratorTest, churn_replaces_players_at_a_constant_population) {
  const Scenario scenario = generate_and_load({.player_count = 100, .duration_s = 600, .churn_session_s = 60});
  EXPECT_NEAR(scenario.players.size(), 1000, 150);
  EXPECT_EQ(count_players_at(scenario, 10), 100);
  EXPECT_EQ(count_players_at(scenario, 590), 100);
}

TEST_F(GeneratorTest, crowd_event_has_bursts_several_sites_and_crossing_riders) {
  const Scenario scenario = generate_scenario({.preset = Preset::crowd_event, .event_player_count = 1200});
  const PlanePosition center = scenario.get_projection().project({-37.8136, 144.9631});
  int crossing_count = 0;
  for (const ScenarioPlayer& player : scenario.players) {
    const bool is_inside = get_distance_m(player.get_position(30), center) <= 150.1;
    crossing_count += is_inside && player.id.starts_with("rider") ? 1 : 0;
    if (player.id.starts_with("event")) {
      ASSERT_TRUE(is_inside);
      ASSERT_THAT(player.taps.at(2), testing::FieldsAre(20, 24, 8));
    }
  }
  EXPECT_EQ(count_players_at(scenario, 30, "event"), 1200);
  EXPECT_GE(crossing_count, 24);
  EXPECT_GE(std::ranges::count_if(estimate_peak_loads(scenario), [](std::uint32_t load) { return load > 300; }), 3);
}

TEST_F(GeneratorTest, arrival_burst_reaches_a_loaded_site_within_one_second) {
  Scenario scenario = generate_and_load({.preset = Preset::arrival_burst});
  EXPECT_EQ(scenario.sites[0].max_sessions, 200U);
  EXPECT_EQ(count_players_at(scenario, 12, "resident"), 170);
  EXPECT_EQ(count_players_at(scenario, 30, "resident"), 127);
  for (const auto& [crossing_s, arrival_count] : {std::pair{12.0, 50}, {33.0, 210}}) {
    scenario.warmup_s = crossing_s - 0.5;
    scenario.duration_s = crossing_s + 0.5 + 0.7;  // The handovers take 0.7 s.
    EXPECT_GE(play_scenario(scenario, "burst").handover_count, 0.9 * arrival_count);
  }
  const ScenarioSite site = generate_and_load({.preset = Preset::arrival_burst, .is_cpu_limited = true}).sites[0];
  EXPECT_GT(site.max_sessions, 430U);
  EXPECT_EQ(site.worker_count, 1U);
  EXPECT_GT(site.render_extra_cost, 0U);
  const ScenarioSite serial_site =
      generate_and_load({.preset = Preset::arrival_burst, .is_cpu_limited = true, .is_cost_serial = true}).sites[0];
  EXPECT_EQ(serial_site.render_extra_cost, 0U);
  EXPECT_EQ(serial_site.render_serial_cost, site.render_extra_cost);
}

TEST_F(GeneratorTest, boundary_has_stayers_and_leavers) {
  Scenario scenario = generate_and_load({.preset = Preset::boundary});
  EXPECT_EQ(scenario.link.position_noise_m, 15);
  EXPECT_EQ(scenario.link.position_correlation_s, 5);
  std::set<double> backhauls_ms;
  for (const ScenarioSite& site : scenario.sites) {
    backhauls_ms.insert(site.backhaul_ms);
  }
  EXPECT_THAT(backhauls_ms, testing::ElementsAre(1, 8));
  for (const LinkParameters& link :
       {scenario.link, LinkParameters{.position_noise_m = 25, .position_outlier_percent = 0.5}}) {
    scenario.link = link;
    const SelectionFigures stayers = play_scenario(scenario, "stay");
    EXPECT_EQ(stayers.player_count, 300);
    EXPECT_EQ(stayers.repeating_player_count, 0);
    const SelectionFigures leavers = play_scenario(scenario, "leave");
    EXPECT_GE(leavers.handover_count, 90);
    EXPECT_LE(leavers.overdue_count, 5);
  }
}

TEST_F(GeneratorTest, faults_cover_every_action_and_target_and_heal_in_between) {
  const Scenario scenario = generate_and_load({.preset = Preset::faults, .player_count = 40});
  std::set<FaultAction> actions;
  std::set<FaultTarget> targets;
  double healed_s = scenario.warmup_s;
  for (const Fault& fault : scenario.faults) {
    actions.insert(fault.action);
    targets.insert(fault.target);
    EXPECT_GE(fault.at_s, healed_s);
    healed_s = fault.at_s + fault.duration_s.value() + 4;
  }
  EXPECT_LE(healed_s + 5, scenario.duration_s);
  EXPECT_EQ(actions.size(), fault_action_names.size());
  EXPECT_EQ(targets.size(), fault_role_names.size() + 2);
  EXPECT_THAT([&] { generate_and_load({.preset = Preset::faults, .duration_s = 30}); },
              throws_input_error("--duration is 30; the faults preset needs at least 118"));
}

TEST_F(GeneratorTest, uses_the_real_sites_along_the_real_routes) {
  GeneratorOptions options{
      .player_count = 100,
      .sites_path = write_file("sites.csv", "latitude,longitude\n49,11\n48,11\n48.003,11\n48.006,11\n48.009,11\n"),
      .tram_routes_path = write_file("routes.csv", "route_id,latitude,longitude\nr,47.9,11\nr,48,11\nr,48.1,11\n")};
  const Scenario scenario = generate_and_load(options);
  for (const ScenarioSite& site : scenario.sites) {
    EXPECT_THAT(site.position.latitude, testing::AnyOf(48, 48.003, 48.006, 48.009));
  }
  EXPECT_NEAR(scenario.players.at(0).get_position(30).east_m, 0, 6.1);
  EXPECT_THAT([&] { std::ignore = write_generated_scenario(options, get_path("")); },
              throws_input_error("the output would replace this input"));
  options.site_count = 6;
  EXPECT_THAT([&] { generate_and_load(options); }, throws_input_error("has 5 distinct sites; the scenario needs 6"));
  options.site_count = 4;
  write_file("routes.csv", "route_id,latitude,longitude\nr,10,11\nr,10.1,11\n");
  EXPECT_THAT([&] { generate_and_load(options); }, throws_input_error("routes.csv: no route runs"));
  write_file("routes.csv", "route_id,latitude,longitude\nr,48,11\nr,-48,11\n");
  EXPECT_THAT([&] { generate_and_load(options); }, throws_input_error("routes.csv:3: the point is"));
}

TEST_F(GeneratorTest, reads_gtfs_and_opencellid_tables_as_they_are_published) {
  const auto list_latitudes = [](const std::vector<GeoPosition>& positions) {
    std::vector<double> latitudes(positions.size());
    std::ranges::transform(positions, latitudes.begin(), &GeoPosition::latitude);
    return latitudes;
  };
  const auto routes = read_route_vertices(write_file("shapes.txt",
                                                     "shape_id,shape_pt_lat,shape_pt_lon,shape_pt_sequence\n"
                                                     "a,48.8,11,10\nb,48,12,0\na,48,11,1\na,48.4,11,9\n"));
  ASSERT_EQ(routes.size(), 2);
  EXPECT_THAT(list_latitudes(routes[0]), testing::ElementsAre(48, 48.4, 48.8));
  EXPECT_THAT(list_latitudes(read_site_positions(
                  write_file("stops.txt", "stop_id,stop_lat,stop_lon,location_type\n1,48,11,0\n2,,,3\n3,49,11,\n"))),
              testing::ElementsAre(48, 49));
  EXPECT_THAT(list_latitudes(read_site_positions(
                  write_file("cells.csv", "radio,mcc,net,area,cell,unit,lon,lat\nLTE,262,1,2,3,0,11,48\n"))),
              testing::ElementsAre(48));
  EXPECT_THAT(list_latitudes(read_site_positions(
                  write_file("262.csv", "LTE,262,1,2,3,0,11,48,900,7,1,1,2,0\nGSM,262,1,2,4,0,11,49,900,7,1,1,2,0\n"))),
              testing::ElementsAre(48, 49));
  EXPECT_THAT([&] { std::ignore = read_site_positions(write_file("cells.csv", "lon,lat\n,\n11,\n")); },
              throws_input_error("cells.csv:3: lat is"));
}

}  // namespace
}  // namespace twinrender
