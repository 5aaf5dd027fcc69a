#pragma once

#include "protocol/erasure_code.h"
#include "protocol/prefetch.h"
#include "protocol/stream_messages.h"

namespace twinrender {

struct ReceivedFrame {
  FrameHeader header;
  ByteView image;  ///< Encoded. Valid until the FrameBuffer changes.
  TimePoint receive_time;
};

/// Assembles one stream's frames and holds them until their refresh.
class FrameBuffer {
 public:
  explicit FrameBuffer(std::size_t payload_size_max) : payload_size_max_(payload_size_max) {}

  /// Returns the status of the frame that shard completes, if any.
  std::optional<StreamStatus> add_shard(TimePoint now, const FrameShard& shard);

  /// Returns the newest complete frame with a tick in [first_tick, last_tick], or null.
  [[nodiscard]] const ReceivedFrame* find_frame(Tick first_tick, Tick last_tick) const;
  void prefetch_slots() const { prefetch_span(std::span(slots_)); }
  /// Frees the frames up to tick and ignores their later shards.
  void discard_through(Tick tick) { discarded_tick_ = std::max(discarded_tick_, tick); }

 private:
  struct Slot {
    Tick tick = 0;
    std::uint32_t payload_size = 0;
    std::optional<ReceivedFrame> frame;
    ShardAssembler assembler;
  };

  [[nodiscard]] Slot* acquire_slot(const FrameShard& shard);

  std::size_t payload_size_max_;
  /// The first free slot is reused, so that a steady stream touches only two or three.
  std::vector<Slot> slots_;
  Tick discarded_tick_ = 0;
};

}  // namespace twinrender
