#include "client/transport/decode_queue.h"

namespace twinrender {
namespace {

/// A larger picture takes too long to decode at its refresh, and the allocator may return its block to the kernel. A
/// smaller one is decoded, copied and freed while it is in the cache.
constexpr std::size_t large_frame_size_min = 128U << 10U;
constexpr std::size_t spare_frame_count_max = 4;

}  // namespace

void DecodeQueue::add_frame(ReceivedFrame frame) {
  const auto get_tick = [](const ReceivedFrame& element) { return element.header.tick; };
  const auto waiting_frames = std::views::drop(received_frames_, accepted_count_);
  received_frames_.insert(std::ranges::upper_bound(waiting_frames, frame.header.tick, {}, get_tick), std::move(frame));
  if (received_frames_.size() - accepted_count_ > buffered_frame_count_max) {
    received_frames_.erase(received_frames_.begin() + accepted_count_);
  }
  accept_frames();
  if (accepted_count_ > buffered_frame_count_max) {
    fail_accepted_frames();
  }
}

void DecodeQueue::accept_frames() {
  for (auto frame = received_frames_.begin() + accepted_count_; frame != received_frames_.end();) {
    const DecodeResult result = references_.accept_frame(frame->header.get_link());
    if (result == DecodeResult::decoded) {
      frame = received_frames_.erase(received_frames_.begin() + accepted_count_++, frame);
    }
    frame = result == DecodeResult::discarded ? received_frames_.erase(frame) : frame + 1;
  }
}

void DecodeQueue::fail_accepted_frames() {
  received_frames_.erase(received_frames_.begin(), received_frames_.begin() + std::exchange(accepted_count_, 0));
  references_.record_failure(decoded_tick_);
}

void DecodeQueue::lend_decoder(const std::shared_ptr<DecodeQueue>& borrower) {
  borrower->decoder_ = decoder_;
  decoder_borrower_ = borrower;
}

void DecodeQueue::expire_through(Tick tick) {
  references_.expire_through(tick);
  accept_frames();
}

void DecodeQueue::decode_through(Tick due_tick) {
  due_tick_ = frame_size_ < large_frame_size_min ? due_tick : due_tick_;
  while (has_work()) {
    decode_next_frame(run_in_place);
  }
}

void DecodeQueue::discard_through(Tick tick) {
  discarded_tick_ = std::max(discarded_tick_, tick);
  std::erase_if(decoded_frames_, [&](const DecodedFramePointer& frame) {
    if (frame->header.tick <= tick && frame_size_ >= large_frame_size_min &&
        spare_frames_.size() < spare_frame_count_max) {
      spare_frames_.push_back(frame);
    }
    return frame->header.tick <= tick;
  });
}

std::shared_ptr<DecodedFrame> DecodeQueue::take_spare_frame() {
  if (due_tick_ != std::numeric_limits<Tick>::max()) {
    // A picture that is decoded at its refresh is usually released in the same call, so a thread's clients share one.
    thread_local std::shared_ptr<DecodedFrame> shared_frame;
    if (shared_frame.use_count() != 1) {
      shared_frame = std::make_shared<DecodedFrame>();
    }
    shared_frame->pixels.resize(frame_size_);
    return shared_frame;
  }
  // References are only dropped under the lock, so the count is exact.
  const auto spare = std::ranges::find_if(spare_frames_, [](const auto& frame) { return frame.use_count() == 1; });
  if (spare == spare_frames_.end()) {
    return nullptr;
  }
  std::shared_ptr<DecodedFrame> frame = std::const_pointer_cast<DecodedFrame>(*spare);
  spare_frames_.erase(spare);
  return frame;
}

DecodedFramePointer DecodeQueue::find_frame(Tick first_tick, Tick last_tick) const {
  for (const DecodedFramePointer& frame : std::views::reverse(decoded_frames_)) {
    if (frame->header.tick <= last_tick) {
      return frame->header.tick >= first_tick ? frame : nullptr;
    }
  }
  return nullptr;
}

bool DecodeQueue::decode_frame(ReceivedFrame& frame, std::shared_ptr<DecodedFrame>& output) {
  prefetch_span(frame.get_image());
  if (!decoder_) {
    decoder_ = std::make_shared<DecoderState>(DecoderState{codec_.create_decoder()});
  }
  const FrameLink link = frame.header.get_link();
  const bool has_foreign_state = decoder_->last_tick != submitted_tick_;
  if (has_foreign_state && (link.reference_tick != 0 || link.tick <= decoder_->last_tick)) {
    return false;
  }
  decoder_->last_tick = submitted_tick_ = link.tick;
  if (!output) {
    output = std::make_shared<DecodedFrame>(DecodedFrame{.pixels = AlignedBytes(frame_size_)});
  }
  output->header = frame.header;
  output->receive_time = frame.receive_time;
  output->signature = std::move(frame.signature);
  return decoder_->decoder->decode(link, frame.get_image(), output->pixels);
}

void DecodeQueue::decode_next_frame(const UnlockedRunner& run_unlocked) {
  struct {
    ReceivedFrame frame;
    std::shared_ptr<DecodedFrame> output;
    bool is_decoded = false;
  } job{std::move(received_frames_.front()), take_spare_frame()};
  received_frames_.erase(received_frames_.begin());
  --accepted_count_;
  is_creating_decoder_ = !has_decoder();
  run_unlocked([this, &job] { job.is_decoded = decode_frame(job.frame, job.output); });
  is_creating_decoder_ = false;
  if (!job.is_decoded) {
    fail_accepted_frames();
    return;
  }
  decoded_tick_ = job.frame.header.tick;
  if (decoded_tick_ > discarded_tick_) {
    decoded_frames_.push_back(std::move(job.output));
  }
  if (decoded_frames_.size() > buffered_frame_count_max) {
    decoded_frames_.erase(decoded_frames_.begin());
  }
}

}  // namespace twinrender
