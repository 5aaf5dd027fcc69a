#include "input_files_fixture.h"
#include "scenario/scenario.h"
#include "scenario/scenario_limits.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

constexpr std::string_view sites_header = "site_id,latitude,longitude,max_sessions,backhaul_ms\n";
constexpr std::string_view waypoints_header = "player_id,time_s,latitude,longitude\n";
constexpr std::string_view taps_header = "player_id,start_s,end_s,taps_per_s\n";
/// Seven lines.
constexpr std::string_view required_keys = R"(name = "example"
seed = 7
duration_s = 30
warmup_s = 5.0
sites_file = "sites.csv"
waypoints_file = "waypoints.csv"
taps_file = "taps.csv"
)";

class LoadScenarioTest : public InputFilesTest {
 protected:
  void SetUp() override {
    write_file("sites.csv", fmt::format("{}s1,48,11,100,1.5\n\"a:b, <c>\",48.01,11,2000,8\n", sites_header));
    write_file("waypoints.csv", fmt::format("{}p2,20,48.002,11\np1,0,48,11\np2,10,48,11\n", waypoints_header));
    write_file("taps.csv", taps_header);
  }

  Scenario load_with(std::string_view extra_lines) {
    return load_scenario(write_file("scenario.toml", fmt::format("{}{}", required_keys, extra_lines)));
  }
};

TEST_F(LoadScenarioTest, required_keys_give_the_reference_profile) {
  const Scenario scenario = load_with("");
  EXPECT_EQ(scenario.name, "example");
  EXPECT_EQ(scenario.seed, 7U);
  EXPECT_EQ(scenario.duration_s, 30);
  EXPECT_EQ(scenario.logic_voters, 4U);
  EXPECT_EQ(scenario.link.loss_percent, 0.1);
  EXPECT_EQ(scenario.client.strategy, HandoverStrategy::gated);
  EXPECT_EQ(scenario.sites.at(1).id, "a:b, <c>");
  EXPECT_EQ(scenario.sites.at(1).max_sessions, 2000U);
  EXPECT_EQ(scenario.sites.at(1).worker_count, std::nullopt);
}

TEST_F(LoadScenarioTest, waypoints_are_sorted_interpolated_and_clamped) {
  const ScenarioPlayer player = load_with("").players.at(0);
  EXPECT_EQ(player.id, "p2");
  EXPECT_NEAR(player.get_position(0).north_m, 0, 0.01);
  EXPECT_NEAR(player.get_position(15).north_m, 111.195, 0.01);
  EXPECT_NEAR(player.get_position(99).north_m, 222.39, 0.01);
}

TEST_F(LoadScenarioTest, reads_taps_and_optional_site_columns) {
  write_file("taps.csv", "");
  EXPECT_TRUE(load_with("").players.at(1).taps.empty());
  write_file("taps.csv", fmt::format("{}p1,0,10,2\np1,5,6,8\n", taps_header));
  write_file("sites.csv",
             "site_id,latitude,longitude,max_sessions,backhaul_ms,worker_count,render_extra_cost,defect\n"
             "s1,48,11,100,1,2,60,hidden_state\n");
  const Scenario scenario = load_with("");
  EXPECT_EQ(scenario.players.at(1).taps.at(1).taps_per_s, 8);
  EXPECT_EQ(scenario.sites[0].worker_count, 2U);
  EXPECT_EQ(scenario.sites[0].render_extra_cost, 60U);
  EXPECT_EQ(scenario.sites[0].defect, "hidden_state");
}

TEST_F(LoadScenarioTest, a_disk_restart_of_an_edge_is_immediate_by_default) {
  EXPECT_EQ(load_with("faults = [{at_s = 1, action = 'restart_old_disk', target = 'edge:s1'}]").faults.at(0).duration_s,
            0);
}

TEST_F(LoadScenarioTest, refuses_a_point_that_may_separate_thousands) {
  for (const char* rate : {"2,5", "2"}) {
    write_file("taps.csv", fmt::format("player_id;start_s;end_s;taps_per_s\np1;0;1.200;2\np2;0;5;{}\n", rate));
    EXPECT_THAT([&] { load_with(""); }, throws_input_error("taps.csv:2: end_s is \"1.200\""));
  }
  write_file("taps.csv", "player_id;start_s;end_s;taps_per_s\np1;0;1.200;2.5\n");
  EXPECT_EQ(load_with("").players.at(1).taps.at(0).end_s, 1.2);
}

