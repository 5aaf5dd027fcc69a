#include "client/client.h"

#include "client/decoding/synchronous_decoder.h"
#include "client/freeze_classifier.h"
#include "client/outage_reporter.h"
#include "client/presentation/presenter.h"
#include "client/requests/frame_requester.h"
#include "client/session/history_filter.h"
#include "protocol/prefetch.h"

namespace twinrender {
namespace {

/// Of the timeouts before the first position.
constexpr Duration idle_interval = 100ms;
/// Covers the servers among which a join at the same position chooses first.
constexpr std::size_t rollback_report_site_count = server_sample_size * server_sample_size;

}  // namespace

class Client::Implementation {
 public:
  Implementation(ClientSettings settings, StreamCodec& codec, DatagramSender& sender, RandomSource& random)
      : own_decoders(codec), context(std::move(settings), *own_decoders, sender, random) {
    apply_eyes();
  }
  Implementation(ClientSettings settings, DecoderFactory& decoders, DatagramSender& sender, RandomSource& random)
      : context(std::move(settings), decoders, sender, random) {
    apply_eyes();
  }

  void apply_eyes() {
    if (context.settings.eyes) {
      requester.get_poses().fix_field_of_view(context.settings.eyes->get_head_field_of_view());
    }
  }

  /// Call it whenever the host runs the client.
  void record_wakeup(TimePoint now) {
    if (const TimePoint due_time = std::max(deadline, std::exchange(wakeup_time, now));
        now - silence_timeout > due_time) {
      context.session.record_suspension(due_time, now);
      context.reports.record_suspension(due_time, now);
    }
  }

  bool handle_datagram(TimePoint now, MutableByteView datagram) {
    record_wakeup(now);
    const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
    if (header && header->type == DatagramType::handshake_reply) {
      return handle_handshake_reply(now, datagram);
    }
    if (!header || header->type != DatagramType::downlink) {
      return false;
    }
    for (const Stream* stream : attempts.get_streams()) {
      if (stream != nullptr && stream->get_route().matches_datagram(datagram)) {
        const bool is_authentic = attempts.handle_stream_datagram(now, stream->get_stream_epoch(), datagram);
        if (is_authentic) {
          flows.record_stream_datagram(now);
        }
        return is_authentic;
      }
    }
    // A released instance's last datagrams are still in flight.
    return std::ranges::any_of(recent_routes,
                               [&](const auto& route) { return route && route->matches_datagram(datagram); });
  }

  bool handle_handshake_reply(TimePoint now, ByteView datagram) {
    std::optional<OpenedReply> opened = open_handshake_reply(context, datagram);
    if (!opened) {
      return false;
    }
    flows.record_handshake_reply(now);
    const std::optional<std::uint32_t> tag = context.addresses.accept_reply(now, opened->reply.prefix.tag);
    if (!tag) {
      return true;
    }
    opened->reply.prefix.tag = *tag;
    const TimePoint send_time(opened->reply.prefix.send_time);
    if (const SendLog::Entry sent = delayed_sends.find_latest_entry(send_time); sent.send_time == send_time) {
      opened->reply.prefix.send_time = std::min(send_time + sent.delay, now).time_since_epoch();
    }
    if (const Stream* source = attempts.get_source()) {
      history_filter.record_state_tick(source->get_status().state_tick);
    }
    history_filter.filter_reply(now, context.timeline.get_clock_epoch(), opened->reply);
    if (history_filter.is_history_replaced()) {
      return attempts.try_expire(now, AttemptReason::session_rolled_back);
    }
    context.session.record_history(opened->reply.status.history_id, opened->reply.status.state_tick);
    context.session.record_reply(now, TimePoint(opened->reply.prefix.send_time));
    // An admission needs its first update at once.
    deadline = now;
    outages.record_reply(now, *opened);
    freezes.record_reply(now, TimePoint(opened->reply.prefix.send_time), attempts.get_source());
    if (!opened->reply.sites.empty()) {
      context.merge_sites({.sites = std::move(opened->reply.sites)});
    }
    attempts.handle_reply(now, opened->reply);
    // The source comes last, since the twin may displace it.
    for (const Stream* stream : {attempts.get_twin(), attempts.get_source()}) {
      if (stream != nullptr && std::ranges::count(recent_routes, stream->get_route()) == 0) {
        std::shift_left(recent_routes.begin(), recent_routes.end(), 1);
        recent_routes.back() = stream->get_route();
      }
    }
    return true;
  }

