#include "runner/system_information.h"

#include <absl/strings/ascii.h>

#include <fstream>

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

}  // namespace twinrender
