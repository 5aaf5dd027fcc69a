#include "daemon/backup_service.h"

#include <fmt/format.h>

#include "daemon/event_loop_call.h"
#include "daemon/node_conditions.h"
#include "logic/backup/backup_migration.h"
#include "logic/state/format_migration.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration backup_poll_interval = 50ms;
/// The default timeout of `restore`.
constexpr Duration conversion_retention = 5min;

}  // namespace

ByteRope BackupService::create_backup() {
  const std::unique_lock lock(backup_mutex_, std::try_to_lock);
  if (!lock) {
    throw InputError("another backup is in progress on this node");
  }
  call_on_event_loop(local_node_, [this] {
    std::ignore = node_.take_backup();  // The result of a request that timed out.
    node_.request_backup();
  });
  return wait_for_backup([this] { return node_.take_backup(); });
}

ByteRope BackupService::fetch_replaced_world() {
  if (call_on_event_loop(local_node_, [this] { return node_.get_replica_status().replaced_world_tick; }) == 0) {
    throw InputError("the cluster retains no replaced world");
  }
  return wait_for_backup([this] { return node_.get_replaced_world(); });
}

ByteRope BackupService::wait_for_backup(const std::function<std::optional<Backup>()>& get_backup) {
  const Duration timeout = backup_timeout + get_serialization_timeout(call_on_event_loop(
                                                local_node_, [this] { return node_.get_replica_status().state_size; }));
  for (const TimePoint deadline = Clock::now() + timeout; Clock::now() < deadline;) {
    std::this_thread::sleep_for(backup_poll_interval);
    if (const std::optional<Backup> backup = call_on_event_loop(local_node_, get_backup)) {
      log_.log_event("backup_created", {{"tick", backup->tick}});
      return encode_backup(*backup);
    }
  }
  throw std::runtime_error(fmt::format("the log has verified no state within {} s", timeout / 1s));
}

void BackupService::start_restore(const RestoreOptions& options, const ByteRope& file) {
  const TimePoint deadline = Clock::now() + backup_timeout;
  while (!try_stage_restore(options, file)) {
    if (Clock::now() >= deadline) {
      throw std::runtime_error(fmt::format("the log has committed no rules version within {} s", backup_timeout / 1s));
    }
    std::this_thread::sleep_for(backup_poll_interval);
  }
  if (!options.is_staged) {
    continue_restore(options.restore_id, Clock::now() + operator_request_lifetime);
  }
}

ByteRope BackupService::convert_backup(std::uint64_t restore_id, const Backup& backup, RulesVersion rules_version,
                                       Tick tick, FormatVersion format_version) {
  const std::scoped_lock lock(conversion_mutex_);
  if (const auto last = conversion_.lock();
      last && last->restore_id == restore_id && last->rules_version == rules_version) {
    return last->file;
  }
  const auto call_rules = [this](const std::function<void()>& call) { complete_on_event_loop(local_node_, call); };
  ByteRope file = encode_backup(migrate_backup(backup, game_, rules_version, tick, format_version, call_rules));
  if (backup.rules_version < rules_version) {
    const auto conversion = std::make_shared<const Conversion>(Conversion{restore_id, rules_version, file});
    conversion_ = conversion;
    asio::post(local_node_.io_context, [&io_context = local_node_.io_context, conversion] {
      const auto timer = std::make_shared<asio::steady_timer>(io_context, conversion_retention);
      timer->async_wait([timer, conversion](std::error_code) {});
    });
  }
  return file;
}

