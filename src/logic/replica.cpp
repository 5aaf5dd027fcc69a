#include "logic/replica.h"

#include "logic/state/format_migration.h"

namespace twinrender {

const TickEvents* Replica::apply_entry(ByteView encoding) {
  if (halt_) {
    return nullptr;
  }
  migrated_entry_ = !encoding.empty() && encoding.front() == 2 ? migrate_version_2_entry(encoding) : std::nullopt;
  const std::optional<TickEntry> entry = decode_message<TickEntry>(migrated_entry_ ? *migrated_entry_ : encoding);
  check_invariant(entry && entry->version == tick_entry_version,
                  "the entry after tick={} is malformed or its version is neither 2 nor {}", state_.get_tick(),
                  tick_entry_version);
  halt_ = check_entry(*entry);
  if (halt_) {
    return nullptr;
  }
  limits_ = entry->limits;
  const TickEvents& events = state_.apply_entry(*entry);
  checkpoints_.record_state(state_);
  writer_.advance_backup();
  return &events;
}

std::optional<ReplicaHalt> Replica::check_entry(const TickEntry& entry) {
  if (const std::optional<RulesVersion> version = state_.find_missing_rules(entry)) {
    return ReplicaHalt{.cause = HaltCause::missing_rules, .tick = entry.tick, .rules_version = *version};
  }
  // A checkpoint before the snapshot that this replica started from is skipped, since only a verified state is saved.
  if (const auto own_hash = entry.checkpoint ? checkpoints_.find_hash(entry.checkpoint->tick) : std::nullopt) {
    if (*own_hash != entry.checkpoint->state_hash) {
      return ReplicaHalt{HaltCause::diverged, entry.checkpoint->tick, state_.get_rules_version(),
                         entry.checkpoint->state_hash, *own_hash};
    }
    verified_ = *entry.checkpoint;
    dispute_tick_.reset();
  }
  return std::nullopt;
}

void Replica::compare_with_leader(const Checkpoint& checkpoint) {
  if (const std::optional<std::uint64_t> own_hash = checkpoints_.find_hash(checkpoint.tick)) {
    dispute_tick_ =
        *own_hash == checkpoint.state_hash ? std::nullopt : std::optional(dispute_tick_.value_or(checkpoint.tick));
  }
}

bool Replica::is_disputed() const {
  return dispute_tick_ && state_.get_tick() >= *dispute_tick_ + ticks_per_second;
}

void Replica::restore_snapshot(ByteView snapshot) {
  if (!halt_) {
    writer_.abandon_snapshots();
    checkpoints_ = {};
    dispute_tick_.reset();
    state_.restore_snapshot(snapshot);
  }
}

}  // namespace twinrender
