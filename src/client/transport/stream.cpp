#include "client/transport/stream.h"

#include "client/sites/site_directory.h"
#include "protocol/overloaded.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

constexpr int repeat_count = 3;
/// A longer round trip comes from a suspended application or a paused edge.
constexpr Duration round_trip_max = 10s;

}  // namespace

Stream::Stream(TimePoint now, ClientContext& context, SiteDescriptor site, const StreamIdentity& identity,
               Duration round_trip)
    : cipher_(context.settings.credentials.session_key, identity, DatagramType::uplink,
              context.settings.first_packet_number),
      context_(context),
      frames_(std::min(frame_prefix_size_max + context.codec.get_encoded_size_max(), frame_payload_size_max)),
      decode_queue_(std::make_shared<DecodeQueue>(context.codec, context.settings.frame_format.get_frame_size())),
      receive_time_(now),
      round_trip_(now, round_trip),
      stream_epoch_(identity.epoch),
      site_(std::move(site)) {}

bool Stream::handle_datagram(TimePoint now, MutableByteView datagram) {
  const std::optional<OpenedDatagram> opened = cipher_.open(datagram);
  const auto message = opened ? decode_message<DownlinkMessage>(opened->plaintext) : std::nullopt;
  if (!message) {
    return false;
  }
  receive_time_ = now;
  if (losses_.follows_gap(opened->packet_number)) {
    context_.rate.record_loss();
  }
  losses_.record_packet(opened->packet_number);
  std::visit(Overloaded{
                 [&](const FrameShard& shard) { handle_shard(now, shard); },
                 [&](const StreamStatus& status) { handle_status(now, status); },
                 [&](const SiteUpdate& update) { handle_site_update(update); },
                 [&](const PathChallenge& challenge) { send_message(challenge); },
                 [&](const StreamEnd& end) { end_ = {context_.session.get_end_reason(end), end.resume_hint}; },
             },
             *message);
  return true;
}

void Stream::handle_shard(TimePoint now, const FrameShard& shard) {
  context_.rate.record_arrival(now, downlink_.record_shard(now, shard, context_.rate.get_excess_delay()));
  std::optional<AssembledFrame> assembled = frames_.add_shard(now, shard);
  if (!assembled) {
    return;
  }
  const FrameHeader& header = assembled->frame.header;
  if (context_.inputs.is_rolled_back(header, assembled->status)) {
    end_ = {AttemptReason::session_rolled_back};
    return;
  }
  context_.inputs.record_frame(header);
  context_.session.record_frame(header, context_.events);
  context_.playout.record_frame(get_shard_layout(shard.payload_size, shard_size_max).data_count);
  first_frame_ = first_frame_.value_or(FirstFrame{shard.tick, now});
  arrivals_[shard.tick % arrivals_.size()] = {shard.tick, header.state_tick, now, header.edge_delay_ms * 1ms,
                                              shard.index >= shard.shard_count};
  newest_tick_ = std::max(newest_tick_, shard.tick);
  context_.is_session_open = true;
  handle_status(now, assembled->status);
  decode_queue_->add_frame(std::move(assembled->frame));
}

void Stream::handle_decoder_progress() {
  const DecoderFeedback& feedback = get_feedback();
  frames_.discard_through(std::max(feedback.decoded_tick, feedback.failed_tick));
  const Tick failure_tick = std::max(feedback.blocked_tick, feedback.failed_tick);
  if (std::exchange(reported_failure_tick_, failure_tick) < failure_tick && failure_tick > feedback.decoded_tick) {
    send_message(FrameFeedback{feedback});
  }
}

void Stream::handle_status(TimePoint now, const StreamStatus& status) {
  if (context_.inputs.is_rolled_back(status)) {
    end_ = {AttemptReason::session_rolled_back};
    return;
  }
  if (!status.acknowledged_ticks.empty()) {
    context_.is_session_open = true;
    context_.session.record_live_tick(status.state_tick);
  }
  context_.inputs.handle_acknowledgements(now, status, context_.events);
  if (status.state_tick >= status_.state_tick) {
    status_ = status;
  }
  const Duration client_time = now.time_since_epoch();
  if (status.echoed_time <= client_time && status.echoed_time >= client_time - round_trip_max) {
    handle_round_trip(now, client_time - status.echoed_time, status.clock);
  }
}

void Stream::handle_round_trip(TimePoint now, Duration round_trip, const TickClockReading& clock) {
  round_trip_.add_sample(now, round_trip, context_.rate.is_congested());
  if (is_valid_reading(clock)) {
    context_.uplink.record_delay(now, clock.tick_time - (now.time_since_epoch() - round_trip));
  }
  // A standing queue, a longer path or a late edge is not jitter.
  if (!round_trip_.is_delayed() && !status_.is_edge_late) {
    context_.playout.record_queueing_delay(round_trip - get_round_trip());
  }
  if (const std::optional<Duration> path_delay = context_.clock_filter.get_path_delay(now, clock, round_trip)) {
    context_.timeline.add_clock_reading(now, clock, *path_delay);
  }
}

void Stream::handle_site_update(const SiteUpdate& update) {
  site_update_checksum_ = update.checksum;
  context_.session.handle_correction(update.corrected_tick, context_.events);
  context_.stalls.set_site_stalls(site_.id, update.stalls);
  context_.stalls.set_hotspots(update.hotspots);
  if (std::shared_ptr<const SiteList> sites = merge_site_update(*context_.settings.sites, update)) {
    context_.settings.sites = sites;
    context_.selector.set_sites(std::move(sites));
    context_.events.push(SitesChanged{context_.settings.sites});
  }
}

void Stream::send_message(const UplinkMessage& message) {
  context_.plaintext.clear();
  WireWriter{context_.plaintext}(message);
  context_.datagram.clear();
  cipher_.seal(context_.plaintext, context_.datagram);
  context_.sender.send_datagram(site_.address, context_.datagram);
}

void Stream::send_repeatedly(const UplinkMessage& message) {
  for (int repeat = 0; repeat < repeat_count; ++repeat) {
    send_message(message);
  }
}

}  // namespace twinrender
