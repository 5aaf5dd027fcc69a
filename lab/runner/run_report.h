#pragma once

#include "history/evaluation.h"
#include "runner/output_directory.h"

namespace twinrender {

/// Merges the output directories of a run's hosts, writes report.json and report.html, and prints the report. If the
/// hosts recorded a history, it also completes the history directory. Returns whether every promise held.
///
/// external_faults were made by other means than the scenario. The target host:NAME stands for every node of that
/// host. Throws InputError if the directories belong to different runs or to another scenario.
[[nodiscard]] bool report_run(const Scenario& scenario, const std::filesystem::path& scenario_path,
                              const OutputDirectory& output, std::span<const OutputLayout> host_outputs,
                              std::span<const FaultRecord> external_faults);

}  // namespace twinrender
