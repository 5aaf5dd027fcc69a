#include "daemon/backup_service.h"

#include "daemon/event_loop_call.h"
#include "daemon/node_conditions.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration backup_poll_interval = 50ms;

}  // namespace

Bytes BackupService::create_backup() {
  const std::unique_lock lock(backup_mutex_, std::try_to_lock);
  if (!lock) {
    throw InputError("another backup is in progress on this node");
  }
  call_on_event_loop(local_node_, [this] {
    std::ignore = node_.take_backup();  // The result of a request that timed out.
    node_.request_backup();
  });
  for (const TimePoint deadline = Clock::now() + backup_timeout; Clock::now() < deadline;) {
    std::this_thread::sleep_for(backup_poll_interval);
    if (const auto backup = call_on_event_loop(local_node_, [this] { return node_.take_backup(); })) {
      log_.log_event("backup_created", {{"tick", backup->tick}});
      return encode_backup(*backup);
    }
  }
  throw std::runtime_error(fmt::format("the log has verified no state within {} s", backup_timeout / 1s));
}

void BackupService::start_restore(const RestoreOptions& options, Bytes file) {
  Backup decoded = decode_backup(file);
  const std::optional<std::string> refusal =
      call_on_event_loop(local_node_, [this, options, backup = std::move(decoded), file = std::move(file)]() mutable {
        std::optional<std::string> reason;
        if (node_.get_replica_status().last_restore_id == options.restore_id ||
            (restore_id_ == options.restore_id && node_.get_restore_progress().phase == RestorePhase::running)) {
          return reason;
        }
        if (!options.allows_other_cluster) {
          reason = find_cluster_mismatch(backup, node_.get_consensus().get_status().cluster_id, node_.get_statistics());
        }
        if (!reason) {
          reason = node_.start_restore(options.restore_id, backup, std::move(file));
        }
        if (!reason) {
          restore_id_ = options.restore_id;
          log_.log_event("restore_started", {{"backup_tick", backup.tick}});
        }
        return reason;
      });
  if (refusal) {
    throw InputError(*refusal);
  }
}

std::optional<std::string> find_cluster_mismatch(const Backup& backup, ClusterId cluster_id,
                                                 const LogicStatistics& statistics) {
  if (backup.cluster_id == cluster_id || (statistics.session_count == 0 && statistics.entity_count == 0)) {
    return std::nullopt;
  }
  return fmt::format(
      "the backup has cluster_id={}, and this cluster has cluster_id={} and a world with {} sessions and {} entities. "
      "--allow-other-cluster replaces that world",
      format_cluster_id(backup.cluster_id), format_cluster_id(cluster_id), statistics.session_count,
      statistics.entity_count);
}

}  // namespace twinrender
