#pragma once

#include "client/api/client_results.h"
#include "client/attempts/attempt.h"
#include "client/attempts/attempt_reporter.h"
#include "client/attempts/attempt_state.h"
#include "client/attempts/failure_detector.h"
#include "client/attempts/handover_planner.h"
#include "client/attempts/load_queue_filter.h"
#include "client/attempts/replacement_backoff.h"
#include "client/attempts/witness_queue_monitor.h"
#include "client/sites/site_search.h"

namespace twinrender {

/// Owns the session's streams and runs its attempts: the join, handovers, and recoveries from a failed source.
/// Every attempt takes a new stream epoch and only one runs at a time, so the client switches only to its highest.
/// attempt_state.h has the states.
class AttemptStateMachine {
 public:
  explicit AttemptStateMachine(ClientContext& context) : context_(context) {}
  AttemptStateMachine(const AttemptStateMachine&) = delete;
  AttemptStateMachine& operator=(const AttemptStateMachine&) = delete;

  void handle_reply(TimePoint now, const HandshakeReply& reply);
  /// Returns false if datagram is malformed or not authentic.
  bool handle_stream_datagram(TimePoint now, StreamEpoch stream_epoch, MutableByteView datagram);
  /// Call it at least once per tick, and at get_deadline().
  void advance_state(TimePoint now);
  [[nodiscard]] TimePoint get_deadline(TimePoint now) const;
  /// See Client::start_close().
  void start_close(TimePoint now) { close_start_time_ = std::min(close_start_time_, now); }
  /// True after start_close(), once close_session() would reach an edge, or the wait for one has timed out.
  [[nodiscard]] bool is_close_ready(TimePoint now) const;
  /// Ends the session and reports every unfinished attempt. It has no effect once is_closed().
  void close_session(TimePoint now);
  /// They apply once no attach request is pending, since its instance has the key of its first transmission.
  void set_credentials(const SessionCredentials& credentials);
  /// Ends the client if reason applies to the whole session.
  bool try_expire(TimePoint now, AttemptReason reason);

  /// Makes the twin the source, with its first frame displayed at display_time. Requires a twin.
  void switch_to_twin(TimePoint now, TimePoint display_time, bool has_passed_gate);
  /// Call it whenever the application asks for a frame. Without such calls, the gate cannot open.
  void record_refresh(TimePoint now) { refresh_time_ = now; }
  /// See AttemptReporter for these two.
  void record_freeze(TimePoint now, Duration freeze) { reporter_.record_freeze(now, freeze); }
  void record_flicker(float flicker, float frame_flicker) { reporter_.record_flicker(flicker, frame_flicker); }

  /// These three return null if there is none.
  [[nodiscard]] Stream* get_source() const { return source_.get(); }
  [[nodiscard]] Stream* get_twin() const { return attempt_ ? attempt_->twin.get() : nullptr; }
  [[nodiscard]] TwinComparison* get_comparison() const { return attempt_ ? &attempt_->comparison : nullptr; }
  [[nodiscard]] std::array<Stream*, 2> get_streams() const { return {get_source(), get_twin()}; }
  /// Returns the twin, unless it replaces a silent source that may still return from a stall.
  [[nodiscard]] Stream* get_displayable_twin(TimePoint now) const;
  /// Omits a source that has failed by silence, whose measurements no longer change, and a starved one beside its
  /// replacement, which must not inherit its delay and frame rate.
  [[nodiscard]] std::array<Stream*, 2> get_live_streams() const {
    const bool is_omitted =
        health_ == SourceHealth::silent || (health_ == SourceHealth::starved && get_twin() != nullptr);
    return {is_omitted ? nullptr : get_source(), get_twin()};
  }

