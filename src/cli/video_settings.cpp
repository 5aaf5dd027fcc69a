#include "cli/video_settings.h"

#include "protocol/errors.h"

namespace twinrender {

CommonVideoSettings get_common_video_settings(const ClusterConfig& config, const Game& game) {
  const auto get_codec_name = [&](const EdgeSettings& settings) {
    return settings.codec_name.empty() ? game.get_profile().default_codec_name : settings.codec_name;
  };
  const EdgeSettings first = config.edges.empty() ? EdgeSettings{} : config.edges.front().settings;
  for (const EdgeConfig& edge : config.edges) {
    const EdgeSettings& settings = edge.settings;
    if (get_codec_name(settings) != get_codec_name(first)) {
      throw InputError(fmt::format("site {:?} has codec={:?} and the first site has codec={:?}; a client has one codec",
                                   settings.site.id, get_codec_name(settings), get_codec_name(first)));
    }
    if (settings.frame_scale != first.frame_scale) {
      throw InputError(
          fmt::format("site {:?} has frame_scale={} and the first site has frame_scale={}; a client has one frame size",
                      settings.site.id, settings.frame_scale, first.frame_scale));
    }
  }
  return {get_codec_name(first), first.frame_scale};
}

}  // namespace twinrender
