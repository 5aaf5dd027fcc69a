#include "engine_process/process_group.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <cstring>
#include <fstream>
#include <future>
#include <limits>
#include <map>
#include <ranges>

#include "engine_library/engine_protocol.h"

namespace twinrender {
namespace {

constexpr std::size_t output_tail_size = 512;
/// The default capacity of a pipe.
constexpr std::size_t output_read_size = 65'536;

std::array<OwnedDescriptor, 2> create_pipe() {
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
  return {OwnedDescriptor(ends[0]), OwnedDescriptor(ends[1])};
}

rlim_t read_descriptor_limit() noexcept {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

/// The edge raises its own limit later. An engine may use select(), or close every descriptor up to its limit.
const rlim_t initial_descriptor_limit = read_descriptor_limit();

/// Starts a process as posix_spawn() does, which cannot set a resource limit. The process gets its own group and the
/// default signal state, whatever the calling thread blocks or ignores.
class SpawnOptions {
 public:
  /// target is at most engine_memory_descriptor.
  void pass_descriptor(int source, int target) {
    // No target can replace this copy before it is passed.
    copies_.emplace(target, check_system_call(fcntl(source, F_DUPFD_CLOEXEC, error_descriptor + 1), "fcntl"));
  }

  /// Sets parent_thread to the process's parent, which runs until it is asked to stop.
  pid_t spawn_process(std::vector<std::string> command, std::jthread& parent_thread) {
    pass_descriptor(OwnedDescriptor(check_system_call(open("/dev/null", O_RDONLY | O_CLOEXEC), "open")).get_value(),
                    STDIN_FILENO);
    std::vector<char*> arguments(command.size() + 1);
    std::ranges::transform(command, arguments.begin(), [](std::string& argument) { return argument.data(); });
    pid_t process_id = 0;
    // A child holds a copy of its parent thread's descriptor table until it first runs. If the edge were killed
    // meanwhile, its sockets would stay bound, and its restart would fail.
    std::promise<int> error;
    std::future<int> result = error.get_future();
    parent_thread = std::jthread([&, error = std::move(error)](const std::stop_token& stop_token) mutable {
      pthread_setname_np(pthread_self(), "engine parent");
      const bool is_unshared = unshare_descriptors();
      const int error_number = start_child(arguments.data(), process_id);
      if (is_unshared) {
        close_range(STDERR_FILENO + 1, std::numeric_limits<int>::max(), 0);
      }
      error.set_value(error_number);
      std::mutex mutex;
      std::unique_lock lock(mutex);
      std::condition_variable_any().wait(lock, stop_token, [] { return false; });
    });
    if (const int error_number = result.get(); error_number != 0) {
      throw std::system_error(error_number, std::generic_category(), "cannot start the engine " + command[0]);
    }
    return process_id;
  }

 private:
  /// The child writes its error number there.
  static constexpr int error_descriptor = engine_memory_descriptor + 1;

  /// Returns an error number, or 0. The calling thread must block every signal.
  int start_child(char* const* arguments, pid_t& process_id) const {
    std::array<int, 2> error_pipe{};
    if (pipe2(error_pipe.data(), O_CLOEXEC) != 0) {
      return errno;
    }
    const OwnedDescriptor reader(error_pipe[0]);
    process_id = fork_program(arguments, error_pipe[1]);
    int error_number = process_id < 0 ? errno : 0;
    close(error_pipe[1]);
    if (read(reader.get_value(), &error_number, sizeof error_number) > 0) {
      waitpid(process_id, nullptr, 0);
    }
    return error_number;
  }

  [[gnu::noinline]] pid_t fork_program(char* const* arguments, int error_writer) const {
    // fork() would copy the page tables, and stall every thread of the edge meanwhile.
    // NOLINTBEGIN(clang-analyzer-security.insecureAPI.vfork, clang-analyzer-unix.Vfork)
    const pid_t process_id = vfork();  // NOLINT(bugprone-unsafe-functions): only the parent thread waits
    if (process_id == 0) {
      execute_program(arguments, error_writer);
    }
    // NOLINTEND(clang-analyzer-security.insecureAPI.vfork, clang-analyzer-unix.Vfork)
    return process_id;
  }

  /// Runs in the child, which shares the edge's memory, and so only makes system calls. A sanitizer would keep the
  /// marks of its stack frame.
  [[noreturn, gnu::noinline, gnu::no_sanitize_address]] void execute_program(char* const* arguments,
                                                                             int error_writer) const {
    dup2(error_writer, error_descriptor);
    bool is_prepared = fcntl(error_descriptor, F_SETFD, FD_CLOEXEC) == 0 && setpgid(0, 0) == 0;
    for (const auto& [target, copy] : copies_) {
      is_prepared = is_prepared && dup2(copy.get_value(), target) == target;
    }
    if (is_prepared) {
      for (int descriptor = STDERR_FILENO + 1; descriptor < engine_socket_descriptor; ++descriptor) {
        close(descriptor);
      }
      closefrom(error_descriptor + 1);
      rlimit limit{};
      getrlimit(RLIMIT_NOFILE, &limit);
      limit.rlim_cur = std::min(initial_descriptor_limit, limit.rlim_max);
      setrlimit(RLIMIT_NOFILE, &limit);
      for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
        std::signal(signal_number, SIG_DFL);
      }
      sigset_t signals;
      sigemptyset(&signals);
      pthread_sigmask(SIG_SETMASK, &signals, nullptr);
      execvp(arguments[0], arguments);
    }
    const int error_number = errno;
    std::ignore = write(error_descriptor, &error_number, sizeof error_number);
    _exit(EXIT_FAILURE);
  }

  /// Gives the calling thread its own descriptor table with only the standard streams and copies_. Before Linux 5.9, or
  /// where a filter forbids close_range(), the table stays shared, nothing is closed, and it returns false.
  [[nodiscard]] bool unshare_descriptors() const {
    // A signal handler on this thread would lack its descriptors.
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_SETMASK, &signals, nullptr);
    std::vector<int> kept_descriptors{STDERR_FILENO};
    std::ranges::transform(copies_ | std::views::values, std::back_inserter(kept_descriptors),
                           &OwnedDescriptor::get_value);
    std::ranges::sort(kept_descriptors, std::greater());
    int last_descriptor = std::numeric_limits<int>::max();
    bool is_unshared = false;
    for (const int descriptor : kept_descriptors) {
      if (descriptor < last_descriptor) {
        is_unshared |= close_range(descriptor + 1, last_descriptor, CLOSE_RANGE_UNSHARE) == 0;
      }
      last_descriptor = descriptor - 1;
    }
    return is_unshared;
  }

