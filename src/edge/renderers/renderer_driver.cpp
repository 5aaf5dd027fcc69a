#include "edge/renderers/renderer_driver.h"

#include <stdexcept>

namespace twinrender {

RendererStep RendererDriver::get_next_step() const {
  const SlotStatus status = slot_->get_status();
  if (status.state >= SlotState::destroying) {
    return status.state == SlotState::destroying ? RendererStep::destroy : RendererStep::exit;
  }
  // The pool destroys a failed renderer once its worker no longer reads a surface.
  if (status.has_failed) {
    return RendererStep::none;
  }
  if (is_polling_) {
    return RendererStep::poll_load;
  }
  if (status.state == SlotState::loading) {
    return RendererStep::load;
  }
  if (status.state == SlotState::resetting) {
    return slot_->has_frames_in_flight() ? RendererStep::none : RendererStep::reset;
  }
  const std::optional<bool> is_frame = slot_->is_next_scene_frame();
  if (!is_frame) {
    return RendererStep::none;
  }
  return *is_frame ? RendererStep::frame : RendererStep::advance;
}

void RendererDriver::run_step(RendererStep step) {
  try {
    switch (step) {
      case RendererStep::load:
        load_renderer();
        break;
      case RendererStep::poll_load:
        poll_load();
        break;
      case RendererStep::advance:
      case RendererStep::frame:
        pass_scene();
        break;
      case RendererStep::reset:
        reset_renderer();
        break;
      case RendererStep::destroy:
        async_renderer_.reset();
        renderer_.reset();
        slot_->mark_destroyed();
        break;
      case RendererStep::none:
      case RendererStep::exit:
        break;
    }
  } catch (const std::exception& error) {
    slot_->report_failure(error.what());
  } catch (...) {
    slot_->report_failure("the exception does not derive from std::exception");
  }
}

void RendererDriver::publish_renderer() {
  if (std::exchange(is_prepared_, false)) {
    slot_->mark_ready();
  }
}

void RendererDriver::load_renderer() {
  async_renderer_ = game_.create_async_renderer(settings_, *slot_);
  if (!async_renderer_) {
    renderer_ = game_.create_renderer(settings_);
    if (!renderer_) {
      throw std::runtime_error("create_renderer() returned null");
    }
  }
  poll_load();
}

void RendererDriver::poll_load() {
  is_prepared_ = !renderer_ || renderer_->is_ready();
  is_polling_ = !is_prepared_;
}

void RendererDriver::pass_scene() {
  RenderRequest request;
  const std::optional<QueuedScene> queued = slot_->take_scene(request);
  if (!queued) {
    return;
  }
  entities_.clear();
  for (const Entity& entity : queued->entities) {
    entities_.push_back(&entity);
  }
  request.scene = queued->scene;
  request.scene.avatar = &queued->avatar;
  request.scene.entities = entities_;
  if (async_renderer_ && queued->is_frame) {
    async_renderer_->submit_frame(request);
  } else if (async_renderer_) {
    async_renderer_->advance(request.scene);
  } else if (queued->is_frame) {
    renderer_->render(request.scene, request.frame);
    const bool has_mask = !request.cosmetic_mask.empty() && renderer_->write_cosmetic_mask(request.cosmetic_mask);
    slot_->complete_frame({.has_cosmetic_mask = has_mask, .cues = renderer_->get_cues()});
  } else {
    renderer_->advance(request.scene);
  }
}

void RendererDriver::reset_renderer() {
  if (async_renderer_ ? async_renderer_->reset_for_reuse() : renderer_->reset_for_reuse()) {
    poll_load();
  } else {
    slot_->request_destruction();
  }
}

}  // namespace twinrender
