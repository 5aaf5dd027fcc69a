#include "sdk/async_decoder.h"

#include <deque>

#include "protocol/stream_messages.h"
#include "sdk/handle.h"

namespace twinrender {
namespace {

constexpr std::uint32_t default_frame_count_max = 16;
constexpr std::uint32_t frame_count_min = 2;
constexpr std::uint32_t frame_count_max = 32;

/// Releases surface, or else destroys the decoder.
struct DeferredCall {
  DecoderId decoder_id = 0;
  std::optional<Surface> surface;
};

class AsyncDecoder final : public Decoder {
 public:
  AsyncDecoder(DecoderId id, const twinrender_async_decoder& callbacks, std::deque<DeferredCall>& deferred_calls)
      : Decoder(id), callbacks_(callbacks), deferred_calls_(deferred_calls) {}
  ~AsyncDecoder() override { deferred_calls_.push_back({get_id()}); }

  bool start() override {
    callbacks_.create(callbacks_.user_data, get_id());
    return false;
  }

  SubmissionResult submit_frame(const FrameLink& link, ByteView encoded, MutableByteView /*pixels*/) override {
    const twinrender_encoded_frame frame{link.tick, link.reference_tick, link.slot_index, encoded.data(),
                                         encoded.size()};
    callbacks_.submit(callbacks_.user_data, get_id(), &frame);
    return SubmissionResult::pending;
  }

  void release_surface(Surface surface) override { deferred_calls_.push_back({get_id(), surface}); }

 private:
  const twinrender_async_decoder& callbacks_;
  std::deque<DeferredCall>& deferred_calls_;
};

class AsyncDecoderFactory final : public DecoderFactory {
 public:
  explicit AsyncDecoderFactory(const twinrender_async_decoder& callbacks)
      : DecoderFactory(
            {.encoded_size_max = frame_payload_size_max,
             .is_lossless = callbacks.is_lossless,
             .has_surfaces = callbacks.release_surface != nullptr,
             .frame_count_max = callbacks.frame_count_max != 0 ? callbacks.frame_count_max : default_frame_count_max}),
        callbacks_(callbacks) {
    set_decoder_count_max(decoder_count_min);
  }

  std::shared_ptr<Decoder> create_decoder() override {
    return std::make_shared<AsyncDecoder>(++last_decoder_id_, callbacks_, deferred_calls_);
  }

  [[nodiscard]] bool has_deferred_call() const override { return !deferred_calls_.empty(); }

  void run_deferred_call(const UnlockedRunner& run_unlocked) override {
    const DeferredCall call = deferred_calls_.front();
    deferred_calls_.pop_front();
    run_unlocked([&] {
      if (call.surface) {
        callbacks_.release_surface(callbacks_.user_data, call.decoder_id, *call.surface);
      } else {
        callbacks_.destroy(callbacks_.user_data, call.decoder_id);
      }
    });
  }

 private:
  twinrender_async_decoder callbacks_;
  DecoderId last_decoder_id_ = 0;
  std::deque<DeferredCall> deferred_calls_;
};

twinrender_result report_to_client(twinrender_client* client, bool is_valid, DecoderId decoder_id,
                                   const DecoderReport& report) {
  // A synchronous decoder has the id 0.
  return call_client(client, is_valid && decoder_id != 0, [&](Client& core, TimePoint now) {
    return core.handle_decoder_report(now, decoder_id, report) ? TWINRENDER_OK : TWINRENDER_EMPTY;
  });
}

}  // namespace

std::unique_ptr<DecoderFactory> adapt_async_decoder(const twinrender_settings& settings,
                                                    const twinrender_async_decoder* callbacks) {
  if (callbacks == nullptr || callbacks->create == nullptr || callbacks->submit == nullptr ||
      callbacks->destroy == nullptr || settings.decode_frame != nullptr) {
    throw ArgumentError{TWINRENDER_ERROR_INVALID_CODEC};
  }
  if (const std::uint32_t count = callbacks->frame_count_max;
      count != 0 && (count < frame_count_min || count > frame_count_max)) {
    throw ArgumentError{TWINRENDER_ERROR_INVALID_ARGUMENT};
  }
  return std::make_unique<AsyncDecoderFactory>(*callbacks);
}

}  // namespace twinrender

using namespace twinrender;

twinrender_result twinrender_client_report_decoder_ready(twinrender_client* client, uint32_t decoder_id) {
  return report_to_client(client, true, decoder_id, DecoderReady{});
}

twinrender_result twinrender_client_report_decoder_failure(twinrender_client* client, uint32_t decoder_id) {
  return report_to_client(client, true, decoder_id, DecoderFailed{});
}

twinrender_result twinrender_client_report_pixels(twinrender_client* client, uint32_t decoder_id, uint64_t tick,
                                                  const uint8_t* pixels, size_t size) {
  const bool is_valid = client != nullptr && !client->has_surfaces && pixels != nullptr && size == client->frame_size;
  return report_to_client(client, is_valid, decoder_id, DecodedPixels{tick, {pixels, is_valid ? size : 0}});
}

twinrender_result twinrender_client_report_surface(twinrender_client* client, uint32_t decoder_id, uint64_t tick,
                                                   uint64_t surface) {
  return report_to_client(client, client != nullptr && client->has_surfaces, decoder_id, DecodedSurface{tick, surface});
}
