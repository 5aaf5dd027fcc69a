#pragma once

#include <filesystem>
#include <functional>

namespace twinrender {

/// Calls write_files with an empty staging directory, and moves its files into directory, which it creates if needed.
/// A manifest in directory records their digests.
///
/// Unless is_forced, throws InputError and changes no file if one would be replaced whose content is neither the
/// recorded nor the new one.
void write_generated_files(const std::filesystem::path& directory, bool is_forced,
                           const std::function<void(const std::filesystem::path&)>& write_files);

}  // namespace twinrender
