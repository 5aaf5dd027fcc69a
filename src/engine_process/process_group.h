#pragma once

#include <array>
#include <optional>
#include <thread>

#include "engine_process/owned_descriptor.h"
#include "twinrender/engine_process.h"

namespace twinrender {

/// An engine's process and its descendants. They form a process group, so a signal to the edge's group, such as that of
/// Ctrl-C, does not reach them. The kernel kills the group when this process ends in any way.
class ProcessGroup {
 public:
  /// The process inherits only socket and memory, as the descriptors of engine_protocol.h. Throws std::system_error.
  ProcessGroup(const EngineProcessSettings& settings, int socket, int memory);
  ProcessGroup(const ProcessGroup&) = delete;
  ProcessGroup& operator=(const ProcessGroup&) = delete;
  /// Kills the group, and waits until its leader has exited.
  ~ProcessGroup();

  [[nodiscard]] pid_t get_process_id() const { return process_id_; }
  /// Returns a descriptor that is readable once the leader has exited.
  [[nodiscard]] int get_exit_descriptor() const { return exit_descriptor_.get_value(); }
  /// Returns a descriptor that is readable while read_output() has work, or -1.
  [[nodiscard]] int get_output_descriptor() const { return output_.get_value(); }
  /// Returns a phrase such as "exited with status 1", or nothing if the leader still runs after timeout.
  [[nodiscard]] std::optional<std::string> wait_for_exit(std::chrono::milliseconds timeout) const;
  /// Discards a bounded amount of the group's output without blocking, and returns the last bytes so far.
  const std::string& read_output();
  void kill_processes() const;

 private:
  void start_process(const EngineProcessSettings& settings, int socket, int memory);
  void confine_process(const EngineProcessSettings& settings);
  void reap_processes() const;

  /// It outlives the leader, which may have set PR_SET_PDEATHSIG. That signal comes when the parent thread exits.
  std::jthread parent_thread_;
  pid_t process_id_ = 0;
  OwnedDescriptor exit_descriptor_;
  OwnedDescriptor output_;
  std::string output_tail_;
  /// Only this process has its ends. Closing either one makes the other send SIGKILL to the group.
  std::array<OwnedDescriptor, 2> kill_pipe_;
};

}  // namespace twinrender
