#pragma once

#include <filesystem>
#include <string>

namespace twinrender {

/// Returns the value of the first "key: value" line of a file in /proc, or "" if there is none.
[[nodiscard]] std::string read_proc_value(const std::filesystem::path& path, std::string_view key);
/// Converts a value such as "12 kB". Returns 0 if there is none.
[[nodiscard]] std::uint64_t read_proc_size_bytes(const std::filesystem::path& path, std::string_view key);

}  // namespace twinrender
