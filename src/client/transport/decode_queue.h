#pragma once

#include "client/api/unlocked_runner.h"
#include "client/transport/frame_buffer.h"
#include "video/reference_tracker.h"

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
  /// Decodes the frames up to due_tick. From then on, a later frame is no work unless it is large.
  void decode_through(Tick due_tick);
  /// Frees the pictures up to tick. Their frames are still decoded, as references.
  void discard_through(Tick tick);
  /// Returns the newest picture with a tick in [first_tick, last_tick], or null.
  [[nodiscard]] DecodedFramePointer find_frame(Tick first_tick, Tick last_tick) const;
  /// Returns the pictures that have not been discarded.
  [[nodiscard]] const std::vector<DecodedFramePointer>& get_frames() const { return decoded_frames_; }
  [[nodiscard]] const DecoderFeedback& get_feedback() const { return references_.get_feedback(); }
  [[gnu::always_inline]] void prefetch_frames() const {
    prefetch_span(std::span(received_frames_));
    __builtin_prefetch(decoder_.get());
  }

  [[nodiscard]] bool has_work() const {
    return accepted_count_ > 0 && received_frames_.front().header.tick <= due_tick_ && decoder_borrower_.expired();
  }
  /// Requires has_work().
  [[nodiscard]] Tick get_next_tick() const { return received_frames_.front().header.tick; }
  /// Must not overlap with decode_next_frame().
  [[nodiscard]] bool has_decoder() const { return decoder_ != nullptr; }
  /// True during the first decode_next_frame().
  [[nodiscard]] bool is_creating_decoder() const { return is_creating_decoder_; }
  /// Shares the decoder with borrower, which has none. This queue decodes nothing while borrower exists. Each
  /// queue starts or resumes at a later keyframe, so the decoder sees one stream. Must not overlap with
  /// decode_next_frame().
  void lend_decoder(const std::shared_ptr<DecodeQueue>& borrower);
  /// Requires has_work(). Calls must not overlap. The other methods may be called
  /// while run_unlocked runs.
  void decode_next_frame(const UnlockedRunner& run_unlocked);

 private:
  struct DecoderState {
    std::unique_ptr<StreamDecoder> decoder;
    Tick last_tick = 0;  ///< Of the last frame that any queue has passed to it.
  };

  void accept_frames();
  /// The decoder has rejected a frame or has fallen too far behind, so the stream needs a keyframe.
  void fail_accepted_frames();
  [[nodiscard]] std::shared_ptr<DecodedFrame> take_spare_frame();
  /// Allocates output if it is null.
  [[nodiscard]] bool decode_frame(ReceivedFrame& frame, std::shared_ptr<DecodedFrame>& output);

  StreamCodec& codec_;
  std::size_t frame_size_;
  ReferenceTracker references_;
  /// The accepted frames and then those that wait for an earlier one, each by ascending tick.
  std::vector<ReceivedFrame> received_frames_;
  std::size_t accepted_count_ = 0;
  std::vector<DecodedFramePointer> decoded_frames_;  ///< By ascending tick.
  /// Discarded large pictures, for reuse.
  std::vector<DecodedFramePointer> spare_frames_;
  Tick due_tick_ = std::numeric_limits<Tick>::max();
  Tick decoded_tick_ = 0;
  Tick submitted_tick_ = 0;  ///< Of the last frame that this queue has passed to the decoder.
  Tick discarded_tick_ = 0;
  bool is_creating_decoder_ = false;
  std::shared_ptr<DecoderState> decoder_;  ///< decode_frame() uses it without the lock.
  std::weak_ptr<const DecodeQueue> decoder_borrower_;
};

}  // namespace twinrender
