#include "logic/state/logic_state.h"

#include <gmock/gmock.h>

#include "support/logic_script.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr SessionId session_id = 5;

class LogicStateTest : public testing::Test, public LogicScript {
 protected:
  LogicStateTest() { apply_commands({make_join(session_id, 10)}); }

  [[nodiscard]] const InstanceList& get_instances() const { return find_session(session_id)->instances; }

  /// Returns whether the reason is session_closed, or nothing if the command was not rejected.
  std::optional<bool> apply_attach(const AttachCommand& command) {
    const TickEvents& events = apply_commands({command});
    return events.rejections.empty()
               ? std::nullopt
               : std::optional(events.rejections[0].value.reason == AttemptReason::session_closed);
  }
};

TEST_F(LogicStateTest, applies_inputs_once_and_in_sequence) {
  apply_commands({make_tap(session_id, 2), make_tap(session_id, 1), make_tap(session_id, 1)});
  apply_commands({make_tap(session_id, 1), make_tap(session_id, 3), make_tap(session_id, 2), make_tap(99, 1)});
  const InputProgress& inputs = find_session(session_id)->inputs;
  EXPECT_EQ(inputs.input_sequence, 2U);
  EXPECT_THAT(inputs.unconfirmed_ticks, ElementsAre(2, 3));
  EXPECT_EQ(inputs.input_digest, update_input_digest(update_input_digest(0, 1, 2, Bytes{1}), 2, 3, Bytes{1}));
  EXPECT_EQ(state.get_entities().find_entity(session_id)->kind, 2U);
}

TEST_F(LogicStateTest, retains_ticks_until_they_are_confirmed) {
  for (InputSequence sequence = 1; sequence <= 3; ++sequence) {
    apply_commands({make_tap(session_id, sequence)});
  }
  apply_commands({make_tap(session_id, 4, 2)});
  EXPECT_THAT(find_session(session_id)->inputs.unconfirmed_ticks, ElementsAre(4, 5));
}

TEST_F(LogicStateTest, attach_ends_every_instance_except_its_source) {
  apply_commands({AttachCommand{session_id, 2, 1, 20}});
  EXPECT_THAT(get_instances(), ElementsAre(Instance{1, 10}, Instance{2, 20}));
  apply_commands({AttachCommand{session_id, 3, 1, 30}});
  EXPECT_THAT(get_instances(), ElementsAre(Instance{1, 10}, Instance{3, 30}));
  apply_commands({AttachCommand{session_id, 5, 3, 20}});
  EXPECT_THAT(get_instances(), ElementsAre(Instance{3, 30}, Instance{5, 20}));
  EXPECT_EQ(state.get_sessions().get_instance_count(), 2U);
  EXPECT_THAT(state.get_sessions().list_sessions(10), IsEmpty());
}

TEST_F(LogicStateTest, rejects_stale_epochs_but_not_repeats_of_live_instances) {
  EXPECT_EQ(apply_attach({session_id, 3, 1, 30}), std::nullopt);
  EXPECT_EQ(apply_attach({session_id, 3, 1, 30}), std::nullopt);
  EXPECT_EQ(apply_attach({session_id, 2, 1, 20}), false);
  EXPECT_EQ(apply_attach({session_id, 3, 1, 31}), false) << "a restarted edge must not take over the epoch";
  apply_commands({DetachCommand{session_id, 3}});
  EXPECT_EQ(apply_attach({session_id, 3, 1, 30}), false) << "an ended instance must not revive";
  EXPECT_THAT(get_instances(), ElementsAre(Instance{1, 10}));
}

TEST_F(LogicStateTest, opens_no_session_without_join_payload) {
  EXPECT_EQ(apply_attach({99, 2, 1, 20}), true);
  EXPECT_EQ(find_session(99), nullptr);
}

TEST_F(LogicStateTest, only_a_live_instance_closes_the_session) {
  apply_commands({CloseCommand{session_id, 2}});
  ASSERT_NE(find_session(session_id), nullptr);
  apply_commands({CloseCommand{session_id, 1}});
  EXPECT_EQ(find_session(session_id), nullptr);
  EXPECT_EQ(state.get_entities().get_entity_count(), 0U);
}

TEST_F(LogicStateTest, delayed_join_never_reopens_a_closed_session) {
  apply_commands({CloseCommand{session_id, 1}});
  AttachCommand join = make_join(session_id, 10);
  join.request_tick = state.get_tick() + 1;
  EXPECT_EQ(apply_attach(join), true);
  apply_empty_entries(tombstone_entry_count);
  EXPECT_EQ(apply_attach(make_join(session_id, 10)), true);
  join.request_tick = state.get_tick();
  EXPECT_EQ(apply_attach(join), std::nullopt);
}

