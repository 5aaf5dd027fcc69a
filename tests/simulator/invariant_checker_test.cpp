#include "protocol/errors.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

class InvariantCheckerTest : public testing::Test {
 protected:
  /// Checks a state with one session. Without epochs, the session is closed.
  void check_state(Tick tick, std::initializer_list<StreamEpoch> epochs, InputSequence input_sequence = 0,
                   std::uint64_t state_hash = 0) {
    SessionTable sessions;
    for (const StreamEpoch epoch : epochs) {
      Session& session = sessions.get_session_count() == 0 ? sessions.open(1) : *sessions.find(1);
      session.instances.push_back({epoch, 1});
      session.inputs.input_sequence = input_sequence;
    }
    checker.check_state("logic:1", tick, state_hash, sessions);
  }

  Scenario scenario = create_handover_scenario();
  Scheduler scheduler;
  Trace trace{scheduler, nullptr};
  InvariantChecker checker{scenario, trace};
};

TEST_F(InvariantCheckerTest, RejectsUnequalStateHashesAtOneTick) {
  check_state(1, {1}, 0, 7);
  check_state(2, {1}, 0, 8);
  check_state(1, {1}, 0, 7);
  EXPECT_THROW(check_state(2, {1}, 0, 7), InvariantError);
}

TEST_F(InvariantCheckerTest, RejectsALostOrEarlyAcknowledgedInput) {
  checker.record_acknowledgement(0, 1, 5, 0);
  check_state(4, {1}, 0);
  check_state(5, {1}, 1);
  check_state(6, {1}, 2);
  EXPECT_THROW(check_state(7, {1}, 0), InvariantError);
  EXPECT_THROW(check_state(3, {1}, 1), InvariantError);
}

TEST_F(InvariantCheckerTest, RejectsAThirdInstance) {
  check_state(1, {1, 2});
  EXPECT_THROW(check_state(2, {1, 2, 3}), InvariantError);
}

TEST_F(InvariantCheckerTest, RejectsARevivedInstance) {
  check_state(1, {1, 2});
  check_state(2, {2});
  EXPECT_THROW(check_state(3, {1, 2}), InvariantError);
}

TEST_F(InvariantCheckerTest, RejectsAReopenedSession) {
  check_state(1, {1});
  check_state(2, {});
  EXPECT_THROW(check_state(3, {1}), InvariantError);
}

TEST_F(InvariantCheckerTest, RejectsTwinsThatDisagreeUnlessASiteHasADefect) {
  const HandoverRecord mismatch{.source_site_id = "s1",
                                .destination_site_id = "s2",
                                .outcome = AttemptOutcome::cancelled,
                                .reason = "state_mismatch"};
  EXPECT_THROW(checker.record_handover(0, mismatch), InvariantError);
  scenario.sites[1].defect = hidden_state_defect;
  EXPECT_NO_THROW(checker.record_handover(0, mismatch));
}

}  // namespace
}  // namespace twinrender
