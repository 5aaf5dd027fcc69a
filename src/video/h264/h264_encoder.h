#pragma once

#include "twinrender/stream_codec.h"

namespace twinrender {

/// Throws std::runtime_error if OpenH264 fails.
[[nodiscard]] std::unique_ptr<StreamEncoder> create_h264_encoder(const FrameFormat& format);

}  // namespace twinrender
