#include "client/presentation/presenter.h"

namespace twinrender {
namespace {

/// After a longer pause of the application, the frames that were due more than this long ago are not displayed.
constexpr TickCount suspension_tick_count = 12;
/// A repeated tick extends the frame before it, which must not be the last one of a handover.
constexpr Duration correction_guard_time = get_tick_duration(3);

}  // namespace

std::optional<PresentedFrame> Presenter::present_frame(TimePoint now, TimePoint display_time, MutableByteView pixels) {
  context_.timeline.handle_refresh(now, display_time, should_defer_correction(display_time));
  if (!context_.timeline.is_started()) {
    return std::nullopt;
  }
  const Tick due_tick = context_.timeline.get_due_tick(display_time);
  if (due_tick > last_due_tick_ + suspension_tick_count) {
    resumption_tick_ = due_tick - suspension_tick_count;
  }
  resumption_tick_ = std::min(resumption_tick_, due_tick);
  const ReceivedFrame* frame = try_switch(now, display_time, due_tick, pixels);
  if (frame == nullptr) {
    frame = find_displayable_frame(attempts_.get_source(), due_tick);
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
  for (Stream* stream : attempts_.get_streams()) {
    if (stream != nullptr) {
      stream->get_frames().discard_through(displayed_tick_);
    }
  }
  return PresentedFrame{.pixels = pixels,
                        .tick = header.tick,
                        .state_tick = header.state_tick,
                        .epoch = attempts_.get_source()->get_stream_epoch(),
                        .site_id = attempts_.get_source()->get_site().id,
                        .input_sequence = header.input_sequence,
                        .input_digest = header.input_digest,
                        .state_hash = header.state_hash,
                        .pose = header.pose.pose,
                        .pose_time = TimePoint(header.pose.sample_time),
                        .receive_time = frame->receive_time};
}

bool Presenter::should_defer_correction(TimePoint display_time) {
  if (attempts_.is_in_attempt()) {
    handover_display_time_ = display_time;
  }
  // A correction during a gap in the frames is invisible.
  const bool is_in_gap = attempts_.get_source() == nullptr || attempts_.is_replacing_source();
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
  const Tick first_tick = std::max(displayed_tick_ + 1, resumption_tick_);
  const ReceivedFrame* frame = stream->get_frames().find_frame(first_tick, due_tick);
  return frame != nullptr && frame->header.state_tick >= displayed_state_tick_ ? frame : nullptr;
}

const ReceivedFrame* Presenter::try_switch(TimePoint now, TimePoint display_time, Tick due_tick,
                                           MutableByteView pixels) {
  const ReceivedFrame* frame = find_displayable_frame(attempts_.get_twin(), due_tick);
  if (frame == nullptr) {
    return nullptr;
  }
  SimilarityGate& gate = attempts_.get_comparison()->gate;
  const bool is_replacing = attempts_.is_replacing_source();
  const ReceivedFrame* source_frame = find_displayable_frame(attempts_.get_source(), frame->header.tick);
  if (source_frame != nullptr) {
    gate.compare_state(source_frame->header, frame->header);
  }
  const HandoverStrategy strategy = context_.settings.tuning.strategy;
  const bool has_passed_gate =
      gate.is_open(displayed_tick_) && frame->header.tick == due_tick && (is_replacing || !attempts_.is_twin_lossy());
  const bool may_bypass_gate = (is_replacing && !gate.get_divergent_tick()) || strategy == HandoverStrategy::ungated;
  const bool is_granted = frame->header.is_granted || strategy == HandoverStrategy::ungated;
  if (!is_granted || !(has_passed_gate || may_bypass_gate) || !decode_frame(*frame, pixels)) {
    return nullptr;
  }
  std::optional<Transition> transition =
      has_passed_gate ? gate.take_transition() : create_hard_cut(source_frame, pixels);
  transition_ = transition ? std::make_unique<SwitchTransition>(SwitchTransition{
                                 std::move(*transition), frame->header.tick - 1, gate.get_match_count()})
                           : nullptr;
  attempts_.switch_to_twin(now, display_time, has_passed_gate);
  return frame;
}

std::optional<Transition> Presenter::create_hard_cut(const ReceivedFrame* source_frame, ByteView twin_pixels) {
  Bytes& source_pixels = attempts_.get_comparison()->source_pixels;
  if (source_pixels.empty() || (source_frame != nullptr && !decode_frame(*source_frame, source_pixels))) {
    return std::nullopt;
  }
  return Transition(context_.settings.frame_format, source_pixels, twin_pixels, false);
}

void Presenter::compare_with_twin(const ReceivedFrame& source_frame, ByteView source_pixels) {
  TwinComparison* comparison = attempts_.get_comparison();
  if (comparison == nullptr) {
    return;
  }
  Stream* twin = attempts_.get_twin();
  const Tick tick = source_frame.header.tick;
  OverlapSnapshot snapshot{.tick = tick, .source = source_pixels, .displayed = source_pixels};
  if (context_.settings.tuning.strategy != HandoverStrategy::gated) {
    comparison->source_pixels.assign(source_pixels.begin(), source_pixels.end());
  } else if (const auto* twin_frame = twin != nullptr ? twin->get_frames().find_frame(tick, tick) : nullptr) {
    comparison->twin_pixels.resize(source_pixels.size());
    if (decode_frame(*twin_frame, comparison->twin_pixels)) {
      snapshot.twin = comparison->twin_pixels;
      snapshot.scores = comparison->gate.compare_pair({source_frame.header, source_pixels},
                                                      {twin_frame->header, comparison->twin_pixels},
                                                      context_.timeline.get_tick_step_max());
      snapshot.matched_frame_count = comparison->gate.get_match_count();
    }
  }
  if (observer_) {
    observer_(snapshot);
  }
}

void Presenter::apply_transition(Tick tick, MutableByteView pixels) {
  if (!transition_) {
    return;
  }
  const Bytes twin_pixels = observer_ ? Bytes(pixels.begin(), pixels.end()) : Bytes{};
  Transition& transition = transition_->transition;
  transition.apply(tick - transition_->pair_tick, pixels);
  attempts_.record_flicker(transition.get_flicker());
  if (observer_) {
    observer_({.tick = tick,
               .twin = twin_pixels,
               .displayed = pixels,
               .matched_frame_count = transition_->matched_frame_count,
               .has_switched = true});
  }
  if (transition.is_finished()) {
    transition_.reset();
  }
}

void Presenter::record_refresh(TimePoint now, Tick due_tick, bool has_new_frame) {
  if (std::exchange(last_due_tick_, due_tick) != due_tick && attempts_.get_source() != nullptr) {
    for (Stream* stream : attempts_.get_streams()) {
      context_.link.record_losses(now, stream != nullptr ? stream->take_loss_count() : 0);
    }
  }
  if (has_new_frame) {
    displayed_due_tick_ = due_tick;
    freeze_ = {};
  } else if (due_tick != displayed_due_tick_ && attempts_.get_source() != nullptr) {
    // A refresh at which no new tick is due repeats the image by design: the display is faster than the ticks.
    freeze_ += context_.timeline.get_refresh_interval();
    attempts_.record_freeze(now, freeze_);
  }
}

}  // namespace twinrender
