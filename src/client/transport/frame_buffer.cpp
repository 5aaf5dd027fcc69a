#include "client/transport/frame_buffer.h"

namespace twinrender {

FrameBuffer::Slot* FrameBuffer::acquire_slot(TimePoint now, const FrameShard& shard) {
  if (const auto slot = std::ranges::find(slots_, shard.tick, &Slot::tick); slot != slots_.end()) {
    return slot->assembler.get_payload_size() == shard.payload_size ? &*slot : nullptr;
  }
  auto slot = std::ranges::find_if(slots_, [&](const Slot& candidate) { return candidate.tick <= discarded_tick_; });
  if (slot == slots_.end() && slots_.size() < buffered_frame_count_max) {
    slot = slots_.emplace(slots_.end());
  } else if (slot == slots_.end()) {
    slot = std::ranges::min_element(slots_, {}, &Slot::tick);
    discard_through(std::min(slot->tick, shard.tick));
    if (shard.tick < slot->tick) {
      return nullptr;
    }
  }
  slot->tick = shard.tick;
  slot->first_shard_time = now;
  slot->assembler.reset(shard.payload_size, shard_size_max);
  return &*slot;
}

std::optional<AssembledFrame> FrameBuffer::add_shard(TimePoint now, const FrameShard& shard) {
  if (shard.tick <= discarded_tick_ || shard.payload_size == 0 || shard.payload_size > payload_size_max_) {
    return std::nullopt;
  }
  Slot* slot = acquire_slot(now, shard);
  std::optional<Bytes> payload =
      slot != nullptr ? slot->assembler.add_shard(shard.block_index, shard.index, shard.data) : std::nullopt;
  if (!payload) {
    return std::nullopt;
  }
  AssembledFrame assembled{.frame = {.header = {.tick = shard.tick, .is_second_rendering = shard.is_second_rendering},
                                     .receive_time = now,
                                     .payload = std::move(*payload),
                                     .is_resent = shard.index >= shard.shard_count},
                           .first_shard_time = slot->first_shard_time};
  ReceivedFrame& frame = assembled.frame;
  WireReader reader(frame.payload);
  if (shard.is_second_rendering) {
    reader(frame.header, frame.signature);
  } else {
    reader(frame.header, assembled.status, frame.signature);
  }
  if (!reader.is_valid() || frame.header.state_tick > shard.tick ||
      shard.tick - frame.header.state_tick > prediction_tick_count_max) {
    return std::nullopt;
  }
  frame.image_offset = frame.payload.size() - reader.get_remainder().size();
  return assembled;
}

std::uint8_t FrameBuffer::count_missing_shards(Tick tick) const {
  if (tick <= discarded_tick_) {
    return 0;
  }
  const auto slot = std::ranges::find(slots_, tick, &Slot::tick);
  return slot != slots_.end() ? static_cast<std::uint8_t>(slot->assembler.count_missing_shards())
                              : RepeatedRequest{}.missing_shard_count;
}

}  // namespace twinrender
