#include "client/requests/resend_requester.h"

namespace twinrender {
namespace {

/// The least mean interval of the requests, so that they do not add much to the load of a host that is late.
constexpr Duration request_cost = 2 * tick_period;

}  // namespace

TimePoint ResendRequester::get_resend_time(TimePoint now, const Stream& stream, const SentRequest& sent,
                                           Duration overdue_time, bool should_await_evidence) const {
  const Tick tick = sent.request.tick;
  const TimePoint overdue_start_time =
      std::max(get_earliest_arrival(context_.timeline, stream, sent), sent.input_arrival_time) + overdue_time;
  const std::optional<FrameArrival> newest = stream.find_arrival(stream.get_newest_tick());
  // Only a later frame tells a loss from a delay. All clients behind a shared queue would lengthen it by asking at
  // once, so the request waits for that evidence while two resends would still be in time.
  const TimePoint evidence_end_time =
      should_await_evidence ? context_.timeline.get_arrival_deadline(tick) - 2 * sent.round_trip - tick_period
                            : distant_past;
  // A frame that has missed its refresh is still needed by the later ones that have arrived and reference it.
  if (!newest || tick < newest->tick) {
    // A stall releases its frames at once, and jitter then reorders them.
    return std::max(overdue_start_time, std::min(newest ? newest->time + resend_interval : never, evidence_end_time));
  }
  const LinkEstimate& link = context_.link.get_estimate();
  const bool is_queued =
      link.has_recent_queue || (stream.get_status().is_edge_late && newest->edge_delay > overdue_time);
  if (is_queued || tick <= context_.timeline.get_tick_at_deadline(now + stream.get_round_trip())) {
    return never;
  }
  // While the downlink still delivers earlier frames, this one is delayed rather than lost.
  return std::max({overdue_start_time + (link.needs_pairs || link.is_narrow ? link.excess_delay : Duration{}),
                   evidence_end_time, newest->time + tick_period,
                   stream.get_receive_time() + context_.rate.get_budget().transmission_time});
}

TimePoint ResendRequester::request_resends(TimePoint now, std::span<Stream* const> streams, Duration pose_lead,
                                           Duration overdue_time, bool should_await_evidence) {
  const ByteBudget& budget = context_.rate.get_budget();
  bool has_sent = false;
  bool lacks_cpu_time = false;
  TimePoint check_time = never;
  for (Stream* stream : streams) {
    const std::optional<FirstFrame> first_frame = stream != nullptr ? stream->get_first_frame() : std::nullopt;
    if (!first_frame) {
      continue;
    }
    // A path that delays by more than the slack would deliver every request, and every resend too late.
    const Duration delay =
        std::max(context_.link.get_estimate().excess_delay, now - stream->get_receive_time() - tick_period);
    if (delay > pose_lead - stream->get_round_trip() || context_.uplink.has_queue()) {
      continue;
    }
    ResendRequest resend = stream->create_resend_request(now);
    // Extra shards bridge a loss burst, but only lengthen the queue of a bottleneck.
    const LinkEstimate& link = context_.link.get_estimate();
    const bool is_delayed = link.ns_per_byte > 0 && link.excess_delay >= queue_time_min && !link.has_loss_bursts;
    resend.extra_shard_count_max = static_cast<std::uint8_t>(
        std::clamp<int>(is_delayed ? 0 : budget.spare_shard_count, 0, 2 * resend_extra_shard_count));
    const Tick settled_tick = std::max<Tick>({stream->get_feedback().decoded_tick, first_frame->tick,
                                              subtract_saturated(context_.requested_tick, requests_per_resend_max)});
    for (Tick tick = settled_tick + 1; tick <= context_.requested_tick; ++tick) {
      const SentRequest* sent = requests_.find_request(tick);
      const std::uint8_t missing_count = sent != nullptr ? stream->count_missing_shards(tick) : 0;
      const TimePoint resend_time =
          missing_count > 0 ? get_resend_time(now, *stream, *sent, overdue_time, should_await_evidence) : never;
      if (now >= std::max(resend_time, send_time_min_)) {
        resend.requests.push_back({sent->request, missing_count});
      }
      check_time = std::min(check_time, resend_time);
    }
    if (!resend.requests.empty()) {
      stream->send_message(resend);
      has_sent = true;
      const StreamStatus& status = stream->get_status();
      lacks_cpu_time |= !status.is_egress_limited && (status.is_edge_late || status.frame_rate_max < ticks_per_second);
    }
  }
  if (has_sent) {
    allowance_.spend(now, request_cost);
    // All clients of an edge that lacks CPU time would spend their allowances at once, and leave it none for frames.
    // A limited uplink has no room for such a burst either.
    const Duration interval = lacks_cpu_time || context_.uplink.has_recent_limit() ? request_cost : resend_interval;
    send_time_min_ = std::max(now + interval + budget.transmission_time, allowance_.get_refill_time(request_cost));
  }
  return std::max(check_time, send_time_min_);
}

}  // namespace twinrender
