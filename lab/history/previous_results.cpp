#include "history/previous_results.h"

#include <fmt/core.h>

namespace twinrender {

namespace fs = std::filesystem;

fs::path create_numbered_directory(const fs::path& parent, std::string_view prefix) {
  for (std::size_t number = 1;; ++number) {
    fs::path path = parent / fmt::format("{}-{}", prefix, number);
    if (!fs::exists(fs::symlink_status(path)) && fs::create_directory(path)) {
      return path;
    }
  }
}

void move_paths(std::span<const fs::path> paths, const fs::path& source_root, const fs::path& destination_root) {
  for (const fs::path& path : paths) {
    const fs::path destination_path = destination_root / path.lexically_relative(source_root);
    fs::create_directories(destination_path.parent_path());
    fs::rename(path, destination_path);
  }
}

void keep_previous_results(std::span<const fs::path> paths, const fs::path& root) {
  if (!paths.empty()) {
    const fs::path directory = create_numbered_directory(root, "previous");
    move_paths(paths, root, directory);
    fmt::print(stderr, "Moved the previous result to {}\n", directory.string());
  }
}

void keep_previous_file(const fs::path& path) {
  for (std::size_t number = 1; fs::is_regular_file(path); ++number) {
    const fs::path new_path =
        fs::path(path).replace_extension(fmt::format("previous-{}{}", number, path.extension().string()));
    if (!fs::exists(fs::symlink_status(new_path))) {
      fs::rename(path, new_path);
      fmt::print(stderr, "Moved the previous {} to {}\n", path.string(), new_path.string());
    }
  }
}

}  // namespace twinrender
