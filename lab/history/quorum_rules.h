// How many voters the logic tier needs, as docs/storage.md states it. The checkers do not use the product's code for
// it.
#pragma once

#include <cstddef>

#include "protocol/time.h"

namespace twinrender {

/// After a longer pause, a voter takes the rejoin gate as it does after a start.
inline constexpr Duration pause_without_gate_max = 2500ms;

/// From four voters on, any two quorums share two voters.
[[nodiscard]] constexpr std::size_t get_expected_quorum_size(std::size_t voter_count) {
  return voter_count < 4 ? voter_count / 2 + 1 : (voter_count + 3) / 2;
}

/// Returns whether a voter passes the rejoin gate without a leader. reachable_count includes that voter. ready_count
/// counts the reachable ones that have committed a new entry since their last gate.
[[nodiscard]] constexpr bool can_pass_rejoin_gate(std::size_t voter_count, std::size_t reachable_count,
                                                  std::size_t ready_count) {
  return ready_count > voter_count - get_expected_quorum_size(voter_count) ||
         reachable_count + (voter_count < 4 ? 0 : 1) >= voter_count;
}

}  // namespace twinrender
