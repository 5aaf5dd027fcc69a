// What edges tell logic nodes outside the log, and what operators' commands read from those. See docs/timeline.md.
#pragma once

#include "protocol/session_report.h"
#include "protocol/site.h"
#include "protocol/wire.h"

namespace twinrender {

template <>
inline constexpr Encoding message_encoding<SessionEvent> = Encoding::delimited;

struct HeartbeatCondition {
  std::string code;
  std::string message;
  bool is_failure = false;

  static void visit_fields(auto& self, auto& visit) { visit(self.code, self.message, self.is_failure); }
};

struct HeartbeatKey {
  std::uint32_t id = 0;
  std::string fingerprint;
  std::optional<std::int64_t> token_expiry_max_unix_s;  ///< See TokenKey.

  static void visit_fields(auto& self, auto& visit) { visit(self.id, self.fingerprint, self.token_expiry_max_unix_s); }
};

/// How operators reach an edge, and the part of its status that the dashboard shows. See EdgeStatus.
struct EdgeHeartbeat {
  SiteDescriptor site;
  std::string admin_address;
  std::string codec_name;
  std::uint32_t frame_scale = 1;
  std::string stream_format;
  std::optional<Duration> feed_lag;
  bool is_ready = false;
  bool is_draining = false;
  bool are_migrations_paused = false;
  std::uint32_t instance_count = 0;
  std::uint32_t twin_count = 0;
  std::uint32_t stalled_session_count = 0;
  std::uint32_t capacity = 0;
  std::uint32_t refused_player_count = 0;
  double utilization = 0;
  std::string slow_cause;
  std::vector<HeartbeatCondition> conditions;
  std::vector<HeartbeatKey> token_keys;
  bool is_leaving = false;  ///< See RegisterSiteCommand.
  std::uint32_t stereo_instance_count = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.site, self.admin_address, self.codec_name, self.frame_scale, self.stream_format, self.feed_lag,
          self.is_ready, self.is_draining, self.are_migrations_paused, self.instance_count, self.twin_count,
          self.stalled_session_count, self.capacity, self.refused_player_count, self.utilization, self.slow_cause,
          self.conditions, self.token_keys, self.is_leaving, self.stereo_instance_count);
  }
};

/// From an edge, in a frame of FrameType::telemetry.
struct TelemetryUpload {
  std::uint64_t number = 0;  ///< Rises with each upload of an edge process.
  ByteView events;           ///< SessionEvent records.
  std::optional<EdgeHeartbeat> heartbeat;

  static void visit_fields(auto& self, auto& visit) { visit(self.number, self.events, self.heartbeat); }
};
template <>
inline constexpr Encoding message_encoding<TelemetryUpload> = Encoding::tagged;

/// The logic node has stored the upload.
struct TelemetryAcknowledgement {
  std::uint64_t number = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.number); }
};
template <>
inline constexpr Encoding message_encoding<TelemetryAcknowledgement> = Encoding::tagged;

/// Why a logic node has no earlier events.
enum class TimelineBound : std::uint8_t {
  process_start,
  retention,  ///< timeline_retention_s
  memory,     ///< timeline_memory_mib
  reply_size,
};

/// A logic node's answer to a query for events.
struct TimelineReply {
  Bytes events;  ///< SessionEvent records, in the order of their arrival.
  /// events has every match that the node has received from then on, since the Unix epoch.
  Duration start_time{};
  TimelineBound bound{};
  /// These two name the position after the node's last event.
  std::uint64_t process_id = 0;
  std::uint64_t end_position = 0;
  /// The query has named a position, and events starts there.
  bool is_continuation = false;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.events, self.start_time, self.bound, self.process_id, self.end_position, self.is_continuation);
  }
};
template <>
inline constexpr Encoding message_encoding<TimelineReply> = Encoding::tagged;

struct StoredHeartbeat {
  Duration age{};
  EdgeHeartbeat heartbeat;

  static void visit_fields(auto& self, auto& visit) { visit(self.age, self.heartbeat); }
};

/// The latest heartbeat of each edge that has sent one to a logic node.
struct HeartbeatReply {
  std::vector<StoredHeartbeat> heartbeats;

  static void visit_fields(auto& self, auto& visit) { visit(self.heartbeats); }
};
template <>
inline constexpr Encoding message_encoding<HeartbeatReply> = Encoding::tagged;

}  // namespace twinrender
