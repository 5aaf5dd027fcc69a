#include "client/sites/site_directory.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace twinrender {

std::shared_ptr<const SiteList> merge_site_update(const SiteList& sites, const SiteUpdate& update) {
  const Projection projection(update.center);
  const auto is_covered = [&](const SiteDescriptor& site) {
    return (update.is_first_page || site.id >= update.sites.front().id) &&
           (update.is_last_page || site.id <= update.sites.back().id) &&
           get_distance_m(projection.project(site.position), {}) < update.radius_m;
  };
  const auto is_removed = [&](const SiteDescriptor& site) {
    return is_covered(site) && std::ranges::find(update.sites, site) == update.sites.end();
  };
  const auto is_added = [&](const SiteDescriptor& site) { return std::ranges::find(sites, site) == sites.end(); };
  if (update.sites.empty() ||
      (std::ranges::none_of(sites, is_removed) && std::ranges::none_of(update.sites, is_added))) {
    return nullptr;
  }
  auto merged = std::make_shared<SiteList>(update.sites);
  std::ranges::copy_if(sites, std::back_inserter(*merged), [&](const SiteDescriptor& site) {
    return !is_covered(site) && std::ranges::find(update.sites, site.id, &SiteDescriptor::id) == update.sites.end();
  });
  return merged;
}

std::shared_ptr<const SiteList> add_unlisted_sites(const SiteList& sites, const SiteList& configured_sites) {
  absl::flat_hash_set<std::string> listed_ids;
  for (const SiteDescriptor& site : sites) {
    listed_ids.insert(site.id);
  }
  auto all_sites = std::make_shared<SiteList>(sites);
  std::ranges::copy_if(configured_sites, std::back_inserter(*all_sites),
                       [&](const SiteDescriptor& site) { return !listed_ids.contains(site.id); });
  return all_sites->size() > sites.size() ? all_sites : nullptr;
}

SiteDescriptor identify_site(const SiteList& sites, const SiteDescriptor& listed_site, const std::string& site_id) {
  if (site_id.empty() || site_id == listed_site.id) {
    return listed_site;
  }
  const auto site = std::ranges::find(sites, site_id, &SiteDescriptor::id);
  return {site_id, site != sites.end() ? site->position : listed_site.position, listed_site.address};
}

}  // namespace twinrender