  [[nodiscard]] bool is_closed() const { return std::holds_alternative<attempt_state::Closed>(state_); }
  [[nodiscard]] bool is_rolled_back() const {
    return is_closed() && std::get<attempt_state::Closed>(state_).reason == AttemptReason::session_rolled_back;
  }
  /// True while a handover leaves an edge that has asked for that, although the display is paused.
  [[nodiscard]] bool should_compare_hidden_frames(TimePoint now) const {
    return std::holds_alternative<attempt_state::Matching>(state_) && is_display_paused(now) &&
           source_->get_status().should_leave;
  }
  /// True if an attempt runs whose first frame is displayed without the similarity gate.
  [[nodiscard]] bool is_replacing_source() const;
  /// See Attempt::is_standby.
  [[nodiscard]] bool has_standby() const { return attempt_ && attempt_->is_standby; }
  /// True if the twin must skip its warm-up, since the source has failed or is about to. Requires a twin.
  [[nodiscard]] bool is_twin_urgent() const;
  /// True from shortly before the window in which a freeze counts against a handover or a recovery, until its end.
  [[nodiscard]] bool is_near_handover() const;
  /// Returns the longest time from the seal of a tick until its frame can arrive, among the streams that work.
  [[nodiscard]] Duration get_state_transit_time() const;
  /// True while the twin's path loses far more than the source's. Its frames can match by chance, and a switch would
  /// then miss refreshes. Requires a twin.
  [[nodiscard]] bool is_twin_lossy() const;
  /// Returns how long the latest request of a search waited on its way to the destination and back.
  [[nodiscard]] Duration get_queueing_delay() const;
  [[nodiscard]] HandoverPhase get_phase() const;
  /// Empty without an attempt.
  [[nodiscard]] std::string_view get_destination_site_id() const;
  /// Returns whether another site has answered during the source's silence, and the source has not failed yet.
  [[nodiscard]] bool is_source_awaited() const {
    return health_ == SourceHealth::suspect && !attempt_ && detector_.get_silence().has_witness();
  }
  /// True without a source, or once it has failed by a silence that no stall explains.
  [[nodiscard]] bool is_source_lost(TimePoint now) const;

 private:
  void apply_pending_credentials();
  void assess_source(TimePoint now);
  /// Call it for each timely frame of the twin.
  void record_twin_frame(TimePoint now);
  /// Keeps a search running exactly while the source is not healthy.
  void update_search(TimePoint now);
  [[nodiscard]] bool has_source_failed() const { return health_ > SourceHealth::suspect; }
  /// True while a silent source needs a replacement, but may still return.
  [[nodiscard]] bool is_hedge_due(TimePoint now) const {
    return health_ == SourceHealth::silent && !is_source_lost(now);
  }
  [[nodiscard]] TimePoint get_retransmission_time(const attempt_state::Requesting& state) const;
  [[nodiscard]] bool is_display_paused(TimePoint now) const;
  /// True if the twin takes over from a source that has failed, while no frame is displayed.
  [[nodiscard]] bool should_switch_without_refresh(TimePoint now) const;
  void record_probe_result(TimePoint now, const Candidate& server, Duration round_trip);
  [[nodiscard]] HandoverConditions get_handover_conditions(TimePoint now) const;

  // Each of these may replace state_, which ends the lifetime of its argument.
  void advance_from(TimePoint now, attempt_state::Idle& state);
  void advance_from(TimePoint now, attempt_state::Probing& state);
  void advance_from(TimePoint now, attempt_state::Requesting& state);
  void advance_from(TimePoint now, attempt_state::Resuming& state);
  void advance_from(TimePoint now, attempt_state::Matching& state);
  void advance_from(TimePoint now, attempt_state::Replacing& state);
  void advance_from(TimePoint /*now*/, attempt_state::Closed& /*state*/) {}

