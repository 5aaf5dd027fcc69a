#include "protocol/errors.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

class InvariantCheckerTest : public testing::Test {
 protected:
  /// Checks a state with one session. Without epochs, the session is closed.
  void check_state(Tick tick, std::initializer_list<StreamEpoch> epochs, std::uint64_t state_hash = 0) {
    SessionTable sessions;
    if (!std::empty(epochs)) {
      Session& session = sessions.open(1);
      for (const StreamEpoch epoch : epochs) {
        session.instances.push_back({epoch, 1});
      }
    }
    checker.check_state("logic:1", tick, state_hash, sessions);
  }

  Scenario scenario = create_handover_scenario();
  Scheduler scheduler;
  Trace trace{scheduler, nullptr};
  InvariantChecker checker{scenario, trace};
};

TEST_F(InvariantCheckerTest, rejects_unequal_state_hashes_at_one_tick) {
  check_state(1, {1}, 7);
  check_state(2, {1}, 8);
  check_state(1, {1}, 7);
  EXPECT_THROW(check_state(2, {1}, 7), InvariantError);
}

TEST_F(InvariantCheckerTest, rejects_a_third_instance) {
  check_state(1, {1, 2});
  EXPECT_THROW(check_state(2, {1, 2, 3}), InvariantError);
}

TEST_F(InvariantCheckerTest, rejects_a_revived_instance) {
  check_state(1, {1, 2});
  check_state(2, {2});
  EXPECT_THROW(check_state(3, {1, 2}), InvariantError);
}

TEST_F(InvariantCheckerTest, rejects_a_reopened_session) {
  check_state(1, {1});
  check_state(2, {});
  EXPECT_THROW(check_state(3, {1}), InvariantError);
}

TEST_F(InvariantCheckerTest, rejects_twins_that_disagree_unless_a_site_has_a_defect) {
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
