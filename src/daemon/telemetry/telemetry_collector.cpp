#include "daemon/telemetry/telemetry_collector.h"

#include "daemon/admin_paths.h"
#include "daemon/telemetry/timeline.h"
#include "world/site_table.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

/// Operators can reach an edge without a table for this long after it has lost the logic tier.
constexpr Duration heartbeat_retention = 10min;
constexpr Duration expiry_check_interval = 10s;

std::string encode_reply(const auto& reply) {
  const Bytes encoding = encode_message(reply);
  return {encoding.begin(), encoding.end()};
}

}  // namespace

TelemetryCollector::TelemetryCollector(const TimelineLimits& limits, std::uint64_t process_id)
    : timeline_(get_unix_time(), limits, process_id) {}

std::optional<Bytes> TelemetryCollector::handle_upload(ByteView upload) {
  std::optional<TelemetryUpload> message = decode_message<TelemetryUpload>(upload);
  if (!message || !timeline_.add_events(get_unix_time(), message->events)) {
    return std::nullopt;
  }
  if (message->heartbeat) {
    store_heartbeat(Clock::now(), *std::move(message->heartbeat));
  }
  return encode_message(TelemetryAcknowledgement{message->number});
}

void TelemetryCollector::store_heartbeat(TimePoint now, EdgeHeartbeat heartbeat) {
  auto received = std::make_shared<const ReceivedHeartbeat>(ReceivedHeartbeat{now, std::move(heartbeat)});
  const std::string& site_id = received->heartbeat.site.id;
  const std::scoped_lock lock(mutex_);
  if (now >= expiry_check_time_) {
    expiry_check_time_ = now + expiry_check_interval;
    std::erase_if(heartbeats_, [&](const auto& entry) { return now - entry.second->time > heartbeat_retention; });
  }
  // The whole directory may be replaced within the retention.
  if (heartbeats_.size() < 2 * site_count_max || heartbeats_.contains(site_id)) {
    heartbeats_[site_id] = received;
  }
}

HeartbeatReply TelemetryCollector::list_heartbeats() const {
  std::vector<std::shared_ptr<const ReceivedHeartbeat>> entries;
  std::unique_lock lock(mutex_);
  std::ranges::copy(heartbeats_ | std::views::values, std::back_inserter(entries));
  lock.unlock();
  HeartbeatReply reply;
  const TimePoint now = Clock::now();
  for (const std::shared_ptr<const ReceivedHeartbeat>& entry : entries) {
    reply.heartbeats.push_back({now - entry->time, entry->heartbeat});
  }
  return reply;
}

AdminQueries TelemetryCollector::create_queries() const {
  return {{admin_paths::heartbeats, [this](const QueryParameters&) { return encode_reply(list_heartbeats()); }},
          {admin_paths::timeline,
           [this](const QueryParameters& parameters) {
             return encode_reply(timeline_.find_events(parse_timeline_query(parameters)));
           }},
          {admin_paths::timeline_tail, [this](const QueryParameters& parameters) {
             return encode_reply(timeline_.read_tail(
                 {parse_integer_parameter(parameters, "process_id"), parse_integer_parameter(parameters, "position")}));
           }}};
}

}  // namespace twinrender
