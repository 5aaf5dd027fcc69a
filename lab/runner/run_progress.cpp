#include "runner/run_progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "runner/child_process.h"

namespace twinrender {
namespace {

constexpr std::string_view erase_line = "\r\x1b[K";

}  // namespace

RunProgress::RunProgress(std::filesystem::path load_generator_log_path, double duration_s)
    : log_path_(std::move(load_generator_log_path)), duration_s_(duration_s), is_terminal_(isatty(STDERR_FILENO)) {}

RunProgress::~RunProgress() {
  std::cerr << (is_terminal_ ? erase_line : "");
}

void RunProgress::show_progress(double time_s, std::size_t injected_fault_count) {
  if (time_s < next_time_s_ || time_s >= duration_s_) {
    return;
  }
  next_time_s_ = std::floor(time_s) + (is_terminal_ ? 1 : 5);
  std::string text = fmt::format("{:3.0f}/{} s: {} faults", std::floor(time_s), duration_s_, injected_fault_count);
  if (const auto line = nlohmann::json::parse(read_last_lines(log_path_, 1), nullptr, false); line.is_object()) {
    text += fmt::format(", {} players, {} handovers, {} missed refreshes, lag {:.1f} ms",
                        line.value("active_players", 0), line.value("completed_handovers", 0),
                        line.value("missed_refreshes", 0), line.value("lag_max_ms", 0.0));
  }
  std::cerr << (is_terminal_ ? std::string(erase_line) + text : text + '\n');
}

}  // namespace twinrender
