#pragma once

#include <mutex>

#include "daemon/admin_requests.h"
#include "daemon/event_log.h"
#include "logic/logic_node.h"
#include "runtime/tls/connection.h"

namespace twinrender {

/// A logic node's side of `twinrender backup` and `twinrender restore`. Its functions run on the admin server's
/// threads, which also encode and verify the file, so that the event loop keeps its deadlines.
class BackupService {
 public:
  BackupService(LocalNode& local_node, LogicNode& node, EventLog& log)
      : local_node_(local_node), node_(node), log_(log) {}

  /// Blocks until the log has verified the state. Returns the backup file.
  [[nodiscard]] Bytes create_backup();
  /// Has no effect if that restore_id runs or has completed. Throws InputError if it refuses file.
  void start_restore(const RestoreOptions& options, Bytes file);

 private:
  LocalNode& local_node_;
  LogicNode& node_;
  EventLog& log_;
  std::mutex backup_mutex_;
  /// Of the last restore that this node started. Only the event loop uses it.
  std::uint64_t restore_id_ = 0;
};

/// Returns a reason if backup is of another cluster and the world is not empty.
[[nodiscard]] std::optional<std::string> find_cluster_mismatch(const Backup& backup, ClusterId cluster_id,
                                                               const LogicStatistics& statistics);

}  // namespace twinrender
