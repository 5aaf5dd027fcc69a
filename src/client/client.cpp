#include "client/client.h"

#include "client/frame_requester.h"
#include "client/presenter.h"
#include "protocol/prefetch.h"

namespace twinrender {
namespace {

/// The timer's period while no stream sets it.
constexpr Duration idle_interval = 10ms;

}  // namespace

class Client::Implementation {
 public:
  Implementation(ClientSettings settings, FrameCodec& codec, DatagramSender& sender, RandomSource& random)
      : context(std::move(settings), codec, sender, random) {}

  bool handle_datagram(TimePoint now, MutableByteView datagram) {
    const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
    if (!header || header->session_id != context.settings.credentials.token.session_id) {
      return false;
    }
    if (header->type == DatagramType::handshake_reply) {
      // An admission needs its first update at once.
      deadline = now;
      return controller.handle_handshake(now, datagram);
    }
    if (header->type != DatagramType::downlink) {
      return false;
    }
    if (streams.serving && streams.serving->get_epoch() == header->epoch) {
      return streams.serving->handle_datagram(now, datagram);
    }
    Stream* twin = streams.get_twin();
    if (twin == nullptr || twin->get_epoch() != header->epoch) {
      // A released instance's last datagrams are still in flight.
      return controller.has_requested(header->epoch);
    }
    const bool is_valid = twin->handle_datagram(now, datagram);
    if (is_valid) {
      controller.handle_twin_datagram(now);
    }
    return is_valid;
  }

  ClientContext context;
  StreamSet streams;
  TimePoint deadline = never;
  std::uint64_t rejected_datagram_count = 0;
  HandoverController controller{context, streams};
  Presenter presenter{context, streams, controller};
  FrameRequester requester{context, streams};
};

Client::Client(ClientSettings settings, FrameCodec& codec, DatagramSender& sender, RandomSource& random)
    : implementation_(std::make_unique<Implementation>(std::move(settings), codec, sender, random)) {}

Client::~Client() = default;

InputResult Client::send_input(TimePoint /*now*/, ByteView payload) {
  if (implementation_->controller.is_closed()) {
    return {InputStatus::session_closed};
  }
  if (payload.size() > input_payload_size_max) {
    return {InputStatus::payload_too_large};
  }
  const std::optional<InputSequence> sequence = implementation_->context.inputs.push(payload);
  if (!sequence) {
    return {InputStatus::queue_full};
  }
  implementation_->requester.send_inputs();
  return {InputStatus::queued, *sequence};
}

void Client::set_pose(TimePoint now, const ViewPose& pose) {
  implementation_->requester.set_pose(now, pose);
}

void Client::set_position(TimePoint now, GeoPosition position) {
  implementation_->context.selector.add_position(now, position);
  if (implementation_->deadline == never) {
    implementation_->deadline = now;
  }
}

void Client::set_refresh_interval(Duration refresh_interval) {
  implementation_->context.timeline.set_refresh_interval(refresh_interval);
}

bool Client::set_credentials(const SessionCredentials& credentials) {
  SessionCredentials& current = implementation_->context.settings.credentials;
  if (credentials.token.session_id != current.token.session_id) {
    return false;
  }
  current = credentials;
  return true;
}

void Client::prefetch_state() const {
  prefetch_object(*implementation_);
  if (Stream* stream = implementation_->streams.serving.get()) {
    prefetch_object(*stream);
    stream->get_frames().prefetch_slots();
  }
}

void Client::handle_datagram(TimePoint now, MutableByteView datagram) {
  if (!implementation_->controller.is_closed() && !implementation_->handle_datagram(now, datagram)) {
    ++implementation_->rejected_datagram_count;
  }
}

void Client::handle_timeout(TimePoint now) {
  Implementation& client = *implementation_;
  if (now < get_deadline()) {
    return;
  }
  client.controller.supervise(now);
  const bool has_stream = client.streams.serving || client.streams.get_twin() != nullptr;
  client.deadline = has_stream && client.context.timeline.is_started()
                        ? std::clamp(client.requester.send_requests(now), now + 1ns, now + 2 * tick_period)
                        : now + idle_interval;
}

TimePoint Client::get_deadline() const {
  return implementation_->controller.is_closed() ? never : implementation_->deadline;
}

std::optional<PresentedFrame> Client::get_frame(TimePoint now, TimePoint display_time, MutableByteView pixels) {
  if (implementation_->controller.is_closed()) {
    return std::nullopt;
  }
  return implementation_->presenter.present(now, display_time, pixels);
}

std::optional<ClientEvent> Client::poll_event() {
  return implementation_->context.events.pop();
}

void Client::close(TimePoint now) {
  implementation_->controller.close(now);
}

ClientStatus Client::get_status() const {
  const StreamSet& streams = implementation_->streams;
  ClientStatus status{.phase = streams.settling ? HandoverPhase::switched : HandoverPhase::idle,
                      .pending_input_count = implementation_->context.inputs.get_pending_count(),
                      .rejected_datagram_count = implementation_->rejected_datagram_count,
                      .lost_datagram_count = implementation_->context.link.get_lost_datagram_count(),
                      .drift_correction_count = implementation_->context.timeline.get_correction_count()};
  if (streams.serving) {
    status.serving_site_id = streams.serving->get_site().id;
  }
  if (streams.attempt) {
    const Stream* twin = streams.get_twin();
    status.destination_site_id = streams.attempt->destination.site.id;
    status.phase = twin == nullptr           ? HandoverPhase::requested
                   : twin->get_first_frame() ? HandoverPhase::matching
                                             : HandoverPhase::warming;
  }
  return status;
}

void Client::set_overlap_observer(std::function<void(const OverlapSnapshot&)> observer) {
  implementation_->presenter.set_observer(std::move(observer));
}

}  // namespace twinrender
