#include "loadgen/stream_capture.h"

#include <fmt/format.h>

#include <fstream>

namespace twinrender {
namespace {

class CapturingDecoder final : public StreamDecoder {
 public:
  CapturingDecoder(std::unique_ptr<StreamDecoder> decoder, std::filesystem::path path)
      : decoder_(std::move(decoder)), path_(std::move(path)), file_(path_, std::ios::binary) {}

  bool decode(const FrameLink& link, ByteView encoded, MutableByteView frame) override {
    if (!decoder_->decode(link, encoded, frame)) {
      return false;
    }
    if (!file_.write(reinterpret_cast<const char*>(encoded.data()), std::ssize(encoded)).flush()) {
      throw std::system_error(errno, std::generic_category(), "cannot write " + path_.string());
    }
    return true;
  }

 private:
  std::unique_ptr<StreamDecoder> decoder_;
  std::filesystem::path path_;
  std::ofstream file_;
};

class CapturingCodec final : public StreamCodec {
 public:
  CapturingCodec(StreamCodec& codec, std::filesystem::path directory)
      : codec_(codec), directory_(std::move(directory)) {
    create_directories(directory_);
  }

  [[nodiscard]] std::size_t get_encoded_size_max() const override { return codec_.get_encoded_size_max(); }
  [[nodiscard]] bool is_lossless() const override { return codec_.is_lossless(); }
  std::unique_ptr<StreamEncoder> create_encoder() override { return codec_.create_encoder(); }
  std::unique_ptr<StreamDecoder> create_decoder() override {
    std::filesystem::path path;
    do {
      path = directory_ / fmt::format("stream-{}.bin", ++stream_number_);
    } while (exists(path));
    return std::make_unique<CapturingDecoder>(codec_.create_decoder(), std::move(path));
  }

 private:
  StreamCodec& codec_;
  std::filesystem::path directory_;
  std::size_t stream_number_ = 0;
};

}  // namespace

std::unique_ptr<StreamCodec> create_capturing_codec(StreamCodec& codec, std::filesystem::path directory) {
  return std::make_unique<CapturingCodec>(codec, std::move(directory));
}

}  // namespace twinrender
