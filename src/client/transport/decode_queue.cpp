#include "client/transport/decode_queue.h"

#include <atomic>

#include "protocol/overloaded.h"

namespace twinrender {
namespace {

/// A larger picture takes too long to decode at its refresh, and the allocator may return its block to the kernel. A
/// smaller one is decoded, copied and freed while it is in the cache.
constexpr std::size_t large_frame_size_min = 128U << 10U;
constexpr std::size_t spare_frame_count_max = 4;
/// A decoder that is not ready after this long is replaced.
constexpr Duration creation_timeout = 10s;

}  // namespace

DecodeQueue::DecodeQueue(DecoderFactory& factory, std::size_t frame_size)
    : factory_(factory),
      has_surfaces_(factory.get_properties().has_surfaces),
      frame_count_max_(factory.get_properties().frame_count_max),
      frame_size_(has_surfaces_ ? 0 : frame_size) {}

void DecodeQueue::add_frame(ReceivedFrame frame) {
  const TimePoint now = frame.receive_time;
  const auto get_tick = [](const ReceivedFrame& element) { return element.header.tick; };
  const auto waiting_frames = std::views::drop(received_frames_, accepted_count_);
  received_frames_.insert(std::ranges::upper_bound(waiting_frames, frame.header.tick, {}, get_tick), std::move(frame));
  if (received_frames_.size() - accepted_count_ > buffered_frame_count_max) {
    received_frames_.erase(received_frames_.begin() + accepted_count_);
  }
  accept_frames();
  // While the application displays nothing, its surfaces must not stop the decoder.
  while (has_surfaces_ && accepted_count_ > buffered_frame_count_max / 2 && !decoded_frames_.empty()) {
    discard_oldest_picture();
  }
  if (accepted_count_ > buffered_frame_count_max) {
    if (is_full() || (is_decoder_starting_ && !is_creating_decoder(now))) {
      discard_decoder();
    }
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
  expired_tick_ = tick;
  references_.expire_through(tick);
  accept_frames();
  // A surface that its refresh has passed over may never be displayed, unlike the frames that wait behind it.
  if (has_surfaces_ && is_full() && !decoded_frames_.empty() && decoded_frames_.front()->header.tick <= tick) {
    discard_oldest_picture();
  }
}

void DecodeQueue::decode_through(TimePoint now, Tick due_tick) {
  due_tick_ = frame_size_ < large_frame_size_min ? due_tick : due_tick_;
  while (has_work()) {
    decode_next_frame(now, run_in_place);
  }
}

void DecodeQueue::discard_through(Tick tick) {
  discarded_tick_ = std::max(discarded_tick_, tick);
  while (!decoded_frames_.empty() && decoded_frames_.front()->header.tick <= tick) {
    discard_oldest_picture();
  }
}

void DecodeQueue::discard_oldest_picture() {
  DecodedFramePointer& frame = decoded_frames_.front();
  if (const std::optional<Surface> surface = std::exchange(frame->surface, std::nullopt)) {
    decoder_->release_surface(*surface);
  }
  if (frame_size_ >= large_frame_size_min && spare_frames_.size() < spare_frame_count_max) {
    spare_frames_.push_back(std::move(frame));
  }
  decoded_frames_.erase(decoded_frames_.begin());
}

void DecodeQueue::discard_decoder() {
  while (has_surfaces_ && !decoded_frames_.empty()) {
    discard_oldest_picture();
  }
  pending_frames_.clear();
  is_decoder_starting_ = false;
  creation_time_.reset();
  has_replaced_decoder_ = true;
  decoder_.reset();
}

std::shared_ptr<DecodedFrame> DecodeQueue::take_spare_frame() {
  if (due_tick_ != std::numeric_limits<Tick>::max()) {
    // A picture that is decoded at its refresh is usually released in the same call, so a thread's clients share one.
    thread_local std::shared_ptr<DecodedFrame> shared_frame;
    if (shared_frame.use_count() != 1) {
      shared_frame = std::make_shared<DecodedFrame>();
    }
    // use_count() is a relaxed load, and the last reader may have been a client that has moved to another thread.
    std::atomic_thread_fence(std::memory_order_acquire);
    return shared_frame;
  }
  // References are only dropped under the lock, so the count is exact.
  const auto spare = std::ranges::find_if(spare_frames_, [](const auto& frame) { return frame.use_count() == 1; });
  if (spare == spare_frames_.end()) {
    return std::make_shared<DecodedFrame>();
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

bool DecodeQueue::is_creating_decoder(TimePoint now) const {
  return creation_time_ && now - *creation_time_ < creation_timeout;
}

void DecodeQueue::decode_next_frame(TimePoint now, const UnlockedRunner& run_unlocked) {
  if (!has_decoder()) {
    start_decoder(now, run_unlocked);
  }
  if (has_decoder() && has_work()) {
    submit_next_frame(now, run_unlocked);
  }
}

void DecodeQueue::start_decoder(TimePoint now, const UnlockedRunner& run_unlocked) {
  // A report may discard the decoder during one of its calls, so each call holds a reference.
  const std::shared_ptr<Decoder> decoder = decoder_ = factory_.create_decoder();
  is_decoder_starting_ = true;
  creation_time_ = now;
  bool is_ready = false;
  run_unlocked([&] { is_ready = decoder->start(); });
  is_decoder_starting_ = is_decoder_starting_ && !is_ready;
}

void DecodeQueue::submit_next_frame(TimePoint now, const UnlockedRunner& run_unlocked) {
  // One capture keeps the std::function from allocating.
  struct {
    ReceivedFrame frame;
    std::shared_ptr<Decoder> decoder;
    std::shared_ptr<DecodedFrame> output;
    std::size_t frame_size;
    SubmissionResult status = SubmissionResult::failed;
  } job{std::move(received_frames_.front()), decoder_, take_spare_frame(), frame_size_};
  received_frames_.erase(received_frames_.begin());
  --accepted_count_;
  const FrameHeader& header = job.frame.header;
  const bool has_foreign_state = decoder_->last_tick != submitted_tick_;
  if (has_foreign_state && (header.reference_tick != 0 || header.tick <= decoder_->last_tick)) {
    fail_accepted_frames();
    return;
  }
  decoder_->last_tick = submitted_tick_ = header.tick;
  prefetch_span(job.frame.get_image());
  job.output->header = header;
  job.output->receive_time = job.frame.receive_time;
  job.output->signature = std::move(job.frame.signature);
  pending_frames_.push_back({job.output});
  run_unlocked([&job] {
    job.output->pixels.resize(job.frame_size);
    job.status = job.decoder->submit_frame(job.frame.header.get_link(), job.frame.get_image(), job.output->pixels);
  });
  // A decoder may start up with its first frame. If that has failed once, the stream may be undecodable instead.
  if (has_replaced_decoder_) {
    creation_time_.reset();
  }
  // A report has already ended the frame.
  if (pending_frames_.empty()) {
    return;
  }
  if (job.status == SubmissionResult::pending) {
    pending_frames_.back().submission_time = now;
    return;
  }
  pending_frames_.clear();
  creation_time_.reset();
  if (job.status == SubmissionResult::succeeded) {
    add_picture(std::move(job.output));
  } else {
    fail_accepted_frames();
  }
}

ReportResult DecodeQueue::handle_report(TimePoint now, const DecoderReport& report) {
  const auto complete_frame = [&](Tick tick, const auto& write_output) -> ReportResult {
    std::optional<PendingFrame> frame = take_pending_frame(tick);
    if (!frame) {
      return {};
    }
    write_output(*frame->output);
    add_picture(std::move(frame->output));
    return {true, now - frame->submission_time.value_or(now)};
  };
  return std::visit(
      Overloaded{[&](const DecoderReady&) { return ReportResult{std::exchange(is_decoder_starting_, false)}; },
                 [&](const DecoderFailed&) {
                   discard_decoder();
                   fail_accepted_frames();
                   return ReportResult{true};
                 },
                 [&](const DecodedPixels& picture) {
                   return complete_frame(picture.tick, [&](DecodedFrame& frame) {
                     std::copy_n(picture.pixels.data(), frame.pixels.size(), frame.pixels.data());
                   });
                 },
                 [&](const DecodedSurface& picture) {
                   return complete_frame(picture.tick, [&](DecodedFrame& frame) { frame.surface = picture.surface; });
                 }},
      report);
}

std::optional<DecodeQueue::PendingFrame> DecodeQueue::take_pending_frame(Tick tick) {
  auto* pending =
      std::ranges::find(pending_frames_, tick, [](const PendingFrame& frame) { return frame.output->header.tick; });
  if (pending == pending_frames_.end()) {
    return std::nullopt;
  }
  PendingFrame frame = std::move(*pending);
  pending_frames_.erase(pending_frames_.begin(), pending + 1);
  return frame;
}

void DecodeQueue::add_picture(std::shared_ptr<DecodedFrame> frame) {
  creation_time_.reset();
  decoded_tick_ = frame->header.tick;
  decoded_frames_.push_back(std::move(frame));
  // A backlog could never shrink if each of its surfaces waited for a refresh.
  const bool is_oldest_superseded =
      has_surfaces_ && decoded_frames_.size() > 1 && decoded_tick_ <= expired_tick_ + 1 && is_waiting_for_decoder();
  if (decoded_tick_ <= discarded_tick_ || is_oldest_superseded || decoded_frames_.size() > buffered_frame_count_max) {
    discard_oldest_picture();
  }
}

}  // namespace twinrender
