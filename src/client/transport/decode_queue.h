#pragma once

#include <map>

#include "client/transport/frame_buffer.h"
#include "client/unlocked_runner.h"
#include "video/chain_decoder.h"

namespace twinrender {

struct DecodedFrame {
  FrameHeader header;
  TimePoint receive_time;
  Bytes signature;
  AlignedBytes pixels;
};

using DecodedFramePointer = std::shared_ptr<const DecodedFrame>;

/// Decodes one stream's frames in the order of their references, and holds the pictures until their refresh.
class DecodeQueue {
 public:
  DecodeQueue(StreamCodec& codec, std::size_t frame_size) : codec_(codec), frame_size_(frame_size) {}

  void add_frame(ReceivedFrame frame);
  /// The refreshes up to tick have passed, so a missing one of their frames delays only those that reference it.
  void expire_through(Tick tick);
  /// Frees the pictures up to tick. Their frames are still decoded, as references.
  void discard_through(Tick tick);
  /// Returns the newest picture with a tick in [first_tick, last_tick], or null.
  [[nodiscard]] DecodedFramePointer find_frame(Tick first_tick, Tick last_tick) const;
  [[nodiscard]] const DecoderFeedback& get_feedback() const { return feedback_; }

  [[nodiscard]] bool has_work() const { return has_work_; }
  /// Decodes the oldest frame that can be decoded, if any. Calls must not overlap. The other methods may be called
  /// while run_unlocked runs.
  void decode_next_frame(const UnlockedRunner& run_unlocked);

 private:
  void reuse_spare_frame();
  /// Leaves the picture in output_.
  [[nodiscard]] DecodeResult decode_frame(const ReceivedFrame& frame, Tick expired_tick);

  StreamCodec& codec_;
  std::size_t frame_size_;
  std::map<Tick, ReceivedFrame> received_frames_;
  std::vector<DecodedFramePointer> decoded_frames_;  ///< By ascending tick.
  /// Discarded large pictures, for reuse.
  std::vector<DecodedFramePointer> spare_frames_;
  DecoderFeedback feedback_;
  Tick expired_tick_ = 0;
  Tick discarded_tick_ = 0;
  bool has_work_ = false;

  /// Only decode_next_frame() uses these two.
  std::optional<ChainDecoder> decoder_;
  std::shared_ptr<DecodedFrame> output_;
};

}  // namespace twinrender
