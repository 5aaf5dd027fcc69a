// The bundled codecs, for any FrameFormat. Game::create_codec and Game::create_stream_codec may return them.
#pragma once

#include <memory>
#include <string_view>

#include "twinrender/game.h"
#include "twinrender/stream_codec.h"

namespace twinrender {

/// Returns the codec called name, or throws std::invalid_argument. Measurements are in journal/frame-codec.md.
///
/// "tile": spatial prediction in SIMD code. On flat-shaded frames it is faster and smaller than LZ4. Noise grows by
/// 14%. "lz4": the LZ4 block format. Prefer it for frames with exactly repeating textures.
[[nodiscard]] std::unique_ptr<FrameCodec> create_frame_codec(std::string_view name, const FrameFormat& format);

/// Returns the codec called name, or throws std::invalid_argument. It also accepts the names of create_frame_codec.
///
/// "inter": lossless prediction from an earlier frame (journal/inter-frame-codec.md). "h264": lossy, through OpenH264,
/// for frames of at least 16x16 px (journal/h264.md).
[[nodiscard]] std::unique_ptr<StreamCodec> create_stream_codec(std::string_view name, const FrameFormat& format);

/// Returns a stream codec of keyframes, whose encoders and decoders all share codec.
[[nodiscard]] std::unique_ptr<StreamCodec> adapt_frame_codec(std::unique_ptr<FrameCodec> codec);

}  // namespace twinrender
