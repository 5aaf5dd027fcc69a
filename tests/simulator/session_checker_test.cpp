#include "simulator/session_checker.h"

#include <gtest/gtest.h>

#include "protocol/errors.h"

namespace twinrender {
namespace {

constexpr SessionId session_id = 1;

/// Process 0 has created the inputs 'a', 'b' and 'c', and seen 'a' acknowledged at tick 10. Process 1 is its restart.
class SessionCheckerTest : public testing::Test {
 protected:
  SessionCheckerTest() {
    checker.add_process("p1", session_id);
    ledger.record_opening(writer_id, 5, session_id);
    display_frame(0, 6);
    create_inputs(0, "abc");
    apply_input(10, 'a');
    checker.record_acknowledgement(0, 1, 10, 0);
  }

  void create_inputs(std::size_t player_index, std::string_view payloads) {
    for (const char payload : payloads) {
      checker.record_input(player_index, 0, InputKind::tap, Bytes(1, payload), 0);
    }
  }
  void apply_input(Tick tick, char payload) { ledger.record_input(writer_id, tick, session_id, Bytes(1, payload)); }
  void display_frame(std::size_t player_index, Tick tick) {
    checker.record_frame(player_index, {.tick = tick, .state_tick = tick});
  }
  void restart_process(std::string_view payloads) {
    checker.add_process("p1.2", session_id);
    create_inputs(1, payloads);
  }
  void end_process(AttemptReason reason) { ASSERT_TRUE(checker.record_session_end(0, reason)); }
  bool has_violation() const {
    try {
      checker.check_sessions();
      return false;
    } catch (const InvariantError&) {
      return true;
    }
  }

