// The functions that create a handle with threads.
#include "sdk/async_decoder.h"
#include "sdk/threaded/application_decoder.h"
#include "sdk/threaded/threaded_client.h"

using namespace twinrender;

twinrender_result twinrender_client_connect(const twinrender_settings* settings, twinrender_client** client) {
  return connect_client(settings, client, [&](ClientSettings converted) {
    std::unique_ptr<DecoderFactory> decoders = create_decoders(*settings, converted.frame_format);
    return std::make_unique<ThreadedClient>(*settings, std::move(converted), std::move(decoders));
  });
}

twinrender_result twinrender_client_connect_with_decoder(const twinrender_settings* settings,
                                                         const twinrender_decoder* decoder,
                                                         twinrender_client** client) {
  return connect_client(settings, client, [&](ClientSettings converted) {
    if (decoder == nullptr || decoder->create == nullptr || decoder->decode == nullptr || decoder->destroy == nullptr ||
        settings->codec != nullptr || settings->decode_frame != nullptr) {
      throw ArgumentError{TWINRENDER_ERROR_INVALID_CODEC};
    }
    return std::make_unique<ThreadedClient>(*settings, std::move(converted), adapt_application_decoder(*decoder));
  });
}

twinrender_result twinrender_client_connect_with_async_decoder(const twinrender_settings* settings,
                                                               const twinrender_async_decoder* decoder,
                                                               twinrender_client** client) {
  return connect_client(settings, client, [&](ClientSettings converted) {
    return std::make_unique<ThreadedClient>(*settings, std::move(converted), adapt_async_decoder(*settings, decoder));
  });
}
