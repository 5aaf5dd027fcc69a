#include <gmock/gmock.h>

#include "logic/sequencer.h"
#include "support/logic_script.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

constexpr SessionId session_id = 5;
constexpr IncarnationId first_id = 111;
constexpr IncarnationId second_id = 222;
/// The incarnations start at ticks 1 and 2.
constexpr IncarnationNumber first_number = 1;
constexpr IncarnationNumber second_number = 2;

AttachCommand make_resume(IncarnationId id, StreamEpoch epoch, std::optional<IncarnationId> replaced_id) {
  AttachCommand command = make_join(session_id, 10);
  command.epoch = epoch;
  command.incarnation_id = id;
  command.replaced_incarnation_id = replaced_id;
  return command;
}

InputCommand make_input(IncarnationNumber number, InputSequence sequence) {
  return {session_id, sequence, 0, {1}, number};
}

class IncarnationTest : public testing::Test, public LogicScript {
 protected:
  IncarnationTest() {
    apply_commands({make_resume(first_id, 1, {}), make_input(first_number, 1), make_input(first_number, 2)});
  }

  AttachRejection get_rejection(const AttachCommand& command) {
    return apply_commands({command}).rejections.at(0).value;
  }
  [[nodiscard]] const Session& get_session() const { return *find_session(session_id); }
  [[nodiscard]] std::uint32_t get_tap_count() const { return state.get_entities().find_entity(session_id)->kind; }
};

TEST_F(IncarnationTest, join_of_another_process_gets_a_resume_hint_and_changes_nothing) {
  for (const StreamEpoch epoch : {1, 7}) {
    EXPECT_EQ(get_rejection(make_resume(second_id, epoch, {})).resume_hint, (ResumeHint{first_id, 1}));
  }
  EXPECT_EQ(get_session().incarnation_id, first_id);
  EXPECT_EQ(get_session().inputs.input_sequence, 2U);
}

TEST_F(IncarnationTest, resume_keeps_the_avatar_and_restarts_the_inputs) {
  apply_commands({make_resume(second_id, 2, first_id)});
  EXPECT_THAT(get_session().instances, ElementsAre(Instance{2, 10}));
  EXPECT_EQ(get_session().inputs, InputProgress{});
  apply_commands({make_input(first_number, 1), make_input(first_number, 3)});
  EXPECT_EQ(get_tap_count(), 2U);
  apply_commands({make_input(second_number, 1), make_input(second_number, 1), make_resume(second_id, 2, first_id),
                  make_input(second_number, 1)});
  EXPECT_EQ(get_tap_count(), 3U);
}

TEST_F(IncarnationTest, commands_of_the_replaced_process_have_no_effect) {
  apply_commands({make_resume(second_id, 2, first_id)});
  apply_commands({DetachCommand{session_id, 2, first_id}, CloseCommand{session_id, 2, first_id}});
  EXPECT_EQ(get_rejection({session_id, 9, 1, 20, {}, 0, first_id}).reason, AttemptReason::session_replaced);
  EXPECT_TRUE(get_rejection(make_resume(first_id, 9, {})).resume_hint);
  EXPECT_TRUE(get_rejection(make_resume(333, 9, first_id)).resume_hint);
  EXPECT_EQ(get_session().incarnation_id, second_id);
  EXPECT_THAT(get_session().instances, ElementsAre(Instance{2, 10}));
}

TEST_F(IncarnationTest, input_of_a_closed_session_is_not_applied_to_its_successor) {
  apply_commands({CloseCommand{session_id, 1, first_id}});
  apply_empty_entries(tombstone_entry_count);
  AttachCommand join = make_resume(second_id, 1, {});
  join.request_tick = state.get_tick();
  apply_commands({join, make_input(first_number, 1)});
  EXPECT_EQ(get_tap_count(), 0U);
}

TEST_F(IncarnationTest, queued_inputs_of_the_replaced_process_do_not_hide_those_of_the_new_one) {
  Sequencer sequencer(state);
  const auto add_command = [&](const Command& command) { sequencer.add_command(command, encode_message(command)); };
  add_command(make_input(first_number, 3));
  apply_commands({make_resume(second_id, 2, first_id)});
  add_command(make_input(second_number, 1));
  add_command(make_input(first_number, 4));
  const Bytes entry = sequencer.seal_entry({}, {.tick = state.get_tick() + 1});
  state.apply_entry(*decode_message<TickEntry>(entry));
  EXPECT_EQ(get_session().inputs.input_sequence, 1U);
  EXPECT_EQ(get_tap_count(), 3U);
}

}  // namespace
}  // namespace twinrender
