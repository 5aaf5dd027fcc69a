// Runs the program with real processes. A loaded machine may miss any refresh, so the warm-up of each scenario lasts
// until its end, which leaves out the freeze promise. tests/faults judges the same faults in virtual time.
#pragma once

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "daemon/keys.h"
#include "runner/child_process.h"
#include "runner/host_list.h"
#include "runner/output_directory.h"
#include "runner/scenario_clock.h"
#include "runner/system_information.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace twinrender {

/// Only a hung program reaches it.
inline constexpr Duration test_timeout = 180s;

inline std::string format_fault(double at_s, std::string_view action, std::string_view target, double duration_s) {
  return fmt::format("[[faults]]\nat_s = {}\naction = \"{}\"\ntarget = \"{}\"\nduration_s = {}\n", at_s, action, target,
                     duration_s);
}

class RunCommandTest : public testing::Test {
 protected:
  /// Two players, one at each of two sites.
  void write_scenario(int duration_s, std::string_view faults = "") const {
    write_text_file(get_path("sites.csv"),
                    "site_id,latitude,longitude,max_sessions,backhaul_ms\na,0,0,10,1\n../b,0,0.003,10,1\n");
    write_text_file(get_path("waypoints.csv"),
                    "player_id,time_s,latitude,longitude\np,0,0,0\np,1000,0,0\nq,0,0,0.003\nq,1000,0,0.003\n");
    write_text_file(get_path("taps.csv"), "player_id,start_s,end_s,taps_per_s\np,0,1000,4\n");
    write_text_file(
        get_path("scenario.toml"),
        fmt::format("name = \"test\"\nseed = 1\nduration_s = {}\nwarmup_s = {}\nsites_file = \"sites.csv\"\n"
                    "waypoints_file = \"waypoints.csv\"\ntaps_file = \"taps.csv\"\n{}",
                    duration_s, duration_s - 0.1, faults));
  }

  [[nodiscard]] std::string get_path(std::string_view name) const { return directory_.get_path() / name; }
  [[nodiscard]] std::string read_log() const { return read_last_lines(get_path("command.log"), 200); }

  [[nodiscard]] std::unique_ptr<ChildProcess> start_program(std::vector<std::string> arguments) const {
    // Hosts of one name and start time share a workspace in TMPDIR.
    arguments.insert(arguments.begin(), {"/usr/bin/env", "TMPDIR=" + get_path(""), TWINRENDER_PROGRAM});
    return std::make_unique<ChildProcess>(std::move(arguments), get_path("command.log"));
  }
  [[nodiscard]] std::unique_ptr<ChildProcess> start_run() const {
    return start_program({"run", get_path("scenario.toml"), "--output", get_path("out"), "--history"});
  }
  /// Returns the exit status, or -1 if there is none.
  static int wait_for_exit(const std::unique_ptr<ChildProcess>& process) {
    wait_until([&] { return process->get_wait_status().has_value(); }, test_timeout);
    const int status = process->get_wait_status().value_or(SIGKILL);
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }

  /// Returns the /proc directories of this test's nodes and load generators whose command line includes argument.
  [[nodiscard]] std::vector<std::filesystem::path> list_processes(std::string_view argument = "--config") const {
    std::vector<std::filesystem::path> processes;
    for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator("/proc")) {
      std::string command;
      std::getline(std::ifstream(entry.path() / "cmdline"), command);
      if (command.find(get_path("")) != std::string::npos && command.find(argument) != std::string::npos) {
        processes.push_back(entry.path());
      }
    }
    return processes;
  }

  /// Starts a run, and returns once one of its edges is paused.
  [[nodiscard]] std::unique_ptr<ChildProcess> start_run_with_paused_edge() const {
    write_scenario(900, format_fault(0, "pause", "edge:a", 800));
    std::unique_ptr<ChildProcess> run = start_run();
    wait_until(
        [&] {
          const std::vector<std::filesystem::path> edges = list_processes("--site=a");
          return run->get_wait_status() || (!edges.empty() && read_proc_value(edges[0] / "status", "State")[0] == 'T');
        },
        test_timeout);
    EXPECT_EQ(list_processes().size(), 7) << read_log();
    return run;
  }

  /// Starts the scenario on the hosts west and east.
  [[nodiscard]] std::vector<std::unique_ptr<ChildProcess>> start_hosts() const {
    generate_keys(get_path("keys"));
    const std::string address = create_loopback_host().address;
    write_text_file(get_path("hosts.csv"),
                    fmt::format("name,address,role\nwest,{0},district\neast,{0},district\n", address));
    // On a busy disk, the first syncs of a logic node take several seconds.
    const std::string start_unix_s = std::to_string(ScenarioClock::get_unix_time_us() / 1'000'000 + 15);
    std::vector<std::unique_ptr<ChildProcess>> runs;
    for (const char* name : {"west", "east"}) {
      runs.push_back(start_program({"run", get_path("scenario.toml"), "--hosts", get_path("hosts.csv"), "--host", name,
                                    "--keys", get_path("keys"), "--start-unix-s", start_unix_s, "--data-directory",
                                    get_path("data"), "--output", get_path(name)}));
    }
    return runs;
  }

  [[nodiscard]] nlohmann::json read_json(std::string_view name) const {
    return nlohmann::json::parse(std::ifstream(get_path(name)));
  }

 private:
  TemporaryDirectory directory_;
};

}  // namespace twinrender
