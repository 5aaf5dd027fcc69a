#pragma once

#include <map>

#include "daemon/admin_server.h"
#include "daemon/telemetry/timeline_store.h"

namespace twinrender {

/// A logic node's side of the telemetry: it stores what edges upload, and answers the admin API's queries for it. It is
/// thread-safe, and never uses the node's event loop.
class TelemetryCollector {
 public:
  TelemetryCollector(const TimelineLimits& limits, std::uint64_t process_id);

  /// Returns the acknowledgement, or nothing if upload is malformed.
  [[nodiscard]] std::optional<Bytes> handle_upload(ByteView upload);
  /// The routes refer to this object.
  [[nodiscard]] AdminQueries create_queries() const;
  [[nodiscard]] std::size_t get_timeline_memory_size() const { return timeline_.get_memory_size(); }
  [[nodiscard]] TimelineStore& get_timeline() { return timeline_; }

 private:
  struct ReceivedHeartbeat {
    TimePoint time;
    EdgeHeartbeat heartbeat;
  };

  void store_heartbeat(TimePoint now, EdgeHeartbeat heartbeat);
  [[nodiscard]] HeartbeatReply list_heartbeats() const;

  TimelineStore timeline_;
  mutable std::mutex mutex_;  ///< Guards the members below.
  /// By site id. Shared, so that a query copies no heartbeat under the lock.
  std::map<std::string, std::shared_ptr<const ReceivedHeartbeat>> heartbeats_;
  TimePoint expiry_check_time_ = distant_past;
};

}  // namespace twinrender
