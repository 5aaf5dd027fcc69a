#include "sdk/application_decoder.h"

#include "protocol/errors.h"
#include "protocol/stream_messages.h"

namespace twinrender {
namespace {

class ApplicationDecoder final : public StreamDecoder {
 public:
  explicit ApplicationDecoder(const twinrender_decoder& callbacks)
      : decode_(callbacks.decode), stream_(callbacks.create(callbacks.user_data), callbacks.destroy) {
    if (!stream_) {
      throw std::runtime_error("twinrender_decoder.create returned null");
    }
  }

  bool decode(const FrameLink& link, ByteView encoded, MutableByteView frame) override {
    return decode_(stream_.get(), link.tick, link.reference_tick, link.slot_index, encoded.data(), encoded.size(),
                   frame.data(), frame.size());
  }

 private:
  decltype(twinrender_decoder::decode) decode_;
  std::unique_ptr<void, decltype(twinrender_decoder::destroy)> stream_;
};

class ApplicationCodec final : public StreamCodec {
 public:
  explicit ApplicationCodec(const twinrender_decoder& callbacks) : callbacks_(callbacks) {}

  [[nodiscard]] std::size_t get_encoded_size_max() const override { return frame_payload_size_max; }
  [[nodiscard]] bool is_lossless() const override { return callbacks_.is_lossless; }
  std::unique_ptr<StreamEncoder> create_encoder() override { throw InvariantError("a client does not encode"); }
  std::unique_ptr<StreamDecoder> create_decoder() override { return std::make_unique<ApplicationDecoder>(callbacks_); }

 private:
  twinrender_decoder callbacks_;
};

}  // namespace

std::unique_ptr<StreamCodec> adapt_application_decoder(const twinrender_decoder& callbacks) {
  return std::make_unique<ApplicationCodec>(callbacks);
}

}  // namespace twinrender
