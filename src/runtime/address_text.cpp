#include "runtime/address_text.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <memory>

#include "protocol/errors.h"

namespace twinrender {
namespace {

constexpr Address ipv4_wildcard{.ip = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF}};
constexpr std::size_t ipv4_offset = 12;

Address resolve_host(const std::string& host, std::string_view text) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &results); error != 0) {
    throw InputError(fmt::format("cannot resolve the host of address \"{}\": {}", text, gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(results, freeaddrinfo);
  const addrinfo* chosen = results;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    if (result->ai_family == AF_INET && chosen->ai_family != AF_INET) {
      chosen = result;
    }
  }
  SocketAddress address{};
  std::memcpy(&address, chosen->ai_addr, chosen->ai_addrlen);
  return from_socket_address(address);
}

}  // namespace

HostAndPort split_address(std::string_view text) {
  const std::size_t separator = text.rfind(':');
  std::string_view host = text.substr(0, separator);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) {
    host = host.substr(1, host.size() - 2);
  }
  if (separator == std::string_view::npos || host.empty() ||
      (!is_bracketed && host.find(':') != std::string_view::npos)) {
    throw InputError(fmt::format("address \"{}\" must have the form host:port or [ipv6]:port", text));
  }
  const std::string_view port_text = text.substr(separator + 1);
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(port_text.begin(), port_text.end(), port);
  if (error != std::errc{} || end != port_text.end()) {
    throw InputError(fmt::format("the port of address \"{}\" must be an integer from 0 to 65535", text));
  }
  return {std::string(host), port};
}

Address resolve_address(std::string_view text) {
  const auto [host, port] = split_address(text);
  return {resolve_host(host, text).ip, port};
}

Address parse_numeric_address(std::string_view text) {
  const auto [host, port] = split_address(text);
  Address address{.port = port};
  const std::string ipv6_host = host.find(':') == std::string::npos ? "::ffff:" + host : host;
  if (inet_pton(AF_INET6, ipv6_host.c_str(), address.ip.data()) != 1) {
    throw InputError(fmt::format("the host of address \"{}\" must be an IPv4 or IPv6 address", text));
  }
  return address;
}

std::string format_address(const Address& address) {
  const std::string host = format_host(address);
  return fmt::format("{}:{}", is_ipv4(address) ? host : '[' + host + ']', address.port);
}

std::string format_host(const Address& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return is_ipv4(address) ? inet_ntop(AF_INET, &address.ip[ipv4_offset], text.data(), text.size())
                          : inet_ntop(AF_INET6, address.ip.data(), text.data(), text.size());
}

bool is_ipv4(const Address& address) {
  return std::equal(address.ip.begin(), address.ip.begin() + ipv4_offset, ipv4_wildcard.ip.begin());
}

Address get_wildcard_address(const Address& peer) {
  return is_ipv4(peer) ? ipv4_wildcard : Address{};
}

SocketAddress to_socket_address(const Address& address) {
  SocketAddress result{};
  if (is_ipv4(address)) {
    result.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&result.ipv4.sin_addr, &address.ip[ipv4_offset], sizeof(in_addr));
  } else {
    result.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&result.ipv6.sin6_addr, address.ip.data(), sizeof(in6_addr));
  }
  return result;
}

Address from_socket_address(const SocketAddress& address) {
  Address result = ipv4_wildcard;
  if (address.generic.sa_family == AF_INET) {
    std::memcpy(&result.ip[ipv4_offset], &address.ipv4.sin_addr, sizeof(in_addr));
    result.port = ntohs(address.ipv4.sin_port);
  } else {
    std::memcpy(result.ip.data(), &address.ipv6.sin6_addr, sizeof(in6_addr));
    result.port = ntohs(address.ipv6.sin6_port);
  }
  return result;
}

}  // namespace twinrender
