#pragma once

#include "client/decoding/decoder.h"
#include "twinrender/client_decoder.h"

namespace twinrender {

/// Returns decoders that call the application's. Throws ArgumentError unless callbacks is valid for settings.
[[nodiscard]] std::unique_ptr<DecoderFactory> adapt_async_decoder(const twinrender_settings& settings,
                                                                  const twinrender_async_decoder* callbacks);

}  // namespace twinrender
