#include "twinrender/codecs.h"

#include <lz4.h>

#include <stdexcept>

#include "imaging/tile_codec.h"

namespace twinrender {
namespace {

class Lz4Codec final : public FrameCodec {
 public:
  explicit Lz4Codec(const FrameFormat& format) : frame_size_(format.get_frame_size()) {}

  [[nodiscard]] std::size_t get_encoded_size_max() const override { return LZ4_compressBound(frame_size_); }

  std::size_t encode(ByteView frame, MutableByteView encoded) override {
    return LZ4_compress_default(reinterpret_cast<const char*>(frame.data()), reinterpret_cast<char*>(encoded.data()),
                                frame_size_, encoded.size());
  }

  bool decode(ByteView encoded, MutableByteView frame) override {
    return LZ4_decompress_safe(reinterpret_cast<const char*>(encoded.data()), reinterpret_cast<char*>(frame.data()),
                               encoded.size(), frame_size_) == frame_size_;
  }

 private:
  int frame_size_;
};

}  // namespace

std::unique_ptr<FrameCodec> create_frame_codec(std::string_view name, const FrameFormat& format) {
  if (name == "lz4") {
    return std::make_unique<Lz4Codec>(format);
  }
  if (name == "tile") {
    return std::make_unique<TileCodec>(format);
  }
  throw std::invalid_argument("unknown codec \"" + std::string(name) + "\": expected lz4 or tile");
}

}  // namespace twinrender
