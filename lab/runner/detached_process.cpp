#include "runner/detached_process.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "runner/child_process.h"

namespace twinrender {
namespace {

constexpr int signal_interval_ms = 50;
constexpr int termination_signal_count_max = 60;
constexpr int signal_count_max = 1200;

[[noreturn]] void throw_system_error(const std::string& message) {
  throw std::system_error(errno, std::generic_category(), message);
}

}  // namespace

void start_detached_process(const std::vector<std::string>& command, const std::filesystem::path& log_path,
                            const std::filesystem::path& lock_path) {
  const auto prepare_child = [&lock_path] {
    // The empty lock file is also the standard input, so that the process does not keep its caller's open.
    close(STDIN_FILENO);
    return open(lock_path.c_str(), O_RDWR | O_CREAT, 0600) == STDIN_FILENO && lockf(STDIN_FILENO, F_TLOCK, 0) == 0 &&
           setsid() >= 0;
  };
  if (spawn_process(command, log_path, prepare_child) < 0) {
    throw_system_error("cannot start " + command.front());
  }
}

std::optional<pid_t> find_lock_holder(const std::filesystem::path& lock_path) {
  const int descriptor = open(lock_path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600);
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (descriptor < 0 || fcntl(descriptor, F_GETLK, &lock) != 0) {
    throw_system_error("cannot test the lock " + lock_path.string());
  }
  return lock.l_type == F_UNLCK ? std::nullopt : std::optional(lock.l_pid);
}

bool stop_detached_process(const std::filesystem::path& lock_path) {
  const std::optional<pid_t> pid = find_lock_holder(lock_path);
  if (!pid) {
    return false;
  }
  pollfd process{.fd = static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)), .events = POLLIN};
  const absl::Cleanup close_descriptor = [&process] { close(process.fd); };
  // The descriptor refers to the holder only if that did not exit before it was opened.
  if (find_lock_holder(lock_path) != pid) {
    return false;
  }
  for (int signal_count = 0; process.fd >= 0 && signal_count < signal_count_max; ++signal_count) {
    const int signal_number = signal_count < termination_signal_count_max ? SIGTERM : SIGKILL;
    syscall(SYS_pidfd_send_signal, process.fd, signal_number, nullptr, 0);
    if (poll(&process, 1, signal_interval_ms) > 0) {
      return true;
    }
  }
  throw_system_error("cannot stop process " + std::to_string(*pid) + ", which holds " + lock_path.string());
}

}  // namespace twinrender
