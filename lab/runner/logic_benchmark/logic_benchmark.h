#pragma once

#include <filesystem>

#include "history/report_format.h"
#include "runner/host_list.h"
#include "runner/logic_benchmark/benchmark_game.h"

namespace twinrender {

struct LogicBenchmarkSettings {
  /// A multiple of 40,000 sessions at 300 sites, with 400 handovers per second and a crowd of 5,000.
  double load = 1;
  /// 0 for the multiple of 5,000.
  std::size_t crowd_player_count = 0;
  /// 0 for the multiple of 300.
  std::size_t site_count = 0;
  /// See CitySize.
  std::size_t joins_per_second = 0;
  double warm_up_s = 3;
  double duration_s = 30;
  std::size_t voter_count = 6;
  std::size_t learner_count = 0;
  /// 0 for one per site.
  std::size_t edge_count = 0;
  /// See CitySize.
  std::size_t players_per_server = 0;
  /// 0 for enough threads for the edges and the load.
  std::size_t thread_count = 0;
  /// Of each node. 0 divides this machine's cores among its nodes.
  std::size_t apply_thread_count = 0;
  /// The benchmark sets extent_cm to that of the city.
  RulesLoad rules_load;
  std::filesystem::path program;
  /// The nodes' data and logs go to a temporary directory in it.
  std::filesystem::path parent_directory;

  /// Empty for a run on loopback. Otherwise the logic hosts run the nodes, and all others the edges.
  std::vector<Host> hosts;
  std::size_t host_index = 0;
  std::filesystem::path keys_directory;
  /// When the players start to join.
  std::int64_t start_unix_s = 0;
};

/// Runs this host's logic processes and synthetic edges. Returns its result for create_benchmark_report().
[[nodiscard]] ReportJson run_logic_benchmark(const LogicBenchmarkSettings& settings, const Game& game);

}  // namespace twinrender
