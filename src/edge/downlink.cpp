#include "edge/downlink.h"

#include "protocol/erasure_code.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

/// A client can request a frame again for this many ticks after it was rendered.
constexpr std::size_t retained_frame_count = 16;
/// A request that arrives sooner after a transmission of its frame is a duplicate.
constexpr Duration resend_interval_min = 3ms;
/// Resends add at most about half to an instance's traffic, or an overload that delays frames would sustain itself.
/// A resend takes these from the allowance, which gains one second per second.
constexpr Duration resend_cost = 2 * tick_period;
constexpr Duration extra_shards_cost = 4 * tick_period;
/// The resends of this many instances may coincide by chance.
constexpr std::size_t independent_instance_count = 16;
/// A frame without parity gets extra shards only if the last resend is this long ago, as on a link that rarely loses
/// one.
constexpr Duration isolated_loss_interval = 1s;
/// An uplink delay that exceeds the least one by a poll interval and this is a stall.
constexpr Duration uplink_jitter_max = 8ms;
/// Most datagrams take at most this much longer than the downlink's least delay.
constexpr Duration downlink_jitter = 1ms;
constexpr Duration challenge_interval = 25ms;
constexpr std::size_t resend_shard_count_max = block_data_shard_count_max + 2 * resend_extra_shard_count;
static_assert(block_data_shard_count_max / parity_group_shard_count * parity_count_max + block_data_shard_count_max +
                  resend_shard_count_max <=
              shard_count_max);

std::size_t count_parity_groups(std::size_t data_count) {
  return (data_count + parity_group_shard_count - 1) / parity_group_shard_count;
}

ByteView pad_payload(MutableByteView payload) {
  const MutableByteView padded(payload.data(), get_shard_layout(payload.size(), shard_size_max).get_padded_size());
  std::ranges::fill(padded.subspan(payload.size()), 0);
  return padded;
}

}  // namespace

Downlink::Downlink(const InstanceRecord& record, WorkerContext& context)
    : cipher_(record.session_key, record.identity, DatagramType::downlink),
      context_(context),
      record_(record),
      address_(record.address),
      retained_frames_(retained_frame_count),
      pacer_(context.poll_interval) {
  ++context_.downlink_count;
}

Downlink::~Downlink() {
  set_path_long(false);
  --context_.downlink_count;
}

std::optional<ByteView> Downlink::open_datagram(TimePoint now, const Address& source, MutableByteView datagram) {
  const std::optional<OpenedDatagram> opened = cipher_.open(datagram);
  if (!opened) {
    return std::nullopt;
  }
  received_size_ += datagram.size() + ip_udp_header_size;
  if (opened->is_newest && source != address_) {
    validate_path(now, source, datagram.size());
  }
  return opened->plaintext;
}

void Downlink::validate_path(TimePoint now, const Address& address, std::size_t received_size) {
  if (!validation_ || validation_->address != address) {
    validation_ = {
        address,
        compute_address_cookie(context_.cookie_secret, address, record_.identity.session_id, now.time_since_epoch()),
        distant_past};
  }
  if (now - validation_->send_time >= challenge_interval) {
    seal_message(PathChallenge{validation_->challenge});
    if (context_.datagrams.size() <= received_size) {
      validation_->send_time = now;
      send_datagrams(address, context_.datagrams.size());
    }
    context_.datagrams.clear();
  }
}

void Downlink::handle_challenge(const PathChallenge& challenge) {
  if (validation_ && validation_->challenge == challenge.value) {
    address_ = validation_->address;
    validation_.reset();
  }
}

void Downlink::set_path_long(bool is_path_long) {
  context_.long_path_count += is_path_long ? 1 : 0;
  context_.long_path_count -= std::exchange(is_path_long_, is_path_long) ? 1 : 0;
}

void Downlink::handle_update(TimePoint now, const StreamUpdate& update) {
  context_.second_backoff.record_path_delay(update.downlink_delay_ms * 1ms, delay_report_time_);
  record_uplink_delay(now, update.send_time);
  const bool is_link_full = context_.view->is_parity_disabled || context_.view->is_egress_limited;
  parity_count_ = is_link_full ? 0 : std::min<std::size_t>(update.parity_count, parity_count_max);
  set_path_long(update.is_path_long);
  should_send_pairs_ = update.should_send_pairs;
  blocked_tick_ = std::max<Tick>(blocked_tick_, update.feedback.blocked_tick);
  pacer_.set_rate(update.pacing_kbit_per_s);
  record_losses(update, std::exchange(unreported_size_, 0));
}

void Downlink::record_losses(const StreamUpdate& update, std::size_t sent_size) {
  const std::size_t received_size = unconfirmed_bytes_.confirm_bytes(sent_size, update.received_size);
  if (update.received_size == 0) {
    return;
  }
  context_.counters.lossy_sent_bytes.add(sent_size);
  context_.counters.lossy_received_bytes.add(received_size);
  // One vote per transmission keeps a client from outweighing the others.
  if (sent_size == 0) {
    return;
  }
  context_.counters.tail_losses.add(update.tail_loss_count > update.head_loss_count ? 1 : 0);
  context_.counters.head_losses.add(update.head_loss_count > update.tail_loss_count ? 1 : 0);
}

