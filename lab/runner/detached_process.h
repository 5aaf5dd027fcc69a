// Processes that outlive the program that starts them. Each holds a record lock on a file, which the kernel releases
// when it exits. So unlike a PID file, the lock never names a process that has reused the id.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

namespace twinrender {

/// Starts command in a session of its own. It exits at once if another process holds the lock.
void start_detached_process(const std::vector<std::string>& command, const std::filesystem::path& log_path,
                            const std::filesystem::path& lock_path);

[[nodiscard]] std::optional<pid_t> find_lock_holder(const std::filesystem::path& lock_path);

/// Repeats SIGTERM, then SIGKILL, until the lock's holder has exited. Returns false if there was none.
bool stop_detached_process(const std::filesystem::path& lock_path);

}  // namespace twinrender
