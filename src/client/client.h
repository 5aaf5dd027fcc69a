#pragma once

#include <functional>

#include "client/attempts/handover_phase.h"
#include "client/client_events.h"
#include "client/client_settings.h"
#include "client/unlocked_runner.h"
#include "protocol/environment.h"
#include "protocol/freeze_cause.h"
#include "twinrender/game.h"

namespace twinrender {

/// Whether a frame equalled the rendered one before the blend. See ClientTuning::should_verify_frames.
enum class FrameIntegrity : std::uint8_t { unchecked, intact, corrupt };

struct PresentedFrame {
  ByteView pixels;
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

/// One player's connection, without I/O. It joins after the first set_position(). Calls come from one thread, with a
/// time that never decreases.
class Client {
 public:
  /// Clients of one thread may share codec.
  Client(ClientSettings settings, StreamCodec& codec, DatagramSender& sender, RandomSource& random);
  ~Client();

  InputResult send_input(TimePoint now, ByteView payload);
  /// Adds a sample, from which handle_timeout() predicts each tick's pose. sample_time may lie in the past.
  void set_pose(TimePoint sample_time, const ViewPose& pose);
  /// Without prediction, frames are rendered with the latest sample.
  void set_pose_prediction(bool is_enabled);
  /// See ViewMargin::set_rate().
  void set_view_margin(double degrees_per_s);
  /// Returns the time from the choice of a frame's pose to its display, or 0 before the first request.
  [[nodiscard]] Duration get_pose_lead() const;
  void set_position(TimePoint now, GeoPosition position);
  void set_refresh_interval(Duration refresh_interval);
  void set_gate_thresholds(const SimilarityThresholds& lossless, const SignatureThresholds& lossy);
  /// See ClientTuning::latency_budget.
  void set_latency_budget(Duration latency_budget);
  /// Replaces credentials that are about to expire. Returns false if they name another session.
  bool set_credentials(const SessionCredentials& credentials);

  /// Speeds up the next calls, for a thread that runs more clients than its cache holds.
  void prefetch_state() const;

  /// Decrypts in place.
  void handle_datagram(TimePoint now, MutableByteView datagram);
  void handle_timeout(TimePoint now);
  /// May change with every other call.
  [[nodiscard]] TimePoint get_deadline() const;

  /// Call it once per refresh, at most 1 ms before display_time or as late as the application can. Returns the new
  /// frame for that refresh, copied to pixels, or nothing if the previous image stays. pixels has
  /// FrameFormat::get_frame_size() bytes.
  [[nodiscard]] std::optional<PresentedFrame> get_frame(TimePoint now, TimePoint display_time, MutableByteView pixels);

  /// Decoding and the similarity gate's comparisons are the video work. handle_datagram() and get_frame() do it before
  /// they return, unless this has been called. The host then calls run_video_work() whenever has_video_work().
  void defer_video_work();
  [[nodiscard]] bool has_video_work() const;
  /// Does one step. Any other method may be called while run_unlocked runs.
  void run_video_work(const UnlockedRunner& run_unlocked);
  /// Records how long one step took. Frames are requested earlier by the mean.
  void record_video_work_time(Duration duration);

  [[nodiscard]] std::optional<ClientEvent> poll_event();
  /// Ends the session and reports every unfinished attempt.
  void close(TimePoint now);

  [[nodiscard]] ClientStatus get_status() const;
  /// See FreezeClassifier::get_freeze().
  [[nodiscard]] Freeze get_freeze() const;
  /// observer is called from get_frame() and the video work, for diagnostics.
  void set_overlap_observer(std::function<void(const OverlapSnapshot&)> observer);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinrender
