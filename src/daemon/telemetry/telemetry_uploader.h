#pragma once

#include <deque>
#include <functional>
#include <map>

#include "edge/received_reports.h"
#include "protocol/environment.h"
#include "protocol/telemetry_messages.h"

namespace twinrender {

/// An edge's side of the telemetry, without I/O. It sends each upload to two of the edge's feed nodes, and confirms the
/// reports to their clients at the first acknowledgement. It repeats nothing, since the clients do.
class TelemetryUploader {
 public:
  static constexpr std::size_t copy_count = 2;
  /// Returns false unless the connection is open, and leads to a node of the edge's cluster.
  using SendFunction = std::function<bool(ConnectionId, const Bytes&)>;

  /// The connections with lower ids are preferred.
  TelemetryUploader(std::size_t connection_count, SendFunction send)
      : upload_times_(connection_count), send_(std::move(send)) {}

  /// unix_time is now since the Unix epoch.
  void send_upload(TimePoint now, Duration unix_time, std::vector<ReceivedReports> reports,
                   std::optional<EdgeHeartbeat> heartbeat);
  void handle_message(ConnectionId connection_id, ByteView message);
  void handle_connect(ConnectionId connection_id) { upload_times_.at(connection_id).clear(); }

 private:
  struct PendingUpload {
    TimePoint time;
    std::vector<ReceivedReports> reports;
  };

  /// For each connection, when its unacknowledged uploads were sent.
  std::vector<std::deque<TimePoint>> upload_times_;
  SendFunction send_;
  std::uint64_t last_number_ = 0;
  std::map<std::uint64_t, PendingUpload> pending_uploads_;  ///< By number.
};

}  // namespace twinrender