TEST_F(LogicStateTest, expiry_counts_entries_since_the_last_activity) {
  apply_commands({}, 100 * session_timeout_entry_count);
  for (const Command& activity :
       std::vector<Command>{RenewCommand{session_id}, make_tap(session_id, 1), AttachCommand{session_id, 2, 1, 20}}) {
    apply_commands({activity});
    apply_entries_with_connected_edge(session_timeout_entry_count - 1);
    ASSERT_NE(find_session(session_id), nullptr);
  }
  apply_entries_with_connected_edge(expiry_slice_count);
  EXPECT_EQ(find_session(session_id), nullptr);
}

TEST_F(LogicStateTest, session_outlasts_120_seconds_of_silence_that_begin_just_before_a_renewal) {
  apply_commands({RenewCommand{session_id}});
  apply_entries_with_connected_edge((session_renewal_interval + 120s) / 1s * ticks_per_second - 1);
  EXPECT_NE(find_session(session_id), nullptr);
}

TEST_F(LogicStateTest, session_outlasts_120_seconds_of_silence_after_a_lost_renewal) {
  apply_commands({RenewCommand{session_id}});
  apply_entries_with_connected_edge((2 * session_renewal_interval + 120s) / 1s * ticks_per_second - 1);
  EXPECT_NE(find_session(session_id), nullptr);
}

TEST(SessionTable, snapshot_of_many_tombstones_and_no_session_takes_less_than_a_second_of_entries) {
  SessionTable table;
  for (SessionId id = 1; id <= 20'000; ++id) {
    table.open(id);
    table.close(id, 1, 1);
  }
  table.start_snapshot();
  Bytes snapshot;
  std::size_t part_count = 1;
  for (; !table.append_snapshot_part(snapshot); ++part_count) {
  }
  EXPECT_LT(part_count, ticks_per_second);
}

TEST_F(LogicStateTest, restore_renews_sessions_and_revives_no_tombstone) {
  apply_entries_with_connected_edge(110 * ticks_per_second);
  AttachCommand join = make_join(900, 10);
  apply_commands({join, CloseCommand{900, 1}});
  Backup backup = state.create_backup_header();
  backup.snapshot = state.save_snapshot();
  ASSERT_TRUE(
      apply_commands({RestorePartCommand{.step = RestoreStep::replace, .data = encode_backup(backup).copy_bytes()}})
          .is_world_replaced);

  apply_commands({join});
  EXPECT_EQ(find_session(900), nullptr) << "a delayed join must not open the session again";
  join.request_tick = state.get_tick();
  apply_commands({join});
  EXPECT_NE(find_session(900), nullptr);
  apply_entries_with_connected_edge(119 * ticks_per_second);
  EXPECT_NE(find_session(session_id), nullptr);
}

TEST_F(LogicStateTest, cold_copy_renews_sessions_and_revives_no_tombstone) {
  apply_entries_with_connected_edge(110 * ticks_per_second);
  AttachCommand join = make_join(900, 10);
  apply_commands({join, CloseCommand{900, 1}});
  apply_commands({AdvanceClockCommand{1, state.get_tick() + 5}});

  apply_commands({join});
  EXPECT_EQ(find_session(900), nullptr) << "a delayed join must not open the session again";
  join.request_tick = state.get_tick();
  apply_commands({join});
  EXPECT_NE(find_session(900), nullptr);
  apply_entries_with_connected_edge(119 * ticks_per_second);
  EXPECT_NE(find_session(session_id), nullptr);
}

TEST_F(LogicStateTest, state_shrinks_back_after_sessions_expire) {
  for (SessionId id = 100; id < 1100; ++id) {
    apply_commands({make_join(id, 10, {static_cast<std::int32_t>(id) * 999, 0}), make_tap(id, 1)});
  }
  apply_entries_with_connected_edge(2 * session_timeout_entry_count);
  finish_closes();
  apply_entries_with_connected_edge(tombstone_entry_count + expiry_slice_count);
  LogicScript unused;
  unused.apply_entries_with_connected_edge(1);
  EXPECT_EQ(state.save_snapshot().size(), unused.state.save_snapshot().size());
  EXPECT_EQ(state.get_sessions().get_instance_count(), 0U);
}