  InputLedger ledger;
  InputLedger::WriterId writer_id = ledger.create_writer_id();
  SessionChecker checker{ledger};
};

TEST_F(SessionCheckerTest, ignores_the_replay_of_another_node) {
  ledger.record_input(ledger.create_writer_id(), 10, session_id, Bytes{'a'});
  EXPECT_FALSE(has_violation());
}

TEST_F(SessionCheckerTest, rejects_an_input_applied_twice) {
  apply_input(11, 'a');
  EXPECT_TRUE(has_violation());
}

TEST_F(SessionCheckerTest, rejects_a_skipped_input) {
  apply_input(11, 'c');
  EXPECT_TRUE(has_violation());
}

TEST_F(SessionCheckerTest, rejects_an_acknowledgement_of_another_tick_or_of_a_lost_input) {
  checker.record_acknowledgement(0, 2, 11, 0);
  EXPECT_TRUE(has_violation());
  apply_input(12, 'b');
  EXPECT_TRUE(has_violation());
}

TEST_F(SessionCheckerTest, accepts_a_restart_whose_first_payload_equals_an_unapplied_one) {
  restart_process("bx");
  apply_input(20, 'b');
  apply_input(21, 'x');
  checker.record_acknowledgement(1, 1, 20, 0);
  end_process(AttemptReason::session_replaced);
  EXPECT_FALSE(has_violation());
}

TEST_F(SessionCheckerTest, rejects_an_old_input_that_counts_as_the_new_process) {
  restart_process("x");
  apply_input(20, 'b');
  checker.record_acknowledgement(1, 1, 20, 0);
  EXPECT_TRUE(has_violation());
}

TEST_F(SessionCheckerTest, rejects_an_old_input_after_a_new_one) {
  restart_process("x");
  apply_input(20, 'x');
  apply_input(21, 'b');
  EXPECT_TRUE(has_violation());
}

TEST_F(SessionCheckerTest, rejects_a_frame_of_a_replaced_process) {
  restart_process("");
  display_frame(1, 20);
  display_frame(0, 19);
  EXPECT_FALSE(has_violation());
  display_frame(0, 20);
  EXPECT_TRUE(has_violation());
}

TEST_F(SessionCheckerTest, rejects_a_replacement_without_a_second_process) {
  end_process(AttemptReason::session_replaced);
  EXPECT_TRUE(has_violation());
}

TEST_F(SessionCheckerTest, rejects_a_rollback_without_a_restore) {
  end_process(AttemptReason::session_rolled_back);
  EXPECT_TRUE(has_violation());
}

TEST_F(SessionCheckerTest, rejects_the_end_of_a_session_that_lost_nothing) {
  checker.record_restore(10, 30);
  end_process(AttemptReason::session_rolled_back);
  EXPECT_TRUE(has_violation());
}

TEST_F(SessionCheckerTest, requires_the_end_of_a_session_that_lost_an_acknowledged_input) {
  checker.record_restore(9, 30);
  display_frame(0, 30);
  end_process(AttemptReason::session_rolled_back);
  EXPECT_FALSE(has_violation());
  display_frame(0, 31);
  EXPECT_TRUE(has_violation());
}

TEST_F(SessionCheckerTest, accepts_a_rollback_only_if_a_buffered_frame_can_show_the_lost_input) {
  apply_input(40, 'b');
  checker.record_restore(10, 41);
  end_process(AttemptReason::session_rolled_back);
  checker.record_frame(0, {.tick = 23, .state_tick = 10});
  EXPECT_TRUE(has_violation());
  checker.record_frame(0, {.tick = 24, .state_tick = 10});
  EXPECT_FALSE(has_violation());
}

TEST_F(SessionCheckerTest, rejects_another_reason_than_a_rollback_after_a_restore) {
  checker.record_restore(4, 30);
  for (const AttemptReason reason :
       {AttemptReason::session_replaced, AttemptReason::session_closed, AttemptReason::session_rolled_back}) {
    end_process(reason);
    EXPECT_EQ(has_violation(), reason != AttemptReason::session_rolled_back) << get_name(reason);
  }
}

TEST_F(SessionCheckerTest, accepts_a_rollback_for_an_uncommitted_input_of_a_cold_copy) {
  checker.record_restore(10, 30, 12);
  apply_input(12, 'b');
  end_process(AttemptReason::session_rolled_back);
  EXPECT_FALSE(has_violation());
}

TEST_F(SessionCheckerTest, rejects_a_rollback_for_an_input_beyond_the_cold_copy) {
  checker.record_restore(10, 30, 12);
  apply_input(13, 'b');
  end_process(AttemptReason::session_rolled_back);
  EXPECT_TRUE(has_violation());
}

TEST_F(SessionCheckerTest, requires_that_exactly_the_restart_resumes) {
  restart_process("");
  for (const bool is_first_resumed : {false, true}) {
    for (const bool is_second_resumed : {false, true}) {
      checker.record_session_start(0, is_first_resumed);
      checker.record_session_start(1, is_second_resumed);
      EXPECT_EQ(has_violation(), is_first_resumed || !is_second_resumed);
    }
  }
}

TEST_F(SessionCheckerTest, requires_the_end_of_a_session_that_lost_its_opening) {
  checker.add_process("p2", session_id.get_value() + 1);
  ledger.record_opening(writer_id, 20, session_id.get_value() + 1);
  display_frame(1, 21);
  checker.record_restore(15, 30);
  EXPECT_FALSE(has_violation());
  display_frame(1, 41);
  EXPECT_TRUE(has_violation());
  ledger.record_opening(writer_id, 40, session_id.get_value() + 1);
  EXPECT_FALSE(has_violation());
}

TEST_F(SessionCheckerTest, ends_a_reopened_session_only_at_the_restore_that_takes_its_last_opening) {
  checker.add_process("p2", session_id.get_value() + 1);
  ledger.record_opening(writer_id, 20, session_id.get_value() + 1);
  display_frame(1, 21);
  checker.record_restore(15, 30);
  ledger.record_opening(writer_id, 40, session_id.get_value() + 1);
  display_frame(1, 50);
  checker.record_restore(35, 50);
  EXPECT_FALSE(has_violation());
  display_frame(1, 51);
  EXPECT_TRUE(has_violation());
  checker.record_restore(55, 60);
  EXPECT_TRUE(has_violation());
}

TEST_F(SessionCheckerTest, rejects_a_frame_of_a_session_that_was_never_opened) {
  checker.add_process("p2", session_id.get_value() + 1);
  EXPECT_FALSE(has_violation());
  display_frame(1, 21);
  EXPECT_TRUE(has_violation());
}

}  // namespace
}  // namespace twinrender