TimePoint Downlink::record_uplink_delay(TimePoint now, Duration send_time) {
  const Duration delay = now.time_since_epoch() - std::clamp(send_time, Duration::min() / 4, Duration::max() / 4);
  uplink_delay_.add_sample(now, delay);
  const Duration excess_delay = delay - uplink_delay_.get_value();
  if (excess_delay > context_.poll_interval + uplink_jitter_max) {
    stall_start_time_ = timely_arrival_time_;
    stall_end_time_ = now;
    context_.second_backoff.record_path_delay(excess_delay, delay_report_time_);
  } else {
    timely_arrival_time_ = now - excess_delay;
  }
  return now - excess_delay;
}

void Downlink::send_message(const DownlinkMessage& message) {
  seal_message(message);
  send_datagrams(address_, context_.datagrams.size());
}

void Downlink::send_encoded_message(ByteView plaintext) {
  cipher_.seal(plaintext, context_.datagrams);
  send_datagrams(address_, context_.datagrams.size());
}

void Downlink::send_frame(TimePoint now, Tick tick, MutableByteView payload) {
  const ShardLayout layout = get_shard_layout(payload.size(), shard_size_max);
  const ByteView padded_payload = pad_payload(payload);
  const FrameShard header{.tick = tick, .payload_size = static_cast<std::uint32_t>(payload.size())};
  // The client sizes parity by earlier frames. With a larger frame, it would delay the next ones.
  const std::size_t spare_count =
      std::max(pacer_.count_fitting_shards(now, layout.shard_size), layout.data_count) - layout.data_count;
  const std::size_t parity_count = std::min(parity_count_, spare_count / count_parity_groups(layout.data_count));
  send_shards(now, header, padded_payload, parity_count);
  RetainedFrame& retained = retained_frames_[tick % retained_frames_.size()];
  retained.header = header;
  retained.padded_payload.assign(padded_payload.begin(), padded_payload.end());
  retained.parity_count = parity_count;
  retained.first_send_time = retained.send_time = now;
}

void Downlink::send_second_frame(TimePoint now, Tick tick, MutableByteView payload) {
  send_shards(now,
              {.tick = tick, .payload_size = static_cast<std::uint32_t>(payload.size()), .is_second_rendering = true},
              pad_payload(payload), 0);
}

void Downlink::handle_resend(TimePoint now, const ResendRequest& resend) {
  const Duration round_trip = resend.round_trip_ms * 1ms + downlink_jitter + context_.get_send_queue_time(now);
  const TimePoint send_time_max = record_uplink_delay(now, resend.send_time) - round_trip;
  if (context_.view->is_egress_limited) {
    return;
  }
  for (const auto& [request, missing_count] : resend.requests) {
    RetainedFrame& retained = retained_frames_[request.tick % retained_frames_.size()];
    // On a lossy link, a further resend does not wait for the outcome of the previous one.
    const TimePoint send_time = retained.parity_count > 0 ? retained.first_send_time : retained.send_time;
    // A stall delivers the frames that it has held at its end, but none after a later one. It holds none that
    // should have arrived before its start.
    const bool may_be_held =
        stall_end_time_ > send_time_max && send_time + round_trip > stall_start_time_ && request.tick >= blocked_tick_;
    const bool is_loss_proven = request.tick < blocked_tick_ || missing_count < RepeatedRequest{}.missing_shard_count;
    if (retained.header.tick == request.tick && !retained.padded_payload.empty() && send_time <= send_time_max &&
        !may_be_held && now - retained.send_time >= resend_interval_min &&
        resend_allowance_.get_balance(now) >= resend_cost && missing_count > 0 && !pacer_.has_shard(request.tick) &&
        (is_loss_proven || try_charge_speculative_resend(now))) {
      resend_frame(now, retained, missing_count, resend.extra_shard_count_max);
    }
  }
}

bool Downlink::try_charge_speculative_resend(TimePoint now) {
  // A shared queue makes all clients ask at once for frames that are only late. The allowance covers each instance
  // once, and then every second frame.
  const Duration cost = resend_cost / static_cast<std::int64_t>(context_.downlink_count + independent_instance_count);
  if (context_.speculative_resend_allowance.get_balance(now) < cost) {
    return false;
  }
  context_.speculative_resend_allowance.spend(now, cost);
  return true;
}

