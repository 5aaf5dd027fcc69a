#include "run_command_fixture.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(RunCommandTest, the_logic_benchmark_reports_its_load_and_leaves_nothing_behind) {
  fs::create_directory(get_path("data"));
  ASSERT_EQ(wait_for_exit(
                start_program({"benchmark", "logic", "--load=0.01", "--duration=2", "--voters=3", "--rule-cost-us=10",
                               "--entities=12000", "--find-nearest=current", "--data-directory", get_path("data")})),
            0)
      << read_log();
  const nlohmann::json report = nlohmann::json::parse(std::ifstream(get_path("command.log")));
  EXPECT_EQ(report["edge_kind"], "synthetic");
  EXPECT_EQ(report["sessions"], 400);
  EXPECT_GE(report["entities"], 12'400);
  EXPECT_EQ(report["nodes"].size(), 3);
  EXPECT_GT(report["offered_inputs_per_s"], 0);
  EXPECT_THAT(list_processes(), IsEmpty());
  EXPECT_TRUE(fs::is_empty(get_path("data")));
}

TEST_F(RunCommandTest, a_run_with_overlapping_faults_keeps_every_promise_and_check_agrees_with_its_report) {
  write_scenario(5, format_fault(1, "pause", "edge:a", 1) + format_fault(1.2, "kill", "edge:a", 0.3) +
                        format_fault(2, "restart_old_disk", "logic:2", 0.2) +
                        format_fault(3, "kill", "logic:all", 0.2));
  EXPECT_EQ(wait_for_exit(start_run()), 0) << read_log();
  EXPECT_THAT(list_processes(), IsEmpty());
  EXPECT_FALSE(fs::exists(get_path("out/run-cluster")));
  const nlohmann::json report = read_json("out/report.json");
  EXPECT_THAT(report["violations"], IsEmpty());
  EXPECT_GT(report["tap_count"], 0);
  EXPECT_GT(report["bytes_per_frame"], 0);

  fs::remove(get_path("command.log"));
  fs::remove(get_path("waypoints.csv"));
  EXPECT_EQ(wait_for_exit(start_program({"check", get_path("out"), "--json"})), 0);
  const nlohmann::json checked = nlohmann::json::parse(std::ifstream(get_path("command.log")));
  for (const auto& [key, value] : checked.items()) {
    EXPECT_EQ(value, report[key]) << key;
  }
}

TEST_F(RunCommandTest, the_end_of_a_drain_does_not_cancel_a_restart) {
  // The paused neighbor keeps the player on edge a until after the drain's end.
  write_scenario(20, format_fault(2, "pause", "edge:../b", 2) + format_fault(2.5, "drain", "edge:a", 1) +
                         format_fault(3, "restart", "edge:a", 0.2));
  // The edge exits once it is empty. On a busy host no handover passes the gate, so the players leave by themselves.
  write_text_file(get_path("waypoints.csv"),
                  "player_id,time_s,latitude,longitude\np,0,0,0\np,7,0,0\nq,0,0,0.003\nq,7,0,0.003\n");
  wait_for_exit(start_run());
  EXPECT_THAT(read_last_lines(get_path("out/history/faults.csv"), 3),
              testing::ContainsRegex("restart,edge:a,[0-9]+,[0-9]+"))
      << read_log();
}

TEST_F(RunCommandTest, a_stolen_slice_does_not_end_the_fault_of_a_voter_that_has_not_caught_up) {
  // Without a quorum, the empty voter never catches up.
  write_scenario(8, format_fault(1, "kill", "logic:1", 100) + format_fault(1, "kill", "logic:3", 100) +
                        format_fault(2, "restart_empty_disk", "logic:2", 0.2) +
                        "[[host_slowdowns]]\ntargets = [\"logic:2\"]\nstolen_percent = 40\n");
  wait_for_exit(start_run());
  EXPECT_THAT(read_last_lines(get_path("out/history/faults.csv"), 3) + "\n",
              testing::ContainsRegex("restart_empty_disk,logic:2,[0-9]+,[,\n]"))
      << read_log();
}

TEST_F(RunCommandTest, a_repeated_or_interrupted_run_destroys_nothing) {
  write_scenario(1);
  ASSERT_EQ(wait_for_exit(start_run()), 0) << read_log();
  const nlohmann::json first_report = read_json("out/report.json");
  write_text_file(get_path("out/history/frames-analysis.csv"), "notes");

  const std::unique_ptr<ChildProcess> run = start_run_with_paused_edge();
  run->send_signal(SIGINT);
  ASSERT_EQ(wait_for_exit(run), 128 + SIGINT);
  EXPECT_EQ(read_json("out/report.json"), first_report);
  EXPECT_TRUE(fs::exists(get_path("out/history/frames-analysis.csv")));

  write_scenario(2);
  ASSERT_EQ(wait_for_exit(start_run()), 0) << read_log();
  EXPECT_EQ(read_json("out/report.json")["scenario"]["duration_s"], 2);
  EXPECT_EQ(read_json("out/previous-1/report.json"), first_report);
  EXPECT_TRUE(fs::exists(get_path("out/previous-1/history/frames-analysis.csv")));
  EXPECT_EQ(wait_for_exit(start_program({"check", get_path("out")})), 0) << read_log();
}

