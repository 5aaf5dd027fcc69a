// LogicState's replacement by a backup. Each entry does a bounded part of the work: the new world is loaded as its
// parts commit, and the replaced one is serialized and freed afterwards.
#include "logic/backup/restore_loader.h"
#include "logic/state/format_migration.h"
#include "logic/state/logic_state.h"

namespace twinrender {

Backup LogicState::create_backup_header() const {
  return {.game_name = profile_.name,
          .tick = get_tick(),
          .rules_version = rules_version_,
          .session_count = sessions_.get_session_count()};
}

std::optional<std::string> LogicState::find_restore_refusal(const Backup& backup) const {
  if (backup.game_name != profile_.name) {
    return fmt::format("the backup is of game \"{}\", and this cluster runs \"{}\"", backup.game_name, profile_.name);
  }
  // Before the first entry the format and the rules are undecided, and the entry that completes the restore checks
  // them.
  if (const FormatVersion version = read_snapshot_format(backup.snapshot.copy_bytes(0, snapshot_prefix_size));
      version > (rules_version_ != 0 ? format_version_ : tick_entry_version)) {
    return fmt::format("the backup has format_version={}, and this cluster runs {}; activate that format first",
                       version, format_version_);
  }
  if (rules_version_ != 0 && backup.rules_version > rules_version_) {
    return fmt::format("the backup has rules_version={}, and this cluster runs {}; roll out those rules first",
                       backup.rules_version, rules_version_);
  }
  return std::nullopt;
}

bool LogicState::try_migrate_world(RulesWorld world, RulesVersion source_version, RulesVersion target_version) {
  EntityStore& entities = world.get_mutable_entities();
  const bool is_migrated = world.try_call("migrate_state", 0, [&] {
    // Every caller discards the entities after a failure, so they need no undo log.
    entities.commit_transaction();
    rules_.migrate_state(world, source_version, target_version);
  });
  // The rules of this tick must not see the state of their predecessors.
  entities.discard_moves();
  if (!is_migrated) {
    // A conversion runs at a tick that this state has not reached.
    rule_failures_.last_tick = get_tick();
  }
  return is_migrated;
}

void LogicState::resume_at_tick(Tick tick, FormatVersion format_version) {
  if (format_version >= 9) {
    entities_.set_timer_offset(entities_.get_timer_offset() + (tick - get_tick()));
  }
  entities_.begin_tick(tick);
}

bool LogicState::try_migrate_rules(RulesVersion version, Tick tick, FormatVersion format_version) {
  const Tick own_tick = get_tick();
  const TickCount own_timer_offset = entities_.get_timer_offset();
  resume_at_tick(tick, format_version);
  // The backup's branch may have given the next sequence numbers to other events than those of the migration.
  if (!backend_.outbox.get_end().branches.empty()) {
    backend_.outbox.start_branch(tick);
  }
  // The log holds the result, so the backup's format need not bind the rules.
  const bool is_migrated =
      try_migrate_world({entities_, backend_, rule_failures_, tick_entry_version}, rules_version_, version);
  entities_.begin_tick(own_tick);
  entities_.set_timer_offset(own_timer_offset);
  rules_version_ = is_migrated ? version : rules_version_;
  return is_migrated;
}

void LogicState::apply_command(const RestorePartCommand& command) {
  if (command.restore_count != restore_buffer_.restore_count) {
    return;
  }
  if (command.step == RestoreStep::release) {
    disposer_.dispose_object(std::move(replaced_world_));
    return;
  }
  if (!restore_buffer_.try_add_part(command)) {
    return;
  }
  if (command.offset == 0) {
    start_restore_loader();
  }
  restore_loader_->load_bytes(command.data);
  if (command.step != RestoreStep::append) {
    completed_restore_ = {std::move(restore_loader_), command.step == RestoreStep::replace_and_retain};
  }
}

void LogicState::start_restore_loader() {
  disposer_.dispose_object(std::exchange(
      restore_loader_, std::make_shared<RestoreLoader>(profile_, *rules_.find_rules(get_rules_version_max()))));
}

void LogicState::advance_restore() {
  if (completed_restore_.loader != nullptr) {
    replace_world(completed_restore_);
    disposer_.dispose_object(std::move(completed_restore_.loader));
  }
  if (restore_buffer_.data.empty()) {
    disposer_.dispose_object(std::move(restore_loader_));
  }
  if (replaced_world_ != nullptr) {
    std::ignore = serialize_replaced_world(*replaced_world_);
  }
}

/// The tick, the clock, the rules, the sites and their stalls stay.
void LogicState::replace_world(const CompletedRestore& restore) {
  std::optional<Backup> backup = restore.loader->finish_loading();
  if (!backup) {
    return;
  }
  LogicState& restored = restore.loader->get_state();
  const Tick restored_tick = restored.get_tick();
  if (find_restore_refusal(*backup) || restored.format_version_ > format_version_ || restored_tick >= get_tick()) {
    return;
  }
  if (!has_rules(backup->rules_version)) {
    events_.missing_rules_version = backup->rules_version;
    return;
  }
  restored.resume_at_tick(get_tick(), format_version_);
  // There is no branch in the log of an earlier release.
  if (const EventCursor& end = backend_.outbox.get_end(); !end.branches.empty()) {
    restored.backend_.outbox.inherit_first_branch(backend_.outbox);
    restored.backend_.outbox.start_branch(extend_hash(end.get_branch_id(), get_tick()));
  }
  if (!try_migrate_world({restored.entities_, restored.backend_, rule_failures_, format_version_},
                         restored.rules_version_, rules_version_)) {
    return;
  }
  // After the exchange of the tables, restored has those of the replaced world.
  const std::shared_ptr<LogicState> retired_state(restore.loader, &restored);
  if (partial_snapshot_ && partial_snapshot_->retired_state == nullptr) {
    partial_snapshot_->retired_state = retired_state;
  }
  if (restore.should_retain_world) {
    auto world = std::make_shared<ReplacedWorld>(ReplacedWorld{create_backup_header(), get_hash(), retired_state});
    world->backup.snapshot = create_snapshot_header(true).join_parts();
    disposer_.dispose_object(std::exchange(replaced_world_, std::move(world)));
  }
  swap_tables(restored);
  for (const SessionId session_id : restored.backend_.logins.list_revoked_sessions()) {
    std::ignore = apply_operation(SessionRevocation{session_id});
  }
  entry_number_ = restored.entry_number_;
  // No delayed input of the discarded history may match.
  sessions_.set_incarnation_numbers(get_incarnation_number(get_tick(), 0));
  restored.ancestor_ids_.push_back(backup->cluster_id);
  std::ranges::copy_if(restored.ancestor_ids_, std::back_inserter(ancestor_ids_),
                       [&](ClusterId id) { return std::ranges::count(ancestor_ids_, id) == 0; });
  restore_buffer_.last_restore_tick = get_tick();
  if (format_version_ >= 9) {
    // A client may have displayed such a join, and would not notice that a copy of it has opened another session.
    refused_joins_.refuse_requests_before(get_tick());
  }
  history_id_.add_restore({get_tick(), backup->cluster_id, restored_tick},
                          has_version_7_ ? restored.history_id_ : HistoryId{}, format_version_);
  events_.is_world_replaced = true;
}

bool LogicState::serialize_replaced_world(ReplacedWorld& world) {
  // The tables take one snapshot at a time.
  if (world.is_serialized() || (partial_snapshot_ && partial_snapshot_->retired_state == world.retired_state)) {
    return world.is_serialized();
  }
  if (world.serialized_tables.empty()) {
    world.retired_state->start_table_snapshots();
  }
  Bytes parts;
  bool is_complete = false;
  while (!is_complete && parts.size() < snapshot_part_size_max) {
    is_complete = world.retired_state->append_table_part(parts);
  }
  world.serialized_tables.append_bytes(parts);
  if (is_complete) {
    world.backup.snapshot.append_rope(std::exchange(world.serialized_tables, {}));
    disposer_.dispose_object(std::move(world.retired_state));
  }
  return is_complete;
}

}  // namespace twinrender
