// The functions of client.h that create a handle with threads.
#include "sdk/threaded/application_decoder.h"
#include "sdk/threaded/threaded_client.h"

using namespace twinrender;

twinrender_result twinrender_client_connect(const twinrender_settings* settings, twinrender_client** client) {
  return connect_client(settings, client, [&](ClientSettings converted) {
    std::unique_ptr<StreamCodec> codec = create_decoder(*settings, converted.frame_format);
    return std::make_unique<ThreadedClient>(*settings, std::move(converted), std::move(codec));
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
