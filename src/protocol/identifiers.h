// The service's own forms of the integers of twinrender/types.h. Passing one for another does not compile.
#pragma once

#include "protocol/distinct_integer.h"
#include "twinrender/types.h"

namespace twinrender {

using Tick = DistinctInteger<struct TickTag, api::Tick, true>;
using InputSequence = DistinctInteger<struct InputSequenceTag, api::InputSequence, true>;
using StreamEpoch = DistinctInteger<struct StreamEpochTag, api::StreamEpoch, true>;
using SessionId = DistinctInteger<struct SessionIdTag, api::SessionId>;
using AccountId = DistinctInteger<struct AccountIdTag, api::AccountId>;
/// Random for each start of an edge process, so that a restarted edge revives no instance.
using BootId = DistinctInteger<struct BootIdTag, std::uint64_t>;
/// Random for each client process.
using IncarnationId = DistinctInteger<struct IncarnationIdTag, std::uint64_t>;

/// The difference between two ticks.
using TickCount = std::uint64_t;

}  // namespace twinrender
