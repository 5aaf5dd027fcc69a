#include "logic/state/format_migration.h"

namespace twinrender {
namespace {

// Each record below names the fields of a released positional layout, so fields that the current struct gets later do
// not affect it. It decodes into that struct and leaves the newer fields at their defaults.

template <typename Current, auto... members>
struct StoredRecord {
  Current command;

  static void visit_fields(StoredRecord& self, WireReader& visit) { visit(self.command.*members...); }
};

template <bool has_incarnation>
struct StoredInput {
  InputCommand command;

  static void visit_fields(StoredInput& self, WireReader& visit) {
    InputCommand& input = self.command;
    visit(input.session_id);
    if constexpr (has_incarnation) {
      visit(Compact(input.incarnation_number));
    }
    Varint unconfirmed_count;
    visit(Compact(input.sequence), unconfirmed_count, input.payload);
    input.confirmed_sequence = input.sequence - unconfirmed_count.value;
  }
};

using StoredRenew = StoredRecord<RenewCommand, &RenewCommand::session_id>;
using StoredRemoveSite = StoredRecord<RemoveSiteCommand, &RemoveSiteCommand::site_id>;

/// Version 2 has no incarnations, site owners or rules versions.
using Version2Command = std::variant<
    StoredInput<false>,
    StoredRecord<AttachCommand, &AttachCommand::session_id, &AttachCommand::epoch, &AttachCommand::source_epoch,
                 &AttachCommand::boot_id, &AttachCommand::join_payload, &AttachCommand::request_tick>,
    StoredRecord<DetachCommand, &DetachCommand::session_id, &DetachCommand::epoch>, StoredRenew,
    StoredRecord<CloseCommand, &CloseCommand::session_id, &CloseCommand::epoch>,
    StoredRecord<RegisterSiteCommand, &RegisterSiteCommand::site>, StoredRemoveSite>;

/// Its positions are discarded.
struct Version3StallReport {
  ReportStallsCommand command;

  static void visit_fields(Version3StallReport& self, WireReader& visit) {
    CoarsePosition site_position;
    std::vector<Hotspot> hotspots;
    visit(self.command.boot_id, self.command.request_tick, site_position, self.command.boundary_sample,
          self.command.interior_sample, hotspots);
  }
};

using Version4StallReport =
    StoredRecord<ReportStallsCommand, &ReportStallsCommand::boot_id, &ReportStallsCommand::request_tick,
                 &ReportStallsCommand::boundary_sample, &ReportStallsCommand::interior_sample>;

using Version3Registration = StoredRecord<RegisterSiteCommand, &RegisterSiteCommand::site,
                                          &RegisterSiteCommand::boot_id, &RegisterSiteCommand::request_tick>;

/// Versions 3 to 7 differ only in the report of stalls.
template <typename StoredStallReport>
using Version3Command = std::variant<
    StoredInput<true>,
    StoredRecord<AttachCommand, &AttachCommand::session_id, &AttachCommand::epoch, &AttachCommand::source_epoch,
                 &AttachCommand::boot_id, &AttachCommand::join_payload, &AttachCommand::request_tick,
                 &AttachCommand::incarnation_id, &AttachCommand::replaced_incarnation_id>,
    StoredRecord<DetachCommand, &DetachCommand::session_id, &DetachCommand::epoch, &DetachCommand::incarnation_id>,
    StoredRenew,
    StoredRecord<CloseCommand, &CloseCommand::session_id, &CloseCommand::epoch, &CloseCommand::incarnation_id>,
    Version3Registration, StoredRemoveSite,
    StoredRecord<AdvanceClockCommand, &AdvanceClockCommand::clock_epoch, &AdvanceClockCommand::tick>,
    StoredRecord<RestorePartCommand, &RestorePartCommand::restore_id, &RestorePartCommand::restore_count,
                 &RestorePartCommand::offset, &RestorePartCommand::step, &RestorePartCommand::data>,
    StoredStallReport>;

template <typename StoredCommand>
bool try_migrate_commands(ByteView records, Bytes& commands) {
  commands.clear();
  return visit_records<StoredCommand>(records, [&](StoredCommand& stored, ByteView) {
    WireWriter{commands}(std::visit([](auto& record) { return Command(std::move(record.command)); }, stored));
  });
}

}  // namespace

std::optional<TickEntry> decode_entry(ByteView encoding, Bytes& migrated_commands) {
  TickEntry entry;
  WireReader reader(encoding);
  reader(entry.version);
  if (entry.version >= tagged_entry_version_min) {
    return decode_message<TickEntry>(encoding);
  }
  reader(entry.tick, entry.clock_epoch, entry.commands, entry.limits.entry_size, entry.limits.deferred_share);
  if (entry.version >= 5) {
    reader(entry.limits.mean_entry_size);
  }
  if (entry.version >= 3) {
    bool has_checkpoint = false;
    reader(entry.rules_version, has_checkpoint);
    if (has_checkpoint) {
      Checkpoint& checkpoint = entry.checkpoint.emplace();
      reader(checkpoint.tick, checkpoint.state_hash);
    }
  }
  if (entry.version >= 5) {
    reader(entry.indexed_inputs);
  }
  const auto try_migrate = entry.version == 2   ? try_migrate_commands<Version2Command>
                           : entry.version == 3 ? try_migrate_commands<Version3Command<Version3StallReport>>
                                                : try_migrate_commands<Version3Command<Version4StallReport>>;
  if (!reader.is_valid() || entry.version < 2 || !try_migrate(entry.commands, migrated_commands)) {
    return std::nullopt;
  }
  entry.commands = migrated_commands;
  return entry;
}

FormatVersion read_snapshot_format(ByteView snapshot) {
  std::uint32_t snapshot_version = 0;
  FormatVersion format_version = 0;
  WireReader{snapshot}(snapshot_version, format_version);
  return snapshot_version >= 7 ? format_version : 0;
}

SiteLease read_version_3_lease(WireReader& reader) {
  Version3Registration owner;
  bool is_removed = false;
  reader(owner, is_removed);
  return {owner.command, is_removed};
}

void read_session(WireReader& reader, Session& session, std::uint32_t snapshot_version) {
  if (snapshot_version >= 4) {
    reader(session);
    return;
  }
  reader(session.id, session.activity_entry_number, session.highest_epoch, session.instances, session.inputs);
  if (snapshot_version == 3) {
    reader(session.incarnation_id, session.incarnation_number);
  }
}

}  // namespace twinrender
