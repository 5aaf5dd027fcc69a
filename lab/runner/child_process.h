#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

namespace twinrender {

struct ProcessUsage {
  double cpu_seconds = 0;  ///< User and system.
  std::uint64_t peak_rss_bytes = 0;
};

/// Starts command, which begins with the program's path, with standard output and error appended to log_path. Returns
/// after the exec, or -1 with errno set. prepare_child runs in the child before the exec and may only make system
/// calls; if it returns false, the child exits with status 127.
[[nodiscard]] pid_t spawn_process(std::vector<std::string> command, const std::filesystem::path& log_path,
                                  const std::function<bool()>& prepare_child);

/// A process that cannot outlive this object or this process, even if it is stopped. Thread-safe.
/// It has a process group of its own, so the terminal's signals do not reach it.
class ChildProcess {
 public:
  /// command starts with the program's path. Standard output and error are appended to log_path.
  ChildProcess(std::vector<std::string> command, const std::filesystem::path& log_path);
  ~ChildProcess();

  /// Does nothing once the process has exited.
  void send_signal(int signal_number);
  /// Sends SIGSTOP, and returns once every thread has stopped or the process has exited.
  void stop_and_wait();
  /// Sends SIGKILL, and returns once the process has released its files and sockets. Not for concurrent calls.
  void kill_and_wait();

  /// Returns the status of waitpid(), or nothing while the process runs.
  [[nodiscard]] std::optional<int> get_wait_status();
  /// After an exit by itself, peak_rss_bytes is as of the previous call.
  [[nodiscard]] ProcessUsage measure_usage();

 private:
  void reap_process();

  std::mutex mutex_;
  pid_t pid_ = 0;
  std::optional<int> wait_status_;
  ProcessUsage usage_;
  /// Creates the process and waits for it. PR_SET_PDEATHSIG fires when the creating thread ends, not its process.
  std::thread parent_thread_;
};

/// Returns up to the last line_count lines of a file, without the final newline.
[[nodiscard]] std::string read_last_lines(const std::filesystem::path& path, std::size_t line_count);

}  // namespace twinrender
