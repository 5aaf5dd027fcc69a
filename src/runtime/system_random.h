#pragma once

#include "protocol/environment.h"

namespace twinrender {

/// Cryptographically secure and thread-safe.
class SystemRandom final : public RandomSource {
 public:
  void fill(MutableByteView output) override;
};

}  // namespace twinrender
