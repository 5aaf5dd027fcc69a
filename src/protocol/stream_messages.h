// The plaintexts of the datagrams between a client and one render instance.
#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/datagram.h"
#include "protocol/erasure_code.h"
#include "protocol/frame_cue.h"
#include "protocol/handover.h"
#include "protocol/incarnation.h"
#include "protocol/session_report.h"
#include "protocol/stall_messages.h"
#include "protocol/tick_clock.h"
#include "protocol/wire.h"
#include "twinrender/stream_codec.h"

namespace twinrender {

inline constexpr std::size_t inputs_per_update_max = 32;
/// Covers the inputs of the longest round trip at their rate limit.
inline constexpr std::size_t acknowledgements_per_status_max = 48;
inline constexpr std::size_t parity_count_max = 8;
/// A frame gets StreamUpdate::parity_count parity shards for each started group of this many data shards.
inline constexpr std::size_t parity_group_shard_count = 16;
/// A resend has this many shards more than the frame has data shards, since a burst of losses may still be going on.
inline constexpr std::size_t resend_extra_shard_count = 4;
inline constexpr std::size_t requests_per_resend_max = 16;
/// Leaves about half of prediction_tick_count_max, and stays within the versions that an edge retains.
inline constexpr TickCount state_lag_max = 16;
/// No frame is due longer before the seal of its tick. On a very long path, a late frame is better than one whose state
/// cannot be predicted.
inline constexpr Duration request_prediction_time_max = get_tick_duration(prediction_tick_count_max - 6);
/// At any pacing rate, this many shards may leave back to back.
inline constexpr std::size_t paced_burst_shard_count = 2;
inline constexpr std::size_t pose_history_count_max = 60;
inline constexpr TickCount pose_history_stride = 2;

/// Returns duration in whole milliseconds, limited to one byte.
constexpr std::uint8_t to_saturated_ms(Duration duration) {
  return static_cast<std::uint8_t>(
      std::clamp<std::int64_t>(duration / 1ms, 0, std::numeric_limits<std::uint8_t>::max()));
}

/// What an instance is to its client.
enum class StreamRole : std::uint8_t {
  twin,          ///< Warms up, then renders for the gate.
  replacement,   ///< Renders at once, since no working stream is displayed.
  displayed,     ///< The chosen stream.
  handing_over,  ///< The chosen stream, while a twin exists.
};

struct PoseSample {
  ViewPose pose;
  Duration sample_time{};  ///< On the client's clock.

  static void visit_fields(auto& self, auto& visit) { visit(self.pose, self.sample_time); }
  static constexpr std::size_t fixed_field_count = 2;
};

struct FrameRequest {
  Tick tick = 0;
  /// The frame shows the state of tick - state_lag, extrapolated to tick, so it can be rendered that much earlier.
  std::uint8_t state_lag = 0;
  PoseSample pose;

  static void visit_fields(auto& self, auto& visit) { visit(self.tick, self.state_lag, self.pose); }
  static constexpr std::size_t fixed_field_count = 3;
};

/// Part of every update, and sent alone when an input is created, so that it does not wait for the next tick.
struct InputBatch {
  InputSequence confirmed_sequence = 0;
  /// The unacknowledged inputs, starting at confirmed_sequence + 1.
  absl::InlinedVector<ByteView, 4> payloads;

  static void visit_fields(auto& self, auto& visit) { visit(self.confirmed_sequence, self.payloads); }
  static constexpr std::size_t fixed_field_count = 2;
};

/// Unacknowledged inputs that need not start with the oldest.
struct InputRange {
  InputBatch batch;
  std::uint8_t skipped_count = 0;  ///< The payloads start this many inputs later than InputBatch says.

  static void visit_fields(auto& self, auto& visit) { visit(self.batch, self.skipped_count); }
  static constexpr std::size_t fixed_field_count = 2;
};

/// Takes the place of the StreamRelease that closes a session, if inputs are pending. The instance closes the session
/// once it has forwarded them all, so the close overtakes none.
struct FinalInputs {
  InputRange range;
  InputSequence last_sequence = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.range, self.last_sequence); }
  static constexpr std::size_t fixed_field_count = 2;
};

