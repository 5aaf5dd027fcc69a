#pragma once

#include "twinrender/stream_codec.h"

namespace twinrender {

/// Returns H.264 through OpenH264. Each frame is one Constrained Baseline access unit in Annex B format. An alpha plane
/// is coded as further luma rows below the picture. Throws std::invalid_argument if format is below 16x16 px.
[[nodiscard]] std::unique_ptr<StreamCodec> create_h264_codec(const FrameFormat& format);

}  // namespace twinrender
