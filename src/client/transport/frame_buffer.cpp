#include "client/transport/frame_buffer.h"

#include "protocol/wire.h"

namespace twinrender {
namespace {

constexpr std::size_t slot_count_max = 64;

}  // namespace

FrameBuffer::Slot* FrameBuffer::acquire_slot(const FrameShard& shard) {
  if (const auto slot = std::ranges::find(slots_, shard.tick, &Slot::tick); slot != slots_.end()) {
    return slot->payload_size == shard.payload_size ? &*slot : nullptr;
  }
  auto slot = std::ranges::find_if(slots_, [&](const Slot& candidate) { return candidate.tick <= discarded_tick_; });
  if (slot == slots_.end()) {
    slot = slots_.size() < slot_count_max ? slots_.emplace(slots_.end())
                                          : std::ranges::min_element(slots_, {}, &Slot::tick);
  }
  slot->tick = shard.tick;
  slot->payload_size = shard.payload_size;
  slot->frame.reset();
  slot->assembler.reset(shard.payload_size, get_shard_layout(shard.payload_size, shard_size_max));
  return &*slot;
}

std::optional<StreamStatus> FrameBuffer::add_shard(TimePoint now, const FrameShard& shard) {
  if (shard.tick <= discarded_tick_ || shard.payload_size == 0 || shard.payload_size > payload_size_max_) {
    return std::nullopt;
  }
  Slot* slot = acquire_slot(shard);
  if (slot == nullptr || slot->assembler.is_complete()) {
    return std::nullopt;
  }
  slot->assembler.add_shard(shard.index, shard.data);
  if (!slot->assembler.is_complete()) {
    return std::nullopt;
  }
  WireReader reader(slot->assembler.get_payload());
  FrameHeader header;
  StreamStatus status;
  reader(header, status);
  if (!reader.is_valid() || header.tick != shard.tick || header.tick - header.state_tick > prediction_tick_count_max) {
    return std::nullopt;
  }
  slot->frame = {header, reader.get_remainder(), now};
  return status;
}

const ReceivedFrame* FrameBuffer::find_frame(Tick first_tick, Tick last_tick) const {
  const ReceivedFrame* newest = nullptr;
  for (const Slot& slot : slots_) {
    if (slot.frame && slot.tick >= first_tick && slot.tick <= last_tick &&
        (newest == nullptr || slot.tick > newest->header.tick)) {
      newest = &*slot.frame;
    }
  }
  return newest;
}

}  // namespace twinrender
