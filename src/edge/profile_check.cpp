#include "edge/profile_check.h"

#include <fmt/core.h>

#include <stdexcept>

namespace twinrender {

void check_profile_ranges(const GameProfile& profile) {
  if (profile.content_version_min == 0 || profile.content_version_min > profile.content_version_max) {
    throw std::invalid_argument(fmt::format("content_version_min={} must be from 1 to content_version_max={}",
                                            profile.content_version_min, profile.content_version_max));
  }
  if (profile.compatibility_id_min > profile.compatibility_id) {
    throw std::invalid_argument(fmt::format("compatibility_id_min={} must be at most compatibility_id={}",
                                            profile.compatibility_id_min, profile.compatibility_id));
  }
}

}  // namespace twinrender
