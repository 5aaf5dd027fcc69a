#include "client/transport/decode_queue.h"

namespace twinrender {
namespace {

/// The allocator may return a larger block to the kernel, which takes long. It reuses a smaller one while it is cached.
constexpr std::size_t reused_frame_size_min = 128U << 10U;
constexpr std::size_t spare_frame_count_max = 4;

}  // namespace

void DecodeQueue::add_frame(ReceivedFrame frame) {
  const Tick tick = frame.header.tick;
  received_frames_.try_emplace(tick, std::move(frame));
  if (received_frames_.size() > buffered_frame_count_max) {
    received_frames_.erase(received_frames_.begin());
  }
  has_work_ = true;
}

void DecodeQueue::expire_through(Tick tick) {
  if (tick > expired_tick_) {
    expired_tick_ = tick;
    has_work_ = has_work_ || !received_frames_.empty();
  }
}

void DecodeQueue::discard_through(Tick tick) {
  discarded_tick_ = std::max(discarded_tick_, tick);
  std::erase_if(decoded_frames_, [&](const DecodedFramePointer& frame) {
    if (frame->header.tick <= tick && frame_size_ >= reused_frame_size_min &&
        spare_frames_.size() < spare_frame_count_max) {
      spare_frames_.push_back(frame);
    }
    return frame->header.tick <= tick;
  });
}

void DecodeQueue::reuse_spare_frame() {
  // References are only dropped under the lock, so the count is exact.
  const auto spare = std::ranges::find_if(spare_frames_, [](const auto& frame) { return frame.use_count() == 1; });
  if (!output_ && spare != spare_frames_.end()) {
    output_ = std::const_pointer_cast<DecodedFrame>(*spare);
    spare_frames_.erase(spare);
  }
}

DecodedFramePointer DecodeQueue::find_frame(Tick first_tick, Tick last_tick) const {
  for (const DecodedFramePointer& frame : std::views::reverse(decoded_frames_)) {
    if (frame->header.tick <= last_tick) {
      return frame->header.tick >= first_tick ? frame : nullptr;
    }
  }
  return nullptr;
}

DecodeResult DecodeQueue::decode_frame(const ReceivedFrame& frame, Tick expired_tick) {
  if (!decoder_) {
    decoder_.emplace(codec_.create_decoder());
  }
  if (!output_) {
    output_ = std::make_shared<DecodedFrame>(DecodedFrame{.pixels = AlignedBytes(frame_size_)});
  }
  decoder_->expire_through(expired_tick);
  return decoder_->decode(frame.header.get_link(), frame.get_image(), output_->pixels);
}

void DecodeQueue::decode_next_frame(const UnlockedRunner& run_unlocked) {
  has_work_ = false;
  reuse_spare_frame();
  for (auto entry = received_frames_.begin(); entry != received_frames_.end();) {
    auto node = received_frames_.extract(entry);
    struct {
      ReceivedFrame& frame;
      Tick expired_tick;
      DecodeResult result{};
    } job{node.mapped(), expired_tick_};
    run_unlocked([this, &job] { job.result = decode_frame(job.frame, job.expired_tick); });
    feedback_ = decoder_->get_feedback();
    has_work_ = has_work_ || expired_tick_ != job.expired_tick;
    if (job.result == DecodeResult::deferred) {
      entry = std::next(received_frames_.insert(std::move(node)).position);
      continue;
    }
    if (job.result == DecodeResult::decoded && node.key() > discarded_tick_) {
      output_->header = job.frame.header;
      output_->receive_time = job.frame.receive_time;
      output_->signature = std::move(job.frame.signature);
      decoded_frames_.push_back(std::move(output_));
      if (decoded_frames_.size() > buffered_frame_count_max) {
        decoded_frames_.erase(decoded_frames_.begin());
      }
    }
    has_work_ = !received_frames_.empty();
    return;
  }
}

}  // namespace twinrender
