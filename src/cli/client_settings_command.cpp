#include <nlohmann/json.hpp>

#include "cli/config_option.h"
#include "cli/video_settings.h"
#include "daemon/cluster_admin.h"
#include "runtime/address_text.h"
#include "video/scaled_game.h"

namespace twinrender {
namespace {

void print_client_settings(const ClusterConfig& config, const Game& game) {
  const auto [codec_name, frame_scale] = get_common_video_settings(config, game);
  const GameProfile profile = scale_game(game, frame_scale)->get_profile();
  auto sites = nlohmann::ordered_json::array();
  const AddressReplies addresses = resolve_edge_addresses(config);
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    const SiteDescriptor& site = config.edges[index].settings.site;
    // A client learns the other sites from the first that it joins.
    if (!addresses[index].status) {
      fmt::print(stderr, "warning: omitted site {:?}: {}\n", site.id, addresses[index].error);
      continue;
    }
    sites.push_back({{"id", site.id},
                     {"latitude", site.position.latitude},
                     {"longitude", site.position.longitude},
                     {"address", format_address(addresses[index].status->front())}});
  }
  if (sites.empty() && !addresses.empty()) {
    throw std::runtime_error("the address of no edge resolves");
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
