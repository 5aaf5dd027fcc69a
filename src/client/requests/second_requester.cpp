#include "client/requests/second_requester.h"

namespace twinrender {
namespace {

/// A path that delivers under half of so many second renderings in time gets none for a pause.
constexpr int reviewed_request_count = 30;
/// Each recurrence multiplies the pause by the factor.
constexpr Duration pause_length_min = 250ms;
constexpr Duration pause_length_max = 16s;
constexpr int pause_factor = 4;

/// After the lead falls, FrameSchedule keeps its earlier deadlines for up to this long, and so renders older poses.
constexpr TickCount deadline_memory_tick_count = 24;

bool can_render_again(const Stream* stream) {
  return stream != nullptr && stream->get_status().has_second_rendering && stream->get_first_frame();
}

}  // namespace

bool SecondRequester::has_spare_capacity(const PlayoutConditions& conditions) const {
  const ByteBudget& budget = conditions.budget;
  // Half of the spare shards, and half of the decoder's time, remain for the first renderings' peaks.
  const bool has_bandwidth =
      budget.frame_rate == ticks_per_second && !conditions.link.has_recent_queue &&
      budget.spare_shard_count >= 2 * conditions.stream_count * conditions.link.data_shard_count &&
      context_.uplink.get_update_interval() == 1;
  const bool has_decoders = context_.decoders.get_decoder_count_max() >= second_rendering_decoder_count &&
                            2 * conditions.stream_count * context_.playout.get_decode_time() < tick_period / 2 &&
                            context_.playout.get_first_decode_time() < context_.playout.get_timing().slack / 2;
  return has_bandwidth && has_decoders;
}

bool SecondRequester::is_requested_early(Tick tick) const {
  const SentRequest* first = requests_.find_request(tick);
  return first != nullptr && context_.timeline.get_arrival_deadline(tick) - first->send_time >
                                 context_.playout.get_timing().single_rendering_lead_max;
}

bool SecondRequester::needs_second_rendering(Tick tick) const {
  return is_requested_early(tick) || (early_tick_ != 0 && tick - early_tick_ <= deadline_memory_tick_count);
}

TimePoint SecondRequester::send_requests(TimePoint now, std::span<Stream* const> streams,
                                         const PlayoutConditions& conditions) {
  if (now < pause_end_time_ || std::ranges::none_of(streams, can_render_again) || !has_spare_capacity(conditions)) {
    return never;
  }
  const Duration lead = context_.playout.get_timing().second_lead;
  const Tick due_tick = context_.timeline.get_tick_at_deadline(now + lead);
  // The edge keeps only the newest request, so a late call skips the earlier ticks.
  if (std::exchange(due_tick_, due_tick) < due_tick && needs_second_rendering(due_tick)) {
    send_request(now, due_tick, streams, conditions);
    request_time_ = now;
    early_tick_ = is_requested_early(due_tick) ? due_tick : early_tick_;
    review_requests(now);
  }
  return needs_second_rendering(due_tick + 1) ? context_.timeline.get_arrival_deadline(due_tick + 1) - lead : never;
}

void SecondRequester::review_requests(TimePoint now) {
  if (++request_count_ < reviewed_request_count) {
    return;
  }
  if (2 * std::exchange(context_.displayed_second_count, 0) < std::exchange(request_count_, 0)) {
    pause_length_ = now - pause_end_time_ < clean_interval ? std::min(pause_factor * pause_length_, pause_length_max)
                                                           : pause_length_min;
    pause_end_time_ = now + pause_length_;
  }
}

void SecondRequester::send_request(TimePoint now, Tick tick, std::span<Stream* const> streams,
                                   const PlayoutConditions& conditions) {
  const TimePoint display_time = context_.timeline.get_arrival_deadline(tick) + conditions.latch_time;
  // A frame that is still unacknowledged after this time is probably lost, so no later one should reference it.
  const Duration acknowledgement_time = conditions.round_trip + context_.playout.get_timing().overdue_time;
  const SecondRequest request{
      .tick = tick,
      .pose = poses_.assign_second_pose(now, display_time),
      .unacknowledged_tick_count_max = static_cast<std::uint8_t>(count_ticks(acknowledgement_time))};
  for (Stream* stream : streams) {
    if (can_render_again(stream)) {
      stream->send_second_request(request, context_.settings, context_.decoders);
    }
  }
}

}  // namespace twinrender
