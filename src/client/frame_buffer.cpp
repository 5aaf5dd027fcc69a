#include "client/frame_buffer.h"

#include "protocol/wire.h"

namespace twinrender {
namespace {

constexpr std::size_t slot_count_max = 16;
/// The shards of a frame leave together and arrive within this time. Counting late shards as lost would add parity and
/// resends to an edge that is late because it is overloaded.
constexpr Duration shard_spread_max = 10ms;

}  // namespace

FrameBuffer::Slot* FrameBuffer::acquire_slot(TimePoint now, const FrameShard& shard) {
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
  slot->missing_shard_count = shard.shard_count;
  slot->first_shard_time = now;
  slot->frame.reset();
  slot->assembler.reset(shard.payload_size, get_shard_layout(shard.payload_size, shard_size_max));
  return &*slot;
}

std::optional<StreamStatus> FrameBuffer::add_shard(TimePoint now, const FrameShard& shard) {
  if (shard.tick <= discarded_tick_ || shard.payload_size == 0 || shard.payload_size > payload_size_max_) {
    return std::nullopt;
  }
  Slot* slot = acquire_slot(now, shard);
  if (slot == nullptr) {
    return std::nullopt;
  }
  if (shard.index < shard.shard_count && slot->missing_shard_count > 0) {
    --slot->missing_shard_count;
  }
  if (slot->assembler.is_complete()) {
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

std::optional<std::size_t> FrameBuffer::count_lost_shards(TimePoint now, Tick tick) const {
  const auto slot = std::ranges::find(slots_, tick, &Slot::tick);
  if (slot == slots_.end() || now - slot->first_shard_time < shard_spread_max) {
    return std::nullopt;
  }
  return slot->missing_shard_count;
}

}  // namespace twinrender
