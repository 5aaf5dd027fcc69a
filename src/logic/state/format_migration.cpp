#include "logic/state/format_migration.h"

#include "logic/tick_entry.h"

namespace twinrender {
namespace {

// Version 2 has no incarnations, site owners or rules versions. Each record below decodes into the current one and
// leaves the newer fields at their defaults.

struct Version2Input {
  InputCommand command;

  static void visit_fields(Version2Input& self, WireReader& visit) {
    Varint sequence;
    Varint unconfirmed_count;
    visit(self.command.session_id, sequence, unconfirmed_count, self.command.payload);
    self.command.sequence = sequence.value;
    self.command.confirmed_sequence = sequence.value - unconfirmed_count.value;
  }
};

template <typename Current, auto... members>
struct Version2Record {
  Current command;

  static void visit_fields(Version2Record& self, WireReader& visit) { visit(self.command.*members...); }
};

using Version2Command = std::variant<
    Version2Input,
    Version2Record<AttachCommand, &AttachCommand::session_id, &AttachCommand::epoch, &AttachCommand::source_epoch,
                   &AttachCommand::boot_id, &AttachCommand::join_payload, &AttachCommand::request_tick>,
    Version2Record<DetachCommand, &DetachCommand::session_id, &DetachCommand::epoch>,
    Version2Record<RenewCommand, &RenewCommand::session_id>,
    Version2Record<CloseCommand, &CloseCommand::session_id, &CloseCommand::epoch>,
    Version2Record<RegisterSiteCommand, &RegisterSiteCommand::site>,
    Version2Record<RemoveSiteCommand, &RemoveSiteCommand::site_id>>;

struct Version2Session : Session {
  static void visit_fields(Version2Session& self, WireReader& visit) {
    visit(self.id, self.activity_entry_number, self.highest_epoch, self.instances, self.inputs);
  }
};

struct Version3Session : Session {
  static void visit_fields(Version3Session& self, WireReader& visit) {
    visit(self.id, self.activity_entry_number, self.highest_epoch, self.instances, self.inputs, self.incarnation_id,
          self.incarnation_number);
  }
};

template <typename StoredSession>
std::optional<std::vector<Session>> convert_sessions(WireReader& reader) {
  const auto sessions = SnapshotTable<StoredSession>::read_records(reader);
  return sessions ? std::optional(std::vector<Session>(sessions->begin(), sessions->end())) : std::nullopt;
}

/// Version 3 differs only in this record, whose positions are discarded.
struct Version3StallReport {
  ReportStallsCommand command;

  static void visit_fields(Version3StallReport& self, WireReader& visit) {
    CoarsePosition site_position;
    std::vector<Hotspot> hotspots;
    visit(self.command.boot_id, self.command.request_tick, site_position, self.command.boundary_sample,
          self.command.interior_sample, hotspots);
  }
};

using Version3Command =
    std::variant<InputCommand, AttachCommand, DetachCommand, RenewCommand, CloseCommand, RegisterSiteCommand,
                 RemoveSiteCommand, AdvanceClockCommand, RestorePartCommand, Version3StallReport>;

template <typename StoredCommand>
std::optional<Bytes> migrate_commands(TickEntry entry) {
  Bytes commands;
  const auto write_command = [&](const auto& record) {
    if constexpr (requires { record.command; }) {
      WireWriter{commands}(Command(record.command));
    } else {
      WireWriter{commands}(Command(record));
    }
  };
  const bool is_valid = visit_records<StoredCommand>(
      entry.commands, [&](const StoredCommand& record, ByteView) { std::visit(write_command, record); });
  entry.commands = commands;
  return is_valid ? std::optional(encode_message(entry)) : std::nullopt;
}

}  // namespace

std::optional<Bytes> migrate_entry(ByteView encoding) {
  WireReader reader(encoding);
  TickEntry entry{.version = tick_entry_layout_version};
  std::uint8_t version = 0;
  reader(version, entry.tick, entry.clock_epoch, entry.commands, entry.limits.entry_size, entry.limits.deferred_share);
  if (version >= 3) {
    reader(entry.rules_version, entry.checkpoint);
  }
  if (!reader.is_valid() || version < 2 || version >= tick_entry_layout_version) {
    return std::nullopt;
  }
  if (version == 4) {
    return encode_message(entry);
  }
  return version == 2 ? migrate_commands<Version2Command>(entry) : migrate_commands<Version3Command>(entry);
}

std::optional<std::vector<Session>> read_sessions(WireReader& reader, std::uint32_t snapshot_version) {
  switch (snapshot_version) {
    case 2:
      return convert_sessions<Version2Session>(reader);
    case 3:
      return convert_sessions<Version3Session>(reader);
    default:
      return SnapshotTable<Session>::read_records(reader);
  }
}

}  // namespace twinrender
