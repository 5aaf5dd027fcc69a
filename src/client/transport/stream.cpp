#include "client/transport/stream.h"

#include "protocol/overloaded.h"
#include "protocol/wire.h"
#include "video/view_signatures.h"

namespace twinrender {
namespace {

constexpr int repeat_count = 3;
/// A longer round trip comes from a suspended application or a paused edge.
constexpr Duration round_trip_max = 10s;

/// The time of a tick above tick_max would overflow.
bool has_valid_ticks(const StreamStatus& status) {
  return status.state_tick <= tick_max &&
         std::ranges::all_of(status.acknowledged_ticks, [](Tick tick) { return tick <= tick_max; });
}

}  // namespace

Stream::Stream(TimePoint now, const ClientSettings& settings, DecoderFactory& decoders, DatagramSender& sender,
               SiteDescriptor site, const StreamIdentity& identity, Duration round_trip)
    : cipher_(settings.credentials.session_key, identity, DatagramType::uplink, settings.first_packet_number),
      sender_(sender),
      frames_(std::min(get_frame_prefix_size_max(get_signature_size_max(settings.get_views())) +
                           decoders.get_properties().encoded_size_max,
                       frame_payload_size_max)),
      decode_queue_(std::make_shared<DecodeQueue>(decoders, settings.frame_format.get_frame_size())),
      receive_time_(now),
      round_trip_(now, round_trip),
      stream_epoch_(identity.epoch),
      route_{identity.mask_key, identity.get_routing_id(DatagramType::downlink)},
      site_(std::move(site)) {}

std::optional<StreamObservations> Stream::handle_datagram(TimePoint now, MutableByteView datagram,
                                                          const LinkEstimate& link) {
  std::optional<StreamObservations> result;
  const std::optional<OpenedDatagram> opened = cipher_.open(datagram);
  auto message = opened ? decode_message<DownlinkMessage>(opened->plaintext) : std::nullopt;
  if (!message) {
    // A message of a later release is no loss.
    if (opened && has_unknown_type<DownlinkMessage>(opened->plaintext)) {
      losses_.record_packet(opened->packet_number);
    }
    return result;
  }
  StreamObservations& observations = result.emplace();
  TimePoint status_time = now;
  std::visit(Overloaded{
                 [&](const FrameShard& shard) {
                   observations.shard = downlink_.record_shard(now, opened->packet_number, shard, link.excess_delay);
                   observations.shard->follows_loss = losses_.follows_gap(opened->packet_number);
                   unreported_delay_ = std::max(unreported_delay_, observations.shard->excess_delay);
                   if (shard.is_second_rendering) {
                     if (second_chain_) {
                       second_chain_->add_shard(now, shard);
                     }
                   } else if (std::optional<AssembledFrame> assembled = frames_.add_shard(now, shard)) {
                     observations.frame = std::move(assembled->frame);
                     observations.status = std::move(assembled->status);
                     status_time = assembled->first_shard_time;
                   }
                 },
                 [&](StreamStatus& status) { observations.status = std::move(status); },
                 [&](SiteUpdate& update) {
                   site_update_checksum_ = update.checksum;
                   observations.site_update = std::move(update);
                 },
                 [&](const PathChallenge& challenge) { send_message(challenge); },
                 [&](const StreamEnd& end) { observations.end = end; },
             },
             *message);
  if (observations.status && !has_valid_ticks(*observations.status)) {
    result.reset();
    return result;
  }
  // An overtaken datagram does not show that the instance still runs.
  receive_time_ = opened->is_newest ? now : receive_time_;
  unreported_size_ += static_cast<std::uint32_t>(datagram.size());
  // A resend has indexes from shard_count on.
  const FrameShard* shard = std::get_if<FrameShard>(&*message);
  const bool is_first_transmission = shard != nullptr && shard->index < shard->shard_count;
  if (shard != nullptr && shard->index > shard->shard_count) {
    losses_.record_resend(opened->packet_number);
  }
  losses_.record_packet(opened->packet_number, is_first_transmission && shard->index > 0,
                        is_first_transmission && shard->index + 1 < shard->shard_count);
  if (observations.status) {
    observations.round_trip = record_status(status_time, *observations.status, link.is_congested());
  }
  return result;
}

LossCounts Stream::take_losses() {
  const LossCounts losses = losses_.take_losses();
  unreported_losses_ += losses;
  return losses;
}

void Stream::report_delivery(StreamUpdate& update, bool has_own_queue) {
  const auto saturate = [](int count) {
    return static_cast<std::uint8_t>(std::min<int>(count, std::numeric_limits<std::uint8_t>::max()));
  };
  update.loss_percent = has_own_queue ? 0 : static_cast<std::uint8_t>(100 * std::min(losses_.get_loss_share(), 1.0F));
  const bool is_lossy = update.loss_percent > 0;
  // A size of 0 stands for no report.
  update.received_size = is_lossy ? std::max(unreported_size_, 1U) : 0;
  update.tail_loss_count = is_lossy ? saturate(unreported_losses_.tail_loss_count) : 0;
  update.head_loss_count = is_lossy ? saturate(unreported_losses_.head_loss_count) : 0;
  update.downlink_delay_ms = unreported_delay_ > tick_period ? to_saturated_ms(unreported_delay_) : 0;
  unreported_delay_ = {};
  unreported_size_ = 0;
  unreported_losses_ = {};
}

void Stream::accept_frame(ReceivedFrame frame) {
  const FrameHeader& header = frame.header;
  first_frame_ = first_frame_.value_or(FirstFrame{header.tick, frame.receive_time});
  is_granted_ = is_granted_ || header.is_granted;
  arrivals_[header.tick % arrivals_.size()] = {header.tick,        header.state_tick,
                                               frame.receive_time, header.edge_delay_ms * 1ms,
                                               frame.is_resent,    header.pose.sample_time};
  newest_tick_ = std::max(newest_tick_, header.tick);
  decode_queue_->add_frame(std::move(frame));
}

void Stream::send_second_request(SecondRequest request, const ClientSettings& settings, DecoderFactory& decoders) {
  if (!second_chain_) {
    second_chain_ =
        std::make_unique<SecondChain>(decoders, settings.frame_format.get_frame_size(), frames_.get_payload_size_max());
  }
  request.feedback = {get_second_queue()->get_feedback()};
  send_message(request);
}

DecodeQueue* Stream::find_queue(DecoderId decoder_id) const {
  for (DecodeQueue* queue : get_queues()) {
    if (queue != nullptr && queue->has_decoder() && queue->get_decoder_id() == decoder_id) {
      return queue;
    }
  }
  return nullptr;
}

void Stream::handle_decoder_progress() {
  const DecoderFeedback& feedback = get_feedback();
  frames_.discard_through(std::max(feedback.decoded_tick, feedback.failed_tick));
  const Tick failure_tick = std::max(feedback.blocked_tick, feedback.failed_tick);
  if (std::exchange(reported_failure_tick_, failure_tick) < failure_tick && failure_tick > feedback.decoded_tick) {
    send_message(FrameFeedback{feedback});
  }
}

std::optional<RoundTripSample> Stream::record_status(TimePoint arrival_time, const StreamStatus& status,
                                                     bool is_link_congested) {
  can_vary_folding_ |= status.can_vary_folding;
  if (status.state_tick >= status_.state_tick) {
    status_ = status;
  }
  const Duration client_time = arrival_time.time_since_epoch();
  if (status.echoed_time > client_time || status.echoed_time < client_time - round_trip_max) {
    return std::nullopt;
  }
  RoundTripSample sample{arrival_time, client_time - status.echoed_time};
  // If the edge has not received that update, the sample lacks its delay. So the correction never lowers the estimate.
  sample.round_trip = std::max(sample.round_trip - updates_.find_latest_entry(TimePoint(status.echoed_time)).delay,
                               std::min(sample.round_trip, get_round_trip()));
  // A status that has been overtaken has a lower count.
  if (const auto size = static_cast<std::int16_t>(status.received_size - delivered_size_);
      size > 0 || status.echoed_time > echoed_time_) {
    sample.delivered_size = static_cast<std::size_t>(std::max<int>(size, 0));
    delivered_size_ = status.received_size;
  }
  echoed_time_ = std::max(echoed_time_, status.echoed_time);
  const bool is_queued = is_link_congested || status.has_send_backlog;
  round_trip_.add_sample(arrival_time, sample.round_trip, is_queued);
  if (!is_queued && !status.is_edge_late) {
    sample.jitter = sample.round_trip - get_round_trip();
  }
  return sample;
}

void Stream::send_message(const UplinkMessage& message) {
  if (const auto* update = std::get_if<StreamUpdate>(&message)) {
    if (const TimePoint send_time(update->send_time); !updates_.try_set_delay(send_time, {})) {
      updates_.add_entry({send_time});
    }
  }
  plaintext_buffer_.clear();
  WireWriter{plaintext_buffer_}(message);
  datagram_buffer_.clear();
  cipher_.seal(plaintext_buffer_, datagram_buffer_);
  sent_size_ += datagram_buffer_.size() + ip_udp_header_size;
  sender_.send_datagram(site_.address, datagram_buffer_);
}

void Stream::send_repeatedly(std::span<const UplinkMessage> messages) {
  for (int repeat = 0; repeat < repeat_count; ++repeat) {
    for (const UplinkMessage& message : messages) {
      send_message(message);
    }
  }
}

}  // namespace twinrender
