#include "client/presenter.h"

namespace twinrender {
namespace {

/// An older frame, such as one queued while the application was suspended, is not displayed.
constexpr Tick frame_age_tick_count_max = 12;
/// A repeated tick extends the frame before it, which must not be the last one of a handover.
constexpr Duration correction_guard_time = get_tick_duration(3);

}  // namespace

std::optional<PresentedFrame> Presenter::present(TimePoint now, TimePoint display_time, MutableByteView pixels) {
  context_.timeline.handle_refresh(now, display_time, should_defer_correction(display_time));
  if (!context_.timeline.is_started()) {
    return std::nullopt;
  }
  const Tick due_tick = context_.timeline.get_due_tick(display_time);
  const ReceivedFrame* frame = try_switch(now, display_time, due_tick, pixels);
  if (frame == nullptr) {
    frame = find_displayable_frame(streams_.serving.get(), due_tick);
    if (frame != nullptr && !decode_frame(*frame, pixels)) {
      frame = nullptr;
    }
  }
  record_refresh(now, due_tick, frame != nullptr);
  if (frame == nullptr) {
    return std::nullopt;
  }

  const FrameHeader& header = frame->header;
  compare_with_twin(*frame, pixels);
  apply_transition(header.tick, pixels);
  displayed_tick_ = header.tick;
  displayed_state_tick_ = header.state_tick;
  if (context_.settings.planted_bug == PlantedBug::switch_to_older_tick) {
    streams_.serving->get_frames().discard_through(displayed_tick_);
  } else {
    for (Stream* stream : streams_.get_streams()) {
      if (stream != nullptr) {
        stream->get_frames().discard_through(displayed_tick_);
      }
    }
  }
  return PresentedFrame{.pixels = pixels,
                        .tick = header.tick,
                        .state_tick = header.state_tick,
                        .epoch = streams_.serving->get_epoch(),
                        .site_id = streams_.serving->get_site().id,
                        .input_sequence = header.input_sequence,
                        .input_digest = header.input_digest,
                        .state_hash = header.state_hash,
                        .pose = header.pose.pose,
                        .pose_time = TimePoint(header.pose.sample_time),
                        .receive_time = frame->receive_time};
}

bool Presenter::should_defer_correction(TimePoint display_time) {
  if (streams_.is_in_handover()) {
    handover_display_time_ = display_time;
  }
  // A correction during a gap in the frames is invisible.
  const bool is_in_gap = !streams_.serving || (streams_.attempt && streams_.attempt->is_urgent);
  return !is_in_gap && display_time - handover_display_time_ < correction_guard_time;
}

bool Presenter::decode_frame(const ReceivedFrame& frame, MutableByteView pixels) {
  prefetch_span(frame.image);
  return context_.codec.decode(frame.image, pixels);
}

const ReceivedFrame* Presenter::find_displayable_frame(Stream* stream, Tick due_tick) const {
  if (stream == nullptr) {
    return nullptr;
  }
  const Tick first_tick = std::max(displayed_tick_ + 1, due_tick - std::min(due_tick, frame_age_tick_count_max));
  const ReceivedFrame* frame = stream->get_frames().find_frame(first_tick, due_tick);
  return frame != nullptr && frame->header.state_tick >= displayed_state_tick_ ? frame : nullptr;
}

const ReceivedFrame* Presenter::try_switch(TimePoint now, TimePoint display_time, Tick due_tick,
                                           MutableByteView pixels) {
  const ReceivedFrame* frame = find_displayable_frame(streams_.get_twin(), due_tick);
  if (frame == nullptr) {
    return nullptr;
  }
  Attempt& attempt = *streams_.attempt;
  const ReceivedFrame* source_frame = find_displayable_frame(streams_.serving.get(), frame->header.tick);
  if (source_frame != nullptr) {
    attempt.gate.compare_state(source_frame->header, frame->header);
  }
  const HandoverStrategy strategy = context_.settings.tuning.strategy;
  const bool has_passed_gate = attempt.gate.is_open(displayed_tick_) && frame->header.tick == due_tick &&
                               (attempt.is_urgent || !streams_.is_twin_lossy());
  const bool may_bypass_gate =
      (attempt.is_urgent && !attempt.gate.get_divergent_tick()) || strategy == HandoverStrategy::ungated;
  if (context_.settings.planted_bug == PlantedBug::switch_to_older_tick && has_passed_gate) {
    frame = attempt.stream->get_frames().find_frame(0, displayed_tick_);
  }
  const bool is_granted = frame != nullptr && (frame->header.is_granted || strategy == HandoverStrategy::ungated);
  if (!is_granted || !(has_passed_gate || may_bypass_gate) || !decode_frame(*frame, pixels)) {
    return nullptr;
  }
  std::optional<Transition> transition =
      has_passed_gate ? attempt.gate.take_transition() : create_hard_cut(source_frame, pixels);
  controller_.complete_attempt(now, display_time, has_passed_gate);
  streams_.settling->transition = std::move(transition);
  streams_.settling->pair_tick = frame->header.tick - 1;
  return frame;
}

std::optional<Transition> Presenter::create_hard_cut(const ReceivedFrame* source_frame, ByteView twin_pixels) {
  Bytes& source_pixels = streams_.attempt->source_pixels;
  if (source_pixels.empty() || (source_frame != nullptr && !decode_frame(*source_frame, source_pixels))) {
    return std::nullopt;
  }
  return Transition(context_.settings.frame_format, source_pixels, twin_pixels, false);
}

void Presenter::compare_with_twin(const ReceivedFrame& source_frame, ByteView source_pixels) {
  if (!streams_.attempt) {
    return;
  }
  Attempt& attempt = *streams_.attempt;
  const Tick tick = source_frame.header.tick;
  OverlapSnapshot snapshot{.tick = tick, .source = source_pixels, .displayed = source_pixels};
  if (context_.settings.tuning.strategy != HandoverStrategy::gated) {
    attempt.source_pixels.assign(source_pixels.begin(), source_pixels.end());
  } else if (const auto* twin_frame = attempt.stream ? attempt.stream->get_frames().find_frame(tick, tick) : nullptr) {
    attempt.twin_pixels.resize(source_pixels.size());
    if (decode_frame(*twin_frame, attempt.twin_pixels)) {
      snapshot.twin = attempt.twin_pixels;
      snapshot.scores =
          attempt.gate.compare_pair({source_frame.header, source_pixels}, {twin_frame->header, attempt.twin_pixels},
                                    context_.timeline.get_tick_step_max());
      snapshot.matched_frame_count = attempt.gate.get_match_count();
    }
  }
  if (observer_) {
    observer_(snapshot);
  }
}

void Presenter::apply_transition(Tick tick, MutableByteView pixels) {
  SettlingSwitch* settling = streams_.settling.get();
  if (settling == nullptr || !settling->transition || settling->transition->is_finished()) {
    return;
  }
  const Bytes twin_pixels = observer_ ? Bytes(pixels.begin(), pixels.end()) : Bytes{};
  settling->transition->apply(tick - settling->pair_tick, pixels);
  if (observer_) {
    observer_({.tick = tick,
               .twin = twin_pixels,
               .displayed = pixels,
               .matched_frame_count = settling->summary.matched_frame_count,
               .has_switched = true});
  }
}

void Presenter::record_refresh(TimePoint now, Tick due_tick, bool has_new_frame) {
  if (std::exchange(last_due_tick_, due_tick) != due_tick && streams_.serving) {
    for (Stream* stream : streams_.get_streams()) {
      context_.link.record_losses(now, stream != nullptr ? stream->take_loss_count() : 0);
    }
  }
  if (has_new_frame) {
    displayed_due_tick_ = due_tick;
    freeze_ = {};
  } else if (due_tick != displayed_due_tick_ && streams_.serving) {
    // A refresh at which no new tick is due repeats the image by design: the display is faster than the ticks.
    freeze_ += context_.timeline.get_refresh_interval();
    if (streams_.attempt) {
      streams_.attempt->summary.freeze = std::max(streams_.attempt->summary.freeze, freeze_);
    }
    if (streams_.settling) {
      streams_.settling->summary.freeze = std::max(streams_.settling->summary.freeze, freeze_);
    }
  }
}

}  // namespace twinrender
