#include "daemon/telemetry/telemetry_uploader.h"

namespace twinrender {
namespace {

/// A node that takes longer gets no upload until it has caught up. It covers the longest usable path to the logic tier.
constexpr Duration acknowledgement_timeout = 2500ms;

}  // namespace

void TelemetryUploader::send_upload(TimePoint now, Duration unix_time, std::vector<ReceivedReports> reports,
                                    std::optional<EdgeHeartbeat> heartbeat) {
  Bytes records;
  for (const ReceivedReports& received : reports) {
    for (SessionEvent event : received.events) {
      event.report.start_time += unix_time - now.time_since_epoch();
      WireWriter{records}(event);
    }
  }
  const Bytes message = encode_message(TelemetryUpload{++last_number_, records, std::move(heartbeat)});
  std::size_t sent_count = 0;
  for (ConnectionId id = 0; id < upload_times_.size() && sent_count < copy_count; ++id) {
    std::deque<TimePoint>& times = upload_times_[id];
    if ((times.empty() || now - times.front() < acknowledgement_timeout) && send_(id, message)) {
      times.push_back(now);
      ++sent_count;
    }
  }
  while (!pending_uploads_.empty() && now - pending_uploads_.begin()->second.time >= acknowledgement_timeout) {
    pending_uploads_.erase(pending_uploads_.begin());
  }
  if (sent_count > 0 && !reports.empty()) {
    pending_uploads_[last_number_] = {now, std::move(reports)};
  }
}

void TelemetryUploader::handle_message(ConnectionId connection_id, ByteView message) {
  const auto acknowledgement = decode_message<TelemetryAcknowledgement>(message);
  std::deque<TimePoint>& times = upload_times_.at(connection_id);
  if (!acknowledgement || times.empty()) {
    return;
  }
  times.pop_front();
  if (const auto upload = pending_uploads_.extract(acknowledgement->number)) {
    std::ranges::for_each(upload.mapped().reports, &ReceivedReports::confirm_storage);
  }
}

}  // namespace twinrender