/// Part of every update, and sent alone when a frame cannot be decoded, so that recovery does not wait for a tick.
struct FrameFeedback : DecoderFeedback {
  static void visit_fields(auto& self, auto& visit) {
    visit(Compact(self.decoded_tick), CompactBefore(self.long_term_tick, self.decoded_tick), Compact(self.blocked_tick),
          Compact(self.failed_tick));
  }
  static constexpr std::size_t fixed_field_count = 4;
};

/// Sent once per tick. It asks for a frame and renews the instance's lease.
struct StreamUpdate {
  Duration send_time{};
  StreamRole role{};
  /// Changes whenever the client maps ticks to other display times.
  std::uint8_t timeline_id = 0;
  std::uint8_t clock_epoch = 0;  ///< The low bits of the epoch of the tick clock that the client follows.
  FrameRequest request;
  /// The frame must leave the edge at most this long after the earliest possible arrival of this update.
  Duration render_budget{};
  /// A frame that leaves this much later than that misses its refresh.
  std::uint8_t downlink_margin_ms = 0;
  /// However late the update arrives, the frame must leave the edge at most this long after the seal of its tick.
  std::uint8_t seal_budget_ms = std::numeric_limits<std::uint8_t>::max();
  std::uint8_t parity_count = 0;
  std::uint8_t frame_rate = ticks_per_second;  ///< See is_tick_rendered.
  std::uint32_t site_update_checksum = 0;      ///< Of the last SiteUpdate received.
  InputBatch inputs;
  std::optional<StallReport> stall_report;
  FrameFeedback feedback;
  /// See EncoderControl.
  std::uint8_t unacknowledged_tick_count_max = 0;
  /// For a lossy codec. The edge caps it at its own setting, which 0 selects.
  std::uint32_t bitrate_kbit_per_s = 0;
  /// Asks for FrameHeader::pixel_checksum.
  bool should_send_checksum = false;
  /// Has an empty shard precede each frame of one datagram, since the spacing of a pair measures the capacity.
  bool should_send_pairs = false;
  /// The rate at which shards leave, or 0 on an unlimited link.
  std::uint32_t pacing_kbit_per_s = 0;
  std::uint8_t signature_percent = 0;  ///< See has_signature.
  bool is_path_long = false;           ///< The path is noisy, or longer than a direct radio link.
  /// Of the stream's datagrams of about the last 0.5 s, or 0 if the session's own queue explains the loss.
  std::uint8_t loss_percent = 0;
  /// The client cannot read its pictures, so it needs signatures even with a lossless codec.
  bool has_surfaces = false;
  /// These three cover the time since the previous update, and are 0 unless loss_percent is above 0. See LossCounts.
  std::uint32_t received_size = 0;
  std::uint8_t tail_loss_count = 0;
  std::uint8_t head_loss_count = 0;
  /// The frame must show this input, or 0. For it, the edge lowers the state lag as far as state_lag_min.
  InputSequence required_input_sequence = 0;
  std::uint8_t state_lag_min = 0;
  /// The longest time by which the path has delayed a shard since the previous update, or 0 for ordinary jitter.
  std::uint8_t downlink_delay_ms = 0;
  /// Asks for signatures that depend on the tick, since both edges of the overlap have StreamStatus::can_vary_folding.
  bool should_vary_folding = false;
  /// The last part of render_budget, which only the wait for an input's state may use. Any other frame is rendered this
  /// long before its deadline, with the best pose and state that the edge has.
  std::uint8_t input_wait_ms = 0;
  /// The client predicts its poses, so the edge may continue their motion for a tick whose request has not arrived.
  bool is_pose_predicted = false;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.send_time, self.role, self.timeline_id, self.clock_epoch, self.request, self.render_budget,
          self.downlink_margin_ms, self.seal_budget_ms, self.parity_count, self.frame_rate, self.site_update_checksum,
          self.inputs, self.stall_report, self.feedback, self.unacknowledged_tick_count_max,
          Compact(self.bitrate_kbit_per_s), self.should_send_checksum, self.should_send_pairs,
          Compact(self.pacing_kbit_per_s), self.signature_percent, self.is_path_long, self.loss_percent,
          self.has_surfaces, self.received_size, self.tail_loss_count, self.head_loss_count,
          Compact(self.required_input_sequence), self.state_lag_min, self.downlink_delay_ms, self.should_vary_folding,
          self.input_wait_ms, self.is_pose_predicted);
  }
  static constexpr std::size_t fixed_field_count = 22;
};

