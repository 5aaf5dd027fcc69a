#include <nlohmann/json.hpp>

#include "cli/config_option.h"
#include "protocol/errors.h"
#include "runtime/address_text.h"
#include "video/scaled_game.h"

namespace twinrender {
namespace {

void print_client_settings(const ClusterConfig& config, const Game& game) {
  const std::uint32_t frame_scale = config.edges.empty() ? 1 : config.edges[0].settings.frame_scale;
  const GameProfile profile = scale_game(game, frame_scale)->get_profile();
  const auto get_codec_name = [&](const EdgeConfig& edge) {
    return edge.settings.codec_name.empty() ? profile.default_codec_name : edge.settings.codec_name;
  };
  const std::string codec_name = config.edges.empty() ? profile.default_codec_name : get_codec_name(config.edges[0]);
  auto sites = nlohmann::ordered_json::array();
  for (const EdgeConfig& edge : config.edges) {
    const SiteDescriptor& site = edge.settings.site;
    if (get_codec_name(edge) != codec_name) {
      throw InputError(fmt::format("site {:?} has codec={:?} and the first site has codec={:?}; a client has one codec",
                                   site.id, get_codec_name(edge), codec_name));
    }
    if (edge.settings.frame_scale != frame_scale) {
      throw InputError(
          fmt::format("site {:?} has frame_scale={} and the first site has frame_scale={}; a client has one frame size",
                      site.id, edge.settings.frame_scale, frame_scale));
    }
    sites.push_back({{"id", site.id},
                     {"latitude", site.position.latitude},
                     {"longitude", site.position.longitude},
                     {"address", format_address(resolve_address(edge.address))}});
  }
  const FrameFormat& format = profile.frame_format;
  const nlohmann::ordered_json settings{
      // A string, since many JSON parsers round integers above 2^53.
      {"compatibility_id", std::to_string(profile.compatibility_id)},
      {"frame_format", {{"width", format.width}, {"height", format.height}, {"has_alpha", format.has_alpha}}},
      {"codec", codec_name},
      {"sites", sites}};
  fmt::print("{}\n", settings.dump(2));
}

}  // namespace

void add_client_settings_command(CLI::App& app, CommandContext& context) {
  set_config_callback(
      *app.add_subcommand("client-settings", "Print the game's profile and the sites that a client needs, as JSON"),
      [&context](const ClusterConfig& config) { print_client_settings(config, context.game); });
}

}  // namespace twinrender
