#include "logic/sequencer.h"

#include <gtest/gtest.h>

#include "logic/indexed_inputs.h"
#include "support/logic_script.h"

namespace twinrender {
namespace {

class SequencerTest : public testing::Test, public LogicScript {
 protected:
  SequencerTest() { apply_commands({make_join(1, 10), make_join(2, 10), make_tap(1, 1)}); }

  bool add_command(const Command& command) { return sequencer.add_command(command, encode_message(command)); }

  Bytes seal_entry(const std::vector<Command>& commands) {
    for (const Command& command : commands) {
      add_command(command);
    }
    return sequencer.seal_entry({}, {.tick = ++sealed_tick});
  }

  /// Offers commands, seals an entry and returns its content as Command records. Sequences must be below 256.
  Bytes seal_commands(const std::vector<Command>& commands) {
    const Bytes encoding = seal_entry(commands);
    const TickEntry entry = decode_message<TickEntry>(encoding).value();
    Bytes records;
    IndexedInputCodec codec;
    for (WireReader reader(entry.indexed_inputs); !reader.get_remainder().empty();) {
      const auto [index, sequence, unconfirmed_count, payload] = codec.read_input(reader);
      WireWriter{records}(Command(InputCommand{state.get_sessions().get_records()[index].id,
                                               std::uint64_t{sequence},
                                               std::uint64_t{sequence} - unconfirmed_count,
                                               {payload.begin(), payload.end()}}));
    }
    records.insert(records.end(), entry.commands.begin(), entry.commands.end());
    return records;
  }

  void apply_entry(const Bytes& encoding) {
    state.apply_entry(decode_message<TickEntry>(encoding).value());
    sequencer.retire_entry(state.get_tick());
  }