/// True for frame_rate evenly spaced ticks per second. They are the same in every instance of a session, and differ
/// between sessions.
constexpr bool is_tick_rendered(Tick tick, std::uint8_t frame_rate, SessionId session_id) {
  return (tick.get_value() + session_id.get_value()) % ticks_per_second * frame_rate % ticks_per_second < frame_rate;
}

/// True for signature_percent of the ticks, also among every second or third one. They are the same in every instance.
constexpr bool has_signature(Tick tick, std::uint8_t signature_percent) {
  return tick % 100 * 61 % 100 < signature_percent;
}

/// Returns the most ticks that is_tick_rendered() omits between two frames. Requires frame_rate > 0.
constexpr TickCount count_omitted_ticks(std::uint8_t frame_rate) {
  return (ticks_per_second - 1) / frame_rate;
}

/// The client's recent poses, oldest first and pose_history_stride ticks apart, from which a twin warms up.
struct PoseHistory {
  std::vector<ViewPose> poses;

  static void visit_fields(auto& self, auto& visit) { visit(self.poses); }
  static constexpr std::size_t fixed_field_count = 1;
};

struct RepeatedRequest {
  FrameRequest request;
  /// The most shards that any block of the frame lacks. The default stands for all.
  std::uint8_t missing_shard_count = std::numeric_limits<std::uint8_t>::max();

  static void visit_fields(auto& self, auto& visit) { visit(self.request, self.missing_shard_count); }
  static constexpr std::size_t fixed_field_count = 2;
};

/// Repeats the requests of overdue frames, since either a request or its frame may have been lost.
struct ResendRequest {
  absl::InlinedVector<RepeatedRequest, 2> requests;
  /// From these two, the edge tells whether a frame could have arrived before the request was sent.
  Duration send_time{};
  std::uint8_t round_trip_ms = 0;
  /// The most shards that the link has room for beside the missing ones.
  std::uint8_t extra_shard_count_max = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.requests, self.send_time, self.round_trip_ms, self.extra_shard_count_max);
  }
  static constexpr std::size_t fixed_field_count = 4;
};

/// Asks for a tick that the instance has already rendered, with the same state and a newer pose. A stream's second
/// renderings have their own reference chain, and are never retransmitted. The edge may drop any of them.
struct SecondRequest {
  Tick tick = 0;
  PoseSample pose;
  FrameFeedback feedback;  ///< Of the second renderings.
  /// See EncoderControl.
  std::uint8_t unacknowledged_tick_count_max = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(Compact(self.tick), self.pose, self.feedback, self.unacknowledged_tick_count_max);
  }
  static constexpr std::size_t fixed_field_count = 4;
};

struct StreamRelease {
  bool should_close_session = false;

  static void visit_fields(auto& self, auto& visit) { visit(self.should_close_session); }
};

/// The edge sends it to a client's new address and streams there once the client has returned it.
struct PathChallenge {
  std::uint64_t value = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.value); }
};

using UplinkMessage = std::variant<StreamUpdate, InputBatch, PoseHistory, ResendRequest, StreamRelease, PathChallenge,
                                   SessionReports, FrameFeedback, InputRange, FinalInputs, SecondRequest>;
template <>
inline constexpr Encoding message_encoding<UplinkMessage> = Encoding::tagged;

/// How far an instance is from its frames.
enum class StreamPhase : std::uint8_t {
  awaiting_state,  ///< The edge has no state of the session for the requested tick.
  loading,         ///< The instance has that state, but no ready renderer.
  warming_up,      ///< The renderer advances through past or live scenes, or works on its first frame.
  rendering,       ///< The instance has sent a frame.
};

