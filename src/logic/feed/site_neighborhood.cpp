#include "logic/feed/site_neighborhood.h"

#include "protocol/site_listing.h"
#include "world/site_table.h"

namespace twinrender {

bool SiteNeighborhood::has_server(const std::string& id) const {
  return std::ranges::binary_search(servers_, id, {}, &SiteDescriptor::id);
}

std::vector<SiteChange> SiteNeighborhood::apply_changes(std::span<const SiteChange> changes,
                                                        const SiteList& directory) {
  if (changes.empty()) {
    return {};
  }
  // An addition only displaces servers, so the new part is among the present servers and the added ones.
  std::optional<SiteList> candidates;
  for (const SiteChange& change : changes) {
    const auto* registration = std::get_if<RegisterSiteCommand>(&change);
    if (has_server(registration != nullptr ? registration->site.id : std::get<RemoveSiteCommand>(change).site_id)) {
      return update_servers(directory);
    }
    if (candidates || registration != nullptr) {
      apply_site_change(candidates ? *candidates : candidates.emplace(servers_), change);
    }
  }
  return candidates ? update_servers(*candidates) : std::vector<SiteChange>{};
}

std::vector<SiteChange> SiteNeighborhood::update_servers(const SiteList& directory) {
  const SiteList previous_servers =
      std::exchange(servers_, center_ ? select_edge_servers(directory, *center_) : directory);

  std::vector<SiteChange> changes;
  for (const SiteDescriptor& server : previous_servers) {
    if (!has_server(server.id)) {
      changes.emplace_back(RemoveSiteCommand{server.id});
    }
  }
  for (const SiteDescriptor& server : servers_) {
    const auto previous = std::ranges::lower_bound(previous_servers, server.id, {}, &SiteDescriptor::id);
    if (previous == previous_servers.end() || *previous != server) {
      changes.emplace_back(RegisterSiteCommand{server});
    }
  }
  return changes;
}

}  // namespace twinrender
