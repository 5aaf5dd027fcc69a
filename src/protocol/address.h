#pragma once

#include <array>
#include <compare>
#include <cstdint>

namespace twinrender {

/// An IPv6 or IPv4-mapped address and a port in host byte order.
struct Address {
  std::array<std::uint8_t, 16> ip{};
  std::uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.ip, self.port); }
  static constexpr std::size_t fixed_field_count = 2;
};

}  // namespace twinrender
