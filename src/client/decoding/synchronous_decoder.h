#pragma once

#include "client/decoding/decoder.h"

namespace twinrender {

/// Presents the decoders of a StreamCodec as ones that finish inside each call.
class SynchronousDecoderFactory final : public DecoderFactory {
 public:
  explicit SynchronousDecoderFactory(StreamCodec& codec)
      : DecoderFactory({codec.get_encoded_size_max(), codec.is_lossless()}), codec_(codec) {}
  explicit SynchronousDecoderFactory(std::unique_ptr<StreamCodec> codec) : SynchronousDecoderFactory(*codec) {
    owned_codec_ = std::move(codec);
  }

  [[nodiscard]] std::shared_ptr<Decoder> create_decoder() override;
  [[nodiscard]] bool can_create_decoder() const override { return codec_.can_create_decoder(); }

 private:
  StreamCodec& codec_;
  std::unique_ptr<StreamCodec> owned_codec_;
};

}  // namespace twinrender
