#include "edge/second_rendering.h"

#include "edge/frame_description.h"

namespace twinrender {
namespace {

/// Outlasts a radio's blackout.
constexpr Duration lease_duration = 250ms;

}  // namespace

SecondRendering::SecondRendering(const InstanceRecord& record, WorkerContext& context)
    : context_(context), record_(record) {
  context_.view_count += record_.get_view_count();
}

SecondRendering::~SecondRendering() {
  set_lease(false);
  context_.view_count -= record_.get_view_count();
}

void SecondRendering::set_lease(bool has_lease) {
  context_.second_view_count += has_lease ? record_.get_view_count() : 0;
  context_.second_view_count -= std::exchange(has_lease_, has_lease) ? record_.get_view_count() : 0;
}

bool SecondRendering::update_lease(TimePoint now) {
  const std::uint32_t view_count = context_.second_view_count + (has_lease_ ? 0 : record_.get_view_count());
  const bool has_room =
      context_.game.get_profile().has_second_rendering && view_count <= context_.count_spare_frames(now) + 0.5;
  set_lease(has_lease_ && has_room && now - request_time_ < lease_duration);
  return has_room;
}

void SecondRendering::handle_request(TimePoint now, const SecondRequest& request, const FrameEncoder& first_encoder) {
  // The encoder's ticks must rise, and an overtaken request replaces no pending one.
  if (!update_lease(now) || request.tick <= submitted_tick_ || (is_queued_ && request.tick <= request_.tick)) {
    return;
  }
  set_lease(true);
  if (!encoder_) {
    encoder_ = std::make_unique<FrameEncoder>(context_, record_.get_view_count());
  }
  encoder_->handle_second_request(request, first_encoder);
  request_ = request;
  request_time_ = now;
  queue_request();
}

void SecondRendering::queue_request() {
  if (!std::exchange(is_queued_, true)) {
    context_.second_requests.push_back(record_.identity.get_routing_id(DatagramType::uplink));
  }
}

bool SecondRendering::try_submit_frame(TimePoint now, InstanceRenderer& renderer, VisibilityCache& visibility_cache) {
  const auto [tick, state_tick] = first_renderings_[request_.tick % first_renderings_.size()];
  if (tick > request_.tick) {
    return false;
  }
  // The first rendering may still wait for its state.
  if (tick < request_.tick || !renderer.has_spare_buffer()) {
    queue_request();
    return false;
  }
  const std::optional<StateAtTick> state = context_.view->find_state(tick, state_tick);
  const SessionView* session =
      state && state->state_tick == state_tick ? record_.find_attached_session(*state->version) : nullptr;
  if (session == nullptr) {
    return false;
  }
  submitted_tick_ = tick;
  Scene scene = create_scene(tick, *state, *session, request_.pose.pose);
  scene.is_second_rendering = true;
  const std::uint64_t state_hash =
      state->version->collect_visible_entities(*session, visibility_cache, context_.entities);
  scene.entities = context_.entities;
  renderer.submit_frame(now, scene, session->records, create_header(scene, state_hash, *session, request_.pose),
                        encoder_->get_frame_needs(tick));
  return true;
}

}  // namespace twinrender
