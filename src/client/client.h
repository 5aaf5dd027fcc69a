#pragma once

#include <functional>

#include "client/api/client_events.h"
#include "client/api/client_results.h"
#include "client/api/client_settings.h"
#include "client/decoding/unlocked_runner.h"
#include "client/transport/flow_monitor.h"
#include "imaging/reprojection.h"
#include "protocol/environment.h"
#include "protocol/frame_cue.h"
#include "twinrender/game.h"

namespace twinrender {

/// One player's connection, without I/O. It joins after the first set_position(). Calls come from one thread, with a
/// time that never decreases.
class Client {
 public:
  /// Clients of one thread may share codec.
  Client(ClientSettings settings, StreamCodec& codec, DatagramSender& sender, RandomSource& random);
  /// The host of asynchronous decoders must call defer_video_work().
  Client(ClientSettings settings, DecoderFactory& decoders, DatagramSender& sender, RandomSource& random);
  ~Client();

  InputResult send_input(TimePoint now, ByteView payload);
  /// Adds a sample, from which handle_timeout() predicts each tick's pose. sample_time may lie in the past.
  void set_pose(TimePoint sample_time, const ViewPose& pose);
  /// Without prediction, frames are rendered with the latest sample.
  void set_pose_prediction(bool is_enabled);
  /// See PoseTracker.
  void set_view_margin(double degrees_per_s);
  /// Returns the time from the choice of a frame's pose to its display, or 0 before the first request.
  [[nodiscard]] Duration get_pose_lead() const;
  void set_position(TimePoint now, GeoPosition position);
  void set_refresh_interval(Duration refresh_interval);
  void set_gate_thresholds(const SimilarityThresholds& lossless, const SignatureThresholds& lossy);
  /// See ClientTuning::latency_budget.
  void set_latency_budget(Duration latency_budget);
  /// See DecoderFactory. Returns false after the first set_position(), since decoders may then exist.
  bool set_decoder_count_max(int count);
  /// See ClientSettings::eyes. Returns false after the first set_position().
  bool set_eyes(const Eyes& eyes);
  [[nodiscard]] FrameViews get_views() const;
  /// Replaces credentials that are about to expire. Returns false if they name another session.
  bool set_credentials(const SessionCredentials& credentials);

  /// Speeds up the next calls, for a thread that runs more clients than its cache holds.
  void prefetch_state() const;

  /// Decrypts in place.
  void handle_datagram(TimePoint now, MutableByteView datagram);
  void handle_timeout(TimePoint now);
  /// The host has kept the datagrams of the calls at send_time for delay in total. The client then does not take that
  /// time for a delay of the path or the edge. Call it before passing on the replies.
  void record_send_delay(TimePoint send_time, Duration delay);
  /// May change with every other call.
  [[nodiscard]] TimePoint get_deadline() const;
  /// When it rises, the host sends from a new local port, and keeps receiving on the last open_flow_count_max.
  [[nodiscard]] FlowId get_flow_id() const;

  /// Call it once per refresh, at most 1 ms before display_time or as late as the application can. Returns the new
  /// frame for that refresh, copied to pixels, or nothing if the previous image stays. pixels has
  /// FrameFormat::get_frame_size() bytes, or none if the decoders have surfaces.
  [[nodiscard]] std::optional<PresentedFrame> get_frame(TimePoint now, TimePoint display_time, MutableByteView pixels);

  /// Widens the frames' field of view by a default margin, and enables get_reprojection().
  void enable_reprojection(ViewProjection projection);
  [[nodiscard]] bool is_reprojection_enabled() const;
  /// Returns how to display the last frame of get_frame() at display_time. Returns nothing before the first frame, and
  /// unless is_reprojection_enabled(). view_index is below the count of get_views().
  [[nodiscard]] std::optional<Reprojection> get_reprojection(TimePoint now, TimePoint display_time,
                                                             std::size_t view_index = 0) const;

  /// Decoding and the similarity gate's comparisons are the video work. handle_datagram() and get_frame() do it before
  /// they return, unless this has been called. The host then calls run_video_work() whenever has_video_work().
  void defer_video_work();
  [[nodiscard]] bool has_video_work() const;
  /// Does one step. Any other method may be called while run_unlocked runs.
  VideoStep run_video_work(TimePoint now, const UnlockedRunner& run_unlocked);
  /// Records how long step took. Frames are requested earlier by as much.
  void record_video_work_time(VideoStep step, Duration duration);
  /// Returns false if the client no longer needs the decoder or the frame. It then does not own a surface in report.
  /// Pixels have FrameFormat::get_frame_size() bytes.
  bool handle_decoder_report(TimePoint now, DecoderId decoder_id, const DecoderReport& report);

  [[nodiscard]] std::optional<ClientEvent> poll_event();
  /// Returns the oldest cue of the frames that get_frame() has returned. See docs/cues.md.
  [[nodiscard]] std::optional<FrameCue> poll_cue();
  /// Ends the session and reports every unfinished attempt.
  void close(TimePoint now);
  /// Calls close() as soon as an edge can take the close and the pending inputs, for which the client may first join or
  /// recover. It waits for at most 2 s, and for 450 ms without any datagram. get_deadline() is then `never`.
  void start_close(TimePoint now);
  /// Ends this client and its instances, but not the session.
  void release_session(TimePoint now);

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
