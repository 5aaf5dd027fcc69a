#pragma once

#include <array>

#include "protocol/identifiers.h"

namespace twinrender {

enum class BackendError : std::uint8_t {
  none,
  /// The node has confirmed no result in time. The request may still take effect.
  unavailable,
  sequence_gap,
  /// The producer has used these sequence numbers for other payloads.
  sequence_conflict,
  /// The producer has used these sequence numbers, but their payloads can no longer be compared.
  sequence_expired,
  too_many_producers,
  unknown_cursor,
};

/// The outcome of a BackendCommand.
struct BackendResult {
  BackendError error = BackendError::none;
  Tick tick = 0;  ///< Of the entry that gave this result.
  std::uint64_t branch_id = 0;
  /// For a CommandBatch, the producer's next sequence, and the tick of each command.
  std::uint64_t next_sequence = 0;
  std::vector<Tick> command_ticks;
  bool was_session_open = false;
};

}  // namespace twinrender
