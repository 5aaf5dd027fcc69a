#pragma once

#include "history/evaluation.h"
#include "runner/output_directory.h"

namespace twinrender {

struct RunReport {
  bool have_promises_held = false;
  std::string figures_text;
  std::string verdict_text;
};

/// Merges the output directories of a run's hosts, and writes report.json and report.html. If the hosts recorded a
/// history, it also completes the history directory.
///
/// external_faults were made by other means than the scenario. The target host:NAME stands for every node of that
/// host. Throws InputError if the directories belong to different runs or to another scenario.
[[nodiscard]] RunReport report_run(const Scenario& scenario, const std::filesystem::path& scenario_path,
                                   std::uint64_t scenario_digest, const OutputLayout& output,
                                   std::span<const OutputLayout> host_outputs,
                                   std::span<const FaultRecord> external_faults);

}  // namespace twinrender