/// Part of every frame, and sent alone for a tick without a frame.
struct StreamStatus {
  /// The latest StreamUpdate::send_time plus the time that the edge has held it.
  Duration echoed_time{};
  TickClockReading clock;
  Tick state_tick = 0;
  Duration feed_delay{};
  std::uint32_t site_instance_count = 0;
  /// 0 if the site has room for a handover, 1 to 254 as its headroom fills, and 255 beyond that or while it drains.
  std::uint8_t pressure = 0;
  bool has_pose_history = false;
  bool should_leave = false;
  /// The committed ticks of the inputs from first_acknowledged_sequence on.
  InputSequence first_acknowledged_sequence = 0;
  absl::InlinedVector<Tick, 4> acknowledged_ticks;
  /// The edge's setting, or 0 for a lossless codec.
  std::uint32_t bitrate_max_kbit_per_s = 0;
  /// The worker's own queue or a stall of its thread has recently delayed frames, so their lateness is not the link's.
  bool is_edge_late = false;
  /// The server is slow, and asks this session to move if a healthy sibling or a close neighbour has room.
  bool should_evacuate = false;
  /// Below ticks_per_second while the server has too little capacity for this session. See is_tick_rendered.
  std::uint8_t frame_rate_max = ticks_per_second;
  /// Earlier shards wait for StreamUpdate::pacing_kbit_per_s, which echoed_time omits.
  bool has_send_backlog = false;
  /// Many of the worker's sessions report StreamUpdate::is_path_long, so its network is likely to cause rare delays.
  bool are_paths_long = false;
  std::uint16_t lateness_ms = 0;  ///< See SiteStatus.
  StreamPhase phase{};
  /// While is_preparing(), the expected time until the first frame, or 0 if the edge has no estimate.
  std::uint32_t ready_delay_ms = 0;
  /// The typical time from a frame's start to its sending, which is no part of the round trip.
  std::uint8_t render_latency_ms = 0;
  /// The game supports a SecondRequest, and the worker has spare capacity for it.
  bool has_second_rendering = false;
  /// The time until the deadline of the edge's drain, at which it may exit. 0 without one, or after it.
  std::uint32_t drain_remaining_ms = 0;
  /// A logic node has stored the client's reports up to this one. Only a few statuses after a report have it.
  ReportSequence stored_report_sequence = 0;
  /// The low bits of the total size of the datagrams that the instance has received, with their IP and UDP headers.
  std::uint16_t received_size = 0;
  /// The DelayForecast of the pauses of the edge's workers.
  std::uint8_t pause_ms = 0;
  /// The link that the edge's sessions share has just been saturated, so recent losses are not the radio's.
  bool is_egress_limited = false;
  /// The StallSum of the edge process. Each pause counts with its excess over a tick.
  std::uint32_t stall_sum_ms = 0;
  /// See compute_signature(). Only the frames of a stream that needs signatures state it.
  bool can_vary_folding = false;

  [[nodiscard]] bool is_preparing() const { return phase == StreamPhase::loading || phase == StreamPhase::warming_up; }

  static void visit_fields(auto& self, auto& visit) {
    visit(self.echoed_time, Compact(self.clock.epoch), Compact(self.clock.tick_time), Compact(self.state_tick),
          Compact(self.feed_delay), Compact(self.site_instance_count), self.pressure, self.has_pose_history,
          self.should_leave, Compact(self.first_acknowledged_sequence), self.acknowledged_ticks,
          Compact(self.bitrate_max_kbit_per_s), self.is_edge_late, self.should_evacuate, self.frame_rate_max,
          self.has_send_backlog, self.are_paths_long, Compact(self.lateness_ms), self.phase,
          Compact(self.ready_delay_ms), self.render_latency_ms, self.has_second_rendering,
          Compact(self.drain_remaining_ms), self.stored_report_sequence, self.received_size, self.pause_ms,
          self.is_egress_limited, Compact(self.stall_sum_ms), self.can_vary_folding);
  }
  static constexpr std::size_t fixed_field_count = 20;
};
template <>
inline constexpr Encoding message_encoding<StreamStatus> = Encoding::delimited;

struct FrameHeader {
  Tick tick = 0;
  Tick state_tick = 0;
  std::uint64_t state_hash = 0;
  InputSequence input_sequence = 0;
  std::uint32_t input_digest = 0;
  PoseSample pose;
  /// The edge treats the instance as served and no longer drops it under pressure.
  bool is_granted = false;
  /// See FrameLink.
  Tick previous_tick = 0;
  Tick reference_tick = 0;
  std::uint8_t slot_index = 0;
  /// The CRC-32 of the pixels that a lossless encoder received, if the client has asked for it.
  std::optional<std::uint32_t> pixel_checksum;
  bool is_session_resumed = false;  ///< See IncarnationStart.
  /// How long the frame, or the ticks that were skipped just before it, waited for a busy or stalled worker.
  std::uint8_t edge_delay_ms = 0;
  bool is_second_rendering = false;
  /// This frame's, after those of earlier frames that the client has not confirmed. See CueSender.
  std::vector<FrameCue> cues;
  /// Scene::records_hash during an overlap, and otherwise 0. state_hash misses some differences of small records.
  std::uint64_t records_hash = 0;

