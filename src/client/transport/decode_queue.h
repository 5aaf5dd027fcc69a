#pragma once

#include "client/decoding/decoder.h"
#include "client/transport/frame_buffer.h"
#include "video/reference_tracker.h"

namespace twinrender {

struct DecodedFrame {
  FrameHeader header;
  TimePoint receive_time;
  Bytes signature;
  AlignedBytes pixels;  ///< Empty if the decoder has surfaces.
  /// The DecodeQueue owns it until Presenter takes it for the application.
  mutable std::optional<Surface> surface;
};

using DecodedFramePointer = std::shared_ptr<const DecodedFrame>;

/// What DecodeQueue::handle_report() has done.
struct ReportResult {
  bool is_accepted = false;
  /// From the submission of a frame to its picture. It is 0 if the submission has not returned.
  std::optional<Duration> latency;
};

/// Submits one stream's frames to its decoder in the order of their references, and holds the pictures until their
/// refresh.
class DecodeQueue : public std::enable_shared_from_this<DecodeQueue> {
 public:
  DecodeQueue(DecoderFactory& factory, std::size_t frame_size);
  DecodeQueue(const DecodeQueue&) = delete;
  DecodeQueue& operator=(const DecodeQueue&) = delete;
  ~DecodeQueue() { discard_decoder(); }

  void add_frame(ReceivedFrame frame);
  /// The refreshes up to tick have passed, so a missing one of their frames delays only those that reference it.
  void expire_through(Tick tick);
  /// Decodes the frames up to due_tick. From then on, a later frame is no work unless it is large.
  void decode_through(TimePoint now, Tick due_tick);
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
    return accepted_count_ > 0 && received_frames_.front().header.tick <= due_tick_ && decoder_borrower_.expired() &&
           !is_decoder_blocked();
  }
  /// True while a frame waits for a decoder that is not ready, or that has all the frames that it can take.
  [[nodiscard]] bool is_waiting_for_decoder() const { return accepted_count_ > 0 && is_decoder_blocked(); }
  /// Requires has_work().
  [[nodiscard]] Tick get_next_tick() const { return received_frames_.front().header.tick; }
  [[nodiscard]] bool has_decoder() const { return decoder_ != nullptr; }
  /// Requires has_decoder().
  [[nodiscard]] DecoderId get_decoder_id() const { return decoder_->get_id(); }
  /// True from the decoder's start until its first picture, for a bounded time. That of a replacement ends as it takes
  /// its first frame.
  [[nodiscard]] bool is_creating_decoder(TimePoint now) const;
  /// Shares the decoder with borrower, which has none. This queue decodes nothing while borrower exists. Each
  /// queue starts or resumes at a later keyframe, so the decoder sees one stream. Must not overlap with
  /// decode_next_frame().
  void lend_decoder(const std::shared_ptr<DecodeQueue>& borrower);
  /// Starts a decoder if there is none, and submits the next frame if it is ready. Requires has_work(). Calls must not
  /// overlap. The other methods may be called while run_unlocked runs.
  void decode_next_frame(TimePoint now, const UnlockedRunner& run_unlocked);
  /// The decoder has rejected a frame or has fallen too far behind, so the stream needs a keyframe.
  void fail_accepted_frames();
  /// Takes a report of this queue's decoder.
  ReportResult handle_report(TimePoint now, const DecoderReport& report);

 private:
  /// A frame that the decoder has taken and not returned.
  struct PendingFrame {
    std::shared_ptr<DecodedFrame> output;
    std::optional<TimePoint> submission_time;  ///< Empty during Decoder::submit_frame().
  };

  [[nodiscard]] bool is_full() const {
    return pending_frames_.size() + (has_surfaces_ ? decoded_frames_.size() : 0) >= frame_count_max_;
  }
  [[nodiscard]] bool is_decoder_blocked() const { return is_decoder_starting_ || is_full(); }
  void accept_frames();
  void start_decoder(TimePoint now, const UnlockedRunner& run_unlocked);
  void submit_next_frame(TimePoint now, const UnlockedRunner& run_unlocked);
  /// Removes the pending frame of tick and those before it. Returns nothing if tick is not pending.
  [[nodiscard]] std::optional<PendingFrame> take_pending_frame(Tick tick);
  void add_picture(std::shared_ptr<DecodedFrame> frame);
  void discard_oldest_picture();
  /// Ends the decoder with its pending frames and its surfaces.
  void discard_decoder();
  [[nodiscard]] std::shared_ptr<DecodedFrame> take_spare_frame();

  DecoderFactory& factory_;
  bool has_surfaces_;
  std::size_t frame_count_max_;  ///< See DecoderProperties.
  std::size_t frame_size_;       ///< 0 with surfaces.
  ReferenceTracker references_;
  /// The accepted frames and then those that wait for an earlier one, each by ascending tick.
  std::vector<ReceivedFrame> received_frames_;
  std::size_t accepted_count_ = 0;
  absl::InlinedVector<PendingFrame, 1> pending_frames_;  ///< By ascending tick.
  std::vector<DecodedFramePointer> decoded_frames_;      ///< By ascending tick.
  /// Discarded large pictures, for reuse.
  std::vector<DecodedFramePointer> spare_frames_;
  Tick due_tick_ = std::numeric_limits<Tick>::max();
  Tick decoded_tick_ = 0;
  Tick submitted_tick_ = 0;  ///< Of the last frame that this queue has passed to the decoder.
  Tick discarded_tick_ = 0;
  Tick expired_tick_ = 0;
  bool is_decoder_starting_ = false;
  bool has_replaced_decoder_ = false;
  std::optional<TimePoint> creation_time_;  ///< See is_creating_decoder().
  std::shared_ptr<Decoder> decoder_;
  std::weak_ptr<const DecodeQueue> decoder_borrower_;
};

}  // namespace twinrender
