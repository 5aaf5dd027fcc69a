// Replies that no correct node sends. They plant bugs in a Consensus from outside. Each function takes a message that
// the node passed to its PeerSender, and returns nothing unless it is the matching request.
#pragma once

#include "logic/consensus/consensus.h"

namespace twinrender {

/// Confirms that the entries of an AppendRequest are durable. Delivered in place of a request that the network drops,
/// it makes the leader commit entries that no majority holds.
[[nodiscard]] std::optional<Bytes> forge_append_reply(ByteView message, TimePoint reply_time);

/// Answers a PositionRequest with an empty log, so that the rejoin gate accepts any log that the node has.
[[nodiscard]] std::optional<Bytes> forge_position_reply(ByteView message, TimePoint reply_time,
                                                        const std::vector<Member>& members);
/// Adds shift to the readings of monotonic clocks with which peers compare their clocks.
[[nodiscard]] Bytes shift_timestamps(Bytes peer_envelope, Duration shift);

}  // namespace twinrender
