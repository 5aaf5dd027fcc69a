// Converts an Address to and from text and the kernel's socket addresses.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/address.h"

namespace twinrender {

struct HostAndPort {
  std::string host;  ///< Without brackets.
  std::uint16_t port = 0;
};

/// Parses "host:port" or "[ipv6]:port". Throws InputError with text and the cause.
[[nodiscard]] HostAndPort split_address(std::string_view text);
/// Returns every address of "host:port" or "[ipv6]:port", those of IPv4 first. It may block on DNS. Throws InputError
/// if text is malformed or the name does not exist, and std::runtime_error if a later attempt may succeed.
[[nodiscard]] std::vector<Address> resolve_addresses(std::string_view text);
/// Returns the first of resolve_addresses().
[[nodiscard]] Address resolve_address(std::string_view text);
/// Like resolve_address(), but a host name is an error, so it never waits for DNS.
[[nodiscard]] Address parse_numeric_address(std::string_view text);
/// Returns nothing if the host is a name.
[[nodiscard]] std::optional<Address> find_numeric_address(const HostAndPort& address);
/// Returns "192.0.2.1:7000" or "[2001:db8::1]:7000".
[[nodiscard]] std::string format_address(const Address& address);
/// Returns "192.0.2.1" or "2001:db8::1".
[[nodiscard]] std::string format_host(const Address& address);

[[nodiscard]] bool is_ipv4(const Address& address);
/// Returns true for a loopback or a wildcard address, which no other machine can reach.
[[nodiscard]] bool is_host_local(const Address& address);
/// Returns the local address, with port 0, to bind a socket that sends to peer: 0.0.0.0 or the dual-stack [::].
[[nodiscard]] Address get_wildcard_address(const Address& peer);

union SocketAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

/// Returns AF_INET for an IPv4 address, so that a host without IPv6 can use it.
[[nodiscard]] SocketAddress to_socket_address(const Address& address);
[[nodiscard]] Address from_socket_address(const SocketAddress& address);

}  // namespace twinrender
