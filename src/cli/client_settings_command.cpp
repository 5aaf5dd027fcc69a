#include <nlohmann/json.hpp>

#include "cli/config_option.h"
#include "daemon/client_settings.h"
#include "daemon/cluster_admin.h"
#include "daemon/keys.h"
#include "protocol/errors.h"
#include "protocol/ice_credentials.h"
#include "runtime/system_random.h"

namespace twinrender {
namespace {

void print_client_settings(const ClusterConfig& config, const Game& game, bool is_for_browser,
                           std::optional<GeoPosition> position) {
  nlohmann::ordered_json settings = format_video_settings(get_configured_requirements(config, game));
  auto sites = nlohmann::ordered_json::array();
  SiteList servers;
  const AddressReplies addresses = resolve_edge_addresses(config);
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    const SiteDescriptor& site = config.edges[index].settings.site;
    // A client learns the other sites from the first that it joins.
    if (!addresses[index].status) {
      fmt::print(stderr, "warning: omitted site {:?}: {}\n", site.id, addresses[index].error);
      continue;
    }
    servers.push_back({site.id, site.position, addresses[index].status->front()});
    sites.push_back(format_site(site, servers.back().address));
    if (const auto message = describe_blocked_port(site.id, servers.back().address.port); message && is_for_browser) {
      fmt::print(stderr, "warning: {}\n", *message);
    }
  }
  if (sites.empty() && !addresses.empty()) {
    throw std::runtime_error("the address of no edge resolves");
  }
  settings["sites"] = position ? format_nearby_sites(servers, *position, SystemRandom().draw<std::uint32_t>()) : sites;
  if (is_for_browser) {
    settings["certificate_fingerprints"] = format_certificate_fingerprints(load_token_keys(config.keys_directory));
  }
  fmt::print("{}\n", settings.dump(2));
}

}  // namespace

void add_client_settings_command(CLI::App& app, CommandContext& context) {
  CLI::App& command =
      *app.add_subcommand("client-settings", "Print the game's profile and the sites that a client needs, as JSON");
  const CLI::Option* browser =
      command.add_flag("--browser")->description("Add the edges' certificate fingerprints; needs token_keys.toml");
  const auto position = std::make_shared<GeoPosition>();
  CLI::Option* latitude =
      command.add_option("--latitude", position->latitude, "List only the sites nearest to this position");
  CLI::Option* longitude = command.add_option("--longitude", position->longitude, "Its longitude")->needs(latitude);
  latitude->needs(longitude);
  set_config_callback(command, [&context, browser, latitude, position](const ClusterConfig& config) {
    if (!is_valid_position(*position)) {
      throw InputError(fmt::format("--latitude={} and --longitude={} must be within 90 and 180 degrees of 0",
                                   position->latitude, position->longitude));
    }
    print_client_settings(complete_edges(config), context.game, browser->as<bool>(),
                          latitude->empty() ? std::nullopt : std::optional(*position));
  });
}

}  // namespace twinrender