  /// No later frame of this client ends its freeze, so the site that its successor joins measures the rest.
  void report_rollback(TimePoint now) {
    if (const std::optional<std::uint32_t> missed_count = freezes.get_current_missed_count()) {
      for (SiteDescriptor& site : context.selector.rank_sites(rollback_report_site_count)) {
        send_handshake(now, context, {.site = std::move(site)}, {.rollback_missed_count = missed_count});
      }
    }
  }

  void finish_video_work(TimePoint now) {
    while (!is_video_work_deferred && presenter.has_work()) {
      presenter.run_work(now, run_in_place);
    }
    for (Stream* stream : attempts.get_streams()) {
      if (stream != nullptr) {
        stream->handle_decoder_progress();
      }
    }
  }

  std::optional<SynchronousDecoderFactory> own_decoders;
  ClientContext context;
  bool is_video_work_deferred = false;
  std::optional<ViewProjection> projection;  ///< Set if reprojection is enabled.
  TimePoint deadline;
  TimePoint wakeup_time = never;
  std::uint64_t rejected_datagram_count = 0;
  std::array<std::optional<StreamRoute>, 4> recent_routes;  ///< Of the latest streams.
  FlowMonitor flows;
  HistoryFilter history_filter;
  SendLog delayed_sends;
  AttemptStateMachine attempts{context};
  Presenter presenter{context, attempts};
  OutageReporter outages{context};
  FreezeClassifier freezes{context.timeline};
  /// It is last, since it consists mostly of rings of which a call reads little.
  FrameRequester requester{context, attempts};
};

Client::Client(ClientSettings settings, StreamCodec& codec, DatagramSender& sender, RandomSource& random)
    : implementation_(std::make_unique<Implementation>(std::move(settings), codec, sender, random)) {}

Client::Client(ClientSettings settings, DecoderFactory& decoders, DatagramSender& sender, RandomSource& random)
    : implementation_(std::make_unique<Implementation>(std::move(settings), decoders, sender, random)) {}

Client::~Client() = default;

InputResult Client::send_input(TimePoint now, ByteView payload) {
  if (implementation_->attempts.is_closed()) {
    return {InputStatus::session_closed};
  }
  if (payload.size() > input_payload_size_max) {
    return {InputStatus::payload_too_large};
  }
  const std::optional<InputSequence> sequence = implementation_->context.inputs.push(payload);
  if (!sequence) {
    return {InputStatus::queue_full};
  }
  implementation_->requester.send_input(now, *sequence);
  return {InputStatus::queued, *sequence};
}

void Client::set_pose(TimePoint sample_time, const ViewPose& pose) {
  implementation_->requester.get_poses().set_pose(sample_time, pose);
}

void Client::set_pose_prediction(bool is_enabled) {
  implementation_->requester.get_poses().set_prediction(is_enabled);
}

void Client::set_view_margin(double degrees_per_s) {
  implementation_->requester.get_poses().set_view_margin(degrees_per_s);
}

Duration Client::get_pose_lead() const {
  return implementation_->requester.get_poses().get_lead();
}

void Client::set_position(TimePoint now, GeoPosition position) {
  if (!implementation_->context.selector.has_position()) {
    implementation_->deadline = now;
  }
  implementation_->context.selector.add_position(now, position);
}

void Client::set_refresh_interval(Duration refresh_interval) {
  implementation_->context.timeline.set_refresh_interval(refresh_interval);
}

void Client::set_latency_budget(Duration latency_budget) {
  implementation_->context.settings.tuning.latency_budget = latency_budget;
}

bool Client::set_decoder_count_max(int count) {
  if (implementation_->context.selector.has_position()) {
    return false;
  }
  implementation_->context.decoders.set_decoder_count_max(count);
  return true;
}

bool Client::set_eyes(const Eyes& eyes) {
  if (implementation_->context.selector.has_position()) {
    return false;
  }
  implementation_->context.settings.eyes = eyes;
  implementation_->apply_eyes();
  return true;
}

FrameViews Client::get_views() const {
  return implementation_->context.settings.get_views();
}

bool Client::set_credentials(const SessionCredentials& credentials) {
  const SessionCredentials& current = implementation_->context.settings.credentials;
  if (credentials.token.session_id != current.token.session_id ||
      credentials.get_account_id() != current.get_account_id()) {
    return false;
  }
  implementation_->attempts.set_credentials(credentials);
  return true;
}

void Client::prefetch_state() const {
  const Implementation& client = *implementation_;
  prefetch_pages(std::span(&client, 1));
  const Stream* stream = client.attempts.get_source();
  prefetch_pages(std::span(stream, stream != nullptr ? 1 : 0));
  prefetch_span(
      std::span(reinterpret_cast<const std::byte*>(&client), reinterpret_cast<const std::byte*>(&client.requester)));
  if (stream != nullptr) {
    prefetch_object(*stream);
    stream->prefetch_frames();
    stream->get_decode_queue()->prefetch_frames();
  }
}

void Client::handle_datagram(TimePoint now, MutableByteView datagram) {
  if (!implementation_->attempts.is_closed()) {
    if (!implementation_->handle_datagram(now, datagram)) {
      ++implementation_->rejected_datagram_count;
    }
    if (implementation_->attempts.is_rolled_back()) {
      implementation_->report_rollback(now);
    }
  }
  implementation_->finish_video_work(now);
}

void Client::handle_timeout(TimePoint now) {
  Implementation& client = *implementation_;
  if (now < get_deadline()) {
    return;
  }
  client.record_wakeup(now);
  if (client.context.selector.has_position()) {
    const Stream* source = client.attempts.get_source();
    client.flows.handle_timeout(
        now, source != nullptr ? source->get_round_trip() : client.context.session.get_reply_round_trip());
  }
  client.context.selector.handle_timeout(now);
  client.attempts.advance_state(now);
  if (client.attempts.is_close_ready(now)) {
    close(now);
  }
  if (client.attempts.should_compare_hidden_frames(now)) {
    client.presenter.compare_hidden_frames(now, !client.is_video_work_deferred);
    client.finish_video_work(now);
  }
  if (!client.attempts.is_closed()) {
    client.outages.handle_timeout(now, client.attempts.get_streams());
    client.context.reports.handle_timeout(now, client.attempts.get_source());
  }
  if (!client.context.selector.has_position()) {
    client.deadline = now + idle_interval;
    return;
  }
  const bool has_stream = client.attempts.get_source() != nullptr || client.attempts.get_twin() != nullptr;
  const TimePoint request_time = has_stream && client.context.timeline.is_started() && !client.attempts.is_closed()
                                     ? client.requester.send_requests(now)
                                     : now + retransmission_interval;
  client.deadline =
      std::clamp(std::min(request_time, client.attempts.get_deadline(now)), now + 1ns, now + 2 * tick_period);
}

void Client::record_send_delay(TimePoint send_time, Duration delay) {
  Implementation& client = *implementation_;
  if (!client.delayed_sends.try_set_delay(send_time, delay)) {
    client.delayed_sends.add_entry({send_time, delay});
  }
  client.requester.record_send_delay(send_time, delay);
  for (Stream* stream : client.attempts.get_streams()) {
    if (stream != nullptr) {
      stream->record_send_delay(send_time, delay);
    }
  }
}

TimePoint Client::get_deadline() const {
  return implementation_->attempts.is_closed() ? never : implementation_->deadline;
}

FlowId Client::get_flow_id() const {
  return implementation_->flows.get_flow_id();
}

std::optional<PresentedFrame> Client::get_frame(TimePoint now, TimePoint display_time, MutableByteView pixels) {
  if (implementation_->attempts.is_closed()) {
    return std::nullopt;
  }
  std::optional<PresentedFrame> frame =
      implementation_->presenter.present_frame(now, display_time, pixels, !implementation_->is_video_work_deferred);
  implementation_->attempts.record_refresh(now);
  implementation_->outages.record_refresh(now, frame.has_value());
  Stream* source = implementation_->attempts.get_source();
  if (implementation_->freezes.record_refresh(display_time, source, implementation_->attempts.is_replacing_source(),
                                              frame ? std::optional(frame->tick) : std::nullopt)) {
    Freeze freeze = get_freeze();
    if (freeze.cause == FreezeCause::network && implementation_->outages.was_refused()) {
      freeze.cause = FreezeCause::unknown;
    }
    implementation_->context.reports.report_freeze(display_time, freeze, source);
  }
  if (frame) {
    implementation_->context.reports.record_frame(*source);
    implementation_->context.cues.record_displayed_frame(frame->epoch, frame->tick);
  }
  implementation_->finish_video_work(now);
  return frame;
}

void Client::enable_reprojection(ViewProjection projection) {
  implementation_->projection = projection;
  implementation_->requester.get_poses().enable_default_margin();
}

bool Client::is_reprojection_enabled() const {
  return implementation_->projection.has_value();
}

std::optional<Reprojection> Client::get_reprojection(TimePoint now, TimePoint display_time,
                                                     std::size_t view_index) const {
  Implementation& client = *implementation_;
  const std::optional<ViewPose>& rendered_pose = client.presenter.get_displayed_pose();
  if (!client.projection || !rendered_pose) {
    return std::nullopt;
  }
  const ClientSettings& settings = client.context.settings;
  const ViewPose displayed_pose = client.requester.get_poses().predict_pose(now, display_time);
  return settings.eyes
             ? compute_reprojection(settings.eyes->compute_views(*rendered_pose)[view_index],
                                    settings.eyes->compute_views(displayed_pose)[view_index])
             : compute_reprojection(*client.projection, settings.frame_format, *rendered_pose, displayed_pose);
}

void Client::set_gate_thresholds(const SimilarityThresholds& lossless, const SignatureThresholds& lossy) {
  implementation_->context.settings.tuning.thresholds = lossless;
  implementation_->context.settings.tuning.signature_thresholds = lossy;
}

void Client::defer_video_work() {
  implementation_->is_video_work_deferred = true;
}

bool Client::has_video_work() const {
  return implementation_->context.decoders.has_deferred_call() || implementation_->presenter.has_work();
}

VideoStep Client::run_video_work(TimePoint now, const UnlockedRunner& run_unlocked) {
  if (DecoderFactory& decoders = implementation_->context.decoders; decoders.has_deferred_call()) {
    decoders.run_deferred_call(run_unlocked);
    return VideoStep::other;
  }
  return implementation_->presenter.run_work(now, run_unlocked);
}

void Client::record_video_work_time(VideoStep step, Duration duration) {
  if (step == VideoStep::first_decode) {
    implementation_->context.playout.record_first_decode_time(duration);
  } else if (step == VideoStep::decode) {
    implementation_->context.playout.record_decode_time(duration);
  }
}

bool Client::handle_decoder_report(TimePoint now, DecoderId decoder_id, const DecoderReport& report) {
  for (Stream* stream : implementation_->attempts.get_streams()) {
    DecodeQueue* queue = stream != nullptr ? stream->find_queue(decoder_id) : nullptr;
    if (queue != nullptr && !implementation_->attempts.is_closed()) {
      const auto [is_accepted, latency] = queue->handle_report(now, report);
      if (latency) {
        implementation_->context.playout.record_decode_latency(*latency);
      }
      stream->handle_decoder_progress();
      return is_accepted;
    }
  }
  return false;
}

std::optional<ClientEvent> Client::poll_event() {
  return implementation_->context.events.pop();
}

std::optional<FrameCue> Client::poll_cue() {
  return implementation_->context.cues.take_cue();
}

void Client::close(TimePoint now) {
  if (!implementation_->attempts.is_closed() && implementation_->freezes.get_current_missed_count() > 0U) {
    implementation_->context.reports.report_freeze(now, get_freeze(), implementation_->attempts.get_source());
  }
  implementation_->context.reports.report_merged_freezes(implementation_->attempts.get_source());
  implementation_->attempts.close_session(now);
}

void Client::start_close(TimePoint now) {
  implementation_->attempts.start_close(now);
  implementation_->deadline = now;
  handle_timeout(now);
}

void Client::release_session(TimePoint now) {
  if (!implementation_->attempts.is_closed()) {
    implementation_->attempts.try_expire(now, AttemptReason::session_replaced);
  }
}

ClientStatus Client::get_status() const {
  const AttemptStateMachine& attempts = implementation_->attempts;
  ClientStatus status{.phase = attempts.get_phase(),
                      .destination_site_id = attempts.get_destination_site_id(),
                      .pending_input_count = implementation_->context.inputs.get_pending_count(),
                      .rejected_datagram_count = implementation_->rejected_datagram_count,
                      .lost_datagram_count = implementation_->context.link.get_lost_datagram_count(),
                      .drift_correction_count = implementation_->context.timeline.get_correction_count()};
  if (const Stream* source = attempts.get_source()) {
    status.serving_site_id = source->get_site().id;
  }
  return status;
}

Freeze Client::get_freeze() const {
  return implementation_->freezes.get_freeze();
}

void Client::set_overlap_observer(std::function<void(const OverlapSnapshot&)> observer) {
  implementation_->presenter.set_observer(std::move(observer));
}

}  // namespace twinrender
