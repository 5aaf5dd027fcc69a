// The commands give no verdict that their record does not support.
#include "history/history_tables.h"
#include "run_command_fixture.h"

namespace twinrender {
namespace {

using testing::HasSubstr;

class VerdictTest : public RunCommandTest {
 protected:
  /// Replaces the log, and returns the exit status.
  [[nodiscard]] int run_program(std::vector<std::string> arguments) const {
    std::filesystem::remove(get_path("command.log"));
    return wait_for_exit(start_program(std::move(arguments)));
  }

  [[nodiscard]] int run_report(std::string_view fault_rows) const {
    write_text_file(get_path("faults.csv"), fmt::format("action,target,start_us,end_us\n{}\n", fault_rows));
    return run_program({"report", get_path("scenario.toml"), "--output", get_path("out"), get_path("west"),
                        get_path("east"), "--faults", get_path("faults.csv")});
  }

  void run_hosts() const {
    for (const std::unique_ptr<ChildProcess>& run : start_hosts()) {
      ASSERT_EQ(wait_for_exit(run), 0) << read_log();
    }
  }

  [[nodiscard]] std::vector<std::filesystem::path> list_east_files(std::string_view prefix,
                                                                   std::string_view suffix) const {
    return list_files(OutputLayout{get_path("east")}.get_host_directory(), prefix, suffix);
  }
};

TEST_F(VerdictTest, check_repeats_the_crash_of_a_node) {
  const std::unique_ptr<ChildProcess> run = start_run_with_paused_edge();
  kill(std::stoi(list_processes("--id=3").at(0).filename()), SIGKILL);
  ASSERT_EQ(wait_for_exit(run), 1);
  EXPECT_EQ(run_program({"check", get_path("out")}), 1);
  EXPECT_THAT(read_log(), HasSubstr("logic-3 died of signal 9"));
  EXPECT_THAT(read_log(), testing::Not(HasSubstr("is truncated")));
}

TEST_F(VerdictTest, check_repeats_the_crash_of_the_load_generator) {
  const std::unique_ptr<ChildProcess> run = start_run_with_paused_edge();
  wait_until([&] { return std::filesystem::exists(get_path("out/history/blackouts-local-0.csv")); }, test_timeout);
  kill(std::stoi(list_processes("--players-file").at(0).filename()), SIGKILL);
  ASSERT_EQ(wait_for_exit(run), 1);
  EXPECT_EQ(run_program({"check", get_path("out")}), 1);
  EXPECT_THAT(read_log(), testing::AllOf(HasSubstr("loadgen-local died of signal 9"), HasSubstr("is truncated")));
}

TEST_F(VerdictTest, the_history_keeps_the_played_scenario_and_needs_its_load_samples) {
  write_scenario(12);
  const std::unique_ptr<ChildProcess> run = start_run();
  wait_until([&] { return run->get_wait_status() || !list_processes("--id=3").empty(); }, test_timeout);
  write_scenario(100);
  ASSERT_EQ(wait_for_exit(run), 0) << read_log();
  EXPECT_EQ(run_program({"check", get_path("out")}), 0) << read_log();
  write_site_loads(get_path("out/history/site_load.csv"), {});
  EXPECT_EQ(run_program({"check", get_path("out")}), 1);
  EXPECT_THAT(read_log(), HasSubstr("served without a site_load row"));
}

TEST_F(VerdictTest, a_killed_host_leaves_its_load_samples) {
  write_scenario(900, format_fault(4, "drain", "edge:../b", 800));
  const std::vector<std::unique_ptr<ChildProcess>> runs = start_hosts();
  wait_until(
      [&] {
        const std::vector<std::filesystem::path> paths = list_east_files("result-", ".json");
        return !paths.empty() && !read_json(paths[0].string())["faults"].empty();
      },
      test_timeout);
  runs[1]->kill_and_wait();
  const std::vector<std::filesystem::path> paths = list_east_files("site_load-", ".csv");
  ASSERT_EQ(paths.size(), 1);
  EXPECT_FALSE(read_site_loads(paths[0]).empty());
}

TEST_F(VerdictTest, report_refuses_invalid_faults_and_an_edited_scenario) {
  write_scenario(2);
  run_hosts();
  for (const auto& [row, cause] : {std::pair("kill,edge:c,1,2", "\"edge:c\" names no node"),
                                   {"kill,logic:5,1,2", "\"logic:5\" names no node"},
                                   {"Drain,edge:a,1,2", "faults.csv:2"},
                                   {"kill,edge:a,2,1", "end_us=1 is before start_us=2"}}) {
    EXPECT_EQ(run_report(row), 2) << row;
    EXPECT_THAT(read_log(), HasSubstr(cause));
  }
  write_scenario(2, "[[link_events]]\nstart_s = 0\nend_s = 2\nloss_percent = 100\n");
  EXPECT_EQ(run_report(""), 2);
  EXPECT_THAT(read_log(), HasSubstr("another version of the scenario"));
}

TEST_F(VerdictTest, only_its_own_lasting_fault_excuses_a_dead_host_and_a_resume_ends_its_faults) {
  write_scenario(2);
  run_hosts();
  const std::filesystem::path path = list_east_files("result-", ".json").at(0);
  nlohmann::json result = read_json(path.string());
  nlohmann::json checkpoint = result;
  checkpoint["is_finished"] = false;
  checkpoint["faults"].push_back(
      {{"index", 0}, {"action", "pause"}, {"target", "edge:../b"}, {"start_us", 5}, {"end_us", nullptr}});
  write_text_file(path, checkpoint.dump());
  for (const char* row : {"pause,host:west,5,", "kill,host:east,5,6"}) {
    EXPECT_EQ(run_report(row), 1) << row;
    EXPECT_THAT(read_log(), HasSubstr("host east has no final result"));
  }
  EXPECT_EQ(run_report("kill,host:east,5,"), 0) << read_log();

  result["invocation_unix_us"] = result["start_unix_us"].get<std::int64_t>() + 1'000'000;
  write_text_file(path.parent_path() / "result-east-resumed.json", result.dump());
  EXPECT_EQ(run_report(""), 0) << read_log();
  EXPECT_EQ(read_json("out/report.json")["faults"][0]["end_us"], 1'000'000);
}

TEST_F(VerdictTest, simulate_reports_a_fault_that_was_never_injected) {
  write_scenario(3, format_fault(1, "kill", "edge:handover_source", 1));
  EXPECT_EQ(run_program({"simulate", "--scenario", get_path("scenario.toml")}), 1);
  EXPECT_THAT(read_log(), HasSubstr("0 of the scenario's 1 faults were injected"));
}

TEST_F(VerdictTest, validate_and_simulate_refuse_an_unknown_codec) {
  write_scenario(3, "[edge]\ncodec = 'h265'\n");
  EXPECT_EQ(run_program({"simulate", "--scenario", get_path("scenario.toml")}), 2);
  EXPECT_EQ(run_program({"scenario", "validate", get_path("scenario.toml")}), 2);
  EXPECT_THAT(read_log(), HasSubstr("h265"));
}

}  // namespace
}  // namespace twinrender
