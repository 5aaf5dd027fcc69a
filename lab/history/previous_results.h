// Moves the results of an earlier run aside, so that a repeated command replaces nothing.
#pragma once

#include <filesystem>
#include <span>

namespace twinrender {

/// Creates parent/PREFIX-N with the lowest unused N from 1, and returns its path.
[[nodiscard]] std::filesystem::path create_numbered_directory(const std::filesystem::path& parent,
                                                              std::string_view prefix);

/// Moves paths, which lie below source_root, to the same relative paths below destination_root.
void move_paths(std::span<const std::filesystem::path> paths, const std::filesystem::path& source_root,
                const std::filesystem::path& destination_root);

/// Moves paths, which lie below root, into a new root/previous-N, unless there are none.
void keep_previous_results(std::span<const std::filesystem::path> paths, const std::filesystem::path& root);

/// Renames the regular file STEM.EXTENSION, if it exists, to an unused STEM.previous-N.EXTENSION.
void keep_previous_file(const std::filesystem::path& path);

}  // namespace twinrender
