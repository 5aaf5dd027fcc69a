#pragma once

#include <fmt/core.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "protocol/errors.h"

namespace twinrender {

/// Opens a regular file of at most size_max bytes, or throws InputError.
inline std::ifstream open_input_file(const std::filesystem::path& path, std::uintmax_t size_max) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error) {
    throw InputError(fmt::format("{}: cannot read the file: {}", path.string(), error.message()));
  }
  if (size > size_max) {
    throw InputError(fmt::format("{}: the file has {} bytes; the limit is {}", path.string(), size, size_max));
  }
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    throw InputError(
        fmt::format("{}: cannot read the file: {}", path.string(), std::generic_category().message(errno)));
  }
  return file;
}

/// Returns the contents of a file that open_input_file() accepts.
inline std::string read_input_file(const std::filesystem::path& path, std::uintmax_t size_max) {
  return (std::ostringstream() << open_input_file(path, size_max).rdbuf()).str();
}

}  // namespace twinrender
