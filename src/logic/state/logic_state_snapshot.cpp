// LogicState's snapshots, and its replacement by a backup.
#include "logic/state/logic_state.h"

#include "logic/state/format_migration.h"

namespace twinrender {
namespace {

/// From version 7 on, a FormatVersion follows it and determines the rest, so this number no longer rises.
constexpr std::uint32_t snapshot_version = 7;
/// Upper estimates, so that a snapshot's buffer does not grow by copying. Unused pages are never touched.
constexpr std::size_t snapshot_bytes_per_session = 384;
constexpr std::size_t snapshot_bytes_per_entity = sizeof(Entity) + 24;

}  // namespace

void LogicState::write_snapshot_header(Bytes& output, bool is_backup) const {
  WireWriter writer(output);
  writer(snapshot_version, format_version_, entry_number_, previous_tick_, clock_epoch_, applied_input_count_);
  sites_.save(writer, format_version_);
  const RestoreBuffer no_restore;
  writer(rules_version_, clock_floor_, is_backup ? no_restore : restore_buffer_, ancestor_ids_);
  stalls_.save(writer);
  const std::optional<ReplacedWorld> no_world;
  writer(is_backup ? no_world : replaced_world_);
  writer(history_id_.restore_tick, history_id_.backup_cluster_id, history_id_.backup_tick);
  writer(history_id_.earlier_restores, previous_epoch_end_tick_);
  output.reserve(output.size() + sessions_.get_session_count() * snapshot_bytes_per_session +
                 entities_.get_entity_count() * snapshot_bytes_per_entity);
}

Bytes LogicState::save_snapshot() const {
  Bytes snapshot;
  write_snapshot_header(snapshot, false);
  WireWriter writer(snapshot);
  sessions_.save(writer);
  entities_.save(writer);
  return snapshot;
}

bool LogicState::append_snapshot_part(Bytes& output, bool is_backup) {
  if (const std::optional<Bytes> remainder = std::exchange(snapshot_remainder_, std::nullopt)) {
    output.insert(output.end(), remainder->begin(), remainder->end());
    return true;
  }
  if (!is_snapshot_started_) {
    write_snapshot_header(output, is_backup);
    sessions_.start_snapshot();
    entities_.start_snapshot();
  }
  is_snapshot_started_ = !(sessions_.append_snapshot_part(output) && entities_.append_snapshot_part(output));
  return !is_snapshot_started_;
}

void LogicState::restore_snapshot(ByteView snapshot) {
  WireReader reader(snapshot);
  std::uint32_t version = 0;
  reader(version);
  check_invariant(version >= 2 && version <= snapshot_version, "snapshot version={} must be from 2 to {}", version,
                  snapshot_version);
  format_version_ = tagged_entry_version_min;
  if (version >= 7) {
    reader(format_version_);
  }
  check_invariant(format_version_ >= tagged_entry_version_min && format_version_ <= tick_entry_version,
                  "the snapshot has format_version={}, and this build reads {} to {}", format_version_,
                  tagged_entry_version_min, tick_entry_version);
  reader(entry_number_, previous_tick_, clock_epoch_, applied_input_count_);
  sites_.load(reader, version);
  if (version == 2) {
    rules_version_ = 1;
    stalls_ = {};
  } else {
    reader(rules_version_, clock_floor_, restore_buffer_, ancestor_ids_);
    stalls_.load(reader, version);
  }
  replaced_world_.reset();
  if (version >= 4) {
    reader(replaced_world_);
  }
  history_id_ = {.cluster_id = history_id_.cluster_id};
  if (version >= 5) {
    reader(history_id_.restore_tick, history_id_.backup_cluster_id, history_id_.backup_tick);
  }
  previous_epoch_end_tick_ = 0;
  if (version >= 6) {
    reader(history_id_.earlier_restores, previous_epoch_end_tick_);
  }
  sessions_ = {};
  is_snapshot_started_ = false;
  snapshot_remainder_.reset();
  entities_ = EntityStore(profile_.view_range_cm);
  const bool is_valid = sessions_.load(reader, version) && entities_.load(reader);
  check_invariant(is_valid, "the snapshot of size={} is malformed", snapshot.size());
  for (const Session& session : sessions_.get_records()) {
    check_invariant(std::as_const(sessions_).find(session.id) == &session &&
                        (session.id.get_value() & game_entity_bit) == 0 && entities_.find_entity(session.id) != nullptr,
                    "the snapshot's session_id={} is repeated or has no avatar", session.id);
  }
}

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
  if (const FormatVersion version = read_snapshot_format(backup.snapshot); version > format_version_) {
    return fmt::format("the backup has format_version={}, and this cluster runs {}; activate that format first",
                       version, format_version_);
  }
  // Before the first entry the rules are undecided, and the entry that completes the restore checks them.
  if (rules_version_ != 0 && backup.rules_version > rules_version_) {
    return fmt::format("the backup has rules_version={}, and this cluster runs {}; roll out those rules first",
                       backup.rules_version, rules_version_);
  }
  return std::nullopt;
}

