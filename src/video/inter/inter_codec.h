#pragma once

#include "twinrender/stream_codec.h"

namespace twinrender {

/// Returns the lossless codec that predicts each frame from a shifted and tone-mapped earlier one.
[[nodiscard]] std::unique_ptr<StreamCodec> create_inter_codec(const FrameFormat& format);

}  // namespace twinrender
