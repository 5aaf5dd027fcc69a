#pragma once

#include <filesystem>

namespace twinrender {

/// Shows the load generator's latest progress line on standard error: in place on a terminal, otherwise every 5 s.
class RunProgress {
 public:
  RunProgress(std::filesystem::path load_generator_log_path, double duration_s);
  RunProgress(const RunProgress&) = delete;
  RunProgress& operator=(const RunProgress&) = delete;
  ~RunProgress();

  void show_progress(double time_s, std::size_t injected_fault_count);

 private:
  std::filesystem::path log_path_;
  double duration_s_;
  bool is_terminal_;
  double next_time_s_ = 0;
};

}  // namespace twinrender