bool BackupService::try_stage_restore(const RestoreOptions& options, const ByteRope& file) {
  const auto [rules_version, format_version, tick] = call_on_event_loop(local_node_, [this] {
    const ReplicaStatus status = node_.get_replica_status();
    return std::tuple(status.rules_version, status.format_version, node_.get_statistics().applied_tick);
  });
  Backup decoded = decode_backup(file);
  const Tick backup_tick = decoded.tick;
  RestoreRequest request{options.restore_id, options.is_staged,
                         convert_backup(options.restore_id, decoded, rules_version, tick, format_version)};
  // The checks need only the snapshot's format, and the event loop would free the rest.
  decoded.snapshot = decoded.snapshot.copy_bytes(0, snapshot_prefix_size);
  // The event loop may still run the request after a timeout of this call.
  const auto has_settled_rules = std::make_shared<bool>();
  submit_operator_request(
      local_node_, node_,
      [this, options, has_settled_rules, version = rules_version, backup = std::move(decoded),
       request = std::move(request)](OperatorRequests& requests) mutable -> std::optional<std::string> {
        *has_settled_rules = node_.find_settled_rules_version() == version;
        if (!*has_settled_rules) {
          return std::nullopt;
        }
        const std::optional<std::string> mismatch =
            find_cluster_mismatch(backup, node_.get_consensus().get_status().cluster_id, node_.get_statistics());
        const bool is_completed = node_.get_replica_status().last_restore_id == options.restore_id;
        // Every member must have the unconverted backup's rules, so that the result does not depend on which one leads.
        return mismatch && !options.allows_other_cluster && !is_completed
                   ? mismatch
                   : requests.stage_restore(Clock::now(), std::move(request), backup);
      });
  if (*has_settled_rules) {
    log_.log_event("restore_started", {{"backup_tick", backup_tick}});
  }
  return *has_settled_rules;
}

void BackupService::continue_restore(std::uint64_t restore_id, TimePoint deadline) {
  submit_operator_request(local_node_, node_, [=](OperatorRequests& requests) {
    return requests.continue_restore(restore_id, deadline)
               ? std::nullopt
               : std::optional(fmt::format("restore_id={} is not staged on this node", restore_id));
  });
}

void BackupService::release_replaced_world(Tick tick, TimePoint deadline) {
  submit_operator_request(local_node_, node_, [=, this](OperatorRequests& requests) {
    if (const ReplicaStatus status = node_.get_replica_status(); status.replaced_world_tick == tick) {
      const RestorePartCommand command{.restore_count = status.restore_count, .step = RestoreStep::release};
      requests.add_command(Clock::now(), command, deadline);
    }
    return std::nullopt;
  });
}

void submit_operator_request(LocalNode& local_node, LogicNode& node,
                             std::function<std::optional<std::string>(OperatorRequests&)> request) {
  const std::optional<std::string> refusal = call_on_event_loop(local_node, [&node, submit = std::move(request)] {
    OperatorRequests* requests = node.find_operator_requests();
    return requests != nullptr ? submit(*requests)
                               : fmt::format("only the leader takes this request, and leader_id={}",
                                             node.get_consensus().get_status().leader_id);
  });
  if (refusal) {
    throw InputError(*refusal);
  }
}

std::optional<std::string> find_cluster_mismatch(const Backup& backup, ClusterId cluster_id,
                                                 const LogicStatistics& statistics) {
  // Revocations, the remaining part of a world, survive a restore.
  const std::array<std::pair<std::uint64_t, const char*>, 6> counts{
      {{statistics.session_count, "sessions"},
       {statistics.entity_count, "entities"},
       {statistics.timer_count, "timers"},
       {statistics.record_count, "records"},
       {statistics.event_count, "events"},
       {statistics.backend_command_count, "backend commands"}}};
  std::vector<std::string> contents;
  for (const auto& [count, name] : counts) {
    if (count > 0) {
      contents.push_back(fmt::format("{} {}", count, name));
    }
  }
  if (backup.cluster_id == cluster_id || contents.empty()) {
    return std::nullopt;
  }
  return fmt::format(
      "the backup has cluster_id={}, and this cluster has cluster_id={} and a world with {}. "
      "--allow-other-cluster replaces that world",
      format_cluster_id(backup.cluster_id), format_cluster_id(cluster_id), fmt::join(contents, ", "));
}

}  // namespace twinrender
