#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

namespace twinrender {

enum class HostRole : std::uint8_t {
  logic,     ///< Logic nodes only.
  district,  ///< Neighboring sites and their players. Also logic nodes, if no host has the role logic.
  edge,      ///< Sites and no players, so that the host can fail without losing their history. Few beside districts.
  player,    ///< Players only, so that all their frames cross the network.
};

struct Host {
  std::string name;
  std::string address;  ///< A name or an IP address, without brackets or port.
  HostRole role = HostRole::district;
  double weight = 1;
};

/// Reads the columns name, address, role and the optional weight. Throws InputError with the file, line and cause.
[[nodiscard]] std::vector<Host> load_hosts(const std::filesystem::path& path);
/// Throws InputError, which names path, if no host has that name.
[[nodiscard]] std::size_t get_host_index(const std::vector<Host>& hosts, const std::string& name,
                                         const std::filesystem::path& path);
[[nodiscard]] std::vector<std::size_t> select_hosts(std::span<const Host> hosts, HostRole role);
/// Returns the hosts that share the servers by weight: the district hosts, or without any, the edge hosts.
[[nodiscard]] std::vector<std::size_t> select_server_hosts(std::span<const Host> hosts);
/// Returns the hosts of the roles district and player.
[[nodiscard]] std::vector<std::size_t> select_player_hosts(std::span<const Host> hosts);
/// Returns up to three other hosts without edges, as references for the IngressStallMeter of a host with players. It
/// returns none if there are fewer than two. Player hosts come first, since no fault of a scenario affects them.
[[nodiscard]] std::vector<std::size_t> select_reference_hosts(std::span<const Host> hosts, std::size_t host_index);

/// Returns address:port, with brackets around an IPv6 address.
[[nodiscard]] std::string format_host_address(const Host& host, std::size_t port);

/// Returns a district host with a random 127.x.y.z address, so that runs on one machine can use the same ports.
[[nodiscard]] Host create_loopback_host();

}  // namespace twinrender