  /// Asks destination for a twin if it is far less late than the source. Ends the lifetime of the Probing state.
  void take_precaution(TimePoint now, const Candidate& destination);
  /// Returns false if the twin of a draining source should leave its edge's queue of loads. See LoadQueueFilter.
  [[nodiscard]] bool try_accept_load_queue(TimePoint now);
  /// Returns another server for a join whose edge drains before any frame has been displayed, or null.
  [[nodiscard]] const Candidate* find_drain_successor(TimePoint now);
  /// Keeps the standby twin, makes it that of an ordinary handover, or releases it.
  void review_standby(TimePoint now);
  /// Returns the least time for which a loaded renderer may work on its first frame before another server is asked.
  [[nodiscard]] Duration get_first_frame_wait() const;
  [[nodiscard]] SearchCriteria get_search_criteria(TimePoint now) const;
  void start_replacement(TimePoint now);
  /// It has no effect after the first attach request.
  void assign_incarnation_id(TimePoint now, Duration round_trip);
  void start_attempt(TimePoint now, AttemptKind kind, Candidate destination);
  void send_attach_request(TimePoint now);
  void handle_attach_reply(TimePoint now, const AttachReply& reply);
  void handle_refusal(TimePoint now, const Refusal& refusal);
  /// Enters Resuming if hint is set and this client may replace another incarnation.
  [[nodiscard]] bool try_resume(TimePoint now, const std::optional<ResumeHint>& hint);
  /// Ends the attempt without a report, since its repetition at resume_time continues the same join.
  void enter_resuming(TimePoint resume_time);
  /// Enters Matching or Replacing.
  void enter_twin_state(TimePoint now);
  /// While the twin's renderer loads or warms up, keeps deadline at least timeout ahead, within a bound that
  /// follows the edge's estimate. It also does so while the twin's decoder is created. Returns false once the attempt
  /// has timed out.
  [[nodiscard]] bool try_await_twin(TimePoint now, Duration timeout, TimePoint& deadline);
  /// Returns a server that has a renderer clearly sooner than the edge of a replacing twin, or null.
  [[nodiscard]] const Candidate* find_faster_destination(TimePoint now);
  [[nodiscard]] Duration get_replacement_timeout(TimePoint now) const;
  /// Returns why the twin can never be displayed, in either state.
  [[nodiscard]] std::optional<AttemptReason> find_twin_failure(TimePoint now) const;
  /// Returns how long the destination may take to send its next datagram.
  [[nodiscard]] Duration get_response_timeout() const;
  [[nodiscard]] AttemptSummary summarize_attempt(TimePoint end_time, AttemptOutcome outcome) const;
  /// refusal_delay is set if the destination has refused.
  void fail_attempt(TimePoint now, AttemptReason reason, std::optional<Duration> refusal_delay = std::nullopt);
  /// Reports every unfinished attempt, sends last_messages to the streams and enters Closed.
  void enter_closed(TimePoint now, AttemptReason reason, bool is_abandoned,
                    const std::vector<UplinkMessage>& last_messages);
  /// Lets a server with room decide whether this client, which no edge has admitted, closes a predecessor's session.
  void send_close_with_attach(TimePoint now, const Candidate& server);
  /// Returns the last tick at which a holder of the session may have started, if it is older than this client.
  [[nodiscard]] Tick get_predecessor_tick_max() const;
  void publish_attempt(const AttemptFinished& attempt);

  ClientContext& context_;
  attempt_state::State state_;
  std::unique_ptr<Stream> source_;
  /// Set in Requesting, Matching and Replacing.
  std::unique_ptr<Attempt> attempt_;
  AttemptReporter reporter_{[this](const AttemptFinished& attempt) { publish_attempt(attempt); }};
  std::unique_ptr<SiteSearch> search_;
  HandoverPlanner planner_{context_.selector};
  FailureDetector detector_;
  MarginMonitor margin_;  ///< Of the source.
  WitnessQueueMonitor witness_queues_;
  ReplacementBackoff replacement_backoff_;
  LoadQueueFilter load_queues_;
  SourceHealth health_ = SourceHealth::silent;
  StreamEpoch highest_stream_epoch_ = 0;
  std::optional<IncarnationId> replaced_incarnation_id_;
  std::optional<SessionCredentials> pending_credentials_;
  /// The twins of this search that had a current feed, but no frame in time.
  int late_replacement_count_ = 0;
  /// The attempts of this search whose destination fell silent.
  int silent_replacement_count_ = 0;
  /// The twins of this search that have been left while their renderer worked on its first frame.
  int slow_first_frame_count_ = 0;
  /// How long the renderer of the last completed join or recovery has worked on its first frame.
  std::optional<Duration> first_frame_duration_;
  bool was_admitted_ = false;
  Tick first_state_tick_ = 0;                         ///< See CloseRequest.
  TimePoint starvation_attempt_time_ = distant_past;  ///< Of the last attempt to replace a starved source.
  TimePoint wide_link_time_ = distant_past;           ///< Of the last probe reply while the link was not narrow.
  TimePoint next_join_refusal_time_ = distant_past;
  TimePoint refresh_time_ = distant_past;
  TimePoint connect_time_ = never;
  Tick first_request_tick_ = 0;
  TimePoint receive_time_ = distant_past;  ///< Of the last authentic datagram.
  TimePoint close_start_time_ = never;
};

}  // namespace twinrender
