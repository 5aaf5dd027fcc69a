#include "client/presentation/presenter.h"

#include "client/playout/path_probation.h"
#include "protocol/pixel_checksum.h"

namespace twinrender {
namespace {

/// After a longer pause of the application, the frames that were due more than this long ago are not displayed.
constexpr TickCount suspension_tick_count = 12;
/// A repeated tick extends the frame before it, which must not be the last one of a handover.
constexpr Duration correction_guard_time = get_tick_duration(3);
/// Covers the variation of two decodes, and a comparison between them.
constexpr Duration decode_margin = tick_period / 2;
/// A blend advances by at most this many ticks per frame, or the frame after a gap would show its decay at once.
/// transition_tick_count_max takes precedence.
constexpr TickCount blend_step_max = 2;

void visit_queues(const AttemptStateMachine& attempts, const auto& visit) {
  for (const Stream* stream : attempts.get_streams()) {
    for (DecodeQueue* queue : stream != nullptr ? stream->get_queues() : std::array<DecodeQueue*, 2>{}) {
      if (queue != nullptr) {
        visit(*queue);
      }
    }
  }
}

/// Requires a request for second renderings if is_second_rendering.
const DecodeQueue& get_queue(const Stream& stream, bool is_second_rendering) {
  return is_second_rendering ? *stream.get_second_queue() : *stream.get_decode_queue();
}

DecodedFramePointer find_second_rendering(const Stream& stream, Tick tick) {
  const DecodeQueue* queue = stream.get_second_queue();
  return queue != nullptr ? queue->find_frame(tick, tick) : nullptr;
}

}  // namespace

std::optional<PresentedFrame> Presenter::present_frame(TimePoint now, TimePoint display_time, MutableByteView pixels,
                                                       bool should_decode) {
  context_.timeline.handle_refresh(now, display_time, should_defer_correction(display_time));
  if (!context_.timeline.is_started()) {
    return std::nullopt;
  }
  const Tick due_tick = context_.timeline.get_due_tick(display_time);
  if (due_tick > last_due_tick_ + suspension_tick_count) {
    resumption_tick_ = due_tick - suspension_tick_count;
  }
  resumption_tick_ = std::min(resumption_tick_, due_tick);
  if (should_decode) {
    visit_queues(attempts_, [&](DecodeQueue& queue) { queue.decode_through(now, due_tick); });
  }
  DecodedFramePointer frame = try_switch(now, display_time, due_tick);
  if (frame == nullptr) {
    frame = find_displayable_frame(attempts_.get_source(), due_tick);
  }
  record_refresh(now, due_tick, frame != nullptr);
  std::optional<DisplayedSurface> surface;
  if (frame != nullptr) {
    if (frame->surface) {
      surface = {get_queue(*attempts_.get_source(), frame->header.is_second_rendering).get_decoder_id(),
                 *std::exchange(frame->surface, {})};
    }
    pair_with_twin(frame);
    displayed_tick_ = frame->header.tick;
    displayed_state_tick_ = frame->header.state_tick;
    displayed_pose_ = frame->header.pose.pose;
    context_.displayed_second_count += frame->header.is_second_rendering ? 1 : 0;
  }
  // A display slower than the ticks omits those before the next refresh's.
  const Tick expired_tick = std::max<Tick>(
      due_tick,
      subtract_saturated(context_.timeline.get_due_tick(display_time + context_.timeline.get_refresh_interval()), 1));
  visit_queues(attempts_, [&](DecodeQueue& queue) {
    queue.expire_through(expired_tick);
    queue.discard_through(displayed_tick_);
  });
  // While two decodes exceed a tick, a twin that has missed a refresh falls further behind. A keyframe restores its
  // slack.
  if (Stream* twin = attempts_.get_twin(); has_frame_to_decode(twin) && !attempts_.is_replacing_source() &&
                                           twin->get_decode_queue()->get_next_tick() <= due_tick &&
                                           2 * context_.playout.get_decode_time() > tick_period) {
    twin->get_decode_queue()->fail_accepted_frames();
  }
  if (frame == nullptr) {
    return std::nullopt;
  }

  const FrameHeader& header = frame->header;
  // In libstdc++ 12, std::ranges::copy from a const range copies byte by byte.
  std::copy_n(frame->pixels.data(), frame->pixels.size(), pixels.data());
  FrameIntegrity integrity = FrameIntegrity::unchecked;
  if (header.pixel_checksum && !surface) {
    integrity =
        compute_pixel_checksum(pixels) == *header.pixel_checksum ? FrameIntegrity::intact : FrameIntegrity::corrupt;
  }
  apply_transition(frame, pixels, surface);
  return PresentedFrame{.pixels = pixels,
                        .surface = surface,
                        .tick = header.tick,
                        .state_tick = header.state_tick,
                        .epoch = attempts_.get_source()->get_stream_epoch(),
                        .site_id = attempts_.get_source()->get_site().id,
                        .input_sequence = header.input_sequence,
                        .input_digest = header.input_digest,
                        .state_hash = header.state_hash,
                        .pose = header.pose.pose,
                        .pose_time = TimePoint(header.pose.sample_time),
                        .receive_time = frame->receive_time,
                        .integrity = integrity};
}

Stream* Presenter::find_stream_to_decode(TimePoint now) const {
  const auto [source, twin] = attempts_.get_streams();
  if (!has_frame_to_decode(source)) {
    return has_frame_to_decode(twin) ? twin : nullptr;
  }
  // Creating a decoder may take several ticks, which only the source's decoded frames can bridge.
  if (!has_frame_to_decode(twin) || !twin->get_decode_queue()->has_decoder()) {
    return source;
  }
  const bool is_twin_earlier = twin->get_decode_queue()->get_next_tick() < source->get_decode_queue()->get_next_tick();
  return is_twin_earlier && !is_decode_urgent(now, *source) ? twin : source;
}

DecodeQueue* Presenter::find_second_queue_to_decode() const {
  for (const Stream* stream : attempts_.get_streams()) {
    if (DecodeQueue* queue = stream != nullptr ? stream->get_second_queue() : nullptr;
        queue != nullptr && queue->has_work()) {
      return queue;
    }
  }
  return nullptr;
}

bool Presenter::is_decode_urgent(TimePoint now, const Stream& stream) const {
  return has_frame_to_decode(&stream) &&
         now + 2 * context_.playout.get_decode_time() + context_.playout.get_decode_latency() + decode_margin >=
             context_.timeline.get_arrival_deadline(stream.get_decode_queue()->get_next_tick());
}

VideoStep Presenter::run_work(TimePoint now, const UnlockedRunner& run_unlocked) {
  const Stream* undecoded = find_stream_to_decode(now);
  DecodeQueue* second_queue = find_second_queue_to_decode();
  // The next refresh replaces the pair, and two streams can keep a decoder busy without a pause.
  if (pending_pair_) {
    compare_pending_pair(run_unlocked);
  } else if (second_queue != nullptr && (undecoded == nullptr || !is_decode_urgent(now, *undecoded))) {
    const VideoStep step = second_queue->has_decoder() ? VideoStep::decode : VideoStep::first_decode;
    second_queue->shared_from_this()->decode_next_frame(now, run_unlocked);
    return step;
  } else if (undecoded != nullptr) {
    std::shared_ptr<DecodeQueue> queue = undecoded->get_decode_queue();
    // A recovery must not wait for the destruction of an earlier stream's decoder.
    if (Stream* source = attempts_.get_source(); source != nullptr && !queue->has_decoder() &&
                                                 attempts_.is_replacing_source() &&
                                                 !context_.decoders.can_create_decoder()) {
      source->get_decode_queue()->lend_decoder(queue);
      source->handle_decoder_progress();
    }
    const VideoStep step = queue->has_decoder() ? VideoStep::decode : VideoStep::first_decode;
    queue->decode_next_frame(now, run_unlocked);
    for (Stream* stream : attempts_.get_streams()) {
      if (stream != nullptr && stream->get_decode_queue() == queue) {
        stream->handle_decoder_progress();
      }
    }
    return step;
  } else if (!blended_frames_.empty()) {
    measure_blended_frame(run_unlocked);
  }
  return VideoStep::other;
}

void Presenter::compare_hidden_frames(TimePoint now, bool should_decode) {
  const Tick due_tick = context_.timeline.get_tick_at_deadline(now);
  if (should_decode) {
    visit_queues(attempts_, [&](DecodeQueue& queue) { queue.decode_through(now, due_tick); });
  }
  if (try_switch(now, now, due_tick) != nullptr) {
    transition_.reset();
  } else if (const DecodedFramePointer frame = find_displayable_frame(attempts_.get_source(), due_tick)) {
    pair_with_twin(frame);
    displayed_tick_ = frame->header.tick;
  }
  visit_queues(attempts_, [&](DecodeQueue& queue) {
    queue.expire_through(due_tick);
    queue.discard_through(displayed_tick_);
  });
}

void Presenter::measure_blended_frame(const UnlockedRunner& run_unlocked) {
  const BlendedFrame blended = std::move(blended_frames_.front());
  blended_frames_.erase(blended_frames_.begin());
  FrameTransition& transition = blended.transition->transition;
  const FrameViews views = context_.settings.get_views();
  // The blend is repeated, since the displayed pixels belong to the application.
  run_unlocked([&] {
    transition.measure_flicker(blended.ticks_after, blended.frame->pixels,
                               read_view_masks(views, blended.frame->signature));
  });
  attempts_.record_flicker(transition.get_flicker(), transition.get_frame_flicker());
}

void Presenter::compare_pending_pair(const UnlockedRunner& run_unlocked) {
  const FramePair pair = *std::exchange(pending_pair_, std::nullopt);
  const auto find_gate = [&] {
    const Stream* twin = attempts_.get_twin();
    return twin != nullptr && twin->get_stream_epoch() == pair.twin_epoch ? &attempts_.get_comparison()->gate : nullptr;
  };
  if (find_gate() == nullptr) {
    return;
  }
  const FrameViews views = context_.settings.get_views();
  if (describes_pixels(get_view_signature(views, pair.twin->signature, 0))) {
    context_.rate.record_signature_size(pair.twin->signature.size());
  }
  const ClientTuning& tuning = context_.settings.tuning;
  ComparisonSettings settings{views.frame_format, tuning.thresholds, find_gate()->get_motion_radius(), views.count};
  if (context_.decoders.get_properties().needs_signatures()) {
    settings.thresholds = tuning.signature_thresholds;
  }
  // A transition costs as much as twenty comparisons, and a standby needs one only just before its switch.
  const bool needs_transition =
      find_gate()->needs_transition() &&
      (!attempts_.has_standby() || !attempts_.get_source()->find_arrival(pair.source->header.tick + 2));
  const std::vector<DecodedFramePointer> later_frames = attempts_.get_twin()->get_decode_queue()->get_frames();
  ComparisonResult result;
  run_unlocked([&] { result = compare_pair(settings, *pair.source, *pair.twin, needs_transition, later_frames); });
  SimilarityGate* gate = find_gate();
  if (gate == nullptr) {
    return;
  }
  const std::optional<SimilarityScores> scores = result.scores;
  if (attempts_.has_standby()) {
    gate->reset_motion_radius();
  }
  gate->add_pair(pair.source->header.tick, std::move(result), pair.tick_step);
  if (observer_) {
    observer_({.tick = pair.source->header.tick,
               .source = pair.source->pixels,
               .twin = pair.twin->pixels,
               .displayed = pair.source->pixels,
               .scores = scores,
               .matched_frame_count = gate->get_match_count()});
  }
}

bool Presenter::should_defer_correction(TimePoint display_time) {
  if (attempts_.is_near_handover()) {
    handover_display_time_ = display_time;
  }
  // A correction during a gap in the frames is invisible.
  const bool is_in_gap = attempts_.get_source() == nullptr || attempts_.is_replacing_source();
  return !is_in_gap && display_time - handover_display_time_ < correction_guard_time;
}

DecodedFramePointer Presenter::find_displayable_frame(const Stream* stream, Tick due_tick) const {
  if (stream == nullptr) {
    return nullptr;
  }
  const Tick first_tick = std::max(displayed_tick_ + 1, resumption_tick_);
  DecodedFramePointer frame = first_tick <= due_tick ? find_second_rendering(*stream, due_tick) : nullptr;
  frame = frame != nullptr ? frame : stream->get_decode_queue()->find_frame(first_tick, due_tick);
  // While all frames are late, one stays in reserve, or jitter around a refresh would skip one and then miss one.
  if (frame != nullptr && frame->header.tick + 1 < due_tick) {
    const DecodedFramePointer previous = stream->get_decode_queue()->find_frame(first_tick, frame->header.tick - 1);
    frame = previous != nullptr ? previous : frame;
  }
  return frame != nullptr && frame->header.state_tick >= displayed_state_tick_ ? frame : nullptr;
}

bool Presenter::is_twin_at_risk(TimePoint now) const {
  const Stream& twin = *attempts_.get_twin();
  return attempts_.is_twin_lossy() || is_decode_urgent(now, twin) ||
         is_path_on_probation(now, *attempts_.get_source(), twin, context_.playout.get_timing());
}

bool Presenter::should_switch(TimePoint now, Tick due_tick, bool has_source_frame) const {
  // The gate may fail on the last pair before a gap, so a standby also takes the one before.
  const bool is_source_behind = attempts_.has_standby() && !attempts_.get_source()->find_arrival(due_tick + 1) &&
                                attempts_.get_twin()->get_newest_tick() > due_tick;
  // No risk of a twin with a sound path outweighs a refresh that the source is about to miss.
  return !has_source_frame || is_source_behind ? !attempts_.is_twin_lossy()
                                               : !attempts_.has_standby() && !is_twin_at_risk(now);
}

DecodedFramePointer Presenter::try_switch(TimePoint now, TimePoint display_time, Tick due_tick) {
  DecodedFramePointer frame = find_displayable_frame(attempts_.get_displayable_twin(now), due_tick);
  if (frame == nullptr) {
    return nullptr;
  }
  SimilarityGate& gate = attempts_.get_comparison()->gate;
  const bool is_replacing = attempts_.is_replacing_source();
  const DecodedFramePointer source_frame = find_displayable_frame(attempts_.get_source(), frame->header.tick);
  if (source_frame != nullptr) {
    gate.compare_state(source_frame->header, frame->header);
  }
  const HandoverStrategy strategy = context_.settings.tuning.strategy;
  const bool is_switch_due = is_replacing || should_switch(now, due_tick, source_frame != nullptr);
  const bool has_passed_gate = gate.is_open(displayed_tick_) && frame->header.tick == due_tick && is_switch_due;
  const bool may_bypass_gate = (is_replacing && !gate.get_divergent_tick()) || strategy == HandoverStrategy::ungated;
  // A twin that its edge may still drop is better than a lost source.
  const bool is_granted =
      frame->header.is_granted || strategy == HandoverStrategy::ungated || attempts_.is_source_lost(now);
  if (!is_granted || !(has_passed_gate || may_bypass_gate)) {
    return nullptr;
  }
  std::optional<FrameTransition> transition =
      has_passed_gate ? gate.take_transition() : create_hard_cut(source_frame, frame->pixels);
  transition_ = transition ? std::make_shared<SwitchTransition>(SwitchTransition{
                                 std::move(*transition), frame->header.tick - 1,
                                 frame->header.tick + transition_tick_count_max, gate.get_match_count()})
                           : nullptr;
  attempts_.switch_to_twin(now, display_time, has_passed_gate);
  return frame;
}

std::optional<FrameTransition> Presenter::create_hard_cut(const DecodedFramePointer& source_frame,
                                                          ByteView twin_pixels) const {
  const DecodedFramePointer& displayed = attempts_.get_comparison()->source_frame;
  if (displayed == nullptr || twin_pixels.empty()) {
    return std::nullopt;
  }
  const FrameViews views = context_.settings.get_views();
  const ByteView source_pixels = (source_frame ? source_frame : displayed)->pixels;
  std::vector<Transition> transitions;
  transitions.reserve(views.count);
  Bytes source_storage;
  Bytes twin_storage;
  for (std::size_t index = 0; index < views.count; ++index) {
    transitions.emplace_back(views.get_view_format(), views.extract_view(source_pixels, index, source_storage),
                             views.extract_view(twin_pixels, index, twin_storage), false);
  }
  return FrameTransition(views, std::move(transitions));
}

void Presenter::pair_with_twin(const DecodedFramePointer& source_frame) {
  TwinComparison* comparison = attempts_.get_comparison();
  if (comparison == nullptr) {
    return;
  }
  const Stream* twin = attempts_.get_twin();
  const Tick tick = source_frame->header.tick;
  if (context_.settings.tuning.strategy != HandoverStrategy::gated) {
    comparison->source_frame = source_frame;
  } else if (twin != nullptr) {
    // Only renderings of the same kind have the same pose. The first ones stand in for a missing second one.
    FramePair pair{twin->get_stream_epoch(), source_frame,
                   source_frame->header.is_second_rendering ? find_second_rendering(*twin, tick) : nullptr,
                   tick - displayed_tick_};
    if (pair.twin == nullptr) {
      pair.source = attempts_.get_source()->get_decode_queue()->find_frame(tick, tick);
      pair.twin = twin->get_decode_queue()->find_frame(tick, tick);
    }
    if (pair.source != nullptr && pair.twin != nullptr) {
      comparison->gate.compare_state(pair.source->header, pair.twin->header);
      pending_pair_ = std::move(pair);
      return;
    }
  }
  if (observer_) {
    observer_({.tick = tick, .source = source_frame->pixels, .displayed = source_frame->pixels});
  }
}

TickCount Presenter::get_blend_step(Tick tick) const {
  const TickCount remaining_count = transition_->transition.get_final_tick() - transition_->ticks_after;
  const TickCount ticks_until_expiry = subtract_saturated(transition_->expiry_tick, tick);
  const auto ticks_per_frame =
      std::max<TickCount>(count_ticks(context_.timeline.get_refresh_interval() + tick_period / 2), 1);
  const TickCount frame_count = ticks_until_expiry / ticks_per_frame + 1;
  return std::max(std::min<TickCount>(tick - transition_->last_tick, blend_step_max), remaining_count / frame_count);
}

void Presenter::apply_transition(const DecodedFramePointer& frame, MutableByteView pixels,
                                 std::optional<DisplayedSurface>& surface) {
  if (!transition_) {
    return;
  }
  const Tick tick = frame->header.tick;
  const FrameTransition& transition = transition_->transition;
  transition_->ticks_after += get_blend_step(tick);
  transition_->last_tick = tick;
  const TickCount ticks_after = transition_->ticks_after;
  if (surface) {
    surface->correction = transition.get_view(0).get_luma_correction(ticks_after);
    surface->right_eye_correction =
        transition.get_view(context_.settings.get_views().count - 1).get_luma_correction(ticks_after);
  }
  if (!frame->pixels.empty()) {
    transition.blend(ticks_after, pixels);
    blended_frames_.push_back({transition_, frame, ticks_after});
  }
  if (observer_) {
    observer_({.tick = tick,
               .twin = frame->pixels,
               .displayed = pixels,
               .matched_frame_count = transition_->matched_frame_count,
               .has_switched = true});
  }
  if (ticks_after >= transition.get_final_tick()) {
    transition_.reset();
  }
}

void Presenter::record_refresh(TimePoint now, Tick due_tick, bool has_new_frame) {
  last_due_tick_ = due_tick;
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
