#pragma once

#include "client/decoding/decoder.h"
#include "twinrender/client.h"

namespace twinrender {

/// Returns a codec without encoders, whose decoders call the application's. Requires all three callbacks.
[[nodiscard]] std::unique_ptr<DecoderFactory> adapt_application_decoder(const twinrender_decoder& callbacks);

}  // namespace twinrender
