#include "runner/run_breakdown.h"

#include <gmock/gmock.h>

#include "runner/fault_impact.h"
#include "runner/host_meter.h"
#include "runner/output_directory.h"
#include "support/temporary_directory.h"

namespace twinrender {
namespace {

using testing::FieldsAre;
using testing::Optional;
using testing::Pair;

/// rider-1 hands over from a to b at 2 s after a freeze of 0.5 s, and freezes for 0.1 s at 6 s. walker-2 stays on c.
class RunBreakdownTest : public testing::Test {
 protected:
  Scenario scenario{.duration_s = 10,
                    .sites = {{"a"}, {"b"}, {"c"}},
                    .players = {{"rider-1", {{0}, {10}}}, {"walker-2", {{0}, {10}}}}};
  HistorySummary summary{
      .players = {{.player_index = 0,
                   .runs = {{.last_display_us = 1'483'333},
                            {.first_display_us = 2'000'000, .last_display_us = 5'983'333, .site_index = 1},
                            {.first_display_us = 6'100'000, .last_display_us = 9'983'333, .site_index = 1}},
                   .attempts = {{AttemptKind::handover, AttemptOutcome::completed, 0, 1, 900'000, 2'000'000}}},
                  {.player_index = 1, .runs = {{.last_display_us = 9'983'333, .site_index = 2}}}}};
};

TEST_F(RunBreakdownTest, fault_impact_follows_the_players_of_the_edge_until_the_fault_ends) {
  EXPECT_THAT(measure_fault_impact(scenario, summary, {"limit_cpu", "edge:a", 1'000'000, 8'000'000}),
              Optional(FieldsAre(1, 1, 500, 36, 240, 6)));
  EXPECT_THAT(measure_fault_impact(scenario, summary, {"kill", "edge:a", 1'000'000, 5'000'000}),
              Optional(FieldsAre(1, 1, 500, 30, 60, 0)));
  EXPECT_THAT(measure_fault_impact(scenario, summary, {"kill", "edge:b", 1'000'000}),
              Optional(FieldsAre(0, 1, 0, 0, 0, 0)));
  EXPECT_THAT(measure_fault_impact(scenario, summary, {"drain", "edge:c", 5'900'000}),
              Optional(FieldsAre(1, 0, 0, 0, 60, 0)));
  EXPECT_FALSE(measure_fault_impact(scenario, summary, {"kill", "logic:leader", 1'000'000}));
}

TEST_F(RunBreakdownTest, a_gap_that_outlasts_its_fault_counts_whole) {
  EXPECT_THAT(measure_fault_impact(scenario, summary, {"kill", "edge:a", 1'450'000, 1'460'000}),
              Optional(FieldsAre(1, 1, 500, 30, 0, 0)));
}

TEST_F(RunBreakdownTest, attributes_freezes_and_handovers_to_hosts_and_groups) {
  const FreezeTotals totals{.missed_refreshes = {36}};
  const FreezeBreakdown freezes{
      .by_player = {totals, {}}, .by_server = {{"a", totals}}, .by_load_generator = {{"west", totals}}};
  std::vector<HostResult> hosts{{.name = "east", .node_targets = {"logic:1", "edge:b", "edge:c"}},
                                {.name = "west", .node_targets = {"edge:a"}, .usage = {{"stolen_percent", 19}}}};
  const ReportJson report = format_breakdown_json(scenario, hosts, summary, freezes, {});
  EXPECT_EQ(report["handovers_between_hosts_percent"], 100);
  EXPECT_EQ(report["hosts"][1]["servers"], report["player_groups"]["rider"]);
  EXPECT_EQ(report["hosts"][0]["servers"], report["player_groups"]["walker"]);
  EXPECT_NE(report["hosts"][0]["players"], report["hosts"][1]["players"]);
  EXPECT_THAT(format_worst_hosts_text(hosts, freezes),
              AllOf(testing::HasSubstr("west: 0% busy, 19% stolen"), Not(testing::HasSubstr("east"))));

  std::swap(hosts[0].node_targets[2], hosts[1].node_targets[0]);
  EXPECT_EQ(format_breakdown_json(scenario, hosts, summary, freezes, {})["handovers_between_hosts_percent"], 0);
}

TEST(HostMeter, reports_the_mean_and_the_peak_of_the_busiest_interface) {
  const TemporaryDirectory directory;
  std::filesystem::create_directory(directory.get_path() / "net");
  write_text_file(directory.get_path() / "stat", "cpu  10 5 20 35 5 2 3 20 7 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n");
  write_text_file(directory.get_path() / "net/dev",
                  "Inter-|   Receive |  Transmit\n face |bytes    packets|bytes    packets\n"
                  "    lo: 9000000 1 0 0 0 0 0 0 9000000 1 0 0 0 0 0 0\n"
                  "  eth0:10000 1 0 0 0 0 0 0 3000000 1 0 0 0 0 0 0\n"
                  "  tun0: 1000000 1 0 0 0 0 0 0 2900000 1 0 0 0 0 0 0\n");
  HostMeter meter;
  meter.add_sample(0, {});
  EXPECT_THAT(meter.get_usage(), testing::IsEmpty());
  meter.add_sample(1, read_host_counters(directory.get_path()));
  meter.add_sample(2, read_host_counters(directory.get_path()));
  EXPECT_THAT(meter.get_usage(), testing::IsSupersetOf({Pair("busy_percent", 40), Pair("stolen_percent", 20),
                                                        Pair("received_mbit_per_s", 4), Pair("sent_mbit_per_s", 12),
                                                        Pair("sent_mbit_per_s_max", 24)}));
}

}  // namespace
}  // namespace twinrender
