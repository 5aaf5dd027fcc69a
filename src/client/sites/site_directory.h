#pragma once

#include <memory>

#include "protocol/stream_messages.h"

namespace twinrender {

/// Returns sites with those that update covers replaced by its own, or null if that changes nothing.
[[nodiscard]] std::shared_ptr<const SiteList> merge_site_update(const SiteList& sites, const SiteUpdate& update);

}  // namespace twinrender
