#include "client/transport/input_queue.h"

#include <ranges>

#include "protocol/input_digest.h"

namespace twinrender {
namespace {

/// The variant index, and the fields of an InputBatch without payloads.
constexpr std::size_t empty_batch_size_max = 16;
/// The same for FinalInputs, which contains an InputRange.
constexpr std::size_t empty_range_size_max =
    empty_batch_size_max + sizeof(InputRange::skipped_count) + sizeof(InputSequence);
static_assert(pending_input_count_max - 1 <= std::numeric_limits<decltype(InputRange::skipped_count)>::max());

}  // namespace

std::optional<InputSequence> InputQueue::push(ByteView payload) {
  if (pending_.size() >= pending_input_count_max) {
    return std::nullopt;
  }
  pending_.emplace_back(payload.begin(), payload.end());
  return acknowledged_sequence_ + pending_.size();
}

void InputQueue::fill_batch(InputBatch& batch) const {
  batch.confirmed_sequence = acknowledged_sequence_;
  add_payloads(batch, empty_batch_size_max);
}

void InputQueue::fill_update(StreamUpdate& update, std::size_t inputs_size_max) const {
  update.inputs.confirmed_sequence = acknowledged_sequence_;
  update.inputs.payloads.clear();
  if (!pending_.empty()) {
    add_payloads(update.inputs, encode_message(UplinkMessage{update}).size(), inputs_size_max);
  }
}

std::optional<InputRange> InputQueue::create_next_range(const InputBatch& first_batch, std::size_t inputs_size_max) {
  const std::size_t first_count = first_batch.payloads.size();
  if (first_count == pending_.size()) {
    return std::nullopt;
  }
  const std::size_t sent_count = std::max(range_end_sequence_, acknowledged_sequence_) - acknowledged_sequence_;
  InputRange range =
      create_range(sent_count < pending_.size() ? std::max(sent_count, first_count) : first_count, inputs_size_max);
  const std::size_t end_count = range.skipped_count + range.batch.payloads.size();
  // The cycle restarts even if new inputs keep coming, since the edge drops everything after a lost one.
  range_end_sequence_ = end_count < pending_.size() ? acknowledged_sequence_ + end_count : InputSequence{};
  return range;
}

std::optional<InputRange> InputQueue::create_range_after(InputSequence sequence) const {
  const std::size_t skipped_count = std::max(sequence, acknowledged_sequence_) - acknowledged_sequence_;
  return skipped_count < pending_.size() ? std::optional(create_range(skipped_count)) : std::nullopt;
}

std::vector<FinalInputs> InputQueue::create_final_inputs() const {
  std::vector<FinalInputs> messages;
  for (std::size_t count = 0; count < pending_.size(); count += messages.back().range.batch.payloads.size()) {
    messages.push_back({create_range(count), acknowledged_sequence_ + pending_.size()});
  }
  return messages;
}

InputRange InputQueue::create_range(std::size_t skipped_count, std::size_t inputs_size_max) const {
  InputRange range{{.confirmed_sequence = acknowledged_sequence_}, static_cast<std::uint8_t>(skipped_count)};
  add_payloads(range.batch, empty_range_size_max, inputs_size_max, skipped_count);
  return range;
}

void InputQueue::add_payloads(InputBatch& batch, std::size_t message_size, std::size_t inputs_size_max,
                              std::size_t skipped_count) const {
  const std::size_t message_size_max = std::min(message_size + inputs_size_max, stream_plaintext_size_max);
  for (const Bytes& payload : pending_ | std::views::drop(skipped_count)) {
    message_size += payload.size() + length_prefix_size_max;
    if (message_size > message_size_max || batch.payloads.size() == inputs_per_update_max) {
      break;
    }
    batch.payloads.emplace_back(payload);
  }
}

void InputQueue::handle_acknowledgements(TimePoint now, const StreamStatus& status, EventQueue& events) {
  InputSequence sequence = status.first_acknowledged_sequence;
  for (const Tick tick : status.acknowledged_ticks) {
    Tick& recent_tick = recent_ticks_[sequence % recent_ticks_.size()];
    if (sequence == acknowledged_sequence_ + 1 && !pending_.empty()) {
      acknowledged_digest_ = update_input_digest(acknowledged_digest_, sequence, tick, pending_.front());
      acknowledged_tick_ = tick;
      pending_.pop_front();
      acknowledged_sequence_ = sequence;
      recent_tick = tick;
      events.push(InputAcknowledged{sequence, tick, now});
    } else if (acknowledged_sequence_ - sequence < recent_ticks_.size() && std::exchange(recent_tick, tick) != tick) {
      events.push(InputAcknowledged{sequence, tick, now});
    }
    ++sequence;
  }
}

bool InputQueue::is_rolled_back(const FrameHeader& header, const StreamStatus& status) const {
  // A frame of the discarded history may arrive before or after the frames and acknowledgements of the restored one.
  if ((header.input_sequence < frame_state_.sequence && header.state_tick >= frame_state_.tick) ||
      (header.input_sequence > frame_state_.sequence && header.state_tick <= frame_state_.tick) ||
      (header.input_sequence == frame_state_.sequence && header.input_digest != frame_state_.digest)) {
    return true;
  }
  if (header.state_tick < acknowledged_tick_) {
    const auto contradicts = [&](InputSequence sequence) {
      return acknowledged_sequence_ - sequence < recent_ticks_.size() &&
             (sequence <= header.input_sequence) !=
                 (recent_ticks_[sequence % recent_ticks_.size()] <= header.state_tick);
    };
    return header.input_sequence >= acknowledged_sequence_ || contradicts(header.input_sequence) ||
           contradicts(header.input_sequence + 1);
  }
  InputSequence sequence = acknowledged_sequence_;
  std::uint32_t digest = acknowledged_digest_;
  for (auto payload = pending_.begin(); sequence < header.input_sequence; ++payload) {
    const InputSequence index = ++sequence - status.first_acknowledged_sequence;
    if (payload == pending_.end() || index >= status.acknowledged_ticks.size()) {
      // Without the input's tick the digest is unknown, and a later frame decides.
      return false;
    }
    digest =
        update_input_digest(digest, sequence, status.acknowledged_ticks[static_cast<std::size_t>(index)], *payload);
  }
  return sequence != header.input_sequence || digest != header.input_digest;
}

bool InputQueue::is_rolled_back(const StreamStatus& status) const {
  InputSequence sequence = status.first_acknowledged_sequence;
  for (const Tick tick : status.acknowledged_ticks) {
    const auto contradicts = [&](const InputState& state) {
      return (sequence <= state.sequence) != (tick <= state.tick);
    };
    if (sequence > acknowledged_sequence_ && (contradicts(frame_state_) || contradicts(previous_frame_state_))) {
      return true;
    }
    ++sequence;
  }
  return false;
}

void InputQueue::record_frame(const FrameHeader& header) {
  if (header.state_tick > frame_state_.tick) {
    previous_frame_state_ = header.input_sequence > frame_state_.sequence ? frame_state_ : previous_frame_state_;
    frame_state_ = {header.state_tick, header.input_sequence, header.input_digest};
  }
}

}  // namespace twinrender
