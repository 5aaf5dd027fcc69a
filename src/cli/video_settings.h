#pragma once

#include "daemon/cluster_config.h"

namespace twinrender {

struct CommonVideoSettings {
  std::string codec_name;
  std::uint32_t frame_scale = 1;
};

/// Throws InputError if two edges of config differ in them, since no client could use both.
CommonVideoSettings get_common_video_settings(const ClusterConfig& config, const Game& game);

}  // namespace twinrender
