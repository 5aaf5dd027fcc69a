#include "edge/renderers/renderer_slot.h"

#include <stdexcept>

#include "edge/cue_sender.h"
#include "edge/edge_statistics.h"

namespace twinrender {
namespace {

/// Lets a pose replay finish within a few polls, and bounds the scenes that delay a recovery's first frame.
constexpr std::size_t queued_scene_count_max = 16;

}  // namespace

SlotStatus RendererSlot::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

std::string RendererSlot::get_failure_message() const {
  const std::scoped_lock lock(mutex_);
  return failure_message_;
}

void RendererSlot::change_state(SlotState state) {
  {
    const std::scoped_lock lock(mutex_);
    status_.state = std::max(status_.state, state);
    scenes_.clear();
  }
  wake_driver_();
}

void RendererSlot::request_reset() {
  change_state(SlotState::resetting);
}

void RendererSlot::request_destruction() {
  change_state(SlotState::destroying);
}

void RendererSlot::attach_worker(Callback wake_worker) {
  const std::scoped_lock lock(mutex_);
  wake_worker_ = std::move(wake_worker);
  if (wake_worker_ && status_.has_failed) {
    wake_worker_();
  }
}

bool RendererSlot::can_queue_scene() const {
  const std::scoped_lock lock(mutex_);
  return scenes_.size() < queued_scene_count_max;
}

void RendererSlot::queue_scene(const Scene& scene, bool is_frame, RecordSetPointer records) {
  QueuedScene copy{scene, *scene.avatar, {}, is_frame, std::move(records)};
  copy.scene.avatar = nullptr;
  copy.scene.entities = {};
  copy.entities.reserve(scene.entities.size());
  for (const Entity* entity : scene.entities) {
    copy.entities.push_back(*entity);
  }
  {
    const std::scoped_lock lock(mutex_);
    status_.is_used = true;
    scenes_.push_back(std::move(copy));
  }
  wake_driver_();
}

void RendererSlot::queue_advance(const Scene& scene, RecordSetPointer records) {
  queue_scene(scene, false, std::move(records));
}

void RendererSlot::queue_frame(TimePoint now, const Scene& scene, const FrameHeader& header, FrameNeeds needs,
                               RecordSetPointer records) {
  {
    const std::scoped_lock lock(mutex_);
    FrameBuffer& buffer = buffers_[queued_count_++ % buffers_.size()];
    buffer.header = header;
    buffer.needs = needs;
    buffer.submission_time = now;
  }
  queue_scene(scene, true, std::move(records));
}

std::optional<CompletedFrame> RendererSlot::take_completed_frame() {
  const std::scoped_lock lock(mutex_);
  if (status_.has_failed) {
    throw std::runtime_error(failure_message_);
  }
  if (taken_count_ == completed_count_) {
    return std::nullopt;
  }
  const FrameBuffer& buffer = buffers_[taken_count_++ % buffers_.size()];
  return CompletedFrame{buffer.header,
                        {.pixels = buffer.needs.has_pixels ? ByteView(buffer.pixels) : ByteView(),
                         .cosmetic_mask = buffer.result.has_cosmetic_mask ? ByteView(buffer.cosmetic_mask) : ByteView(),
                         .surface = buffer.result.surface,
                         .is_compared = buffer.needs.is_compared},
                        buffer.submission_time};
}

std::optional<bool> RendererSlot::is_next_scene_frame() const {
  const std::scoped_lock lock(mutex_);
  return scenes_.empty() || status_.has_failed ? std::nullopt : std::optional(scenes_.front().is_frame);
}

std::optional<QueuedScene> RendererSlot::take_scene(RenderRequest& request) {
  const std::scoped_lock lock(mutex_);
  if (scenes_.empty()) {
    return std::nullopt;
  }
  QueuedScene scene = std::move(scenes_.front());
  scenes_.pop_front();
  if (scene.is_frame) {
    request.buffer_index = submitted_count_++ % buffers_.size();
    FrameBuffer& buffer = buffers_[request.buffer_index];
    const FrameFormat format = scene.scene.get_frame_format(format_);
    buffer.pixels.resize(format.get_frame_size());
    buffer.cosmetic_mask.assign(buffer.needs.is_compared ? format.get_luma_size() : 0, 0);
    request.frame = buffer.needs.has_pixels ? MutableByteView(buffer.pixels) : MutableByteView();
    request.cosmetic_mask = buffer.cosmetic_mask;
  }
  return scene;
}

bool RendererSlot::has_frames_in_flight() const {
  const std::scoped_lock lock(mutex_);
  return submitted_count_ > completed_count_;
}

void RendererSlot::mark_ready() {
  for (FrameBuffer& buffer : buffers_) {
    buffer.pixels.assign(format_.get_frame_size(), 0);
  }
  const std::scoped_lock lock(mutex_);
  queued_count_ = submitted_count_ = completed_count_ = taken_count_ = 0;
  status_.is_used = false;
  status_.state = status_.state < SlotState::destroying ? SlotState::ready : status_.state;
}

void RendererSlot::mark_destroyed() {
  const std::scoped_lock lock(mutex_);
  status_.state = SlotState::destroyed;
}

void RendererSlot::complete_frame(const RenderResult& result) {
  const std::scoped_lock lock(mutex_);
  FrameBuffer& buffer = buffers_[completed_count_ % buffers_.size()];
  if (completed_count_ == submitted_count_) {
    record_failure("complete_frame() was called without a frame in flight");
  } else if (!buffer.needs.has_pixels && result.surface == nullptr) {
    record_failure("complete_frame() has no surface, although RenderRequest::frame was empty");
  } else if (const std::optional<std::string> error = find_cue_limit_error(result.cues)) {
    record_failure(*error);
  } else {
    buffer.header.cues = copy_cues(buffer.header.tick, result.cues);
    buffer.result = result;
    ++completed_count_;
    ++status_.frame_count;
    if (wake_worker_) {
      wake_worker_();
    } else {
      wake_driver_();
    }
  }
}

void RendererSlot::report_failure(std::string_view message) {
  const std::scoped_lock lock(mutex_);
  record_failure(message);
}

void RendererSlot::record_failure(std::string_view message) {
  if (!std::exchange(status_.has_failed, true)) {
    failure_message_ = message.substr(0, RendererFailure::message_size_max);
    if (wake_worker_) {
      wake_worker_();
    }
  }
}

void RendererSlot::report_usage(const RendererUsage& usage) {
  const std::scoped_lock lock(mutex_);
  status_.usage = {std::max(status_.usage.cpu_time, usage.cpu_time),
                   std::max(status_.usage.device_time, usage.device_time), usage.memory_bytes};
}

}  // namespace twinrender
