// The rows of a history. Times are microseconds of scenario time.
#pragma once

#include <optional>
#include <string>

#include "protocol/freeze_cause.h"

namespace twinrender {

struct FrameRecord {
  std::int64_t display_us = 0;
  std::int64_t received_us = 0;
  std::int64_t pose_us = 0;
  Tick tick = 0;
  Tick state_tick = 0;
  std::string_view site_id;
  StreamEpoch stream_epoch = 0;
  InputSequence input_sequence = 0;
  std::uint32_t input_digest = 0;
  // Both are absent in a history that was recorded without these columns.
  std::optional<std::int64_t> decoded_us;  ///< When the host had decoded the frame, in wall-clock time.
  std::optional<double> view_error_deg;
  std::optional<FreezeCause> gap_cause;  ///< Of the gap that this frame ends, if any.
  /// See ClientTuning::should_verify_frames.
  bool is_verified = false;
  bool is_corrupt = false;
  std::optional<double> displayed_view_error_deg;  ///< After reprojection, and absent without it.
  bool is_uncovered = false;                       ///< The reprojected frame lacks a part of the display.
  /// The stall of the player's host that has been subtracted from received_us. See IngressStallMeter.
  std::int64_t host_stall_us = 0;
};

enum class InputKind : std::uint8_t { tap, move };

/// The reason of the recovery by which a new client resumes a session whose acknowledged inputs were rolled back.
inline constexpr std::string_view resumption_reason = "resumed_after_rollback";

struct HandoverRecord {
  AttemptKind kind{};  ///< handover or recovery.
  std::string source_site_id;
  std::string destination_site_id;
  std::int64_t start_us = 0;
  std::optional<std::int64_t> switch_us;
  std::int64_t end_us = 0;
  AttemptOutcome outcome{};
  std::string reason;
  std::uint32_t matched_frames = 0;
  std::optional<double> flicker;
  std::uint32_t extra_frames = 0;
  std::optional<double> frame_flicker;
  /// Both are empty unless the attempt has a GateFailure.
  std::string gate_limit;
  std::string gate_region;
};

struct FaultRecord {
  std::string action;
  std::string target;
  std::int64_t start_us = 0;
  std::optional<std::int64_t> end_us;
  /// Of the voter that logic:leader or logic:follower selected.
  std::optional<std::uint32_t> node_id;
};

struct SiteLoadRecord {
  std::string site_id;
  std::int64_t time_us = 0;
  std::uint32_t peak_instance_count = 0;
  double utilization = 0;
};

/// Receives what the players of one thread observe. player_index indexes Scenario::players. One player's calls are in
/// time order, except that a handover is recorded after its window.
class HistorySink {
 public:
  virtual ~HistorySink() = default;

  virtual void record_input(std::size_t player_index, InputSequence sequence, InputKind kind, ByteView payload,
                            std::int64_t created_us) = 0;
  virtual void record_acknowledgement(std::size_t player_index, InputSequence sequence, Tick tick,
                                      std::int64_t ack_us) = 0;
  virtual void record_frame(std::size_t player_index, const FrameRecord& frame) = 0;
  virtual void record_handover(std::size_t player_index, const HandoverRecord& handover) = 0;
  virtual void record_join_refusal(std::size_t player_index, std::int64_t time_us) = 0;
  /// byte_count is the UDP payload that edges sent to the player in its whole session, before the emulated link.
  virtual void record_traffic(std::size_t /*player_index*/, std::uint64_t /*byte_count*/) {}
  /// The player's emulated link drops every datagram from start_us until end_us.
  virtual void record_blackout(std::size_t /*player_index*/, std::int64_t /*start_us*/, std::int64_t /*end_us*/) {}
  /// The player leaves during a gap.
  virtual void record_final_gap(std::size_t /*player_index*/, FreezeCause /*cause*/) {}
  /// The player's last call.
  virtual void record_leave(std::size_t player_index) = 0;
};

}  // namespace twinrender