TEST_F(LogicStateTest, restored_snapshot_continues_identically) {
  for (SessionId id = 100; id < 400; ++id) {
    apply_commands({make_join(id, id % 7, {static_cast<std::int32_t>(id % 40) * -999, 0}), make_tap(id, 1),
                    CloseCommand{id.get_value() - id % 3 * 10, 1}, RegisterSiteCommand{{std::to_string(id % 5)}}});
  }
  LogicScript copy;
  copy.apply_commands({make_join(9999, 3)});
  copy.state.restore_snapshot(state.save_snapshot());
  EXPECT_EQ(copy.state.get_sessions().list_sessions(3), state.get_sessions().list_sessions(3));
  for (SessionId id = 100; id < 100 + 2 * tombstone_entry_count; ++id) {
    if (id % 50 == 0) {
      ASSERT_EQ(copy.state.save_snapshot(), state.save_snapshot()) << id;
    }
    const std::vector<Command> commands{make_tap(id, 2), make_join(id % 500 + 1, 1)};
    apply_commands(commands);
    copy.apply_commands(commands);
  }
}

TEST_F(LogicStateTest, snapshot_in_parts_holds_the_state_at_its_first_part) {
  SeededRandom random(1);
  const auto apply_random_entry = [&] {
    std::vector<Command> commands;
    for (int count = 0; count < 20; ++count) {
      const SessionId id = 1 + random() % 5000;
      const Session* session = find_session(id);
      const InputSequence sequence = session != nullptr ? session->inputs.input_sequence : 0;
      const WorldPosition position{static_cast<std::int32_t>(random() % 100'000), 0};
      const std::array<Command, 5> choices{
          make_join(id, 1, position), make_join(id, 2), CloseCommand{id, 1}, make_tap(id, sequence + 1, sequence),
          InputCommand{id, sequence + 1, sequence, MarkerGame::encode_position(position)}};
      commands.push_back(choices[random() % choices.size()]);
    }
    apply_commands(commands);
  };
  for (int round = 0; round < 8; ++round) {
    const Bytes expected = state.save_snapshot();
    Bytes snapshot;
    for (std::size_t size = 0; !state.append_snapshot_part(snapshot); size = snapshot.size()) {
      EXPECT_LT(snapshot.size() - size, 1000 + expected.size() / 8);
      apply_random_entry();
    }
    LogicScript copy;
    copy.state.restore_snapshot(snapshot);
    ASSERT_EQ(copy.state.save_snapshot(), expected) << "round=" << round;
    apply_random_entry();
  }
}

TEST_F(LogicStateTest, refuses_damaged_snapshots) {
  Bytes snapshot = state.save_snapshot();
  for (std::size_t size = 0; size < snapshot.size(); ++size) {
    EXPECT_THROW(LogicScript().state.restore_snapshot(ByteView(snapshot).first(size)), InvariantError) << size;
  }
  ++snapshot.front();
  EXPECT_THROW(state.restore_snapshot(snapshot), InvariantError);
}

TEST_F(LogicStateTest, site_directory_reports_only_real_changes) {
  const SiteDescriptor moved{"a", {1, 2}};
  const TickEvents& events =
      apply_commands({RegisterSiteCommand{{"b"}}, RegisterSiteCommand{{"a"}}, RegisterSiteCommand{{"a"}},
                      RegisterSiteCommand{moved}, RemoveSiteCommand{"b"}, RemoveSiteCommand{"c"}});
  EXPECT_EQ(events.site_changes.size(), 4U);
  EXPECT_THAT(state.get_sites(), ElementsAre(moved));
}

TEST(CommandValidation, rejects_values_outside_the_limits) {
  EXPECT_TRUE(is_valid_command(make_tap(1, pending_input_count_max)));
  EXPECT_TRUE(is_valid_command(make_join(1, 1)));
  const Bytes oversized(input_payload_size_max + 1);
  for (const Command& command :
       std::vector<Command>{make_tap(1, pending_input_count_max + 1), make_tap(1, 3, 3),
                            InputCommand{1, 1, 0, oversized}, make_join(0, 1), make_join(game_entity_bit | 1U, 1),
                            AttachCommand{1, 2, 2, 1}, AttachCommand{1, 1, 0, 1, oversized}, RegisterSiteCommand{},
                            RegisterSiteCommand{{"a", {std::nan(""), 0}}}}) {
    EXPECT_FALSE(is_valid_command(command)) << testing::PrintToString(encode_message(command));
  }
}

}  // namespace
}  // namespace twinrender
