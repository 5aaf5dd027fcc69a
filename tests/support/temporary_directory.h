#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "protocol/errors.h"

namespace twinrender {

/// A new, empty directory that the destructor removes with its contents.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string pattern = std::filesystem::temp_directory_path() / "twinrender-test-XXXXXX";
    check_invariant(mkdtemp(pattern.data()) != nullptr, "mkdtemp failed for pattern={}", pattern);
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored_error;
    std::filesystem::remove_all(path_, ignored_error);
  }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace twinrender
