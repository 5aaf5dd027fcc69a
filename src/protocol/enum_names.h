#pragma once

#include <array>
#include <string_view>

namespace twinrender {

/// Returns "unknown" for a value outside names, which a peer may send.
template <typename Enum, std::size_t count>
constexpr std::string_view get_enum_name(const std::array<std::string_view, count>& names, Enum value) {
  const auto index = static_cast<std::size_t>(value);
  return index < count ? names[index] : "unknown";
}

}  // namespace twinrender
