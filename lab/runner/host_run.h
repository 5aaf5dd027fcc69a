#pragma once

#include <optional>

#include "runner/host_list.h"
#include "runner/output_directory.h"
#include "scenario/scenario.h"

namespace twinrender {

/// What the hosts of a run on several machines agree on, and this host's part in it.
struct DistributedRunSettings {
  std::vector<Host> hosts;
  std::size_t host_index = 0;
  std::filesystem::path keys_directory;
  std::int64_t start_unix_us = 0;
  /// Receives a subdirectory for this run's logic nodes, which is removed when the run finishes.
  std::filesystem::path data_directory;
  /// Restarts the host's nodes on their data after the previous invocation was killed. It starts no players.
  bool should_resume = false;
  /// See LoadGeneratorSettings::local_relay.
  bool is_relay_enabled = false;
};

struct RunSettings {
  std::filesystem::path program;  ///< A twinrender executable.
  std::filesystem::path scenario_path;
  std::uint64_t scenario_digest = 0;
  bool is_history_enabled = false;
  /// Each is empty or 0 for the load generator's default.
  std::string strategy;
  std::filesystem::path picture_path;
  std::filesystem::path capture_directory;
  std::size_t loadgen_thread_count = 0;
  /// Absent for a run on one machine.
  std::optional<DistributedRunSettings> distributed;
};

/// Runs this host's share of the scenario, and writes what report_run() needs to output. No process is left when it
/// returns or throws. Returns the failures: processes that exited by themselves, and faults that failed.
/// Throws Interrupted on SIGINT or SIGTERM.
[[nodiscard]] std::vector<std::string> run_host(const Scenario& scenario, const RunSettings& settings,
                                                const OutputLayout& output);

}  // namespace twinrender
