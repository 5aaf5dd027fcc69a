#include "logic/verification/state_confirmation.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

/// Node 1 is one of five voters, and node 6 is a learner.
class StateConfirmationTest : public testing::Test {
 protected:
  void add_states(std::initializer_list<NodeId> peer_ids, Checkpoint state) {
    for (const NodeId id : peer_ids) {
      confirmation.add_report(id, {.applied_state = state});
    }
  }

  Tick compute_confirmed_tick() {
    confirmation.compare_states({{1}, {2}, {3}, {4}, {5}, {6, "", false}});
    return confirmation.get_confirmed_state().tick;
  }

  StateConfirmation confirmation{1};
};

TEST_F(StateConfirmationTest, needs_a_quorum_of_the_voters) {
  confirmation.add_own_state({10, 77});
  add_states({2, 2, 6}, {10, 77});
  add_states({3}, {10, 78});
  EXPECT_EQ(compute_confirmed_tick(), 0U);
  add_states({4}, {10, 77});
  EXPECT_EQ(compute_confirmed_tick(), 0U);
  add_states({5}, {10, 77});
  EXPECT_EQ(compute_confirmed_tick(), 10U);
  EXPECT_EQ(confirmation.get_rejected_tick(), 0U);
}

TEST_F(StateConfirmationTest, without_its_rule_confirms_a_state_that_the_quorum_contradicts) {
  for (const SafetyRule disabled_rule : {SafetyRule::none, SafetyRule::confirmation}) {
    confirmation = StateConfirmation(1, disabled_rule);
    confirmation.add_own_state({10, 77});
    add_states({2, 3, 4, 5}, {10, 78});
    EXPECT_EQ(compute_confirmed_tick() == 0, disabled_rule == SafetyRule::none);
  }
}

TEST_F(StateConfirmationTest, accepts_an_equal_state_that_a_peer_has_confirmed) {
  confirmation.add_own_state({10, 77});
  confirmation.add_own_state({11, 78});
  confirmation.add_report(2, {.confirmed_state = {10, 77}});
  confirmation.add_report(2, {.confirmed_state = {11, 79}});
  EXPECT_EQ(compute_confirmed_tick(), 10U);
}

TEST_F(StateConfirmationTest, lagging_replica_uses_earlier_reports) {
  for (Tick tick = 10; tick < 300; ++tick) {
    add_states({2, 3, 5}, {tick, 77});
  }
  EXPECT_EQ(compute_confirmed_tick(), 0U);
  confirmation.add_own_state({10, 77});
  EXPECT_EQ(compute_confirmed_tick(), 10U);
}

TEST_F(StateConfirmationTest, rejects_a_contradicted_state_before_a_confirmed_one) {
  for (const Tick tick : {10, 11, 12}) {
    confirmation.add_own_state({tick, 77});
  }
  add_states({2}, {10, 78});
  add_states({2}, {11, 77});
  add_states({2, 3, 5}, {12, 77});
  EXPECT_EQ(compute_confirmed_tick(), 12U);
  EXPECT_EQ(confirmation.get_rejected_tick(), 10U);
}

TEST_F(StateConfirmationTest, rejects_a_state_whose_reports_are_all_lost) {
  confirmation.add_own_state({10, 78});
  confirmation.add_own_state({11, 77});
  add_states({2, 3, 5}, {11, 77});
  ASSERT_EQ(compute_confirmed_tick(), 11U);
  EXPECT_EQ(confirmation.get_rejected_tick(), 10U);
}

TEST_F(StateConfirmationTest, rejects_the_unconfirmed_states_before_a_snapshot) {
  confirmation.add_own_state({10, 77});
  confirmation.replace_own_state({20, 78});
  add_states({2, 3, 5}, {20, 78});
  EXPECT_EQ(compute_confirmed_tick(), 20U);
  EXPECT_EQ(confirmation.get_rejected_tick(), 10U);
}

}  // namespace
}  // namespace twinrender
