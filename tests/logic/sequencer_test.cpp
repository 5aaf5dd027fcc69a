#include "logic/sequencer.h"

#include <gtest/gtest.h>

#include "support/logic_script.h"

namespace twinrender {
namespace {

class SequencerTest : public testing::Test, public LogicScript {
 protected:
  SequencerTest() { apply_commands({make_join(1, 10), make_join(2, 10), make_tap(1, 1)}); }

  bool add_command(const Command& command) { return sequencer.add_command(command, encode_message(command)); }

  /// Offers commands, seals an entry and returns its Command records.
  Bytes seal_commands(const std::vector<Command>& commands) {
    for (const Command& command : commands) {
      add_command(command);
    }
    const Bytes entry = sequencer.seal_entry({}, {.tick = ++sealed_tick});
    const ByteView records = decode_message<TickEntry>(entry)->commands;
    return {records.begin(), records.end()};
  }

  Sequencer sequencer{state};
  Tick sealed_tick = 1;
};

TEST_F(SequencerTest, holds_inputs_during_the_ticks_that_a_restored_log_repeats) {
  const AdvanceClockCommand report{.tick = sealed_tick + 2};
  EXPECT_EQ(seal_commands({make_tap(1, 2), report}), encode_commands({report}));
  EXPECT_EQ(seal_commands({}), Bytes{});
  EXPECT_EQ(seal_commands({}), encode_commands({make_tap(1, 2)}));
}

TEST_F(SequencerTest, drops_repeats_that_are_applied_or_in_flight) {
  const AttachCommand attach{1, 2, 1, 20};
  EXPECT_EQ(seal_commands({make_tap(1, 1), make_tap(1, 3), make_tap(1, 2), make_tap(1, 2), make_tap(9, 1),
                           make_join(1, 10), attach, attach}),
            encode_commands({make_tap(1, 2), attach}));
  EXPECT_EQ(seal_commands({make_tap(1, 2), make_tap(1, 3), attach}), encode_commands({make_tap(1, 3)}));
  apply_commands({make_tap(1, 2), attach});
  sequencer.retire_entry(2);
  EXPECT_EQ(seal_commands({make_tap(1, 3), make_tap(1, 4), attach}), encode_commands({make_tap(1, 4)}));
}

TEST_F(SequencerTest, accepts_commands_again_when_their_entry_is_gone) {
  const std::vector<Command> commands{make_tap(1, 2), AttachCommand{9, 2, 1, 20}};
  ASSERT_EQ(seal_commands(commands), encode_commands(commands));
  sequencer.discard_last_entry();
  EXPECT_EQ(seal_commands(commands), encode_commands(commands));
  sequencer.retire_entry(sealed_tick);
  EXPECT_EQ(sequencer.get_in_flight_entry_count(), 0U);
  EXPECT_EQ(seal_commands(commands), encode_commands(commands));
}

TEST_F(SequencerTest, inputs_beyond_the_size_limit_wait_in_order_and_other_commands_do_not) {
  sequencer.set_limits({.entry_size = static_cast<std::uint32_t>(2 * encode_commands({make_tap(1, 2)}).size())});
  EXPECT_EQ(seal_commands({make_tap(1, 2), make_tap(2, 1), make_tap(1, 3), make_tap(1, 4), DetachCommand{2, 1}}),
            encode_commands({make_tap(1, 2), DetachCommand{2, 1}}));
  apply_commands({make_tap(1, 2)});
  sequencer.retire_entry(2);
  EXPECT_EQ(seal_commands({make_tap(1, 3), make_tap(1, 5)}), encode_commands({make_tap(2, 1), make_tap(1, 3)}));
  sequencer.discard_last_entry();
  EXPECT_EQ(seal_commands({make_tap(1, 3)}), encode_commands({make_tap(1, 3)}));
}

TEST_F(SequencerTest, one_sessions_flood_leaves_room_for_others) {
  InputSequence sequence = 2;
  while (add_command(InputCommand{1, sequence, sequence - 1, Bytes(input_payload_size_max)})) {
    ++sequence;
  }
  EXPECT_TRUE(add_command(make_tap(2, 1)));
  EXPECT_FALSE(add_command(InputCommand{2, 2, 0, Bytes(input_payload_size_max)}));
  std::size_t renewal_count = 0;
  while (add_command(RenewCommand{2})) {
    ++renewal_count;
  }
  EXPECT_GT(renewal_count, 100'000U);
  EXPECT_LE(seal_commands({}).size(), entry_size_max);
  EXPECT_NE(seal_commands({make_tap(1, sequence, sequence - 1)}), Bytes{});
}

}  // namespace
}  // namespace twinrender