  [[nodiscard]] FrameLink get_link() const { return {tick, previous_tick, reference_tick, slot_index}; }

  /// Omits tick and is_second_rendering, which a reader takes from the frame's shards beforehand.
  static void visit_fields(auto& self, auto& visit) {
    visit(CompactBefore(self.state_tick, self.tick), self.state_hash, Compact(self.input_sequence), self.input_digest,
          self.pose, self.is_granted, CompactBefore(self.previous_tick, self.tick),
          CompactBefore(self.reference_tick, self.tick), self.slot_index, self.pixel_checksum, self.is_session_resumed,
          self.edge_delay_ms, self.cues, self.records_hash);
  }
  static constexpr std::size_t fixed_field_count = 12;
};
template <>
inline constexpr Encoding message_encoding<FrameHeader> = Encoding::delimited;

/// A frame's payload is a FrameHeader, a StreamStatus, a signature and the encoded image. The signature is empty unless
/// the client has asked for it, and a second rendering has no status. The payload travels as erasure-coded shards.
struct FrameShard {
  Tick tick = 0;
  std::uint32_t payload_size = 0;
  std::uint8_t index = 0;        ///< Within the block.
  std::uint8_t shard_count = 0;  ///< The block's data and parity shards of the first transmission.
  ByteView data;
  std::uint16_t send_time_ms = 0;  ///< The low bits of the edge's clock.
  std::uint8_t block_index = 0;    ///< See get_shard_block().
  bool is_second_rendering = false;

  static void visit_fields(auto& self, auto& visit) {
    visit(Compact(self.tick), Compact(self.payload_size), self.index, self.shard_count, self.data, self.send_time_ms,
          self.block_index, self.is_second_rendering);
  }
  static constexpr std::size_t fixed_field_count = 7;
};

/// The variant index, the other fields of FrameShard and the length of its data take at most 20 bytes.
inline constexpr std::size_t shard_size_max = stream_plaintext_size_max - 20;
/// The IPv4 and UDP headers.
inline constexpr std::size_t ip_udp_header_size = 28;
/// The shard's fields, the envelope, and those headers.
inline constexpr std::size_t packet_overhead_size = datagram_size_max - shard_size_max + ip_udp_header_size;
inline constexpr std::size_t frame_payload_size_max = data_shard_count_max * shard_size_max;
/// Bounds what precedes the image in a frame's payload.
constexpr std::size_t get_frame_prefix_size_max(std::size_t signature_size) {
  return 1024 + carried_cue_size_max + signature_size;
}

/// One page of the servers closer to center than radius_m, ordered by id, and the stalls to expect. A page starts with
/// the last server of the previous one, so it is complete for a range of ids.
struct SiteUpdate {
  std::uint32_t checksum = 0;
  GeoPosition center;
  double radius_m = 0;
  SiteList sites;
  SiteStalls stalls;
  std::vector<Hotspot> hotspots;
  bool is_first_page = true;
  bool is_last_page = true;
  Tick corrected_tick = 0;  ///< The highest FeedUpdate::corrected_tick.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.checksum, self.center, self.radius_m, self.sites, self.stalls, self.hotspots, self.is_first_page,
          self.is_last_page, Compact(self.corrected_tick));
  }
};

/// The instance's last message.
struct StreamEnd {
  AttemptReason reason{};
  std::optional<ResumeHint> resume_hint;
  /// With session_closed and session_replaced: by the log, the incarnation has not held the session since this tick.
  std::optional<Tick> incarnation_end_tick;

  /// live_tick is one at which the incarnation has held the session. A log that denies this has been restored.
  [[nodiscard]] AttemptReason get_reason(Tick live_tick) const {
    return incarnation_end_tick && *incarnation_end_tick <= live_tick ? AttemptReason::session_rolled_back : reason;
  }

  static void visit_fields(auto& self, auto& visit) { visit(self.reason, self.resume_hint, self.incarnation_end_tick); }
};

using DownlinkMessage = std::variant<FrameShard, StreamStatus, SiteUpdate, PathChallenge, StreamEnd>;
template <>
inline constexpr Encoding message_encoding<DownlinkMessage> = Encoding::tagged;

}  // namespace twinrender
