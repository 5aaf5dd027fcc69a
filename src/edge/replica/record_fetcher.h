#pragma once

#include <map>

#include "edge/replica/feed_connection.h"

namespace twinrender {

/// Fetches the records that the feed has omitted and the edge lacks, from all its feed nodes at once. Any node may
/// supply a record, since the feed has named its digest. See journal/record-fetching.md.
class RecordFetcher {
 public:
  explicit RecordFetcher(std::size_t connection_count) : windows_(connection_count) {}

  /// Selects the missing records of version, which is the newest that the edge uses.
  void set_version(WorldVersionPointer version);
  /// Returns the requests that the connection's window permits.
  [[nodiscard]] std::vector<RecordRequest> take_requests(TimePoint now, ConnectionId connection_id,
                                                         const FeedConnection& connection);
  void handle_reply(TimePoint now, ConnectionId connection_id, const FeedConnection& connection,
                    const RecordReply& reply);
  void handle_disconnect(ConnectionId connection_id);

 private:
  /// Takes 13 ms at 10 Mbit/s.
  static constexpr std::size_t initial_window_size = 16U << 10U;

  struct PendingRequest {
    TimePoint send_time;
    TimePoint deadline;
    std::size_t size = 0;
    std::size_t in_flight_size = 0;  ///< Of its connection, including this request.
    /// They do not outlast their session on this edge.
    std::vector<std::weak_ptr<SharedRecord>> records;
  };

  /// Limits the bytes in flight on one connection, so that their queue delays no tick.
  struct Window {
    std::size_t size = initial_window_size;
    std::size_t in_flight_size = 0;
    std::map<std::uint64_t, PendingRequest> requests;  ///< By RecordRequest::id.
    TimePoint resume_time = distant_past;
  };

  struct WaitingSession {
    std::size_t missing_size = 0;
    const SessionView* session = nullptr;
  };

  /// Lets any connection request the records of request that are still missing.
  static void release_records(const PendingRequest& request);

  std::vector<Window> windows_;  ///< By connection.
  WorldVersionPointer version_;
  /// In the order of their requests.
  std::vector<WaitingSession> waiting_sessions_;
  std::uint64_t last_request_id_ = 0;
};

}  // namespace twinrender
