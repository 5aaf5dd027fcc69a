#include "runner/child_process.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <future>

#include "runner/system_information.h"

namespace twinrender {
namespace {

constexpr int exec_failure_status = 127;
constexpr std::streamoff log_tail_size_max = 16'384;

[[noreturn]] void execute_in_child(char* const* arguments, const char* log_path,
                                   const std::function<bool()>& prepare_child) {
  const int log_descriptor = open(log_path, O_WRONLY | O_CREAT | O_APPEND, 0644);
  if (log_descriptor >= 0 && dup2(log_descriptor, STDOUT_FILENO) >= 0 && dup2(log_descriptor, STDERR_FILENO) >= 0 &&
      prepare_child()) {
    closefrom(STDERR_FILENO + 1);
    execv(arguments[0], arguments);
  }
  _exit(exec_failure_status);
}

/// posix_spawn cannot run prepare_child. fork would copy the page tables of a large scenario for each of hundreds of
/// nodes.
[[gnu::noinline]] pid_t fork_and_execute(char* const* arguments, const char* log_path,
                                         const std::function<bool()>& prepare_child) {
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions,clang-analyzer-security.insecureAPI.vfork): see above
  if (pid == 0) {
    execute_in_child(arguments, log_path, prepare_child);  // NOLINT(clang-analyzer-unix.Vfork): only system calls
  }
  return pid;
}

double timeval_to_seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

void wait_without_reaping(pid_t pid, int events) {
  siginfo_t information{};
  while (waitid(P_PID, pid, &information, events | WNOWAIT) != 0 && errno == EINTR) {
  }
}

}  // namespace

pid_t spawn_process(std::vector<std::string> command, const std::filesystem::path& log_path,
                    const std::function<bool()>& prepare_child) {
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& argument) { return argument.data(); });
  std::array<int, 2> pipe_descriptors{};
  if (pipe2(pipe_descriptors.data(), O_CLOEXEC) != 0) {
    return -1;
  }
  const pid_t pid = fork_and_execute(arguments.data(), log_path.c_str(), prepare_child);
  // ThreadSanitizer's vfork does not suspend the parent. The pipe hangs up once prepare_child has taken effect.
  close(pipe_descriptors[1]);
  pollfd reader{.fd = pipe_descriptors[0]};
  while (pid > 0 && poll(&reader, 1, -1) < 0 && errno == EINTR) {
  }
  close(reader.fd);
  return pid;
}

ChildProcess::ChildProcess(std::vector<std::string> command, const std::filesystem::path& log_path) {
  std::promise<int> spawn_promise;
  std::future<int> spawn_error = spawn_promise.get_future();
  parent_thread_ = std::thread([&, promise = std::move(spawn_promise)]() mutable {
    pid_ = spawn_process(command, log_path, [parent_pid = getpid()] {
      // The parent may have died before prctl took effect.
      return prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid && setpgid(0, 0) == 0;
    });
    promise.set_value(pid_ < 0 ? errno : 0);
    if (pid_ > 0) {
      reap_process();
    }
  });
  if (const int error_number = spawn_error.get(); error_number != 0) {
    parent_thread_.join();
    throw std::system_error(error_number, std::generic_category(), "cannot start " + command.front());
  }
}

ChildProcess::~ChildProcess() {
  kill_and_wait();
}

void ChildProcess::reap_process() {
  wait_without_reaping(pid_, WEXITED);
  // Reaping frees pid_ for reuse, so it must exclude send_signal().
  const std::scoped_lock lock(mutex_);
  rusage usage{};
  wait4(pid_, &wait_status_.emplace(), 0, &usage);
  usage_.cpu_seconds = timeval_to_seconds(usage.ru_utime) + timeval_to_seconds(usage.ru_stime);
}

void ChildProcess::send_signal(int signal_number) {
  const std::scoped_lock lock(mutex_);
  if (!wait_status_) {
    kill(pid_, signal_number);
  }
}

void ChildProcess::stop_and_wait() {
  const std::scoped_lock lock(mutex_);
  if (!wait_status_) {
    kill(pid_, SIGSTOP);
    wait_without_reaping(pid_, WSTOPPED | WEXITED);
  }
}

void ChildProcess::kill_and_wait() {
  send_signal(SIGKILL);
  if (parent_thread_.joinable()) {
    parent_thread_.join();
  }
}

std::optional<int> ChildProcess::get_wait_status() {
  const std::scoped_lock lock(mutex_);
  return wait_status_;
}

ProcessUsage ChildProcess::measure_usage() {
  const std::scoped_lock lock(mutex_);
  clockid_t clock = 0;
  timespec time{};
  if (!wait_status_ && clock_getcpuclockid(pid_, &clock) == 0 && clock_gettime(clock, &time) == 0) {
    usage_.cpu_seconds = static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
    // ru_maxrss would include this process's own memory, which the child shared until its exec.
    usage_.peak_rss_bytes =
        std::max(usage_.peak_rss_bytes, read_proc_size_bytes(fmt::format("/proc/{}/status", pid_), "VmHWM"));
  }
  return usage_;
}

std::string read_last_lines(const std::filesystem::path& path, std::size_t line_count) {
  std::ifstream file(path, std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - log_tail_size_max));
  const std::string text(std::istreambuf_iterator<char>(file), {});
  const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
  return absl::StrJoin(lines.end() - std::min(lines.size(), line_count), lines.end(), "\n");
}

}  // namespace twinrender
