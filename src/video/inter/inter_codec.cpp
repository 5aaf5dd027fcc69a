#include "video/inter/inter_codec.h"

#include "protocol/prefetch.h"
#include "video/inter/picture_coder.h"
#include "video/inter/reference_selector.h"

namespace twinrender {
namespace {

struct ReferenceFrame {
  Tick tick = 0;
  ViewPose pose;
  AlignedBytes samples;  ///< Allocated on first use.
};

class ReferenceSlots {
 public:
  /// Returns null for a tick of 0, and for one that is in no slot.
  [[nodiscard]] const ReferenceFrame* find_frame(Tick tick) const {
    const std::span slots(slots_);
    const auto frame = std::ranges::find(slots, tick, &ReferenceFrame::tick);
    return tick == 0 || frame == slots.end() ? nullptr : &*frame;
  }

  /// Returns the slot of link's frame. No later frame references the one in slot 0, so that one moves there and is
  /// overwritten in the cache.
  [[nodiscard]] ReferenceFrame& allocate_slot(const FrameLink& link, const PictureCoder& coder) {
    ReferenceFrame& slot = slots_.at(link.slot_index);
    if (link.slot_index != 0 && link.reference_tick == slots_[0].tick) {
      std::swap(slot, slots_[0]);
    }
    slot.samples.resize(coder.get_reference_size());
    return slot;
  }

 private:
  std::array<ReferenceFrame, reference_slot_count> slots_;
};

class InterEncoder final : public StreamEncoder {
 public:
  explicit InterEncoder(PictureCoder& coder) : coder_(coder) {}

  void prefetch() const override {
    prefetch_object(*this);
    prefetch_pages(previous_samples_);
    coder_.set_next_reference(previous_samples_);
  }

  EncodedFrame encode(const EncoderInput& input, MutableByteView encoded) override {
    const FrameLink link = selector_.select_link(input.tick, input.control);
    ReferenceFrame& retained = slots_.allocate_slot(link, coder_);
    const ReferenceFrame* reference = slots_.find_frame(link.reference_tick);
    const std::size_t size =
        coder_.encode(input.frame, input.pose, reference != nullptr ? reference->samples.data() : nullptr,
                      reference != nullptr ? reference->pose : input.pose, retained.samples.data(), encoded);
    retained.tick = input.tick;
    retained.pose = input.pose;
    previous_samples_ = retained.samples;
    return {link, size};
  }

  void handle_feedback(const DecoderFeedback& feedback) override { selector_.handle_feedback(feedback); }

 private:
  PictureCoder& coder_;
  ByteView previous_samples_;
  ReferenceSelector selector_;
  ReferenceSlots slots_;
};

class InterDecoder final : public StreamDecoder {
 public:
  explicit InterDecoder(PictureCoder& coder) : coder_(coder) {}

  bool decode(const FrameLink& link, ByteView encoded, MutableByteView frame) override {
    if ((link.reference_tick != 0 && slots_.find_frame(link.reference_tick) == nullptr) ||
        link.slot_index >= reference_slot_count) {
      return false;
    }
    ReferenceFrame& retained = slots_.allocate_slot(link, coder_);
    const ReferenceFrame* reference = slots_.find_frame(link.reference_tick);
    if (!coder_.decode(encoded, reference != nullptr ? reference->samples.data() : nullptr, retained.samples.data(),
                       frame)) {
      return false;
    }
    retained.tick = link.tick;
    return true;
  }

 private:
  PictureCoder& coder_;
  ReferenceSlots slots_;
};

class InterCodec final : public StreamCodec {
 public:
  explicit InterCodec(const FrameFormat& format) : coder_(format) {}

  [[nodiscard]] std::size_t get_encoded_size_max() const override { return coder_.get_encoded_size_max(); }
  std::unique_ptr<StreamEncoder> create_encoder() override { return std::make_unique<InterEncoder>(coder_); }
  std::unique_ptr<StreamDecoder> create_decoder() override { return std::make_unique<InterDecoder>(coder_); }

 private:
  PictureCoder coder_;
};

}  // namespace

std::unique_ptr<StreamCodec> create_inter_codec(const FrameFormat& format) {
  return std::make_unique<InterCodec>(format);
}

}  // namespace twinrender
