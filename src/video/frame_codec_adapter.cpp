#include <utility>

#include "twinrender/codecs.h"

namespace twinrender {
namespace {

class KeyframeEncoder final : public StreamEncoder {
 public:
  explicit KeyframeEncoder(FrameCodec& codec) : codec_(codec) {}

  EncodedFrame encode(const EncoderInput& input, MutableByteView encoded) override {
    return {{input.tick, std::exchange(previous_tick_, input.tick)}, codec_.encode(input.frame, encoded)};
  }

 private:
  FrameCodec& codec_;
  Tick previous_tick_ = 0;
};

class KeyframeDecoder final : public StreamDecoder {
 public:
  explicit KeyframeDecoder(FrameCodec& codec) : codec_(codec) {}

  bool decode(const FrameLink& /*link*/, ByteView encoded, MutableByteView frame) override {
    return codec_.decode(encoded, frame);
  }

 private:
  FrameCodec& codec_;
};

class FrameCodecAdapter final : public StreamCodec {
 public:
  explicit FrameCodecAdapter(std::unique_ptr<FrameCodec> codec) : codec_(std::move(codec)) {}

  [[nodiscard]] std::size_t get_encoded_size_max() const override { return codec_->get_encoded_size_max(); }
  std::unique_ptr<StreamEncoder> create_encoder() override { return std::make_unique<KeyframeEncoder>(*codec_); }
  std::unique_ptr<StreamDecoder> create_decoder() override { return std::make_unique<KeyframeDecoder>(*codec_); }

 private:
  std::unique_ptr<FrameCodec> codec_;
};

}  // namespace

std::unique_ptr<StreamCodec> adapt_frame_codec(std::unique_ptr<FrameCodec> codec) {
  return std::make_unique<FrameCodecAdapter>(std::move(codec));
}

}  // namespace twinrender
