#include "logic/backend/backend_server.h"

#include "protocol/overloaded.h"

namespace twinrender {
namespace {

constexpr Duration resubmission_interval_min = 100ms;
/// The copies of a large operation take at most 1 Mbit/s.
constexpr Duration resubmission_time_per_byte = 8us;
/// Further batches wait here, since they would delay the inputs and acknowledgements on this node's link.
constexpr std::size_t submitted_size_limit = 4 * batch_payload_size_max;
/// It outlasts a failover. A backend then tries another node.
constexpr Duration confirmation_gap_max = 1s;

/// Returns whether batch, for which check_batch() has returned result, would change the state.
bool has_new_commands(const CommandBatch& batch, const BackendResult& result) {
  return result.error == BackendError::none && batch.first_sequence + batch.payloads.size() > result.next_sequence;
}

/// Returns the cluster in which the world began, or the earliest one that history still lists.
std::uint64_t get_origin_id(const HistoryId& history) {
  std::uint64_t origin_id = history.backup_cluster_id != 0 ? history.backup_cluster_id : history.cluster_id;
  for (const RestoreRecord& restore : history.earlier_restores) {
    origin_id = restore.backup_cluster_id != 0 ? restore.backup_cluster_id : origin_id;
  }
  return origin_id;
}

}  // namespace

void BackendServer::add_request(TimePoint now, BackendRequest request) {
  if (auto* query = std::get_if<EventRequest>(&request)) {
    const TimePoint wait_end_time = now + query->query.wait_time;
    queries_.push_back({std::move(*query), wait_end_time});
    return;
  }
  auto& [operation, callback] = std::get<OperationRequest>(request);
  const auto convert_cursor = [&](EventCursor& cursor) -> BackendOperation {
    // This node may lag behind the cursor. If it lags by a branch, the log refuses the command.
    const EventCursor& end = get_outbox().get_end();
    return EventAcknowledgement{cursor.get_branch_id() == end.get_branch_id()
                                    ? cursor.sequence
                                    : find_common_sequence(cursor, end).value_or(0)};
  };
  add_operation(now,
                std::visit(Overloaded{convert_cursor, [](auto& other) -> BackendOperation { return std::move(other); }},
                           operation),
                std::move(callback));
}

void BackendServer::add_operation(TimePoint now, BackendOperation operation, ResultCallback callback) {
  PendingOperation& pending = operations_.emplace_back(
      PendingOperation{.callback = std::move(callback), .deadline = now + backend_request_timeout});
  auto* batch = std::get_if<CommandBatch>(&operation);
  pending.is_batch = batch != nullptr;
  if (batch != nullptr && !has_new_commands(*batch, check_batch(*batch))) {
    pending.withheld_batch = std::move(*batch);
    operation = EventAcknowledgement{};
  }
  set_command(pending, get_outbox().get_end().get_branch_id(), std::move(operation));
}

void BackendServer::set_command(PendingOperation& operation, std::uint64_t branch_id, BackendOperation content) {
  operation.request_id = request_id_ = extend_hash(request_id_, 0);
  operation.record = encode_message(Command(BackendCommand{request_id_, branch_id, std::move(content)}));
  operation.submit_time.reset();
}

void BackendServer::decide_batch(PendingOperation& operation, const BackendResult& barrier_result) {
  BackendResult result = check_batch(*operation.withheld_batch);
  // A restore may have followed the barrier in its entry.
  if (has_new_commands(*operation.withheld_batch, result) ||
      (result.error == BackendError::none && barrier_result.branch_id != get_outbox().get_end().get_branch_id())) {
    set_command(operation, barrier_result.branch_id, *std::exchange(operation.withheld_batch, std::nullopt));
    return;
  }
  result.tick = barrier_result.tick;
  result.branch_id = barrier_result.branch_id;
  operation.result = std::move(result);
}

void BackendServer::add_results(const TickEvents& events) {
  for (const auto& [request_id, result] : events.backend_results) {
    const auto operation = std::ranges::find(operations_, request_id, &PendingOperation::request_id);
    if (operation == operations_.end() || operation->result) {
      continue;
    }
    if (operation->withheld_batch && result.error == BackendError::none) {
      decide_batch(*operation, result);
    } else {
      operation->result = result;
    }
  }
}

Bytes BackendServer::serve_requests(TimePoint now, bool is_enabled, Tick confirmed_tick, Tick rejected_tick) {
  is_enabled_ = is_enabled;
  serving_time_ = now;
  if (std::exchange(confirmed_tick_, confirmed_tick) != confirmed_tick && is_enabled) {
    expiry_time_ = now + confirmation_gap_max;
  }
  if (const std::uint64_t id = get_outbox().get_end().get_branch_id(); std::exchange(branch_id_, id) != id) {
    branch_tick_ = state_.get_tick();
  }
  bool has_served_batch = false;
  operations_.remove_if([&](PendingOperation& operation) {
    // The timeout of a batch excludes its wait for the earlier ones, for as long as those complete.
    if (has_served_batch && operation.is_batch) {
      operation.deadline = now + backend_request_timeout;
    }
    std::optional<BackendResult> result = find_result(now, operation, rejected_tick);
    if (result) {
      has_served_batch |= operation.is_batch && result->error != BackendError::unavailable;
      operation.callback(std::move(*result));
    }
    return result.has_value();
  });
  queries_.remove_if([&](PendingQuery& query) {
    std::optional<EventPage> page = find_page(now, query);
    if (page) {
      query.request.callback(std::move(*page));
    }
    return page.has_value();
  });
  return take_due_records(now);
}

void BackendServer::resubmit_operations() {
  for (PendingOperation& operation : operations_) {
    operation.submit_time.reset();
  }
}

Bytes BackendServer::take_due_records(TimePoint now) {
  Bytes records;
  std::size_t submitted_size = 0;
  for (PendingOperation& operation : operations_) {
    if (operation.result || (!operation.submit_time && operation.is_batch && submitted_size >= submitted_size_limit)) {
      continue;
    }
    submitted_size += operation.record.size();
    if (now >= operation.submit_time.value_or(now)) {
      operation.submit_time =
          now + std::max(resubmission_interval_min, resubmission_time_per_byte * std::ssize(operation.record));
      records.insert(records.end(), operation.record.begin(), operation.record.end());
    }
  }
  return records;
}

std::optional<BackendResult> BackendServer::find_result(TimePoint now, PendingOperation& operation,
                                                        Tick rejected_tick) const {
  if (operation.result && operation.result->tick <= rejected_tick) {
    operation.result.reset();
    operation.submit_time.reset();
  }
  if (is_enabled_ && operation.result && operation.result->tick <= confirmed_tick_) {
    return std::move(operation.result);
  }
  if (now >= std::min(operation.deadline, expiry_time_)) {
    return BackendResult{.error = BackendError::unavailable};
  }
  return std::nullopt;
}

std::optional<EventPage> BackendServer::find_page(TimePoint now, PendingQuery& query) {
  if (query.barrier == Barrier::pending) {
    return std::nullopt;
  }
  if (query.barrier == Barrier::failed || now >= expiry_time_) {
    return EventPage{.error = BackendError::unavailable};
  }
  if (!is_enabled_ || confirmed_tick_ < branch_tick_) {
    return std::nullopt;
  }
  const Outbox& outbox = get_outbox();
  const EventCursor end = add_root_branch(outbox.get_end(), get_origin_id(state_.get_history_id()));
  const std::optional<EventCursor>& cursor = query.request.query.cursor;
  const std::optional<std::uint64_t> common_sequence =
      cursor ? find_common_sequence(*cursor, end) : outbox.get_acknowledged_sequence();
  // Until it has applied a command that is newer than the query, a node that lags looks like one that was restored, and
  // has events that are acknowledged.
  const bool needs_barrier = cursor ? common_sequence != cursor->sequence ||
                                          std::ranges::count(end.branches, cursor->get_branch_id(), &Branch::id) == 0
                                    : query.request.query.event_count_max > 0;
  if (needs_barrier && query.barrier == Barrier::absent) {
    query.barrier = Barrier::pending;
    add_operation(now, EventAcknowledgement{}, [&query](const BackendResult& result) {
      query.barrier = result.tick != 0 ? Barrier::passed : Barrier::failed;
    });
    return std::nullopt;
  }
  if (!common_sequence) {
    return EventPage{.error = BackendError::unknown_cursor};
  }
  const std::uint64_t start_sequence = std::max(*common_sequence, outbox.get_acknowledged_sequence());
  EventPage page{.rolled_back_count = cursor ? cursor->sequence - *common_sequence : 0,
                 .missed_count = start_sequence - *common_sequence,
                 .first_sequence = start_sequence + 1};
  const std::size_t count = outbox.read_events(start_sequence, confirmed_tick_, query.request.query.event_count_max,
                                               page_size_max, page.events);
  if (count + page.rolled_back_count + page.missed_count == 0 && now < query.wait_end_time &&
      !query.request.cancellation.stop_requested() && (!cursor || cursor->get_branch_id() == branch_id_)) {
    return std::nullopt;
  }
  page.cursor = {start_sequence + count, end.branches, end.lineage};
  return page;
}

TimePoint BackendServer::get_deadline() const {
  TimePoint deadline = operations_.empty() && queries_.empty() ? never : expiry_time_;
  for (const PendingOperation& operation : operations_) {
    deadline =
        std::min({deadline, operation.deadline, operation.result ? never : operation.submit_time.value_or(never)});
  }
  for (const PendingQuery& query : queries_) {
    deadline = std::min(deadline, query.wait_end_time > serving_time_ ? query.wait_end_time : never);
  }
  return deadline;
}

}  // namespace twinrender
