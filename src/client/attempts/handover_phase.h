#pragma once

#include <cstdint>

namespace twinrender {

enum class HandoverPhase : std::uint8_t { idle, requested, warming, matching, switched };

}  // namespace twinrender
