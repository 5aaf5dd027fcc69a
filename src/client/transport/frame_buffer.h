#pragma once

#include "protocol/prefetch.h"
#include "protocol/stream_messages.h"

namespace twinrender {

/// A stream assembles, and separately holds for decoding and for display, at most this many frames.
inline constexpr std::size_t buffered_frame_count_max = 64;

struct ReceivedFrame {
  FrameHeader header;
  TimePoint receive_time;
  Bytes signature;
  Bytes payload;
  std::size_t image_offset = 0;
  bool is_resent = false;

  [[nodiscard]] ByteView get_image() const { return ByteView(payload).subspan(image_offset); }
};

struct AssembledFrame {
  ReceivedFrame frame;
  StreamStatus status;  ///< A second rendering has none.
  TimePoint first_shard_time;
};

/// Assembles one stream's frames from their shards.
class FrameBuffer {
 public:
  explicit FrameBuffer(std::size_t payload_size_max) : payload_size_max_(payload_size_max) {}

  /// Returns the frame that shard completes, if any. Each frame is returned once.
  [[nodiscard]] std::optional<AssembledFrame> add_shard(TimePoint now, const FrameShard& shard);

  /// Returns RepeatedRequest::missing_shard_count, or 0 if the frame of tick is complete or no longer needed.
  [[nodiscard]] std::uint8_t count_missing_shards(Tick tick) const;
  [[nodiscard]] std::size_t get_payload_size_max() const { return payload_size_max_; }
  void prefetch_slots() const { prefetch_span(std::span(slots_)); }
  /// Frees the frames up to tick and ignores their later shards.
  void discard_through(Tick tick) { discarded_tick_ = std::max(discarded_tick_, tick); }

 private:
  struct Slot {
    Tick tick = 0;
    TimePoint first_shard_time;
    PayloadAssembler assembler;
  };

  [[nodiscard]] Slot* acquire_slot(TimePoint now, const FrameShard& shard);

  std::size_t payload_size_max_;
  /// The first free slot is reused, so that a steady stream touches only one or two.
  std::vector<Slot> slots_;
  Tick discarded_tick_ = 0;
};

}  // namespace twinrender
