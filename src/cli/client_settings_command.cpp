#include <nlohmann/json.hpp>

#include "cli/config_option.h"
#include "cli/video_settings.h"
#include "daemon/cluster_admin.h"
#include "daemon/keys.h"
#include "gateway/dtls_certificate.h"
#include "runtime/address_text.h"
#include "video/scaled_game.h"

namespace twinrender {
namespace {

void print_client_settings(const ClusterConfig& config, const Game& game, bool is_for_browser) {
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
  nlohmann::ordered_json settings{
      // A string, since many JSON parsers round integers above 2^53.
      {"compatibility_id", std::to_string(profile.compatibility_id)},
      {"frame_format", {{"width", format.width}, {"height", format.height}, {"has_alpha", format.has_alpha}}},
      {"codec", codec_name},
      {"sites", sites}};
  if (is_for_browser) {
    for (const TokenKey& key : load_token_keys(config.keys_directory)) {
      settings["certificate_fingerprints"][std::to_string(key.id)] = DtlsCertificate(key).compute_fingerprint();
    }
  }
  fmt::print("{}\n", settings.dump(2));
}

}  // namespace

void add_client_settings_command(CLI::App& app, CommandContext& context) {
  CLI::App& command =
      *app.add_subcommand("client-settings", "Print the game's profile and the sites that a client needs, as JSON");
  const CLI::Option* browser =
      command.add_flag("--browser")->description("Add the edges' certificate fingerprints; needs token_keys.toml");
  set_config_callback(command, [&context, browser](const ClusterConfig& config) {
    print_client_settings(config, context.game, browser->as<bool>());
  });
}

}  // namespace twinrender
