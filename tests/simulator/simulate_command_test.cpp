#include <gtest/gtest.h>

#include <fstream>

#include "commands/lab_commands.h"
#include "history/history_replay.h"
#include "history/history_tables.h"
#include "history/report_format.h"
#include "protocol/errors.h"
#include "simulator/tiny_game.h"
#include "support/temporary_directory.h"

namespace twinrender {
namespace {

class SimulateCommand : public testing::Test {
 protected:
  SimulateCommand() {
    std::ofstream(root / "sites.csv")
        << "site_id,latitude,longitude,max_sessions,backhaul_ms\na,0,0,10,1\nb,0,0.003,10,1\n";
    std::ofstream(root / "waypoints.csv") << "player_id,time_s,latitude,longitude\np,0,0,0\np,5,0,0\n";
    std::ofstream(root / "taps.csv") << "player_id,start_s,end_s,taps_per_s\np,0,5,4\n";
    std::ofstream(root / "scenario.toml") << R"(name = "test"
      seed = 1
      duration_s = 5
      warmup_s = 1
      sites_file = "sites.csv"
      waypoints_file = "waypoints.csv"
      taps_file = "taps.csv"
      faults = [{at_s = 1, action = "kill", target = "logic:follower", duration_s = 0.5},
                {at_s = 2, action = "restart_empty_disk", target = "logic:leader", duration_s = 0.5},
                {at_s = 4, action = "kill", target = "edge:b"}])";
  }

  int run_command(std::string_view options = "") const {
    CLI::App app;
    CommandContext context{get_tiny_game()};
    add_simulate_command(app, context);
    app.parse(fmt::format("simulate --scenario '{0}/scenario.toml' --history '{0}' {1}", root.string(), options));
    return context.exit_status;
  }

  TemporaryDirectory directory;
  std::filesystem::path root = directory.get_path();
};

TEST_F(SimulateCommand, writes_fault_records_that_only_a_data_loss_extends) {
  ASSERT_EQ(run_command(), 0);
  const std::vector<FaultRecord> faults = read_faults(root / "faults.csv");
  ASSERT_EQ(faults.size(), 3);
  EXPECT_EQ(faults[0].target, "logic:follower");
  EXPECT_EQ(faults[0].end_us, 1'500'000);
  EXPECT_GT(faults[1].end_us, 2'500'000);
  EXPECT_EQ(faults[2].target, "edge:b");
  EXPECT_EQ(faults[2].end_us, std::nullopt);
}

TEST_F(SimulateCommand, judges_the_faults_of_an_edge_like_a_recorded_history) {
  for (const char* fault :
       {R"(action = "limit_cpu", cpu_percent = 20)", R"(action = "restart")", R"(action = "pause")"}) {
    std::ofstream(root / "waypoints.csv") << "player_id,time_s,latitude,longitude\np,0,0,0\np,8,0,0\n";
    std::ofstream(root / "scenario.toml") << fmt::format(R"(name = "test"
      seed = 1
      duration_s = 8
      warmup_s = 1
      sites_file = "sites.csv"
      waypoints_file = "waypoints.csv"
      taps_file = "taps.csv"
      faults = [{{at_s = 3, {}, target = "edge:a", duration_s = 3}}]
      link_events = [{{start_s = 3.4, end_s = 3.7, stall = true}}])",
                                                         fault);
    testing::internal::CaptureStdout();
    std::ignore = run_command("--force");
    const std::string output = testing::internal::GetCapturedStdout();
    const Evaluation recorded = evaluate_recorded_history(load_scenario(root / "scenario.toml"), root);
    EXPECT_GT(recorded.get_figure("freeze_with_faults_and_outages_p99_ms").value_or(1), 0) << fault;
    EXPECT_NE(output.find(format_figures_text(recorded)), std::string::npos)
        << fault << output << format_figures_text(recorded);
  }
}

TEST_F(SimulateCommand, replaces_a_table_only_with_force) {
  std::ofstream(root / "site_load.csv") << "edited";
  EXPECT_THROW(run_command(), InputError);
  EXPECT_EQ(std::filesystem::file_size(root / "site_load.csv"), 6);
  EXPECT_EQ(run_command("--force"), 0);
  EXPECT_FALSE(read_site_loads(root / "site_load.csv").empty());
}

}  // namespace
}  // namespace twinrender
