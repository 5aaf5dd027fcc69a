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

/// True if host is numeric and has a zero-padded number above 7, which getaddrinfo() does not read as decimal.
bool has_ambiguous_number(std::string_view host) {
  if (host.find_first_not_of("0123456789.") != std::string_view::npos) {
    return false;
  }
  while (!host.empty()) {
    const std::string_view digits = host.substr(0, host.find('.'));
    std::uint64_t number = 0;
    std::from_chars(digits.data(), digits.data() + digits.size(), number);
    if (digits.starts_with('0') && number > 7) {
      return true;
    }
    host.remove_prefix(std::min(digits.size() + 1, host.size()));
  }
  return false;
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
  if (has_ambiguous_number(host)) {
    throw InputError(fmt::format("address \"{}\" must have no leading zeros, which denote octal numbers", text));
  }
  const std::string_view port_text = text.substr(separator + 1);
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(port_text.data(), port_text.data() + port_text.size(), port);
  if (error != std::errc{} || end != port_text.data() + port_text.size()) {
    throw InputError(fmt::format("the port of address \"{}\" must be an integer from 0 to 65535", text));
  }
  return {std::string(host), port};
}

std::vector<Address> resolve_addresses(std::string_view text) {
  const auto [host, port] = split_address(text);
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &results); error != 0) {
    const std::string message = fmt::format("cannot resolve the host of address \"{}\": {}", text, gai_strerror(error));
    if (error == EAI_AGAIN || error == EAI_FAIL || error == EAI_MEMORY || error == EAI_SYSTEM) {
      throw std::runtime_error(message);
    }
    throw InputError(message);
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(results, freeaddrinfo);
  std::vector<Address> addresses;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    SocketAddress address{};
    std::memcpy(&address, result->ai_addr, result->ai_addrlen);
    addresses.push_back({from_socket_address(address).ip, port});
  }
  std::ranges::stable_partition(addresses, is_ipv4);
  return addresses;
}

Address resolve_address(std::string_view text) {
  return resolve_addresses(text).front();
}

std::optional<Address> find_numeric_address(const HostAndPort& address) {
  Address result{.port = address.port};
  const std::string ipv6_host = address.host.find(':') == std::string::npos ? "::ffff:" + address.host : address.host;
  return inet_pton(AF_INET6, ipv6_host.c_str(), result.ip.data()) == 1 ? std::optional(result) : std::nullopt;
}

Address parse_numeric_address(std::string_view text) {
  const std::optional<Address> address = find_numeric_address(split_address(text));
  if (!address) {
    throw InputError(fmt::format("the host of address \"{}\" must be an IPv4 or IPv6 address", text));
  }
  return *address;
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

bool is_host_local(const Address& address) {
  const SocketAddress native = to_socket_address(address);
  if (is_ipv4(address)) {
    return address.ip[ipv4_offset] == IN_LOOPBACKNET || native.ipv4.sin_addr.s_addr == INADDR_ANY;
  }
  return IN6_IS_ADDR_LOOPBACK(&native.ipv6.sin6_addr) || IN6_IS_ADDR_UNSPECIFIED(&native.ipv6.sin6_addr);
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
