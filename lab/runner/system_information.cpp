#include "runner/system_information.h"

#include <absl/strings/ascii.h>
#include <sched.h>

#include <fstream>

#include "protocol/errors.h"

namespace twinrender {

std::string read_proc_value(const std::filesystem::path& path, std::string_view key) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(key)) {
      return std::string(absl::StripAsciiWhitespace(line.substr(line.find(':') + 1)));
    }
  }
  return "";
}

std::uint64_t read_proc_size_bytes(const std::filesystem::path& path, std::string_view key) {
  return std::strtoull(read_proc_value(path, key).c_str(), nullptr, 10) * 1024;
}

std::size_t count_available_cores() {
  cpu_set_t cores;
  check_invariant(sched_getaffinity(0, sizeof cores, &cores) == 0, "sched_getaffinity failed with errno={}", errno);
  return CPU_COUNT(&cores);
}

}  // namespace twinrender
