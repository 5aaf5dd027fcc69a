#include "video/stream_codecs.h"

#include <stdexcept>

#include "twinrender/codecs.h"
#include "video/h264/h264_codec.h"
#include "video/inter/inter_codec.h"

namespace twinrender {

std::unique_ptr<StreamCodec> create_stream_codec(std::string_view name, const FrameFormat& format) {
  if (name == "inter") {
    return create_inter_codec(format);
  }
  if (name == "h264") {
    return create_h264_codec(format);
  }
  if (name == "tile" || name == "lz4") {
    return adapt_frame_codec(create_frame_codec(name, format));
  }
  throw std::invalid_argument("unknown codec \"" + std::string(name) + "\": expected h264, inter, lz4 or tile");
}

std::unique_ptr<StreamCodec> create_game_codec(const Game& game, const std::string& name) {
  std::unique_ptr<StreamCodec> codec = game.create_stream_codec(name);
  return codec ? std::move(codec) : adapt_frame_codec(game.create_codec(name));
}

}  // namespace twinrender
