#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace twinrender {

/// The start of a fault of the logic tier, as one voter's fault sees it.
struct FaultOnset {
  std::int64_t time_us = 0;
  bool hits_same_voter = false;
};

/// Covers the difference between two hosts' times for one onset.
inline constexpr std::int64_t onset_skew_us = 20'000;

/// Returns the end of the record of a voter's fault, which was healed at heal_us. The voter is no part of a quorum
/// until rejoin_us, so the record covers the onset of another voter's fault in between. It lasts no longer, because the
/// checkers count each record as one voter and measure the time to resume from its end. onsets is ordered by time.
[[nodiscard]] inline std::int64_t get_voter_fault_end_us(std::int64_t heal_us, std::int64_t rejoin_us,
                                                         std::span<const FaultOnset> onsets) {
  std::int64_t end_us = heal_us;
  for (const auto& [time_us, hits_same_voter] : onsets) {
    if (time_us < heal_us || time_us >= rejoin_us) {
      continue;
    }
    if (hits_same_voter) {
      return std::min(end_us, time_us);
    }
    end_us = std::min(time_us + onset_skew_us, rejoin_us);
  }
  return end_us;
}

}  // namespace twinrender
