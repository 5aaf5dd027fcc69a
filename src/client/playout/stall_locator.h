#pragma once

#include "client/sites/site_selector.h"
#include "protocol/stall_messages.h"

namespace twinrender {

/// Where the player may be from now until a little later, given the error of its positions.
class StallLocator {
 public:
  /// Requires selector.has_position(). It is valid until selector changes.
  StallLocator(const SiteSelector& selector, TimePoint now, Duration horizon);

  [[nodiscard]] CoarsePosition get_position() const;
  /// True if the nearest site may change, which is where a radio changes its cell.
  [[nodiscard]] bool is_near_boundary() const;
  [[nodiscard]] bool is_near_hotspot(const Hotspot& hotspot) const;

 private:
  const Projection& projection_;
  std::span<const NearbySite> sites_;
  PlanePosition start_;
  PlanePosition end_;
  double error_m_;
};

}  // namespace twinrender
