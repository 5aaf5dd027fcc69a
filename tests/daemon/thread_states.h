#pragma once

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

namespace twinrender {

inline bool are_other_threads_sleeping() {
  return std::ranges::all_of(std::filesystem::directory_iterator("/proc/self/task"), [](const auto& entry) {
    std::string line;
    std::getline(std::ifstream(entry.path() / "stat"), line);
    return entry.path().filename() == std::to_string(gettid()) || line.find(") S ") != std::string::npos;
  });
}

}  // namespace twinrender
