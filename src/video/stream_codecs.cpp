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

std::unique_ptr<StreamCodec> create_stereo_game_codec(const Game& game, const std::string& name) {
  const GameProfile& profile = game.get_profile();
  try {
    std::unique_ptr<StreamCodec> codec = game.create_stereo_codec(name);
    return codec ? std::move(codec)
                 : create_stream_codec(name.empty() ? profile.default_codec_name : name,
                                       get_stereo_format(profile.frame_format));
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(
        std::string("has_stereo needs Game::create_stereo_codec() or a bundled codec's name: ") + error.what());
  }
}

}  // namespace twinrender
