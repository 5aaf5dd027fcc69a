// LogicState's snapshots: a header, followed by the tables of the world.
#include "logic/state/logic_state.h"

#include "logic/backup/restore_loader.h"
#include "logic/state/format_migration.h"

namespace twinrender {
namespace {

/// From version 7 on, a FormatVersion follows it and determines the rest, so this number no longer rises.
constexpr std::uint32_t snapshot_version = 7;

}  // namespace

void LogicState::save_tables(WireWriter& writer) const {
  sessions_.save(writer);
  entities_.save(writer);
  backend_.save(writer);
}

void LogicState::start_table_snapshots() {
  sessions_.start_snapshot();
  entities_.start_snapshot();
  backend_.start_snapshot();
}

bool LogicState::append_table_part(Bytes& output) {
  return sessions_.append_snapshot_part(output) && entities_.append_snapshot_part(output) &&
         backend_.append_snapshot_part(output);
}

bool LogicState::load_table_part(WireReader& reader, std::uint32_t version) {
  return sessions_.load_part(reader, version) && entities_.load_part(reader) &&
         (version < 7 || backend_.load_part(reader));
}

void LogicState::swap_tables(LogicState& other) {
  std::swap(sessions_, other.sessions_);
  std::swap(entities_, other.entities_);
  std::swap(backend_, other.backend_);
}

std::size_t LogicState::estimate_table_size() const {
  return sessions_.estimate_snapshot_size() + entities_.estimate_snapshot_size() + backend_.estimate_snapshot_size();
}

std::size_t LogicState::estimate_snapshot_size() const {
  std::size_t size = estimate_table_size() + restore_buffer_.data.size();
  if (const ReplacedWorld* world = replaced_world_.get()) {
    size += world->is_serialized() ? world->backup.snapshot.size() : world->retired_state->estimate_table_size();
  }
  return size;
}

LogicState::SnapshotHeader LogicState::create_snapshot_header(bool is_backup) const {
  SnapshotHeader header{.replaced_world = is_backup ? nullptr : replaced_world_};
  Bytes fields;
  WireWriter writer(fields);
  writer(snapshot_version, format_version_, entry_number_, previous_tick_, clock_epoch_, applied_input_count_);
  sites_.save(writer, format_version_);
  writer(rules_version_, clock_floor_);
  header.start = std::exchange(fields, {});
  const RestoreBuffer no_restore;
  (is_backup ? no_restore : restore_buffer_).save(header.start);
  writer(ancestor_ids_);
  stalls_.save(writer);
  writer(header.replaced_world != nullptr);
  header.start.append_bytes(std::exchange(fields, {}));
  writer(history_id_.restore_tick, history_id_.backup_cluster_id, history_id_.backup_tick);
  writer(history_id_.earlier_restores, previous_epoch_end_tick_);
  if (format_version_ >= 9) {
    refused_joins_.save(writer);
    backend_.outbox.save_lineage(writer);
    writer(entities_.get_timer_offset());
  }
  header.end = std::move(fields);
  return header;
}

ByteRope LogicState::SnapshotHeader::join_parts() const {
  ByteRope header = start;
  if (replaced_world != nullptr) {
    Backup backup = replaced_world->backup;
    if (!replaced_world->is_serialized()) {
      Bytes tables;
      WireWriter writer(tables);
      replaced_world->retired_state->save_tables(writer);
      backup.snapshot.append_bytes(tables);
    }
    header.append_rope(encode_backup_body(backup));
    header.append_bytes(encode_message(replaced_world->state_hash));
  }
  header.append_bytes(end);
  return header;
}

Bytes LogicState::save_snapshot() const {
  Bytes snapshot = create_snapshot_header(false).join_parts().copy_bytes();
  snapshot.reserve(snapshot.size() + estimate_table_size());
  WireWriter writer(snapshot);
  save_tables(writer);
  return snapshot;
}

bool LogicState::append_snapshot_part(Bytes& output, bool is_backup) {
  if (!partial_snapshot_) {
    partial_snapshot_ = PartialSnapshot{create_snapshot_header(is_backup)};
    start_table_snapshots();
  }
  PartialSnapshot& snapshot = *partial_snapshot_;
  if (snapshot.header_bytes.empty()) {
    if (ReplacedWorld* world = snapshot.header.replaced_world.get();
        world != nullptr && !serialize_replaced_world(*world)) {
      return false;
    }
    snapshot.header_bytes = snapshot.header.join_parts();
  }
  snapshot.header_offset += snapshot.header_bytes.copy_to(output, snapshot.header_offset, snapshot_part_size_max);
  LogicState& source = snapshot.retired_state != nullptr ? *snapshot.retired_state : *this;
  if (snapshot.header_offset < snapshot.header_bytes.size() || !source.append_table_part(output)) {
    return false;
  }
  disposer_.dispose_object(std::move(snapshot.retired_state));
  partial_snapshot_.reset();
  return true;
}

void LogicState::restore_snapshot(ByteView snapshot) {
  input_applier_.discard_speculation();
  partial_snapshot_.reset();
  restore_loader_.reset();
  loaded_snapshot_version_ = 0;
  {
    LogicState empty_state(profile_, *rules_.find_rules(get_rules_version_max()));
    swap_tables(empty_state);
  }
  WireReader reader(snapshot);
  check_invariant(load_snapshot_part(reader), "the snapshot of size={} is malformed", snapshot.size());
  if (!restore_buffer_.data.empty()) {
    start_restore_loader();
    restore_buffer_.data.visit_pieces([this](ByteView piece) { restore_loader_->load_bytes(piece); });
  }
}

bool LogicState::load_snapshot_part(WireReader& reader) {
  if (loaded_snapshot_version_ == 0) {
    WireReader attempt = reader;
    const std::uint32_t version = read_snapshot_header(attempt);
    if (!attempt.is_valid()) {
      return false;
    }
    reader = attempt;
    loaded_snapshot_version_ = version;
  }
  if (!load_table_part(reader, loaded_snapshot_version_)) {
    return false;
  }
  check_invariant(entities_.get_timer_offset() <= get_tick(), "the snapshot's timer_offset={} exceeds its tick={}",
                  entities_.get_timer_offset(), get_tick());
  for (const Session& session : sessions_.get_records()) {
    check_invariant((session.id.get_value() & game_entity_bit) == 0 && entities_.find_entity(session.id) != nullptr,
                    "the snapshot's session_id={} is repeated or has no avatar", session.id);
  }
  return true;
}

std::uint32_t LogicState::read_snapshot_header(WireReader& reader) {
  std::uint32_t version = snapshot_version;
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
    reader(rules_version_, clock_floor_);
    restore_buffer_.load(reader);
    reader(ancestor_ids_);
    stalls_.load(reader, version);
  }
  replaced_world_.reset();
  bool has_replaced_world = false;
  if (version >= 4) {
    reader(has_replaced_world);
  }
  if (has_replaced_world) {
    replaced_world_ = std::make_shared<ReplacedWorld>();
    ByteView snapshot;
    reader(replaced_world_->backup, snapshot, replaced_world_->state_hash);
    replaced_world_->backup.snapshot.append_bytes(snapshot);
  }
  history_id_ = {.cluster_id = history_id_.cluster_id};
  if (version >= 5) {
    reader(history_id_.restore_tick, history_id_.backup_cluster_id, history_id_.backup_tick);
  }
  previous_epoch_end_tick_ = 0;
  if (version >= 6) {
    reader(history_id_.earlier_restores, previous_epoch_end_tick_);
  }
  refused_joins_ = {};
  if (format_version_ >= 9) {
    refused_joins_.load(reader);
    backend_.outbox.load_lineage(reader);
    TickCount timer_offset = 0;
    reader(timer_offset);
    entities_.set_timer_offset(timer_offset);
  }
  return version;
}

}  // namespace twinrender
