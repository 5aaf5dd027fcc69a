#include "logic/operator_requests.h"

namespace twinrender {
namespace {

/// A staged backup stays in memory for this long after its deadline.
constexpr Duration staged_backup_lifetime = 60s;

}  // namespace

void OperatorRequests::add_command(TimePoint now, Command command, TimePoint deadline) {
  discard_expired_requests(now);
  commands_.push_back({std::move(command), deadline});
}

std::optional<std::string> OperatorRequests::request_content(TimePoint now, ContentVersion version,
                                                             TimePoint deadline) {
  std::optional<std::string> refusal = state_.get_site_registry().find_content_refusal(version);
  if (!refusal) {
    add_command(now, ActivateContentCommand{version}, deadline);
  }
  return refusal;
}

std::optional<std::string> OperatorRequests::stage_restore(TimePoint now, RestoreRequest request,
                                                           const Backup& backup) {
  discard_expired_requests(now);
  const RestoreBuffer& buffer = state_.get_restore_buffer();
  if (is_staged(request.restore_id) || buffer.last_restore_id == request.restore_id) {
    return std::nullopt;
  }
  if (restore_ && now < restore_deadline_) {
    return "another restore is in progress";
  }
  if (const ReplacedWorld* world = state_.get_replaced_world(); world != nullptr && request.should_retain_world) {
    return fmt::format("the world that was replaced at tick={} is not saved yet", world->backup.tick);
  }
  std::optional<std::string> refusal = state_.find_restore_refusal(backup);
  if (!refusal && !is_valid_command(AdvanceClockCommand{.tick = backup.tick})) {
    return fmt::format("the backup has tick={}, which is too close to the last tick {}", backup.tick, tick_max);
  }
  if (!refusal && !state_.has_rules(backup.rules_version)) {
    return fmt::format(
        "the backup has rules_version={}, which this build {}", backup.rules_version,
        backup.rules_version > state_.get_rules_version_max() ? "does not contain yet" : "no longer contains");
  }
  if (!refusal && backup.rules_version < get_rules_version_min_()) {
    return fmt::format("the backup has rules_version={}, which another member's build no longer contains",
                       backup.rules_version);
  }
  if (!refusal) {
    restore_rules_version_ = backup.rules_version;
    restore_.emplace(state_, std::move(request), backup.tick);
    restore_deadline_ = now;
  }
  return refusal;
}

bool OperatorRequests::continue_restore(std::uint64_t restore_id, TimePoint deadline) {
  if (!is_staged(restore_id)) {
    const RestoreBuffer& buffer = state_.get_restore_buffer();
    if (buffer.restore_id == restore_id && !buffer.data.empty()) {
      PendingCommand& keepalive = commands_.emplace_back();
      keepalive.command = RestorePartCommand{restore_id, buffer.restore_count, buffer.data.size(), RestoreStep::append};
      keepalive.deadline = deadline;
    }
    return buffer.last_restore_id == restore_id;
  }
  restore_deadline_ = std::max(restore_deadline_, deadline);
  return true;
}

std::vector<Command> OperatorRequests::take_commands(TimePoint now, TickCount feed_lag) {
  discard_expired_requests(now);
  std::vector<Command> commands;
  for (PendingCommand& pending : std::exchange(commands_, {})) {
    commands.push_back(std::move(pending.command));
  }
  if (std::optional<Command> part =
          restore_ && now < restore_deadline_ ? restore_->take_command(now, feed_lag) : std::nullopt) {
    commands.push_back(std::move(*part));
  }
  return commands;
}

void OperatorRequests::discard_expired_requests(TimePoint now) {
  std::erase_if(commands_, [&](const PendingCommand& pending) { return now >= pending.deadline; });
  if (restore_ && (restore_->is_finished() || now - restore_deadline_ >= staged_backup_lifetime ||
                   restore_rules_version_ < get_rules_version_min_())) {
    restore_.reset();
  }
}

bool OperatorRequests::is_staged(std::uint64_t restore_id) const {
  return restore_ && restore_->get_restore_id() == restore_id;
}

}  // namespace twinrender
