#include "edge/renderers/instance_renderer.h"

#include "edge/cue_sender.h"
#include "edge/instance_record.h"
#include "edge/worker_context.h"

namespace twinrender {

InstanceRenderer::InstanceRenderer(InstanceRecord& record, WorkerContext& context)
    : record_(record), context_(context), latency_(record.render_latency_ms) {
  if (context.game.get_profile().has_inline_renderers) {
    inline_renderer_ = context.game.create_renderer(context.renderer_settings);
    if (!inline_renderer_) {
      throw std::runtime_error("create_renderer() returned null");
    }
  }
}

InstanceRenderer::~InstanceRenderer() {
  if (slot_ != nullptr) {
    slot_->detach_worker();
  }
}

bool InstanceRenderer::try_attach_slot() {
  if (slot_ == nullptr && record_.has_renderer_slot) {
    slot_ = record_.renderer_slot.get();
    slot_->attach_worker([&context = context_, &identity = record_.identity] {
      context.completions.push(identity.get_routing_id(DatagramType::uplink));
      context.host->wake_worker(identity.worker_index);
    });
  }
  return slot_ != nullptr;
}

void InstanceRenderer::prefetch_state() const {
  if (inline_renderer_ && inline_renderer_->is_ready()) {
    inline_renderer_->prefetch();
  }
}

void InstanceRenderer::add_eyes(Scene& scene) const {
  if (record_.eyes) {
    scene.eyes = record_.eyes->compute_views(scene.pose);
  }
}

void InstanceRenderer::advance(Scene scene, const RecordSetPointer& records) {
  add_eyes(scene);
  if (inline_renderer_) {
    inline_renderer_->advance(scene);
  } else {
    slot_->queue_advance(scene, records);
  }
}

void InstanceRenderer::submit_frame(TimePoint now, Scene scene, const RecordSetPointer& records,
                                    const FrameHeader& header, FrameNeeds needs) {
  add_eyes(scene);
  if (!inline_renderer_) {
    context_.encoding_pacer.record_submission(now);
    RendererBacklog backlog = record_.backlog;
    backlog.in_flight_count = ++in_flight_count_;
    record_.backlog = backlog;
    FrameCredit credit = FrameCredit::one;
    record_.frame_credit.compare_exchange_strong(credit, FrameCredit::none);
    slot_->queue_frame(now, scene, header, needs, records);
    return;
  }
  const FrameFormat format = scene.get_frame_format(context_.game.get_profile().frame_format);
  const MutableByteView pixels = MutableByteView(context_.pixels).first(format.get_frame_size());
  inline_renderer_->render(scene, pixels);
  RenderedFrame image{.pixels = pixels, .is_compared = needs.is_compared};
  if (needs.is_compared) {
    context_.cosmetic_mask.assign(format.get_luma_size(), 0);
    if (inline_renderer_->write_cosmetic_mask(context_.cosmetic_mask)) {
      image.cosmetic_mask = context_.cosmetic_mask;
    }
  }
  std::vector<FrameCue> cues = copy_cues(scene.tick, inline_renderer_->get_cues());
  context_.inline_frame = {header, image, now};
  context_.inline_frame->header.cues = std::move(cues);
}

std::optional<CompletedFrame> InstanceRenderer::take_completed_frame(TimePoint now) {
  if (slot_ == nullptr) {
    return std::exchange(context_.inline_frame, std::nullopt);
  }
  std::optional<CompletedFrame> frame = slot_->take_completed_frame();
  if (frame) {
    const Duration latency = now - frame->submission_time;
    record_.render_latency_ms = context_.render_latency_ms = latency_.add_sample(latency);
    latency_min_ = std::min(latency_min_, latency);
    const Duration expected_latency =
        std::min<Duration>(context_.render_latency_ms * 1ms,
                           std::max<Duration>({latency_min_, record_.latency_floor_ms.load() * 1ms, tick_period}));
    record_.backlog = {--in_flight_count_, to_saturated_ms(expected_latency),
                       latency > expected_latency + context_.poll_interval};
  }
  return frame;
}

}  // namespace twinrender
