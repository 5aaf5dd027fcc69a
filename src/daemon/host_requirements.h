// What an edge needs of its machine. docs/deployment.md states the same figures.
#pragma once

#include <filesystem>

#include "edge/edge_settings.h"
#include "edge/work_totals.h"

namespace twinrender {

struct HostResources {
  /// UdpSocket::get_buffer_size().
  std::size_t socket_buffer_size = 0;
  double core_count = 0;
  /// Absent if the interface reports no speed, as virtual ones do.
  std::optional<double> link_mbit_per_s;
};

struct ResourceWarning {
  std::string resource;  ///< "socket_buffers", "cpu" or "bandwidth".
  std::string message;
};

[[nodiscard]] std::vector<ResourceWarning> list_resource_warnings(const EdgeSettings& settings,
                                                                  const HostResources& host,
                                                                  bool is_codec_lossless = true);

/// Returns whether address is a loopback, a wildcard or that of an interface. A bind can succeed for any other too.
[[nodiscard]] bool is_own_host(const Address& address);
/// Returns the cores that this process's affinity and the quotas of its cgroups, v1 or v2, allow.
[[nodiscard]] double measure_core_count(const std::filesystem::path& root = "/");
/// The available memory is the least that the machine and the limits of this process's cgroups leave.
[[nodiscard]] HostMemory measure_memory(const std::filesystem::path& root = "/");
/// Returns the speed of the interface that has bind_address. For a wildcard, it returns the sum over all interfaces.
[[nodiscard]] std::optional<double> find_link_mbit_per_s(const Address& bind_address,
                                                         const std::filesystem::path& root = "/");

}  // namespace twinrender