  std::map<int, OwnedDescriptor> copies_;  ///< By their number in the child.
};

}  // namespace

ProcessGroup::ProcessGroup(const EngineProcessSettings& settings, int socket, int memory) : kill_pipe_(create_pipe()) {
  start_process(settings, socket, memory);
  try {
    confine_process(settings);
  } catch (...) {
    reap_processes();
    throw;
  }
}

ProcessGroup::~ProcessGroup() {
  reap_processes();
}

void ProcessGroup::start_process(const EngineProcessSettings& settings, int socket, int memory) {
  SpawnOptions options;
  options.pass_descriptor(socket, engine_socket_descriptor);
  options.pass_descriptor(memory, engine_memory_descriptor);
  if (!settings.should_forward_output) {
    auto [reader, writer] = create_pipe();
    check_system_call(fcntl(reader.get_value(), F_SETFL, O_NONBLOCK), "fcntl");
    options.pass_descriptor(writer.get_value(), STDOUT_FILENO);
    options.pass_descriptor(writer.get_value(), STDERR_FILENO);
    output_ = std::move(reader);
  }
  process_id_ = options.spawn_process(settings.command, parent_thread_);
}

void ProcessGroup::confine_process(const EngineProcessSettings& settings) {
  // PR_SET_PDEATHSIG would reach no descendant, such as an engine that a script has started.
  for (const OwnedDescriptor& end : kill_pipe_) {
    check_system_call(fcntl(end.get_value(), F_SETOWN, -process_id_), "F_SETOWN");
    check_system_call(fcntl(end.get_value(), F_SETSIG, SIGKILL), "F_SETSIG");
    check_system_call(fcntl(end.get_value(), F_SETFL, O_ASYNC), "F_SETFL");
  }
  exit_descriptor_ =
      OwnedDescriptor(check_system_call(static_cast<int>(syscall(SYS_pidfd_open, process_id_, 0)), "pidfd_open"));
  if (settings.memory_bytes_max > 0) {
    const rlimit limit{settings.memory_bytes_max, settings.memory_bytes_max};
    check_system_call(prlimit(process_id_, RLIMIT_DATA, &limit, nullptr), "prlimit");
  }
  std::ofstream(fmt::format("/proc/{}/oom_score_adj", process_id_)) << engine_oom_score_adjustment;
}

std::optional<std::string> ProcessGroup::wait_for_exit(std::chrono::milliseconds timeout) const {
  pollfd descriptor{get_exit_descriptor(), POLLIN};
  poll(&descriptor, 1, static_cast<int>(timeout.count()));
  // The leader stays a zombie, so that no other process can take the group's id.
  siginfo_t status{};
  if (waitid(P_PID, process_id_, &status, WEXITED | WNOHANG | WNOWAIT) != 0 || status.si_pid == 0) {
    return std::nullopt;
  }
  return fmt::format("{} {}", status.si_code == CLD_EXITED ? "exited with status" : "was ended by signal",
                     status.si_status);
}

const std::string& ProcessGroup::read_output() {
  std::array<char, output_read_size> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init): read() fills it.
  if (const ssize_t size = read(output_.get_value(), buffer.data(), buffer.size()); size > 0) {
    output_tail_.append(buffer.data(), size);
    output_tail_.erase(0, output_tail_.size() - std::min(output_tail_.size(), output_tail_size));
  } else if (size == 0) {
    output_ = OwnedDescriptor();
  }
  return output_tail_;
}

void ProcessGroup::kill_processes() const {
  kill(-process_id_, SIGKILL);
  // The leader may have joined another group.
  kill(process_id_, SIGKILL);
}

void ProcessGroup::reap_processes() const {
  kill_processes();
  TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, 0));
  // An edge that is a container's first process has adopted the other members.
  while (TEMP_FAILURE_RETRY(waitpid(-process_id_, nullptr, 0)) > 0) {
  }
}

}  // namespace twinrender
