#include "video/h264/h264_decoder.h"

#include <wels/codec_api.h>

#include <algorithm>
#include <array>
#include <stdexcept>

namespace twinrender {
namespace {

using DecoderHandle = std::unique_ptr<ISVCDecoder, decltype(&WelsDestroyDecoder)>;

DecoderHandle open_decoder() {
  ISVCDecoder* pointer = nullptr;
  const bool is_created = WelsCreateDecoder(&pointer) == 0;
  DecoderHandle decoder(pointer, WelsDestroyDecoder);
  int trace_level = WELS_LOG_QUIET;
  // Without concealment, OpenH264 refuses every frame after a gap in the frame numbers until the next keyframe. It
  // conceals nothing here, since it gets only whole frames whose reference it has.
  const SDecodingParam parameters{.eEcActiveIdc = ERROR_CON_SLICE_COPY,
                                  .sVideoProperty = {sizeof(SVideoProperty), VIDEO_BITSTREAM_AVC}};
  if (!is_created || decoder->SetOption(DECODER_OPTION_TRACE_LEVEL, &trace_level) != 0 ||
      decoder->Initialize(&parameters) != 0) {
    throw std::runtime_error("OpenH264 failed to create a decoder");
  }
  return decoder;
}

std::uint8_t* copy_rows(const std::uint8_t* source, std::size_t stride, std::size_t width, std::size_t height,
                        std::uint8_t* destination) {
  for (std::size_t row = 0; row < height; ++row) {
    destination = std::copy_n(source + row * stride, width, destination);
  }
  return destination;
}

class H264Decoder final : public StreamDecoder {
 public:
  explicit H264Decoder(const FrameFormat& format) : format_(format) {}

  bool decode(const FrameLink& /*link*/, ByteView encoded, MutableByteView frame) override {
    // A gap in the frame numbers sets these flags, even if the frame references a picture from before the gap.
    constexpr unsigned gap_flags = dsRefLost | dsDataErrorConcealed;
    std::array<std::uint8_t*, 3> planes{};
    SBufferInfo output{};
    const unsigned state = decoder_->DecodeFrameNoDelay(encoded.data(), encoded.size(), planes.data(), &output);
    const SSysMEMBuffer& picture = output.UsrData.sSystemBuffer;
    const int width = format_.width;
    const int height = format_.height;
    if ((state & ~gap_flags) != 0 || output.iBufferStatus != 1 || picture.iWidth != width ||
        picture.iHeight != height * (format_.has_alpha ? 2 : 1)) {
      decoder_ = open_decoder();
      return false;
    }
    std::uint8_t* destination = copy_rows(planes[0], picture.iStride[0], width, height, frame.data());
    destination = copy_rows(planes[1], picture.iStride[1], width / 2, height / 2, destination);
    destination = copy_rows(planes[2], picture.iStride[1], width / 2, height / 2, destination);
    if (format_.has_alpha) {
      copy_rows(planes[0] + height * picture.iStride[0], picture.iStride[0], width, height, destination);
    }
    return true;
  }

 private:
  FrameFormat format_;
  DecoderHandle decoder_ = open_decoder();
};

}  // namespace

std::unique_ptr<StreamDecoder> create_h264_decoder(const FrameFormat& format) {
  return std::make_unique<H264Decoder>(format);
}

}  // namespace twinrender
