#pragma once

#include "history/evaluation.h"

namespace twinrender {

/// Replays the CSV tables in history_directory through a HistoryChecker, and evaluates the result.
/// A missing table is a violation. A malformed one throws InputError with the file, line and cause.
[[nodiscard]] Evaluation evaluate_recorded_history(const Scenario& scenario,
                                                   const std::filesystem::path& history_directory);

}  // namespace twinrender
