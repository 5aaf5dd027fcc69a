#include "client/decoding/synchronous_decoder.h"

namespace twinrender {
namespace {

class SynchronousDecoder final : public Decoder {
 public:
  explicit SynchronousDecoder(StreamCodec& codec) : codec_(codec) {}

  bool start() override {
    decoder_ = codec_.create_decoder();
    return true;
  }

  SubmissionResult submit_frame(const FrameLink& link, ByteView encoded, MutableByteView pixels) override {
    return decoder_->decode(link, encoded, pixels) ? SubmissionResult::succeeded : SubmissionResult::failed;
  }

 private:
  StreamCodec& codec_;
  std::unique_ptr<StreamDecoder> decoder_;
};

}  // namespace

std::shared_ptr<Decoder> SynchronousDecoderFactory::create_decoder() {
  return std::make_shared<SynchronousDecoder>(codec_);
}

}  // namespace twinrender
