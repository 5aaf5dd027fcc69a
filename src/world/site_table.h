#pragma once

#include <algorithm>

#include "protocol/feed_messages.h"

namespace twinrender {

inline constexpr std::size_t site_count_max = 10'000;

/// Applies change to sites, which are in ascending id order. Returns false if it has no effect.
inline bool apply_site_change(SiteList& sites, const SiteChange& change) {
  const auto* registration = std::get_if<RegisterSiteCommand>(&change);
  const std::string& id = registration != nullptr ? registration->site.id : std::get<RemoveSiteCommand>(change).site_id;
  const auto site = std::ranges::lower_bound(sites, id, {}, &SiteDescriptor::id);
  if (site == sites.end() || site->id != id) {
    if (registration == nullptr || sites.size() >= site_count_max) {
      return false;
    }
    sites.insert(site, registration->site);
  } else if (registration == nullptr) {
    sites.erase(site);
  } else if (*site == registration->site) {
    return false;
  } else {
    *site = registration->site;
  }
  return true;
}

}  // namespace twinrender
