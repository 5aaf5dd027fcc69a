// The settings that a client needs, as `client-settings` and the backend API give them.
#pragma once

#include <nlohmann/json.hpp>

#include "daemon/cluster_config.h"
#include "protocol/client_requirements.h"

namespace twinrender {

struct CommonVideoSettings {
  std::string codec_name;
  std::uint32_t frame_scale = 1;
};

/// Throws InputError if two edges of config differ in them, since no client could use both.
CommonVideoSettings get_common_video_settings(const ClusterConfig& config, const Game& game);
/// Returns those of an edge with this build of game and with config. Throws like get_common_video_settings().
[[nodiscard]] ClientRequirements get_configured_requirements(const ClusterConfig& config, const Game& game);
/// Returns the part of a client's settings that precedes its sites.
[[nodiscard]] nlohmann::ordered_json format_video_settings(const ClientRequirements& requirements);
[[nodiscard]] nlohmann::ordered_json format_site(const SiteDescriptor& site, const Address& address);
/// Lists the result of select_login_servers(), nearest first.
[[nodiscard]] nlohmann::ordered_json format_nearby_sites(const SiteList& servers, GeoPosition position,
                                                         std::uint64_t seed);
/// A browser needs the fingerprint of the edges' certificate for each token key.
[[nodiscard]] nlohmann::ordered_json format_certificate_fingerprints(std::span<const TokenKey> keys);

}  // namespace twinrender
