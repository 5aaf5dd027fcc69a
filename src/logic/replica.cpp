#include "logic/replica.h"

#include "logic/state/format_migration.h"
#include "protocol/tick_clock.h"

namespace twinrender {
namespace {

/// A leader converts the state's ticks to times, which would overflow.
void check_tick(Tick tick) {
  check_invariant(tick <= tick_max, "the log has tick={}, which exceeds tick_max={}", tick, tick_max);
}

}  // namespace

const TickEvents* Replica::apply_entry(ByteView encoding) {
  check_format(decode_message<FormatVersion>(encoding).value_or(0));
  if (halt_) {
    return nullptr;
  }
  const std::optional<TickEntry> entry = decode_entry(encoding, migrated_commands_);
  check_invariant(entry.has_value(), "the entry after tick={} is malformed or its version is not from 2 to {}",
                  state_.get_tick(), tick_entry_version);
  check_tick(entry->tick);
  halt_ = check_entry(*entry);
  if (halt_) {
    return nullptr;
  }
  limits_ = entry->limits;
  const TickEvents& events = state_.apply_entry(*entry);
  check_tick(state_.get_clock_floor().tick);
  if (state_.get_rules_version() != entry->rules_version) {
    halt_ = {.cause = HaltCause::migration_failed, .tick = entry->tick, .rules_version = entry->rules_version};
    return nullptr;
  }
  if (events.missing_rules_version) {
    halt_ = {.cause = HaltCause::missing_rules, .tick = entry->tick, .rules_version = *events.missing_rules_version};
    return nullptr;
  }
  checkpoints_.record_state(state_);
  writer_.advance_backup();
  return &events;
}

void Replica::check_format(FormatVersion version) {
  if (!halt_ && version > tick_entry_version) {
    halt_ = {.cause = HaltCause::missing_format, .tick = state_.get_tick(), .format_version = version};
  }
}

std::optional<ReplicaHalt> Replica::check_entry(const TickEntry& entry) {
  if (const std::optional<RulesVersion> version = state_.find_missing_rules(entry)) {
    return ReplicaHalt{.cause = HaltCause::missing_rules, .tick = entry.tick, .rules_version = *version};
  }
  if (!entry.checkpoint) {
    return std::nullopt;
  }
  const auto& [tick, committed_hash] = *entry.checkpoint;
  // A checkpoint before the snapshot that this replica started from is skipped, since only a verified state is saved.
  if (const std::optional<std::uint64_t> own_hash = checkpoints_.find_hash(tick)) {
    if (*own_hash != committed_hash) {
      disputes_.record_disagreement(checkpoints_.get_latest().tick);
      return ReplicaHalt{HaltCause::diverged, tick, state_.get_rules_version(), committed_hash, *own_hash};
    }
    verified_ = *entry.checkpoint;
    writer_.record_verified_checkpoint(tick);
  }
  disputes_.record_settlement(tick);
  return std::nullopt;
}

bool Replica::try_migration() {
  return has_migration_passed_.emplace(state_.try_migration());
}

ReplicaReport Replica::get_report() const {
  const Tick disputed_tick = disputes_.get_last_disputed_tick();
  return halt_ ? ReplicaReport{.disputed_tick = disputed_tick}
               : ReplicaReport{.rules_version_max = has_newer_rules() && has_migration_passed_ != true
                                                        ? state_.get_rules_version()
                                                        : state_.get_rules_version_max(),
                               .checkpoint = checkpoints_.get_latest(),
                               .disputed_tick = disputed_tick,
                               .replica_id = replica_id_,
                               .first_undecided_tick = disputes_.get_first_open_tick(),
                               .rules_version_min = state_.get_rules_version_min(),
                               .applied_state = get_applied_state(),
                               .format_version_max = tick_entry_version};
}

void Replica::compare_with_peer(const ReplicaReport& report) {
  disputes_.record_disagreement(report.first_undecided_tick);
  disputes_.record_disagreement(report.disputed_tick);
  const auto& [tick, peer_hash] = report.checkpoint;
  if (checkpoints_.find_hash(tick).value_or(peer_hash) != peer_hash) {
    disputes_.record_disagreement(tick);
  }
}

void Replica::restore_snapshot(ByteView snapshot) {
  check_format(read_snapshot_format(snapshot));
  if (!halt_) {
    writer_.abandon_snapshots();
    checkpoints_ = {};
    ++replica_id_;
    state_.restore_snapshot(snapshot);
    check_tick(std::max(state_.get_tick(), state_.get_clock_floor().tick));
    disputes_.record_settlement(state_.get_tick());
  }
}

}  // namespace twinrender
