#include "protocol/ice_credentials.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/datagram.h"
#include "protocol/key_derivation.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

IceCredentials derive_ice_credentials(const SessionCredentials& credentials, ByteView sealed_request,
                                      const std::optional<Address>& edge_address) {
  return {credentials.token, fmt::format("{:02x}", fmt::join(sealed_request, "")),
          fmt::format("{:02x}", fmt::join(derive_key(credentials.session_key, "twinrender ice password"), "")),
          edge_address};
}

}  // namespace

IceCredentials create_ice_credentials(const SessionCredentials& credentials, const std::optional<Address>& edge_address,
                                      RandomSource& random) {
  const Bytes message = edge_address ? encode_message(*edge_address) : Bytes();
  return derive_ice_credentials(
      credentials, seal_handshake(DatagramType::handshake_request, credentials, message, random), edge_address);
}

std::optional<IceCredentials> open_ice_credentials(std::span<const TokenKey> keys, ByteView sealed_request,
                                                   RandomSource& random) {
  const std::optional<OpenedHandshake> opened = open_handshake_request(keys, sealed_request, random);
  if (!opened) {
    return std::nullopt;
  }
  const bool has_address = opened->plaintext.size() == encode_message(Address{}).size();
  return derive_ice_credentials(opened->credentials, sealed_request,
                                has_address ? decode_message<Address>(opened->plaintext) : std::nullopt);
}

std::optional<std::string> describe_blocked_port(std::string_view site_id, std::uint16_t port) {
  // Chromium refuses lower ports, except 80 and 443 of a public address.
  constexpr std::uint16_t unprivileged_port_min = 1024;
  // Those from there on of https://fetch.spec.whatwg.org/#port-blocking.
  constexpr auto blocked_ports =
      std::to_array<std::uint16_t>({1719, 1720, 1723, 2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667,
                                    6668, 6669, 6679, 6697, 10080});
  if (port >= unprivileged_port_min && !std::ranges::binary_search(blocked_ports, port)) {
    return std::nullopt;
  }
  return fmt::format("the address of site_id={} has port={}, which browsers block{}; give the edge another port",
                     site_id, port, port == 80 || port == 443 ? " on a private address" : "");
}

}  // namespace twinrender