TEST_F(LoadScenarioTest, reads_the_optional_tables) {
  const Scenario scenario = load_with(R"(
link = {jitter_ms = 2}
client = {strategy = "ungated", selection_policy = "undamped", retransmission = false, handover_extra_lead_ms = 40}
edge = {codec = "lz4", admission = false, poll_interval_ms = 8}
link_events = [{start_s = 1, end_s = 2, players = ["p1", "p2"], loss_percent = 100}]
faults = [
  {at_s = 12, action = "drain", target = "edge:a:b, <c>", duration_s = 5},
  {at_s = 13, action = "restart_old_disk", target = "logic:3"},
  {at_s = 14, action = "restart_empty_disk", target = "edge:handover_source"},
  {at_s = 15, action = "limit_cpu", target = "edge:s1", cpu_percent = 75},
])");
  EXPECT_EQ(scenario.link.jitter_ms, 2);
  EXPECT_EQ(scenario.client.strategy, HandoverStrategy::ungated);
  EXPECT_EQ(scenario.client.selection_policy, SelectionPolicy::undamped);
  EXPECT_FALSE(scenario.client.is_retransmission_enabled);
  EXPECT_EQ(scenario.client.handover_extra_lead, 40ms);
  EXPECT_EQ(scenario.codec_name, "lz4");
  EXPECT_FALSE(scenario.is_admission_enabled);
  EXPECT_EQ(scenario.edge_poll_interval, 8ms);
  const LinkEvent& event = scenario.link_events.at(0);
  EXPECT_THAT(event.player_indexes.value(), ElementsAre(0, 1));
  EXPECT_FALSE(event.site_indexes);
  EXPECT_THAT(event.overrides, ElementsAre(std::pair(&LinkParameters::loss_percent, 100.0)));
  using testing::FieldsAre;
  EXPECT_THAT(scenario.faults,
              ElementsAre(FieldsAre(12, FaultAction::drain, FaultTarget::edge_site, 1, 5.0, 0, 0),
                          FieldsAre(13, FaultAction::restart_old_disk, FaultTarget::logic_node, 2, std::nullopt, 0, 0),
                          FieldsAre(14, FaultAction::kill, FaultTarget::handover_source, 0, 0.0, 0, 0),
                          FieldsAre(15, FaultAction::limit_cpu, FaultTarget::edge_site, 0, std::nullopt, 0, 75)));
}

TEST_F(LoadScenarioTest, toml_errors_name_the_line_and_cause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"voters = 3", "8: unknown key \"voters\"; expected one of name, seed"},
      {"seed = 8", "8: Error while parsing"},
      {"logic_voters = 3.0", "8: logic_voters has type floating-point; expected an integer"},
      {"logic_voters = 0", "8: logic_voters is 0; expected 1 to"},
      {"[link]\nloss = 1", "9: unknown key \"loss\""},
      {"[link]\nloss_percent = 101", "9: loss_percent is 101; expected 0 to 100"},
      {"[link]\njitter_ms = nan", "9: jitter_ms is nan"},
      {"[link]\njitter_ms = true", "9: jitter_ms has type boolean; expected a number"},
      {"[client]\nstrategy = 'fast'", "9: strategy is \"fast\"; expected one of gated"},
      {"[faults]", "8: faults has type table; expected tables written as [[faults]]"},
      {"[[link_events]]\nstart_s = 2\nend_s = 1", "10: end_s is 1; expected 2 to"},
      {"[[link_events]]\nstart_s = 1\nend_s = 2\nsites = ['x']", "11: sites names the unknown identifier \"x\""},
      {"[[link_events]]\nstart_s = 1\nend_s = 2\nplayers = [1]", "11: players has type array; expected an array of s"},
      {"[[faults]]\nat_s = 31", "9: at_s is 31; expected 0 to 30"},
      {"[[faults]]\nat_s = 1", "8: missing key action"},
      {"[[faults]]\nat_s = 1\naction = 'kill'\ntarget = 'edge:x'", "11: target names the unknown identifier \"x\""},
      {"[[faults]]\nat_s = 1\naction = 'kill'\ntarget = 'logic:5'", "11: target is \"logic:5\""},
      {"[[faults]]\nat_s = 1\naction = 'drain'\ntarget = 'logic:all'", "11: action drain needs an edge target"},
      {"[[faults]]\nat_s = 1\naction = 'throttle_feed'\ntarget = 'edge:s1'", "8: missing key feed_kbit_per_s"},
      {"logic_voters = 1\nfaults = [{at_s = 1, action = 'kill', target = 'logic:follower'}]",
       "9: target logic:follower needs at least 2"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { load_with(test_case.first); }, throws_input_error("scenario.toml:" + test_case.second));
  }
  std::filesystem::remove(get_path("taps.csv"));
  EXPECT_THAT([&] { load_with(""); }, throws_input_error("scenario.toml:7: cannot read taps_file"));
}