  Sequencer sequencer{state};
  Tick sealed_tick = 1;
};

TEST_F(SequencerTest, holds_inputs_during_the_ticks_that_a_restored_log_repeats) {
  const AdvanceClockCommand report{1, sealed_tick + 2};
  EXPECT_EQ(seal_commands({make_tap(1, 2), report}), encode_commands({report}));
  EXPECT_EQ(seal_commands({}), Bytes{});
  EXPECT_EQ(seal_commands({}), encode_commands({make_tap(1, 2)}));
}

TEST_F(SequencerTest, close_and_later_changes_of_its_instances_wait_for_the_queued_inputs_of_its_session) {
  sequencer.set_time_limit(0ns);
  const CloseCommand close{1, 1};
  const DetachCommand detach{1, 1};
  const CloseCommand other_close{2, 1};
  EXPECT_EQ(seal_commands({make_tap(1, 2), make_tap(1, 3), close, detach, other_close}),
            encode_commands({make_tap(1, 2), other_close}));
  EXPECT_EQ(seal_commands({}), encode_commands({make_tap(1, 3), close, detach}));
  EXPECT_EQ(sequencer.get_queued_size(), 0U);
}

TEST_F(SequencerTest, close_waits_for_held_inputs_and_is_lost_with_them) {
  sequencer.hold_inputs_through(sealed_tick + 1);
  EXPECT_EQ(seal_commands({make_tap(1, 2), CloseCommand{1, 1}}), Bytes{});
  sequencer.discard_last_entry();
  EXPECT_EQ(seal_commands({}), Bytes{});
}

TEST_F(SequencerTest, repeats_a_lost_report_for_which_it_holds_inputs) {
  const AdvanceClockCommand report{1, sealed_tick + 1000};
  std::ignore = seal_commands({report});
  sequencer.discard_last_entry();
  EXPECT_EQ(seal_commands({make_tap(1, 2)}), encode_commands({report}));
  EXPECT_EQ(seal_commands({}), Bytes{});
}

TEST_F(SequencerTest, holds_no_input_for_the_lost_clock_command_of_a_restore) {
  std::ignore = seal_commands({AdvanceClockCommand{.tick = sealed_tick + 1000}});
  sequencer.discard_last_entry();
  EXPECT_EQ(seal_commands({make_tap(1, 2)}), encode_commands({make_tap(1, 2)}));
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
  // It is longer than a tap.
  const DetachCommand detach{2, 1, std::numeric_limits<IncarnationId>::max()};
  EXPECT_EQ(seal_commands({make_tap(1, 2), make_tap(2, 1), make_tap(1, 3), make_tap(1, 4), detach}),
            encode_commands({make_tap(1, 2), detach}));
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

TEST_F(SequencerTest, backend_request_enters_the_log_once_unless_its_node_has_missed_the_result) {
  const Command request = BackendCommand{.request_id = 7, .operation = EventAcknowledgement{}};
  const Bytes entry = seal_entry({request, request});
  EXPECT_EQ(decode_message<TickEntry>(entry).value().commands.size(), encode_commands({request}).size());
  EXPECT_EQ(seal_commands({request}), Bytes{});
  apply_entry(entry);
  sequencer.add_command(request, encode_message(request), state.get_tick() - 1);
  EXPECT_EQ(seal_commands({}), Bytes{});
  sequencer.add_command(request, encode_message(request), state.get_tick());
  EXPECT_EQ(seal_commands({}), encode_commands({request}));
}

TEST_F(SequencerTest, handover_passes_waiting_joins_and_a_sessions_own_commands_do_not) {
  std::vector<Command> commands;
  for (SessionId id = 100; id < 200; ++id) {
    commands.emplace_back(make_join(id, 10));
  }
  commands.insert(commands.end(), {DetachCommand{199, 1}, AttachCommand{1, 2, 1, 20}});
  apply_entry(seal_entry(commands));
  ASSERT_EQ(find_session(199), nullptr);
  EXPECT_EQ(find_session(1)->instances.size(), 2U);
  while (sequencer.get_queued_size() > 0) {
    apply_entry(seal_entry({}));
  }
  EXPECT_EQ(state.get_sessions().get_session_count(), 102U);
  EXPECT_TRUE(find_session(199)->instances.empty());
}

/// Equal sequences make every session accept an input that names it by a wrong index.
class IndexedInputTest : public SequencerTest {
 protected:
  static constexpr std::uint64_t session_count = 640;

  IndexedInputTest() {
    std::vector<Command> commands{make_tap(2, 1)};
    for (SessionId id = 3; id <= session_count; ++id) {
      commands.insert(commands.end(), {make_join(id, 10), make_tap(id, 1)});
    }
    // One measured run of all inputs lets an entry take as many.
    std::ranges::stable_partition(
        commands, [](const Command& command) { return !std::holds_alternative<InputCommand>(command); });
    apply_commands(commands);
    sealed_tick = state.get_tick();
  }

  /// Seals an input with the session's id as its payload for each session.
  Bytes seal_all_inputs() {
    for (SessionId id = 1; id <= session_count; ++id) {
      add_command(InputCommand{id, 2, 1, encode_message(static_cast<std::uint16_t>(id.get_value()))});
    }
    return seal_entry({});
  }

  /// Returns the number of inputs that the result of seal_all_inputs() applies, each of which must reach its session.
  std::size_t apply_all_inputs(const Bytes& encoding) {
    const std::uint64_t previous_count = state.get_applied_input_count();
    for (const auto& [boot_id, input] : state.apply_entry(decode_message<TickEntry>(encoding).value()).inputs) {
      EXPECT_EQ(decode_message<std::uint16_t>(input.payload), input.session_id.get_value());
    }
    return state.get_applied_input_count() - previous_count;
  }

  std::size_t apply_all_inputs_behind(const std::vector<Command>& in_flight_commands) {
    const Bytes in_flight_entry = seal_entry(in_flight_commands);
    const Bytes entry = seal_all_inputs();
    apply_entry(in_flight_entry);
    return apply_all_inputs(entry);
  }
};

TEST_F(IndexedInputTest, input_takes_three_bytes_beside_its_payload) {
  const Bytes entry = seal_all_inputs();
  EXPECT_LE(entry.size(), sizeof(TickEntry) + session_count * (3 + sizeof(std::uint16_t)));
  EXPECT_EQ(apply_all_inputs(entry), session_count);
}

TEST_F(IndexedInputTest, order_of_two_sessions_alternates) {
  EXPECT_EQ(seal_commands({make_tap(1, 2), make_tap(2, 2)}), encode_commands({make_tap(2, 2), make_tap(1, 2)}));
  EXPECT_EQ(seal_commands({make_tap(1, 3), make_tap(2, 3)}), encode_commands({make_tap(1, 3), make_tap(2, 3)}));
}

TEST_F(IndexedInputTest, inputs_reach_their_sessions_after_closes_in_flight) {
  std::vector<Command> closes;
  std::vector<Command> measured_commands;
  for (SessionId id = 1; id <= 100; ++id) {
    closes.emplace_back(CloseCommand{id, 1});
    const SessionId other_id = session_count + id.get_value();
    measured_commands.insert(measured_commands.end(), {make_join(other_id, 10), CloseCommand{other_id, 1}});
  }
  // One entry then takes all closes.
  apply_commands(measured_commands);
  sealed_tick = state.get_tick();
  EXPECT_EQ(apply_all_inputs_behind(closes), session_count - closes.size());
}

TEST_F(IndexedInputTest, input_does_not_reach_an_incarnation_that_starts_in_flight) {
  const AttachCommand resume{.session_id = 5,
                             .epoch = 2,
                             .boot_id = 10,
                             .join_payload = Bytes{},
                             .incarnation_id = 7,
                             .replaced_incarnation_id = 0};
  EXPECT_EQ(apply_all_inputs_behind({resume}), session_count - 1);
}

TEST_F(IndexedInputTest, inputs_reach_their_sessions_after_expiries_in_flight) {
  std::vector<Command> renewals;
  for (SessionId id = session_count / 2; id <= session_count; ++id) {
    renewals.emplace_back(RenewCommand{id});
  }
  apply_entries_with_connected_edge(session_timeout_entry_count - 3);
  apply_commands(renewals);
  apply_empty_entries(2);
  sealed_tick = state.get_tick();
  const std::size_t previous_session_count = state.get_sessions().get_session_count();
  const std::size_t input_count = apply_all_inputs_behind({});
  EXPECT_LT(input_count, previous_session_count);
  EXPECT_GE(input_count,
            state.get_sessions().get_session_count() - state.get_backend().logins.get_closing_sessions().size());
  EXPECT_EQ(find_session(session_count - 7)->inputs.input_sequence, 2U);
}

TEST_F(IndexedInputTest, inputs_do_not_reach_a_world_that_is_restored_in_flight) {
  Backup backup = state.create_backup_header();
  backup.snapshot = state.save_snapshot();
  EXPECT_EQ(apply_all_inputs_behind({RestorePartCommand{
                .restore_id = 1, .step = RestoreStep::replace, .data = encode_backup(backup).copy_bytes()}}),
            0U);
}

TEST_F(IndexedInputTest, repeat_after_a_discarded_entry_is_not_taken_for_a_later_input) {
  constexpr std::uint64_t last_sequence = 257;
  for (InputSequence sequence = 2; sequence <= last_sequence; ++sequence) {
    add_command(make_tap(1, sequence, sequence - 1));
  }
  const Bytes in_flight_entry = seal_entry({});
  seal_entry({make_tap(1, last_sequence + 1, last_sequence)});
  sequencer.discard_last_entry();
  const Bytes entry = seal_entry({make_tap(1, 2, 1)});
  apply_entry(in_flight_entry);
  apply_entry(entry);
  EXPECT_EQ(find_session(1)->inputs.input_sequence, last_sequence);
}

}  // namespace
}  // namespace twinrender
