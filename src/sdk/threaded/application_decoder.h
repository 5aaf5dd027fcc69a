#pragma once

#include "twinrender/client.h"
#include "twinrender/stream_codec.h"

namespace twinrender {

/// Returns a codec without encoders, whose decoders call the application's. Requires all three callbacks.
[[nodiscard]] std::unique_ptr<StreamCodec> adapt_application_decoder(const twinrender_decoder& callbacks);

}  // namespace twinrender
