#pragma once

#include <optional>

#include "protocol/address.h"

namespace twinrender {

/// The IPv6 prefix in which a NAT64 gateway embeds IPv4 addresses, by RFC 6052.
class Nat64Prefix {
 public:
  /// Returns the prefix under which translated is the IPv6 form of the IPv4 address original, if there is one.
  [[nodiscard]] static std::optional<Nat64Prefix> find_prefix(const Address& original, const Address& translated);

  /// Returns nothing unless address is IPv4.
  [[nodiscard]] std::optional<Address> translate_address(const Address& address) const;

 private:
  Nat64Prefix(const Address& address, std::size_t size) : address_(address), size_(size) {}

  /// Reads the last 4 bytes of address.ip.
  [[nodiscard]] Address embed_address(const Address& address) const;

  Address address_;
  std::size_t size_;  ///< The leading bytes of address_.ip that form the prefix.
};

}  // namespace twinrender
