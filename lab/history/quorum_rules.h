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

/// The voters that one in the rejoin gate reaches, including itself.
struct GateReplies {
  std::size_t reachable_count = 0;
  /// They have committed a new entry since their last gate.
  std::size_t ready_count = 0;
  /// They know that their logs may lack commits: after an empty or damaged disk, lost time or a long pause.
  std::size_t suspect_count = 0;
};

/// Returns whether a voter passes the rejoin gate without a leader.
[[nodiscard]] constexpr bool can_pass_rejoin_gate(std::size_t voter_count, const GateReplies& replies) {
  const std::size_t quorum_size = get_expected_quorum_size(voter_count);
  return replies.reachable_count == voter_count || replies.ready_count > voter_count - quorum_size ||
         (voter_count >= 5 && replies.reachable_count + 1 == voter_count && replies.suspect_count + 1 < quorum_size);
}

}  // namespace twinrender
