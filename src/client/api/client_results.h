// What the methods of Client return.
#pragma once

#include "client/decoding/decoder.h"
#include "imaging/similarity.h"
#include "imaging/transition.h"
#include "protocol/freeze_cause.h"
#include "protocol/handover.h"
#include "twinrender/game.h"

namespace twinrender {

/// Whether a frame equalled the rendered one before the blend. See ClientTuning::should_verify_frames.
enum class FrameIntegrity : std::uint8_t { unchecked, intact, corrupt };

struct DisplayedSurface {
  DecoderId decoder_id = 0;
  Surface surface = 0;
  LumaCorrection correction;            ///< The blend after a switch.
  LumaCorrection right_eye_correction;  ///< Replaces correction in the lower half of a stereo frame.
};

struct PresentedFrame {
  ByteView pixels;
  /// Replaces pixels if the decoders have surfaces. The caller now owns it.
  std::optional<DisplayedSurface> surface;
  Tick tick = 0;
  Tick state_tick = 0;
  StreamEpoch epoch = 0;
  std::string_view site_id;
  InputSequence input_sequence = 0;
  std::uint32_t input_digest = 0;
  std::uint64_t state_hash = 0;
  ViewPose pose;        ///< As rendered.
  TimePoint pose_time;  ///< Of the latest sample from which pose was predicted.
  TimePoint receive_time;
  FrameIntegrity integrity{};
};

/// One refresh during an overlap or the transition after it. An absent frame is empty.
struct OverlapSnapshot {
  Tick tick = 0;
  ByteView source;
  ByteView twin;
  ByteView displayed;
  std::optional<SimilarityScores> scores;
  std::uint32_t matched_frame_count = 0;
  bool has_switched = false;
};

enum class InputStatus : std::uint8_t { queued, queue_full, payload_too_large, session_closed };

struct InputResult {
  InputStatus status{};
  InputSequence sequence = 0;  ///< Set if status is queued.
};

enum class HandoverPhase : std::uint8_t { idle, requested, warming, matching, switched };

struct ClientStatus {
  HandoverPhase phase = HandoverPhase::idle;
  std::string_view serving_site_id;      ///< Empty before the first frame.
  std::string_view destination_site_id;  ///< Empty if phase is idle or switched.
  std::size_t pending_input_count = 0;
  std::uint64_t rejected_datagram_count = 0;  ///< Malformed, unauthenticated or replayed.
  std::uint64_t lost_datagram_count = 0;      ///< On the downlink.
  /// Ticks skipped or repeated to follow the tick clock's drift against the display.
  std::uint64_t drift_correction_count = 0;
};

}  // namespace twinrender
