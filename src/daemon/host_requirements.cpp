#include "daemon/host_requirements.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <ifaddrs.h>

#include <cstring>
#include <fstream>
#include <set>

#include "daemon/process_resources.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

/// Holds 100 ms of a session's uplink: six datagrams, each of which the kernel accounts as about 400 bytes.
constexpr std::size_t buffer_size_per_session = 2400;
/// The reference profile's limit of 1,600 bytes per frame, and the headers of two datagrams. Larger frames need more.
constexpr double mbit_per_s_per_session = 0.85;
/// Adds headers and parity to a lossy codec's bitrate.
constexpr double lossy_overhead_factor = 1.25;

std::set<std::string> list_interface_names(const Address& bind_address) {
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) {
    return {};
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(interfaces, freeifaddrs);
  const bool is_wildcard = bind_address.ip == get_wildcard_address(bind_address).ip;
  std::set<std::string> names;
  for (const ifaddrs* interface = interfaces; interface != nullptr; interface = interface->ifa_next) {
    const int family = interface->ifa_addr != nullptr ? interface->ifa_addr->sa_family : AF_UNSPEC;
    if (family == AF_INET || family == AF_INET6) {
      SocketAddress address{};
      std::memcpy(&address, interface->ifa_addr, family == AF_INET ? sizeof address.ipv4 : sizeof address.ipv6);
      if (is_wildcard || from_socket_address(address).ip == bind_address.ip) {
        names.insert(interface->ifa_name);
      }
    }
  }
  return names;
}

/// Returns the cores that the cgroup in directory allows, or infinity if it has no quota.
double read_cpu_quota(const fs::path& directory) {
  double quota_us = 0;
  double period_us = 0;
  const bool has_quota = std::ifstream(directory / "cpu.max") >> quota_us >> period_us ||
                         (std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us && quota_us > 0 &&
                          std::ifstream(directory / "cpu.cfs_period_us") >> period_us);
  return has_quota ? quota_us / period_us : std::numeric_limits<double>::infinity();
}

/// Returns the number after name, which starts a line of the file.
std::optional<double> read_named_value(const fs::path& path, std::string_view name) {
  std::ifstream file(path);
  for (std::string word; file >> word; file.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (double value = 0; word == name && file >> value) {
      return value;
    }
  }
  return std::nullopt;
}

/// Returns the bytes that the cgroup in directory has left without its page cache, or infinity if it has no limit.
double read_available_memory(const fs::path& directory) {
  const fs::path statistics_path = directory / "memory.stat";
  if (double limit = 0; std::ifstream(directory / "memory.max") >> limit) {
    return std::max(limit - read_named_value(statistics_path, "anon").value_or(0) -
                        read_named_value(statistics_path, "shmem").value_or(0),
                    0.0);
  }
  if (double limit = 0; std::ifstream(directory / "memory.limit_in_bytes") >> limit) {
    return std::max(limit - read_named_value(statistics_path, "total_rss").value_or(0) -
                        read_named_value(statistics_path, "total_shmem").value_or(0),
                    0.0);
  }
  return std::numeric_limits<double>::infinity();
}

/// Returns the directories of this process's cgroups for controller, v1 or v2, and of their ancestors.
std::vector<fs::path> list_cgroups(const fs::path& root, const std::string& controller) {
  std::vector<fs::path> directories;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    // A line is "ID:CONTROLLERS:PATH". cgroup v2 lists no controllers.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() < 3 || !(fields[1].empty() || absl::StrContains("," + fields[1] + ",", "," + controller + ","))) {
      continue;
    }
    // The first component of the path is "/", which stands for the hierarchy's root.
    fs::path directory = root / "sys/fs/cgroup" / fields[1];
    for (const fs::path& component : fs::path(fields[2])) {
      directories.push_back(directory /= component.relative_path());
    }
  }
  return directories;
}

}  // namespace

std::vector<ResourceWarning> list_resource_warnings(const EdgeSettings& settings, const HostResources& host,
                                                    bool is_codec_lossless) {
  std::vector<ResourceWarning> warnings;
  if (const std::size_t size_min = buffer_size_per_session * settings.max_sessions / settings.worker_count;
      host.socket_buffer_size < size_min) {
    warnings.push_back(
        {"socket_buffers",
         fmt::format("the kernel limits socket buffers to {} bytes, and max_sessions={} with worker_count={} needs {}. "
                     "Raise net.core.rmem_max and net.core.wmem_max, and restart the edge",
                     host.socket_buffer_size, settings.max_sessions, settings.worker_count, size_min)});
  }
  if (host.core_count < static_cast<double>(settings.worker_count)) {
    warnings.push_back(
        {"cpu", fmt::format("the CPU affinity and quota allow {:.2f} cores, and worker_count={} needs one each. "
                            "Add cores, or lower worker_count",
                            host.core_count, settings.worker_count)});
  }
  const double session_mbit_per_s =
      is_codec_lossless ? mbit_per_s_per_session : lossy_overhead_factor * settings.bitrate_kbit_per_s / 1000;
  if (const double mbit_per_s_min = session_mbit_per_s * settings.max_sessions;
      host.link_mbit_per_s && *host.link_mbit_per_s < mbit_per_s_min) {
    warnings.push_back(
        {"bandwidth",
         fmt::format("the network interface carries {:.0f} Mbit/s, and max_sessions={} needs {:.0f} or more. "
                     "Use a faster link, or lower max_sessions",
                     *host.link_mbit_per_s, settings.max_sessions, mbit_per_s_min)});
  }
  return warnings;
}

bool is_own_host(const Address& address) {
  return is_host_local(address) || !list_interface_names(address).empty();
}

double measure_core_count(const fs::path& root) {
  auto core_count = static_cast<double>(count_available_cores());
  for (const fs::path& directory : list_cgroups(root, "cpu")) {
    core_count = std::min(core_count, read_cpu_quota(directory));
  }
  return core_count;
}

HostMemory measure_memory(const fs::path& root) {
  HostMemory memory;
  if (const std::optional<double> available_kib = read_named_value(root / "proc/meminfo", "MemAvailable:")) {
    memory.available_bytes = 1024 * *available_kib;
  }
  for (const fs::path& directory : list_cgroups(root, "memory")) {
    memory.available_bytes = std::min(memory.available_bytes, read_available_memory(directory));
  }
  memory.resident_bytes =
      static_cast<std::uint64_t>(1024 * read_named_value(root / "proc/self/status", "RssAnon:").value_or(0));
  return memory;
}

std::optional<double> find_link_mbit_per_s(const Address& bind_address, const fs::path& root) {
  std::optional<double> total;
  for (const std::string& name : list_interface_names(bind_address)) {
    if (double speed = 0; std::ifstream(root / "sys/class/net" / name / "speed") >> speed && speed > 0) {
      total = total.value_or(0) + speed;
    }
  }
  return total;
}

}  // namespace twinrender
