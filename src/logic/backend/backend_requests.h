// What a backend can ask of a logic node, and the replies.
#pragma once

#include <functional>
#include <stop_token>

#include "logic/backend/backend_result.h"
#include "logic/backend/event_cursor.h"
#include "protocol/backend_commands.h"

namespace twinrender {

inline constexpr std::size_t page_event_count_max = 10'000;
inline constexpr std::size_t page_size_max = 1U << 20U;

struct EventQuery {
  std::optional<EventCursor> cursor;                   ///< Absent for the first event that is not acknowledged.
  std::size_t event_count_max = page_event_count_max;  ///< 0 only checks for a quorum, and submits no command.
  Duration wait_time{};                                ///< For the first event.
};

struct EventPage {
  BackendError error = BackendError::none;
  /// The last events before the query's cursor that a restore has discarded.
  std::uint64_t rolled_back_count = 0;
  /// The events before this page that the query's cursor lacks, and that were discarded as acknowledged.
  std::uint64_t missed_count = 0;
  std::uint64_t first_sequence = 0;
  Bytes events;        ///< OutboxEvent records.
  EventCursor cursor;  ///< After the last of them.
};

/// Each callback runs once, within a call of the LogicNode, which it must not use. It is dropped with the node.
using ResultCallback = std::function<void(BackendResult)>;
using PageCallback = std::function<void(EventPage)>;

struct OperationRequest {
  std::variant<CommandBatch, SessionRevocation, EventCursor>
      operation;  ///< A cursor acknowledges the events before it.
  ResultCallback callback;
};

struct EventRequest {
  EventQuery query;
  PageCallback callback;
  /// Any thread may cancel the request, which ends the query's wait_time at the node's next event.
  std::stop_token cancellation;
};

using BackendRequest = std::variant<OperationRequest, EventRequest>;

}  // namespace twinrender
