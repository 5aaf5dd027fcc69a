// tests/upgrade runs a build with a later format. These tests cover what this build does with that one's data.
#include <gmock/gmock.h>

#include "logic/replica.h"
#include "logic/sequencer.h"
#include "support/logic_script.h"

namespace twinrender {
namespace {

constexpr FormatVersion later_version = tick_entry_version + 1;

Bytes create_later_snapshot() {
  LogicScript script;
  script.apply_commands({make_join(1, 10)});
  Bytes snapshot = script.state.save_snapshot();
  snapshot.at(sizeof(std::uint32_t)) = later_version;
  return snapshot;
}

void expect_missing_format(Replica& replica) {
  ASSERT_TRUE(replica.get_halt());
  EXPECT_EQ(replica.get_halt()->cause, HaltCause::missing_format);
  EXPECT_EQ(replica.get_halt()->format_version, later_version);
  EXPECT_EQ(replica.get_report().format_version_max, 0U);
  EXPECT_EQ(replica.apply_entry(encode_message(TickEntry{.tick = 9})), nullptr);
  // It would replace the later snapshot with one of an older state.
  Bytes snapshot;
  for (int part = 0; part < 10; ++part) {
    EXPECT_FALSE(replica.append_snapshot_part(snapshot));
  }
}

TEST(FormatActivation, later_entry_halts_the_replica) {
  const MarkerGame game;
  Replica replica(game);
  ASSERT_NE(replica.apply_entry(encode_message(TickEntry{.tick = 1})), nullptr);
  EXPECT_EQ(replica.apply_entry(Bytes{later_version, 0xFF}), nullptr);
  expect_missing_format(replica);
  EXPECT_EQ(replica.get_state().get_tick(), 1U);
}

TEST(FormatActivation, later_snapshot_halts_the_replica) {
  const MarkerGame game;
  Replica replica(game);
  replica.restore_snapshot(create_later_snapshot());
  expect_missing_format(replica);
}

TEST(FormatActivation, backup_of_an_inactive_format_is_refused) {
  const LogicScript script;
  Backup backup = script.state.create_backup_header();
  backup.snapshot = create_later_snapshot();
  EXPECT_THAT(script.state.find_restore_refusal(backup), testing::Optional(testing::HasSubstr("format_version=")));
}

TEST(FormatActivation, unknown_field_of_a_command_does_not_enter_the_log) {
  const LogicScript script;
  Sequencer sequencer(script.state);
  const Command command = RenewCommand{1};
  Bytes encoding = encode_message(command);
  encoding.insert(encoding.end(), {0x78, 1});
  encoding.front() += 2;
  ASSERT_TRUE(sequencer.add_command(decode_message<Command>(encoding).value(), encoding));
  const Bytes entry = sequencer.seal_entry({}, {.tick = 1});
  EXPECT_THAT(decode_message<TickEntry>(entry).value().commands, testing::ElementsAreArray(encode_message(command)));
}

}  // namespace
}  // namespace twinrender
