#pragma once

#include <memory>

#include "runner/child_process.h"

namespace twinrender {

struct ProcessFailure {
  std::string message;  ///< Ends with the last lines of the log.
  bool is_input_error = false;
};

/// One subcommand of this program, across its restarts. Thread-safe.
class SupervisedProcess {
 public:
  /// Starts nothing. The log is log_directory/NAME.log.
  SupervisedProcess(std::string name, std::vector<std::string> command, const std::filesystem::path& log_directory);

  /// Does nothing if the process was started and not killed since. extra_arguments apply to this start only.
  void start_process(const std::vector<std::string>& extra_arguments = {});
  void kill_process();
  /// Returns once the process has stopped.
  void pause_process();
  void resume_process();
  /// Sends SIGTERM, and calls allow_exit().
  void terminate_process();
  /// Makes an exit with status 0 no failure, until the next start.
  void allow_exit();

  [[nodiscard]] bool is_running();
  /// Returns each exit that nobody asked for, once.
  [[nodiscard]] std::optional<ProcessFailure> take_failure();
  /// Sums the CPU time of all starts, and takes the highest peak_rss_bytes.
  [[nodiscard]] ProcessUsage measure_usage();
  /// Returns the log's path and last lines, for an error message.
  [[nodiscard]] std::string format_log_tail() const;
  [[nodiscard]] const std::filesystem::path& get_log_path() const { return log_path_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }

 private:
  void detect_failure();
  [[nodiscard]] ProcessUsage sum_usage();

  const std::string name_;
  const std::vector<std::string> command_;
  const std::filesystem::path log_path_;
  std::mutex mutex_;
  std::unique_ptr<ChildProcess> process_;
  bool is_exit_allowed_ = false;
  bool is_exit_inspected_ = false;
  std::optional<ProcessFailure> failure_;
  ProcessUsage earlier_usage_;
};

}  // namespace twinrender