TEST_F(RunCommandTest, loadgen_moves_only_its_own_earlier_files) {
  const std::unique_ptr<ChildProcess> run = start_run_with_paused_edge();
  write_scenario(1);
  for (const char* name : {"summaries/x.bin", "history/frames-x-7.csv", "history/frames-x-y-0.csv"}) {
    write_text_file(get_path("own") + "/" + name, "earlier");
  }
  const std::string start_unix_us = std::to_string(ScenarioClock::get_unix_time_us());
  ASSERT_EQ(wait_for_exit(start_program({"loadgen", "--scenario", get_path("scenario.toml"), "--config",
                                         get_path("out/run-cluster/cluster.toml"), "--output", get_path("own"),
                                         "--name=x", "--history", "--start-unix-us", start_unix_us})),
            0)
      << read_log();
  for (const char* name :
       {"previous-1/summaries/x.bin", "previous-1/history/frames-x-7.csv", "history/frames-x-y-0.csv"}) {
    EXPECT_EQ(read_last_lines(get_path("own") + "/" + name, 1), "earlier") << name;
  }
  EXPECT_TRUE(fs::exists(get_path("own/summaries/x.bin")));
}

TEST_F(RunCommandTest, sigint_stops_every_process) {
  const std::unique_ptr<ChildProcess> run = start_run_with_paused_edge();
  run->send_signal(SIGINT);
  EXPECT_EQ(wait_for_exit(run), 128 + SIGINT);
  EXPECT_THAT(list_processes(), IsEmpty());
  EXPECT_FALSE(fs::exists(get_path("out/run-cluster")));
}

TEST_F(RunCommandTest, sigkill_stops_every_process) {
  start_run_with_paused_edge()->kill_and_wait();
  wait_until([&] { return list_processes().empty(); }, test_timeout);
}

TEST_F(RunCommandTest, a_node_that_exits_by_itself_fails_the_run) {
  const std::unique_ptr<ChildProcess> run = start_run_with_paused_edge();
  kill(std::stoi(list_processes("--id=3").at(0).filename()), SIGKILL);
  EXPECT_EQ(wait_for_exit(run), 1);
  EXPECT_THAT(read_log(), AllOf(HasSubstr("logic-3 died of signal 9"), HasSubstr("logic-3.log ends with:")));
  EXPECT_THAT(list_processes(), IsEmpty());
}

TEST_F(RunCommandTest, bad_input_exits_with_2) {
  EXPECT_EQ(wait_for_exit(start_run()), 2);
  write_scenario(5, format_fault(1, "explode", "edge:a", 1));
  EXPECT_EQ(wait_for_exit(start_run()), 2);
  EXPECT_THAT(read_log(), HasSubstr("scenario.toml:10"));
  write_scenario(5);
  EXPECT_EQ(wait_for_exit(start_program({"run", get_path("scenario.toml"), "--output", get_path("taps.csv")})), 2);
  EXPECT_EQ(wait_for_exit(start_program({"check", get_path("out")})), 2);
  EXPECT_EQ(
      wait_for_exit(start_program({"report", get_path("scenario.toml"), get_path(""), "--output", get_path("out")})),
      2);
}

TEST_F(RunCommandTest, report_merges_several_hosts_and_notices_a_missing_one) {
  write_scenario(2);
  for (const std::unique_ptr<ChildProcess>& run : start_hosts()) {
    ASSERT_EQ(wait_for_exit(run), 0) << read_log();
  }
  EXPECT_TRUE(fs::is_empty(get_path("data")));

  std::vector<std::string> arguments{"report", get_path("scenario.toml"), "--output", get_path("out"),
                                     get_path("west")};
  EXPECT_EQ(wait_for_exit(start_program(arguments)), 1);
  EXPECT_THAT(read_log(), HasSubstr("VIOLATED: history"));
  fs::remove(get_path("command.log"));
  write_text_file(get_path("faults.csv"), "action,target,start_us,end_us\nkill,host:east,5,\n");
  arguments.insert(arguments.end(), {get_path("east"), "--faults", get_path("faults.csv")});
  EXPECT_EQ(wait_for_exit(start_program(arguments)), 0) << read_log();
  EXPECT_FALSE(read_json("out/previous-1/report.json")["have_promises_held"]);
  const nlohmann::json report = nlohmann::json::parse(std::ifstream(get_path("out/report.json")));
  EXPECT_EQ(report["faults"][0]["target"], "logic:2");
  EXPECT_EQ(report["faults"][1]["target"], "logic:4");
  EXPECT_EQ(report["faults"][2]["target"], "edge:../b");
  EXPECT_EQ(report["hosts"][1]["nodes"], nlohmann::json({"logic:2", "logic:4", "edge:../b"}));
  EXPECT_EQ(report["player_groups"].size(), 2);
}

}  // namespace
}  // namespace twinrender
