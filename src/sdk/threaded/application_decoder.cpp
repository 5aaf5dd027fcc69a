#include "sdk/threaded/application_decoder.h"

#include <atomic>
#include <future>
#include <mutex>

#include "client/decoding/synchronous_decoder.h"
#include "protocol/errors.h"
#include "protocol/stream_messages.h"

namespace twinrender {
namespace {

/// Calls twinrender_decoder::destroy on other threads, one call at a time. A stream ends under the handle's lock,
/// usually in twinrender_client_get_frame(), where a slow call would cost refreshes.
class DestructionQueue {
 public:
  explicit DestructionQueue(decltype(twinrender_decoder::destroy) destroy) : destroy_(destroy) {}

  /// Call it before twinrender_decoder::create. The stream counts until its destruction has returned.
  void add_stream() { ++stream_count_; }
  [[nodiscard]] int get_stream_count() const { return stream_count_; }

  void destroy_stream(void* stream) noexcept {
    const std::scoped_lock lock(mutex_);
    auto task = [this, stream, previous = last_call_]() mutable {
      wait_for_call(std::exchange(previous, {}));
      destroy_(stream);
      --stream_count_;
    };
    try {
      last_call_ = std::async(std::launch::async, task);
    } catch (const std::exception&) {
      // The system has refused a thread.
      task();
    }
  }

  void wait_until_empty() {
    std::unique_lock lock(mutex_);
    const std::shared_future<void> call = last_call_;
    lock.unlock();
    wait_for_call(call);
  }

 private:
  static void wait_for_call(const std::shared_future<void>& call) {
    if (call.valid()) {
      call.wait();
    }
  }

  decltype(twinrender_decoder::destroy) destroy_;
  std::atomic<int> stream_count_ = 0;
  std::mutex mutex_;
  std::shared_future<void> last_call_;  ///< Its destructor joins the thread, which has waited for the earlier ones.
};

class ApplicationDecoder final : public StreamDecoder {
 public:
  ApplicationDecoder(const twinrender_decoder& callbacks, DestructionQueue& destructions)
      : decode_(callbacks.decode), destructions_(destructions), stream_(callbacks.create(callbacks.user_data)) {
    if (stream_ == nullptr) {
      throw std::runtime_error("twinrender_decoder.create returned null");
    }
  }
  ApplicationDecoder(const ApplicationDecoder&) = delete;
  ApplicationDecoder& operator=(const ApplicationDecoder&) = delete;
  ~ApplicationDecoder() override { destructions_.destroy_stream(stream_); }

  bool decode(const FrameLink& link, ByteView encoded, MutableByteView frame) override {
    return decode_(stream_, link.tick, link.reference_tick, link.slot_index, encoded.data(), encoded.size(),
                   frame.data(), frame.size());
  }

 private:
  decltype(twinrender_decoder::decode) decode_;
  DestructionQueue& destructions_;
  void* stream_;
};

class ApplicationCodec final : public StreamCodec {
 public:
  explicit ApplicationCodec(const twinrender_decoder& callbacks) : callbacks_(callbacks) {}

  /// factory owns this codec.
  void set_factory(const DecoderFactory& factory) { factory_ = &factory; }

  [[nodiscard]] std::size_t get_encoded_size_max() const override { return frame_payload_size_max; }
  [[nodiscard]] bool is_lossless() const override { return callbacks_.is_lossless; }
  std::unique_ptr<StreamEncoder> create_encoder() override { throw InvariantError("a client does not encode"); }
  std::unique_ptr<StreamDecoder> create_decoder() override {
    if (!can_create_decoder()) {
      destructions_.wait_until_empty();
    }
    destructions_.add_stream();
    return std::make_unique<ApplicationDecoder>(callbacks_, destructions_);
  }
  [[nodiscard]] bool can_create_decoder() const override {
    return destructions_.get_stream_count() < factory_->get_decoder_count_max();
  }

 private:
  twinrender_decoder callbacks_;
  const DecoderFactory* factory_ = nullptr;
  DestructionQueue destructions_{callbacks_.destroy};
};

}  // namespace

std::unique_ptr<DecoderFactory> adapt_application_decoder(const twinrender_decoder& callbacks) {
  auto owned_codec = std::make_unique<ApplicationCodec>(callbacks);
  ApplicationCodec& codec = *owned_codec;
  auto factory = std::make_unique<SynchronousDecoderFactory>(std::move(owned_codec));
  // A device may have only two hardware decoders.
  factory->set_decoder_count_max(decoder_count_min);
  codec.set_factory(*factory);
  return factory;
}

}  // namespace twinrender
