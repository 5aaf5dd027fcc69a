// Searches the model for a loss of acknowledged entries, and for a state from which no leader can be elected.
#pragma once

#include <span>
#include <string>

#include "quorum_model/transitions.h"

namespace twinrender::quorum_model {

enum class Violation : std::uint8_t { none, loss, deadlock };

struct SearchResult {
  Violation violation = Violation::none;
  /// Distinct states up to a renaming of the nodes, or the steps of all sampled schedules.
  std::uint64_t state_count = 0;
  /// One line for each action that leads to the violation.
  std::string trace;
};

/// Visits every reachable state, breadth first. States are compared by 64-bit fingerprints.
[[nodiscard]] SearchResult search_all_states(const Settings& settings);
/// Runs the random schedules of the seeds below seed_count.
[[nodiscard]] SearchResult sample_schedules(const Settings& settings, std::uint64_t seed_count);
/// Runs the actions of schedule, and skips those that are not enabled at their turn.
[[nodiscard]] SearchResult run_schedule(const Settings& settings, std::span<const Action> schedule);

}  // namespace twinrender::quorum_model
