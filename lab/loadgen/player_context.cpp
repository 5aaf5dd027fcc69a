#include "loadgen/player_context.h"

#include "client/sites/site_directory.h"
#include "protocol/errors.h"
#include "video/stream_codecs.h"

namespace twinrender {

PlayerContext::PlayerContext(const Scenario& played_scenario, const Game& played_game,
                             std::shared_ptr<const SiteList> cluster_sites, HistorySink& history_sink)
    : scenario(played_scenario),
      game(played_game),
      sites(std::move(cluster_sites)),
      history(history_sink),
      projection(scenario.get_projection()),
      codec(create_game_codec(game, scenario.codec_name)),
      pixels(game.get_profile().frame_format.get_frame_size()) {
  if (scenario.stereo_percent > 0) {
    check_stereo_support(scenario, game);
    stereo_codec = create_stereo_game_codec(game, scenario.codec_name);
    pixels.resize(eye_count * pixels.size());
  }
  add_sites(*sites);
}

void check_stereo_support(const Scenario& scenario, const Game& game) {
  if (const GameProfile& profile = game.get_profile(); scenario.stereo_percent > 0 && !profile.has_stereo) {
    throw InputError(fmt::format("stereo_percent is {}; expected 0, since {} lacks GameProfile::has_stereo",
                                 scenario.stereo_percent, profile.name));
  }
}

FrameFormat get_frame_format(const Scenario& scenario, const Game& game, std::size_t player_index) {
  const FrameFormat& format = game.get_profile().frame_format;
  return scenario.is_stereo_player(player_index) ? get_stereo_format(format) : format;
}

void PlayerContext::add_sites(const SiteList& added_sites) {
  for (const SiteDescriptor& site : added_sites) {
    const auto [entry, is_new] =
        sites_by_address_.try_emplace(site.address, LinkSite{projection.project(site.position)});
    if (!is_new) {
      continue;
    }
    if (const auto match = std::ranges::find(scenario.sites, site.id, &ScenarioSite::id);
        match != scenario.sites.end()) {
      entry->second.index = match - scenario.sites.begin();
    }
  }
}

void PlayerContext::update_sites(const SiteUpdate& update) {
  if (std::ranges::all_of(update.sites,
                          [this](const SiteDescriptor& site) { return find_site(site.address) != nullptr; })) {
    return;
  }
  add_sites(update.sites);
  if (std::shared_ptr<const SiteList> merged_sites = merge_site_update(*sites, update)) {
    sites = std::move(merged_sites);
  }
}

const LinkSite* PlayerContext::find_site(const Address& address) const {
  const auto entry = sites_by_address_.find(address);
  return entry == sites_by_address_.end() ? nullptr : &entry->second;
}

}  // namespace twinrender
