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
  BackupService(LocalNode& local_node, LogicNode& node, const Game& game, EventLog& log)
      : local_node_(local_node), node_(node), game_(game), log_(log) {}

  /// Each blocks until the log has verified the state, and returns the backup file.
  [[nodiscard]] ByteRope create_backup();
  [[nodiscard]] ByteRope fetch_replaced_world();
  /// These throw InputError if the node refuses the request.
  void start_restore(const RestoreOptions& options, const ByteRope& file);
  void continue_restore(std::uint64_t restore_id, TimePoint deadline);
  void release_replaced_world(Tick tick, TimePoint deadline);

 private:
  struct Conversion {
    std::uint64_t restore_id = 0;
    RulesVersion rules_version = 0;
    ByteRope file;
  };

  /// Returns false if the rules to which it has converted the backup are not those of the next entry.
  [[nodiscard]] bool try_stage_restore(const RestoreOptions& options, const ByteRope& file);
  /// Returns the file for rules_version. A long migration can depose the leader, so the node keeps the result for its
  /// next term: otherwise each leader would start again.
  [[nodiscard]] ByteRope convert_backup(std::uint64_t restore_id, const Backup& backup, RulesVersion rules_version,
                                        Tick tick, FormatVersion format_version);
  [[nodiscard]] ByteRope wait_for_backup(const std::function<std::optional<Backup>()>& get_backup);

  LocalNode& local_node_;
  LogicNode& node_;
  const Game& game_;
  EventLog& log_;
  std::mutex backup_mutex_;
  std::mutex conversion_mutex_;
  std::weak_ptr<const Conversion> conversion_;  ///< A timer owns it.
};

/// Runs request on the event loop. Throws InputError if node does not lead, or request returns a reason for a refusal.
void submit_operator_request(LocalNode& local_node, LogicNode& node,
                             std::function<std::optional<std::string>(OperatorRequests&)> request);

/// Returns a reason if backup is of another cluster and the world is not empty.
[[nodiscard]] std::optional<std::string> find_cluster_mismatch(const Backup& backup, ClusterId cluster_id,
                                                               const LogicStatistics& statistics);

}  // namespace twinrender
