#include "video/h264/h264_codec.h"

#include <stdexcept>
#include <string>

#include "video/h264/h264_decoder.h"
#include "video/h264/h264_encoder.h"

namespace twinrender {
namespace {

class H264Codec final : public StreamCodec {
 public:
  explicit H264Codec(const FrameFormat& format) : format_(format) {}

  /// Noise at the finest quantizer takes more bytes than the frame itself.
  [[nodiscard]] std::size_t get_encoded_size_max() const override { return 2 * format_.get_frame_size() + 4096; }
  [[nodiscard]] bool is_lossless() const override { return false; }
  std::unique_ptr<StreamEncoder> create_encoder() override { return create_h264_encoder(format_); }
  std::unique_ptr<StreamDecoder> create_decoder() override { return create_h264_decoder(format_); }

 private:
  FrameFormat format_;
};

}  // namespace

std::unique_ptr<StreamCodec> create_h264_codec(const FrameFormat& format) {
  if (format.width < 16 || format.height < 16) {
    throw std::invalid_argument("codec h264 needs frames of at least 16x16 px, but width=" +
                                std::to_string(format.width) + " and height=" + std::to_string(format.height));
  }
  return std::make_unique<H264Codec>(format);
}

}  // namespace twinrender
