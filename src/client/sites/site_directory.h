#pragma once

#include <memory>

#include "protocol/stream_messages.h"

namespace twinrender {

/// Returns sites with those that update covers replaced by its own, or null if that changes nothing.
[[nodiscard]] std::shared_ptr<const SiteList> merge_site_update(const SiteList& sites, const SiteUpdate& update);

/// Returns sites and those of configured_sites whose id they lack, or null if there are none.
[[nodiscard]] std::shared_ptr<const SiteList> add_unlisted_sites(const SiteList& sites,
                                                                 const SiteList& configured_sites);

/// Returns the server that has answered as site_id at the address of listed_site.
[[nodiscard]] SiteDescriptor identify_site(const SiteList& sites, const SiteDescriptor& listed_site,
                                           const std::string& site_id);

}  // namespace twinrender
