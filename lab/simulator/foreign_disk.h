#pragma once

#include "simulator/simulated_disk.h"

namespace twinrender {

enum class ForeignLog : std::uint8_t { shorter, longer };

/// Returns the data directory of the node at logic_index in another cluster of voter_count voters and two learners.
/// Its log has a lower term and index than that of a running simulation, or higher ones.
[[nodiscard]] const SimulatedDisk::Files& get_foreign_disk(std::size_t voter_count, std::size_t logic_index,
                                                           ForeignLog log);

}  // namespace twinrender