TEST_F(LoadScenarioTest, table_errors_name_the_line_and_cause) {
  const auto expect_error = [&](std::string_view name, std::string_view header, std::string_view rows,
                                std::string_view message) {
    SetUp();
    write_file(name, fmt::format("{}{}", header, rows));
    EXPECT_THAT([&] { load_with(""); }, throws_input_error(fmt::format("{}:{}", name, message)));
  };
  expect_error("sites.csv", sites_header, "", "1: the table has no sites");
  expect_error("sites.csv", sites_header, "a,0,0,1,1\na,0,0,1,1", "3: duplicate site_id \"a\"");
  expect_error("sites.csv", sites_header, "a,144,-37,1,1", "2: latitude is 144; expected -90 to 90");
  expect_error("sites.csv", sites_header, "a,0,0,-1,1", "2: max_sessions is \"-1\"; expected an integer from 0");
  expect_error("sites.csv", sites_header, ",0,0,1,1", "2: site_id has 0 bytes");
  expect_error("sites.csv", sites_header, "Z\xFCrich,0,0,1,1", "2: site_id is not valid UTF-8");
  expect_error("waypoints.csv", waypoints_header, "", "1: the table has no waypoints");
  expect_error("waypoints.csv", waypoints_header, "p,-1,0,0", "2: time_s is -1");
  expect_error("taps.csv", taps_header, "p3,0,1,1", "2: unknown player_id \"p3\"");
  expect_error("taps.csv", taps_header, "p1,2,1,1", "2: end_s is 1; expected 2 to");
  std::string rows;
  for (std::size_t index = 0; index <= scenario_limits::site_count_max; ++index) {
    rows += fmt::format("s{},0,0,1,1\n", index);
  }
  expect_error("sites.csv", sites_header, rows, "4098: the table exceeds the limit of 4096 sites");
}

TEST_F(LoadScenarioTest, identifiers_that_differ_only_in_surrounding_spaces_are_refused) {
  for (const char* id : {"p1 ", " p1", "p1\u00A0"}) {
    write_file("waypoints.csv", fmt::format("{}p1,0,48,11\n{},9,48,11\n", waypoints_header, id));
    EXPECT_THAT([&] { load_with(""); }, throws_input_error("waypoints.csv:3: player_id"));
  }
  write_file("waypoints.csv", fmt::format("{}p 1 ,0,48,11\np 1 ,9,48,11\np1,0,48,11\n", waypoints_header));
  EXPECT_EQ(load_with("").players.at(0).id, "p 1 ");
  write_file("sites.csv", fmt::format("{}s1,48,11,1,1\ns1 ,48,11,1,1\n", sites_header));
  EXPECT_THAT([&] { load_with(""); },
              throws_input_error("sites.csv:3: site_id \"s1 \" differs from the earlier \"s1\""));
}

TEST_F(LoadScenarioTest, a_deep_dotted_key_is_an_error_and_other_dots_are_not) {
  for (const char* part : {"a.", "\"=,\\\"#\" . ", "'\\'."}) {
    std::string key;
    for (int count = 0; count < 50'000; ++count) {
      key += part;
    }
    for (const std::string& line : {key + "a = 1", "[" + key + "a]", "x = {y = \"\"\"\"\"\"\", " + key + "a = 1}"}) {
      EXPECT_THAT([&] { load_with(line); }, throws_input_error("scenario.toml:8: a dotted key has more than 16 parts"));
    }
  }
  const std::string dots(40, '.');
  write_file("waypoints.csv", fmt::format("{}{},0,48,11\n", waypoints_header, dots));
  EXPECT_EQ(load_with(fmt::format("link.loss_percent = 2.5 # it's {0}\n[[link_events]]\nstart_s = 1\nend_s = 2\n"
                                  "jitter_ms = 2.5\nplayers = ['{0}']\n",
                                  dots))
                .link.loss_percent,
            2.5);
}

TEST_F(LoadScenarioTest, an_integer_may_end_in_one_decimal_zero) {
  write_file("sites.csv", fmt::format("{}s1,48,11,139.0,1\n", sites_header));
  EXPECT_EQ(load_with("").sites.at(0).max_sessions, 139);
  write_file("sites.csv", fmt::format("{}s1,48,11,2.000,1\n", sites_header));
  EXPECT_THAT([&] { load_with(""); }, throws_input_error("max_sessions is \"2.000\"; expected an integer"));
}

}  // namespace
}  // namespace twinrender