bool LogicState::try_migrate_entities(EntityStore& entities, RulesVersion source_version, RulesVersion target_version) {
  RulesWorld world(entities, rule_failures_);
  const bool is_migrated = world.try_call("migrate_state", 0, [&] {
    // Every caller discards the entities after a failure, so they need no undo log.
    entities.commit_transaction();
    rules_.migrate_state(world, source_version, target_version);
  });
  // The rules of this tick must not see the state of their predecessors.
  entities.discard_moves();
  if (!is_migrated) {
    // A trial runs at a tick that this state has not reached.
    rule_failures_.last_tick = get_tick();
  }
  return is_migrated;
}

bool LogicState::try_migrate_rules(RulesVersion version, Tick tick) {
  const Tick own_tick = get_tick();
  entities_.begin_tick(tick);
  const bool is_migrated = try_migrate_entities(entities_, rules_version_, version);
  entities_.begin_tick(own_tick);
  rules_version_ = is_migrated ? version : rules_version_;
  return is_migrated;
}

/// The tick, the clock, the rules, the sites and their stalls stay.
void LogicState::replace_world(ByteView backup_file, bool should_retain_world) {
  LogicState restored(profile_, *logic_);
  Backup backup;
  try {
    backup = decode_backup(backup_file);
    restored.restore_snapshot(backup.snapshot);
  } catch (const InputError&) {
    return;
  } catch (const InvariantError&) {
    return;
  }
  const Tick restored_tick = restored.get_tick();
  if (find_restore_refusal(backup) || restored_tick >= get_tick()) {
    return;
  }
  if (!has_rules(backup.rules_version)) {
    events_.missing_rules_version = backup.rules_version;
    return;
  }
  restored.entities_.begin_tick(get_tick());
  if (!try_migrate_entities(restored.entities_, restored.rules_version_, rules_version_)) {
    return;
  }
  if (is_snapshot_started_) {
    Bytes remainder;
    while (!append_snapshot_part(remainder)) {
    }
    snapshot_remainder_ = std::move(remainder);
  }
  if (should_retain_world) {
    Backup replaced = create_backup_header();
    replaced.snapshot = save_snapshot();
    replaced_world_ = {std::move(replaced), get_hash()};
  }
  entities_ = std::move(restored.entities_);
  sessions_ = std::move(restored.sessions_);
  entry_number_ = restored.entry_number_;
  // No delayed input of the discarded history may match.
  sessions_.set_incarnation_numbers(get_incarnation_number(get_tick(), 0));
  restored.ancestor_ids_.push_back(backup.cluster_id);
  std::ranges::copy_if(restored.ancestor_ids_, std::back_inserter(ancestor_ids_),
                       [&](ClusterId id) { return std::ranges::count(ancestor_ids_, id) == 0; });
  restore_buffer_.last_restore_tick = get_tick();
  history_id_.add_restore({get_tick(), backup.cluster_id, restored_tick},
                          has_version_7_ ? restored.history_id_ : HistoryId{});
  events_.is_world_replaced = true;
}

}  // namespace twinrender
