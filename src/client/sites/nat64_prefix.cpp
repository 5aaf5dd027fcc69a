#include "client/sites/nat64_prefix.h"

#include <algorithm>

namespace twinrender {
namespace {

constexpr std::array<std::size_t, 6> prefix_sizes{12, 8, 7, 6, 5, 4};
constexpr std::size_t ipv4_offset = 12;
/// This byte of an address holds no part of the IPv4 address.
constexpr std::size_t reserved_index = 8;
constexpr Address ipv4_mapped_prefix{.ip = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF}};

}  // namespace

std::optional<Nat64Prefix> Nat64Prefix::find_prefix(const Address& original, const Address& translated) {
  for (const std::size_t size : prefix_sizes) {
    const Nat64Prefix prefix(translated, size);
    if (translated != original && prefix.translate_address(original) == translated) {
      return prefix;
    }
  }
  return std::nullopt;
}

std::optional<Address> Nat64Prefix::translate_address(const Address& address) const {
  const bool is_ipv4 = Nat64Prefix(ipv4_mapped_prefix, ipv4_offset).embed_address(address) == address;
  return is_ipv4 ? std::optional(embed_address(address)) : std::nullopt;
}

Address Nat64Prefix::embed_address(const Address& address) const {
  Address result{.port = address.port};
  std::copy_n(address_.ip.begin(), size_, result.ip.begin());
  for (std::size_t input_index = ipv4_offset, index = size_; input_index < address.ip.size(); ++input_index, ++index) {
    index += index == reserved_index ? 1 : 0;
    result.ip[index] = address.ip[input_index];
  }
  return result;
}

}  // namespace twinrender
