#include "edge/replica/record_fetcher.h"

namespace twinrender {
namespace {

/// The time for which the replies may queue in front of a tick.
constexpr Duration queue_delay_target = 10ms;
constexpr std::size_t window_size_min = record_size_max;
constexpr std::size_t window_size_max = 2U << 20U;
/// Each reply is a sample of the queue's delay, and a tick can leave between two.
constexpr std::size_t request_size_max = 64U << 10U;
/// A window has at least this many requests, so that the link is not idle for a round trip after each.
constexpr std::size_t request_count_min = 4;
/// Approximates the bytes of a RecordChange besides its data.
constexpr std::size_t record_overhead_size = 24;
/// Beyond the round trip.
constexpr Duration reply_timeout = 200ms;
/// After a timeout, as of a node of release 0.6.0, which ignores requests.
constexpr Duration silent_node_backoff = 1s;
/// After a reply that lacks a record, since that node and the feed are at different ticks.
constexpr Duration lagging_node_backoff = 2 * tick_period;

}  // namespace

void RecordFetcher::set_version(WorldVersionPointer version) {
  version_ = std::move(version);
  waiting_sessions_.clear();
  for (const SessionId session_id : version_->get_incomplete_session_ids()) {
    WaitingSession& waiting = waiting_sessions_.emplace_back(WaitingSession{0, version_->find_session(session_id)});
    for (const SharedRecordPointer& record : waiting.session->records->get_shared_records()) {
      waiting.missing_size += record->data ? 0 : record->size + record_overhead_size;
    }
  }
  // No small account waits for a large one, and a transfer ends before the next begins.
  std::ranges::stable_sort(waiting_sessions_, {}, &WaitingSession::missing_size);
}

std::vector<RecordRequest> RecordFetcher::take_requests(TimePoint now, ConnectionId connection_id,
                                                        const FeedConnection& connection) {
  Window& window = windows_[connection_id];
  if (!window.requests.empty() && now >= window.requests.begin()->second.deadline) {
    handle_disconnect(connection_id);
    window.size = window_size_min;
    window.resume_time = now + silent_node_backoff;
  }
  if (waiting_sessions_.empty()) {
    // The next transfer may meet another load on the link.
    window.size = std::min(window.size, request_size_max);
  }
  std::vector<RecordRequest> requests;
  if (now < window.resume_time || waiting_sessions_.empty() || !connection.is_responsive(now)) {
    return requests;
  }
  const TimePoint deadline = now + 2 * connection.get_path_delay() + reply_timeout;
  for (const WaitingSession& waiting : waiting_sessions_) {
    PendingRequest* pending = nullptr;
    for (const SharedRecordPointer& record : waiting.session->records->get_shared_records()) {
      if (record->data || now < record->request_deadline) {
        continue;
      }
      const bool is_new_request =
          pending == nullptr || pending->size >= std::min(request_size_max, window.size / request_count_min);
      if (window.in_flight_size >= window.size || (is_new_request && requests.size() == record_request_count_max)) {
        return requests;
      }
      if (is_new_request) {
        requests.push_back({++last_request_id_, waiting.session->avatar.id});
        pending = &(window.requests[last_request_id_] = {now, deadline});
      }
      requests.back().keys.push_back(record->key);
      record->request_deadline = deadline;
      pending->records.push_back(record);
      pending->size += record->size + record_overhead_size;
      pending->in_flight_size = window.in_flight_size += record->size + record_overhead_size;
    }
  }
  return requests;
}

void RecordFetcher::handle_reply(TimePoint now, ConnectionId connection_id, const FeedConnection& connection,
                                 const RecordReply& reply) {
  std::size_t known_count = 0;
  for (const RecordChange& change : reply.records) {
    const SessionView* session = version_ ? version_->find_session(change.session_id) : nullptr;
    const SharedRecordPointer record =
        session != nullptr && session->records ? session->records->find_shared_record(change.key) : nullptr;
    if (record && !record->data && change.data && change.data->size() == record->size &&
        compute_record_digest(change.key, *change.data) == record->digest) {
      record->store_data(*change.data);
    }
    known_count += !record || record->data ? 1 : 0;
  }
  Window& window = windows_[connection_id];
  const auto entry = window.requests.extract(reply.request_id);
  if (!entry) {
    // The node was only slow.
    window.resume_time = distant_past;
    return;
  }
  const PendingRequest& request = entry.mapped();
  window.in_flight_size -= request.size;
  if (known_count < request.records.size()) {
    release_records(request);
    window.resume_time = now + lagging_node_backoff;
  }
  if (reply.records.size() < request.records.size()) {
    return;
  }
  // The link has carried request.in_flight_size in round_trip. The window is what it carries in target_round_trip.
  const Duration round_trip = std::max<Duration>(now - request.send_time, 1us);
  const Duration target_round_trip = 2 * connection.get_path_delay() + queue_delay_target;
  const double ratio = round_trip + queue_delay_target / 2 < target_round_trip
                           ? 2
                           : to_seconds(target_round_trip) / to_seconds(round_trip);
  const auto size = static_cast<std::size_t>(ratio * static_cast<double>(request.in_flight_size));
  window.size = std::clamp(ratio < 1 ? std::min(size, window.size) : std::max(size, window.size), window_size_min,
                           window_size_max);
}

void RecordFetcher::handle_disconnect(ConnectionId connection_id) {
  const Window window = std::exchange(windows_[connection_id], {});
  for (const auto& [id, request] : window.requests) {
    release_records(request);
  }
}

void RecordFetcher::release_records(const PendingRequest& request) {
  for (const std::weak_ptr<SharedRecord>& pointer : request.records) {
    if (const SharedRecordPointer record = pointer.lock(); record && !record->data) {
      record->request_deadline = distant_past;
    }
  }
}

}  // namespace twinrender
