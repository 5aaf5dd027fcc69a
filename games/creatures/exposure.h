#pragma once

#include <string_view>

#include "creatures/raster.h"

namespace twinrender::creatures {

/// Auto-exposure and the site's gamma. It meters a probe of the backdrop, so it needs no rasterized frame.
class Exposure {
 public:
  explicit Exposure(std::string_view site_id);

  /// Moves the gain towards the metered value, with a time constant of 30 ticks.
  void advance(const Camera& camera);
  [[nodiscard]] ToneCurve get_tone_curve() const;

 private:
  static constexpr int gain_unit = tone_unit << 8;

  int gamma_error_;  ///< In units of 0.01%, from -50 to 50.
  int gain_ = gain_unit;
};

}  // namespace twinrender::creatures
