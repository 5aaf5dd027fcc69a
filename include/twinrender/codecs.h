// Lossless frame codecs for any FrameFormat. Game::create_codec may return them.
#pragma once

#include <memory>
#include <string_view>

#include "twinrender/game.h"

namespace twinrender {

/// Returns the codec called name: "lz4". Throws std::invalid_argument if name is unknown.
[[nodiscard]] std::unique_ptr<FrameCodec> create_frame_codec(std::string_view name, const FrameFormat& format);

}  // namespace twinrender
