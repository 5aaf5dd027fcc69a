#pragma once

#include <string_view>

#include "protocol/seeded_random.h"

namespace twinrender {

/// Returns a generator that depends only on seed and text, on every platform.
[[nodiscard]] inline SeededRandom create_text_random(std::uint64_t seed, std::string_view text) {
  SeededRandom random(seed);
  for (const char character : text) {
    random = SeededRandom(random(), static_cast<unsigned char>(character));
  }
  return random;
}

}  // namespace twinrender
