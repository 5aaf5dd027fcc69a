#include "runner/node_faults.h"

#include "emulation/fault_commands.h"

namespace twinrender {
namespace {

/// Covers the start of a new process.
constexpr Duration admin_retry_timeout = 10s;
constexpr Duration admin_retry_interval = 5ms;

}  // namespace

void NodeFaults::begin_fault(const Fault& fault) {
  const std::scoped_lock lock(mutex_);
  active_faults_.push_back(&fault);
  has_active_fault_ = true;
  if (fault.action == FaultAction::restart) {
    node_.process.terminate_process();
  }
  apply_active_faults();
}

void NodeFaults::end_fault(const Fault& fault, const std::filesystem::path& old_disk_directory) {
  const std::scoped_lock lock(mutex_);
  active_faults_.remove(&fault);
  if (fault.action == FaultAction::restart && !node_.process.is_running()) {
    kill_node();
  }
  if (fault.action == FaultAction::restart_empty_disk || fault.action == FaultAction::restart_old_disk) {
    std::filesystem::remove_all(node_.data_directory);
  }
  if (fault.action == FaultAction::restart_old_disk) {
    std::filesystem::rename(old_disk_directory, node_.data_directory);
  }
  apply_active_faults();
  has_active_fault_ = !active_faults_.empty();
}

void NodeFaults::copy_disk(const std::filesystem::path& destination_directory) {
  const std::scoped_lock lock(mutex_);
  std::filesystem::remove_all(destination_directory);
  node_.process.pause_process();
  std::filesystem::create_directories(node_.data_directory);
  std::filesystem::copy(node_.data_directory, destination_directory, std::filesystem::copy_options::recursive);
  apply_active_faults();
}

bool NodeFaults::has_action(FaultAction action) const {
  return std::ranges::count(active_faults_, action, &Fault::action) > 0;
}

void NodeFaults::kill_node() {
  node_.process.kill_process();
  applied_state_ = {};
}

void NodeFaults::apply_active_faults() {
  if (has_action(FaultAction::kill) || has_action(FaultAction::restart_empty_disk) ||
      has_action(FaultAction::restart_old_disk)) {
    kill_node();
    return;
  }
  const bool is_terminating = has_action(FaultAction::restart);
  if (!is_terminating) {
    node_.process.start_process();
  }
  if (has_action(FaultAction::pause)) {
    node_.process.pause_process();
    return;
  }
  node_.process.resume_process();
  const TimePoint deadline = std::chrono::steady_clock::now() + admin_retry_timeout;
  while (node_.process.is_running()) {
    try {
      apply_admin_state();
      return;
    } catch (const AdminError&) {
      if (std::chrono::steady_clock::now() > deadline) {
        throw;
      }
      std::this_thread::sleep_for(admin_retry_interval);
    }
  }
}

void NodeFaults::apply_admin_state() {
  if (const bool is_isolated = has_action(FaultAction::isolate); is_isolated != applied_state_.is_isolated) {
    set_node_isolated(node_.admin, is_isolated);
    applied_state_.is_isolated = is_isolated;
  }
  // SIGTERM has started a drain, and cancel_drain() would cancel the exit too.
  if (const bool is_draining = has_action(FaultAction::drain);
      is_draining != applied_state_.is_draining && !has_action(FaultAction::restart)) {
    is_draining ? node_.admin.start_drain(EdgeConfig{}.drain_sessions_per_s) : node_.admin.cancel_drain();
    applied_state_.is_draining = is_draining;
  }
  double feed_kbit_per_s = 0;
  for (const Fault* fault : active_faults_) {
    feed_kbit_per_s = fault->action == FaultAction::throttle_feed ? fault->feed_kbit_per_s : feed_kbit_per_s;
  }
  if (feed_kbit_per_s != applied_state_.feed_kbit_per_s) {
    throttle_edge_feed(node_.admin, feed_kbit_per_s);
    applied_state_.feed_kbit_per_s = feed_kbit_per_s;
  }
}

}  // namespace twinrender
