#include "runner/supervised_process.h"

#include <fmt/core.h>
#include <sys/wait.h>

#include <csignal>
#include <utility>

#include "protocol/errors.h"

namespace twinrender {
namespace {

constexpr std::size_t failure_line_count = 12;

}  // namespace

SupervisedProcess::SupervisedProcess(std::string name, std::vector<std::string> command,
                                     const std::filesystem::path& log_directory)
    : name_(std::move(name)), command_(std::move(command)), log_path_(log_directory / (name_ + ".log")) {}

void SupervisedProcess::start_process(const std::vector<std::string>& extra_arguments) {
  const std::scoped_lock lock(mutex_);
  if (!process_) {
    std::vector<std::string> command = command_;
    command.insert(command.end(), extra_arguments.begin(), extra_arguments.end());
    process_ = std::make_unique<ChildProcess>(std::move(command), log_path_);
    is_exit_allowed_ = false;
    is_exit_inspected_ = false;
  }
}

void SupervisedProcess::kill_process() {
  const std::scoped_lock lock(mutex_);
  if (process_) {
    detect_failure();
    std::ignore = process_->measure_usage();  // The peak memory is readable only before the exit.
    process_->kill_and_wait();
    earlier_usage_ = sum_usage();
    process_.reset();
  }
}

void SupervisedProcess::pause_process() {
  const std::scoped_lock lock(mutex_);
  if (process_) {
    process_->stop_and_wait();
  }
}

void SupervisedProcess::resume_process() {
  const std::scoped_lock lock(mutex_);
  if (process_) {
    process_->send_signal(SIGCONT);
  }
}

void SupervisedProcess::terminate_process() {
  allow_exit();
  const std::scoped_lock lock(mutex_);
  if (process_) {
    process_->send_signal(SIGTERM);
  }
}

void SupervisedProcess::allow_exit() {
  const std::scoped_lock lock(mutex_);
  is_exit_allowed_ = true;
}

bool SupervisedProcess::is_running() {
  const std::scoped_lock lock(mutex_);
  return process_ && !process_->get_wait_status();
}

void SupervisedProcess::detect_failure() {
  const std::optional<int> status = process_ ? process_->get_wait_status() : std::nullopt;
  if (!status || std::exchange(is_exit_inspected_, true)) {
    return;
  }
  // SIGTERM ends a process that has not installed its handler yet.
  if (is_exit_allowed_ && (*status == 0 || (WIFSIGNALED(*status) && WTERMSIG(*status) == SIGTERM))) {
    return;
  }
  const std::string cause = WIFSIGNALED(*status) ? fmt::format("died of signal {}", WTERMSIG(*status))
                                                 : fmt::format("exited with status {}", WEXITSTATUS(*status));
  failure_ = {fmt::format("{} {}. {}", name_, cause, format_log_tail()),
              WIFEXITED(*status) && WEXITSTATUS(*status) == invalid_input_status};
}

std::string SupervisedProcess::format_log_tail() const {
  return fmt::format("{} ends with:\n{}", log_path_.string(), read_last_lines(log_path_, failure_line_count));
}

std::optional<ProcessFailure> SupervisedProcess::take_failure() {
  const std::scoped_lock lock(mutex_);
  detect_failure();
  return std::exchange(failure_, std::nullopt);
}

ProcessUsage SupervisedProcess::sum_usage() {
  const ProcessUsage usage = process_ ? process_->measure_usage() : ProcessUsage{};
  return {earlier_usage_.cpu_seconds + usage.cpu_seconds,
          std::max(earlier_usage_.peak_rss_bytes, usage.peak_rss_bytes)};
}

ProcessUsage SupervisedProcess::measure_usage() {
  const std::scoped_lock lock(mutex_);
  return sum_usage();
}

}  // namespace twinrender
