#include "daemon/client_settings.h"

#include "gateway/dtls_certificate.h"
#include "protocol/errors.h"
#include "protocol/site_listing.h"
#include "runtime/address_text.h"
#include "video/scaled_game.h"

namespace twinrender {

CommonVideoSettings get_common_video_settings(const ClusterConfig& config, const Game& game) {
  const auto get_codec_name = [&](const EdgeSettings& settings) {
    return settings.codec_name.empty() ? game.get_profile().default_codec_name : settings.codec_name;
  };
  const std::vector<EdgeSettings> edges = config.list_edge_settings();
  const EdgeSettings& first = edges.front();
  for (const EdgeSettings& settings : edges) {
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

ClientRequirements get_configured_requirements(const ClusterConfig& config, const Game& game) {
  const auto [codec_name, frame_scale] = get_common_video_settings(config, game);
  return ClientRequirements::create(scale_game(game, frame_scale)->get_profile(), codec_name);
}

nlohmann::ordered_json format_video_settings(const ClientRequirements& requirements) {
  const FrameFormat& format = requirements.frame_format;
  // The id is a string, since many JSON parsers round integers above 2^53.
  return {{"compatibility_id", std::to_string(requirements.compatibility_id_max)},
          {"frame_format", {{"width", format.width}, {"height", format.height}, {"has_alpha", format.has_alpha}}},
          {"codec", requirements.codec_name}};
}

nlohmann::ordered_json format_site(const SiteDescriptor& site, const Address& address) {
  return {{"id", site.id},
          {"latitude", site.position.latitude},
          {"longitude", site.position.longitude},
          {"address", format_address(address)}};
}

nlohmann::ordered_json format_nearby_sites(const SiteList& servers, GeoPosition position, std::uint64_t seed) {
  SiteList listed_servers = select_login_servers(servers, position, seed);
  std::ranges::stable_sort(listed_servers, {}, [projection = Projection(position)](const SiteDescriptor& server) {
    return get_squared_length(projection.project(server.position));
  });
  nlohmann::ordered_json sites = nlohmann::ordered_json::array();
  for (const SiteDescriptor& server : listed_servers) {
    sites.push_back(format_site(server, server.address));
  }
  return sites;
}

nlohmann::ordered_json format_certificate_fingerprints(std::span<const TokenKey> keys) {
  nlohmann::ordered_json fingerprints;
  for (const TokenKey& key : keys) {
    fingerprints[std::to_string(key.id)] = DtlsCertificate(key).compute_fingerprint();
  }
  return fingerprints;
}

}  // namespace twinrender
