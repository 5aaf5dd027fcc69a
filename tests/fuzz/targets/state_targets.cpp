// Targets for the logic tier's snapshots, entries and backups, of every released version.
#include "fuzz/fuzz_target.h"
#include "logic/replica.h"
#include "support/logic_script.h"
#include "support/released_formats.h"

namespace twinrender {
namespace {

/// A state that was accepted must survive a restart.
void check_round_trip(const LogicState& state) {
  LogicScript restarted;
  restarted.state.restore_snapshot(state.save_snapshot());
  check_invariant(restarted.state.get_hash() == state.get_hash(), "hash={} has become {} in a snapshot",
                  state.get_hash(), restarted.state.get_hash());
}

Bytes create_current_snapshot() {
  LogicScript script;
  script.apply_commands(
      {make_join(1, 5), make_join(2, 5), make_tap(1, 1), CloseCommand{2, 1}, RegisterSiteCommand{{"s1", {1, 1}}}});
  return script.state.save_snapshot();
}

/// input is a snapshot with its size, and the entry after it.
bool run_migration_input(ByteView input) {
  WireReader reader(input);
  ByteView snapshot;
  reader(snapshot);
  const MarkerGame game;
  Replica replica(game);
  bool is_applied = false;
  // The error stops the node with a message.
  try_parse<InvariantError>([&] {
    replica.restore_snapshot(snapshot);
    is_applied = replica.apply_entry(reader.get_remainder()) != nullptr;
    std::ignore = replica.get_state().save_snapshot();
  });
  return is_applied;
}

std::vector<Bytes> create_migration_seeds() {
  const Bytes commands = encode_commands({make_tap(1, 2), make_join(3, 5)});
  std::vector<Bytes> seeds;
  for (const auto& [snapshot, entry] :
       {std::pair(parse_hex(version_2_snapshot), parse_hex(version_2_entry)),
        std::pair(parse_hex(hotspot_snapshot), parse_hex(hotspot_entry)),
        std::pair(create_current_snapshot(), encode_message(TickEntry{.tick = 2, .commands = commands}))}) {
    WireWriter writer(seeds.emplace_back());
    writer(snapshot);
    writer.write_raw(entry.data(), entry.size());
  }
  return seeds;
}

/// input is a backup file, and also the snapshot of one with a valid checksum. Every voter applies a restore, so no
/// backup may make one throw, then or later.
bool run_backup_input(ByteView input) {
  try_parse<InputError>([&] { std::ignore = decode_backup(Bytes(input.begin(), input.end())); });
  LogicScript script;
  script.apply_commands({make_join(9, 5)}, 100'000);
  Backup backup = script.state.create_backup_header();
  backup.snapshot.append_bytes(input);
  const bool is_restored =
      script
          .apply_commands({RestorePartCommand{
              .restore_id = 1, .step = RestoreStep::replace, .data = encode_backup(backup).copy_bytes()}})
          .is_world_replaced;
  script.apply_commands({make_tap(1, 2), make_join(3, 5), make_tap(3, 1)});
  script.apply_commands({CloseCommand{1, 1}, CloseCommand{3, 1}});
  script.apply_empty_entries(2);
  check_round_trip(script.state);
  return is_restored;
}

std::vector<Bytes> create_backup_seeds() {
  return {create_current_snapshot(), parse_hex(version_2_snapshot), parse_hex(hotspot_snapshot),
          encode_backup({.snapshot = create_current_snapshot()}).copy_bytes()};
}

}  // namespace

std::vector<FuzzTarget> list_state_targets() {
  return {{"migration", run_migration_input, create_migration_seeds},
          {"backup", run_backup_input, create_backup_seeds}};
}

}  // namespace twinrender
