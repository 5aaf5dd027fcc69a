#pragma once

#include <cstdint>
#include <ostream>
#include <string>
#include <vector>

#include "simulator/planted_bugs.h"
#include "simulator/trace.h"

namespace twinrender {

struct SimulationSettings {
  std::uint64_t seed = 1;
  std::size_t voter_count = 4;
  PlantedBug planted_bug = PlantedBug::none;
  /// Receives one line for each fault, election, attempt and gap.
  std::ostream* log_stream = nullptr;
};

struct SimulationResult {
  /// The first violated promise or invariant. Empty if all held.
  std::string failure;
  /// Of every message and its time.
  std::uint64_t trace_hash = 0;
  double simulated_s = 0;
  std::uint64_t frame_count = 0;
  std::uint64_t handover_count = 0;
  /// Completed handovers with a missed refresh that neither an edge fault nor an outage explains.
  std::uint64_t frozen_handover_count = 0;
  std::uint64_t recovery_count = 0;
  double recovery_max_ms = 0;
  std::uint64_t quorum_loss_count = 0;
  EventCounts event_counts;
};

/// Plays a random scenario with random faults and the tiny game. Checks the promises throughout, and progress after
/// the faults: every remaining player completes a handover, every voter catches up, and no instance remains.
[[nodiscard]] SimulationResult run_random_simulation(const SimulationSettings& settings);

/// Runs seed_count consecutive seeds, starting at settings.seed, on job_count threads. Returns the results by seed.
[[nodiscard]] std::vector<SimulationResult> run_random_simulations(const SimulationSettings& settings,
                                                                   std::size_t seed_count, std::size_t job_count);

}  // namespace twinrender
