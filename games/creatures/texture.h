#pragma once

#include <array>
#include <cstdint>

namespace twinrender::creatures {

inline constexpr int texture_size = 256;
inline constexpr int texel_magnitude_max = 24;
using Texture = std::array<std::array<std::int8_t, texture_size>, texture_size>;

/// Returns value noise with features of 1 to 16 texels, to add to luma. It tiles in both directions.
[[nodiscard]] const Texture& get_texture();

}  // namespace twinrender::creatures
