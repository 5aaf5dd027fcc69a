// Lossless frame codecs for any FrameFormat. Game::create_codec may return them.
#pragma once

#include <memory>
#include <string_view>

#include "twinrender/game.h"

namespace twinrender {

/// Returns the codec called name, or throws std::invalid_argument. Measurements are in journal/frame-codec.md.
///
/// "tile": spatial prediction in SIMD code. On flat-shaded frames it is faster and smaller than LZ4. Noise grows by
/// 14%. "lz4": the LZ4 block format. Prefer it for frames with exactly repeating textures.
[[nodiscard]] std::unique_ptr<FrameCodec> create_frame_codec(std::string_view name, const FrameFormat& format);

}  // namespace twinrender