void Downlink::resend_frame(TimePoint now, RetainedFrame& retained, std::size_t missing_count,
                            std::size_t extra_count_max) {
  retained.send_time = now;
  // A frame without parity may have lost one datagram, and the largest resend would overflow a short queue.
  const bool is_burst = retained.parity_count > 0;
  const bool may_be_burst = now - std::exchange(resend_time_, now) >= isolated_loss_interval || is_burst;
  // The first resends of a burst are the largest, since a short slack leaves time for no others.
  const Duration spent = resend_allowance_max - resend_allowance_.get_balance(now);
  const bool is_overloaded = context_.is_late(now) || context_.get_send_queue_time(now) > Duration{} ||
                             context_.speculative_resend_allowance.get_balance(now) < tick_period;
  const std::size_t extra_count = !may_be_burst || is_overloaded              ? 0
                                  : is_burst && spent < 2 * extra_shards_cost ? 2 * resend_extra_shard_count
                                  : spent < resend_allowance_max / 3          ? resend_extra_shard_count
                                                                              : 0;
  resend_allowance_.spend(now, resend_cost + (extra_count > 0 ? extra_shards_cost : Duration{}));
  const std::size_t data_count =
      std::min(get_shard_layout(retained.header.payload_size, shard_size_max).data_count, block_data_shard_count_max);
  const std::size_t count = std::min(missing_count, data_count) + std::min(extra_count, extra_count_max);
  const std::size_t offset = retained.resend_offset + count <= resend_shard_count_max ? retained.resend_offset : 0;
  retained.resend_offset = offset + count;
  send_shards(now, retained.header, retained.padded_payload, retained.parity_count, offset, count);
  context_.counters.retransmitted_frames.add(1);
}

void Downlink::send_shards(TimePoint now, FrameShard header, ByteView padded_payload, std::size_t parity_count,
                           std::size_t resend_offset, std::size_t resend_count) {
  const ShardLayout layout = get_shard_layout(header.payload_size, shard_size_max);
  header.send_time_ms = static_cast<std::uint16_t>(now.time_since_epoch() / 1ms);
  const bool is_paced = !pacer_.can_bypass(layout.data_count);
  if (should_send_pairs_ && !header.is_second_rendering && resend_count == 0 && layout.data_count + parity_count == 1) {
    const FrameShard empty_shard{.tick = header.tick, .send_time_ms = header.send_time_ms};
    is_paced ? pacer_.push_shard(empty_shard) : send_message(empty_shard);
  }
  for (std::size_t block_index = 0; block_index < layout.get_block_count(); ++block_index) {
    const ShardBlock block = get_shard_block(layout, block_index);
    const std::size_t data_count = block.layout.data_count;
    header.block_index = static_cast<std::uint8_t>(block_index);
    header.shard_count = static_cast<std::uint8_t>(data_count + count_parity_groups(data_count) * parity_count);
    add_block(header, block.layout, padded_payload.subspan(block.offset, block.layout.get_padded_size()),
              resend_count > 0 ? header.shard_count + resend_offset : 0,
              header.shard_count + resend_offset + resend_count, is_paced);
  }
  if (is_paced) {
    send_paced_shards(now);
  } else {
    send_datagrams(address_, context_.plaintext.size() + stream_overhead_size);
  }
}

void Downlink::add_block(FrameShard header, const ShardLayout& layout, ByteView data, std::size_t first_index,
                         std::size_t end_index, bool is_paced) {
  const std::size_t first_parity_index = std::max(first_index, layout.data_count);
  const std::size_t parity_size = (end_index - first_parity_index) * layout.shard_size;
  context_.parity.resize(std::max(context_.parity.size(), parity_size));
  const MutableByteView parity = MutableByteView(context_.parity).first(parity_size);
  if (!parity.empty()) {
    encode_parity(layout, data, first_parity_index, parity);
  }
  for (std::size_t index = first_index; index < end_index; ++index) {
    header.index = static_cast<std::uint8_t>(index);
    header.data = index < layout.data_count
                      ? data.subspan(index * layout.shard_size, layout.shard_size)
                      : parity.subspan((index - first_parity_index) * layout.shard_size, layout.shard_size);
    if (is_paced) {
      pacer_.push_shard(header);
    } else {
      seal_message(header);
    }
  }
}

void Downlink::send_paced_shards(TimePoint now) {
  std::vector<ShardPacer::QueuedShard> burst = pacer_.take_burst(now);
  for (std::size_t index = 0; index < burst.size(); ++index) {
    auto& [shard, data] = burst[index];
    shard.data = data;
    shard.send_time_ms = static_cast<std::uint16_t>(now.time_since_epoch() / 1ms);
    seal_message(shard);
    if (index + 1 == burst.size() || burst[index + 1].header.tick != shard.tick ||
        burst[index + 1].data.size() != data.size()) {
      send_datagrams(address_, context_.plaintext.size() + stream_overhead_size);
    }
    if (!shard.is_second_rendering) {
      RetainedFrame& retained = retained_frames_[shard.tick % retained_frames_.size()];
      // A request that crosses a frame during its transmission must not resend it.
      retained.first_send_time = retained.send_time = std::max(now, pacer_.get_idle_time());
    }
  }
  context_.has_paced_shards = context_.has_paced_shards || !pacer_.is_empty();
}

void Downlink::seal_message(const DownlinkMessage& message) {
  context_.plaintext.clear();
  WireWriter{context_.plaintext}(message);
  cipher_.seal(context_.plaintext, context_.datagrams);
}

void Downlink::send_datagrams(const Address& address, std::size_t segment_size) {
  context_.sender.send_segments(address, context_.datagrams, segment_size);
  context_.counters.sent_bytes.add(context_.datagrams.size());
  unreported_size_ += context_.datagrams.size();
  context_.datagrams.clear();
}

}  // namespace twinrender
