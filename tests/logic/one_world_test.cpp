#include <gmock/gmock.h>

#include "logic/scoring_cluster.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class OneWorldTest : public ScoringCluster {
 protected:
  /// Waits until every snapshot includes the first tap, so that no restart replays it.
  OneWorldTest() { run_for(5s); }

  void make_leader(std::size_t index) {
    for (int attempt = 0; attempt < 5 && find_leader() != index; ++attempt) {
      nodes[find_leader()]->logic->get_consensus().transfer_leadership(now);
      run_for(1s);
    }
    ASSERT_EQ(find_leader(), index);
  }

  void restart_feed_node_with_undeclared_game() {
    restart_node(0, undeclared_game);
    run_for(12s);
    ASSERT_EQ(client.get_active_connection(), 0U);
  }
};

TEST_F(OneWorldTest, undeclared_change_halts_the_feeding_follower) {
  restart_feed_node_with_undeclared_game();
  ASSERT_THAT(list_halted_nodes(), IsEmpty());
  commit_tap();
  run_for(1s);
  ASSERT_THAT(list_halted_nodes(), ElementsAre(0));
  const ReplicaHalt halt = *get_status(0).halt;
  EXPECT_EQ(halt.cause, HaltCause::diverged);
  EXPECT_NE(halt.own_hash, halt.committed_hash);
  EXPECT_GE(corrected_tick, nodes[0]->logic->get_statistics().applied_tick);
  EXPECT_EQ(get_score(), 2U);
}

TEST_F(OneWorldTest, edge_never_gets_a_diverged_replicas_world) {
  restart_feed_node_with_undeclared_game();
  commit_tap();
  EXPECT_EQ(get_score(), 2U);
}

TEST_F(OneWorldTest, edge_never_gets_a_diverged_leaders_world) {
  restart_feed_node_with_undeclared_game();
  make_leader(0);
  ASSERT_EQ(client.get_active_connection(), 0U);
  commit_tap();
  EXPECT_EQ(get_score(), 2U);
}

TEST_F(OneWorldTest, correct_follower_continues_its_feed_beside_a_diverged_leader) {
  restart_node(1, undeclared_game);
  run_for(12s);
  make_leader(1);
  ASSERT_EQ(client.get_active_connection(), 0U);
  const TimePoint start_time = now;
  commit_tap();
  EXPECT_LE(now - start_time, 50ms);
  EXPECT_EQ(get_score(), 2U);
}

/// The round trip between voters is 10 ms.
class ConfirmationDelayTest : public OneWorldTest {
 protected:
  ConfirmationDelayTest() {
    for (const auto& node : nodes) {
      node->egress_delay = 5ms - peer_delay;
    }
  }

  /// Returns the time for which the edge's node holds a tick that it has applied.
  Duration measure_hold_duration() {
    run_for(1s);
    EXPECT_EQ(client.get_active_connection(), 0U);
    const Tick tick = nodes[0]->logic->get_statistics().applied_tick + 1;
    Duration duration = -edge_delay;
    for (const TimePoint end_time = now + 1s; version->get_tick() < tick && now < end_time; run_for(250us)) {
      duration += nodes[0]->logic->get_statistics().applied_tick >= tick ? 250us : 0us;
    }
    return version->get_tick() < tick ? Duration::max() : duration;
  }
};

TEST_F(ConfirmationDelayTest, is_one_round_trip_on_the_leader) {
  make_leader(0);
  kill_node(2);
  EXPECT_EQ(measure_hold_duration(), 10ms);
}

TEST_F(ConfirmationDelayTest, is_zero_on_a_follower) {
  make_leader(1);
  kill_node(2);
  EXPECT_EQ(measure_hold_duration(), 0ms);
}

/// The parameter is the round trip in ms to node 1, which every majority needs.
class DistantVoterTest : public OneWorldTest, public testing::WithParamInterface<int> {
 protected:
  void require_distant_voter() {
    const Duration delay = GetParam() * 500us;
    make_leader(0);
    nodes[1]->ingress_delay = nodes[1]->egress_delay = delay;
    nodes[1]->uplink.delay = nodes[1]->downlink.delay = delay + edge_delay;
    kill_node(2);
    run_for(10s);
  }
};

TEST_P(DistantVoterTest, feed_delay_permits_handovers) {
  require_distant_voter();
  commit_tap();
  EXPECT_LT(client.get_typical_delay(), 120ms);
}

TEST_P(DistantVoterTest, edge_never_gets_a_diverged_leaders_world) {
  restart_feed_node_with_undeclared_game();
  require_distant_voter();
  EXPECT_FALSE(try_commit_tap(1));
  EXPECT_EQ(get_score(), 1U);
}

INSTANTIATE_TEST_SUITE_P(RoundTrip, DistantVoterTest, testing::Values(60, 90), testing::PrintToStringParamName());

TEST_F(OneWorldTest, diverged_leader_halts_alone_and_recovers_with_the_right_build) {
  restart_node(1, undeclared_game);
  run_for(1s);
  make_leader(1);
  commit_tap();
  run_for(5s);
  EXPECT_THAT(list_halted_nodes(), ElementsAre(1));
  commit_tap();
  EXPECT_EQ(get_score(), 3U);

  restart_node(1, game);
  run_for(2s);
  EXPECT_THAT(list_halted_nodes(), IsEmpty());
  EXPECT_GT(get_status(1).verified_checkpoint.tick + ticks_per_second, version->get_tick());
}

TEST_F(OneWorldTest, follower_that_halts_before_its_first_report_is_known_to_have_diverged) {
  make_leader(1);
  restart_node(2, undeclared_game);
  run_for(1s);
  nodes[2]->is_isolated = true;
  commit_tap();
  run_for(600ms);
  ASSERT_EQ(corrected_tick, 0U);
  nodes[2]->is_isolated = false;
  run_for(1s);
  ASSERT_THAT(list_halted_nodes(), ElementsAre(2));
  EXPECT_GE(corrected_tick, nodes[2]->logic->get_statistics().applied_tick);
}

/// The leader has diverged while the third voter is down.
class TieTest : public OneWorldTest {
 protected:
  TieTest() {
    restart_node(1, undeclared_game);
    run_for(1s);
    make_leader(1);
    kill_node(2);
    run_for(200ms);
    divergence_tick = version->get_tick();
    EXPECT_FALSE(try_commit_tap(1)) << "neither replica may show its result";
    run_for(3s);
  }

  Tick divergence_tick = 0;
};

TEST_F(TieTest, stops_every_feed_and_the_log_until_the_third_voter_decides) {
  const Tick last_tick = version->get_tick();
  EXPECT_LT(last_tick, divergence_tick + count_ticks(100ms));
  for (const std::size_t index : {0, 1}) {
    EXPECT_TRUE(get_status(index).is_disputed);
    EXPECT_EQ(nodes[index]->logic->get_statistics().subscribed_edge_count, 0U);
    EXPECT_LT(nodes[index]->logic->get_statistics().applied_tick, divergence_tick + count_ticks(1300ms));
  }
  EXPECT_EQ(corrected_tick, 0U);

  start_node(2);
  run_for(3s);
  EXPECT_THAT(list_halted_nodes(), ElementsAre(1));
  EXPECT_FALSE(get_status(0).is_disputed);
  EXPECT_EQ(get_score(), 2U);
  EXPECT_GE(corrected_tick, last_tick);
}

TEST_F(TieTest, ends_when_the_diverged_node_gets_the_right_build) {
  const Tick last_tick = version->get_tick();
  restart_node(1, game);
  start_node(2);
  run_for(3s);
  EXPECT_THAT(list_halted_nodes(), IsEmpty());
  EXPECT_EQ(get_score(), 2U);
  EXPECT_GE(corrected_tick, last_tick);
}

TEST_F(TieTest, third_hash_decides_nothing) {
  const Tick last_tick = version->get_tick();
  MarkerGame third_game;
  third_game.points_per_tap = 100;
  restart_node(2, third_game);
  run_for(3s);
  EXPECT_THAT(list_halted_nodes(), IsEmpty());
  EXPECT_LE(version->get_tick(), last_tick + 1);

  restart_node(2, game);
  run_for(3s);
  EXPECT_THAT(list_halted_nodes(), ElementsAre(1));
  EXPECT_EQ(get_score(), 2U);
}

/// The parameter tells whether the leader receives the messages of the voter that it cannot reach.
class PartialPartitionTest : public OneWorldTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(IsOneWay, PartialPartitionTest, testing::Bool());

TEST_P(PartialPartitionTest, voter_that_only_a_follower_reaches_decides_a_dispute) {
  restart_node(1, undeclared_game);
  run_for(1s);
  make_leader(1);
  nodes[1]->unreachable_id = 3;
  nodes[2]->unreachable_id = GetParam() ? 0 : 2;
  run_for(500ms);
  commit_tap();
  run_for(3s);
  EXPECT_THAT(list_halted_nodes(), ElementsAre(1));
  commit_tap();
  EXPECT_EQ(get_score(), 3U);
}

TEST_F(OneWorldTest, undeclared_change_is_detected_in_a_replay) {
  commit_tap();
  run_for(500ms);
  for (std::size_t index = 0; index < node_count; ++index) {
    kill_node(index);
  }
  for (std::size_t index = 0; index < node_count; ++index) {
    nodes[index]->game = &undeclared_game;
    start_node(index);
  }
  run_for(3s);
  EXPECT_THAT(list_halted_nodes(), ElementsAre(0, 1, 2));
  EXPECT_EQ(get_score(), 2U);
}

TEST_F(OneWorldTest, new_rules_activate_once_every_member_has_them) {
  for (const std::size_t index : {0, 1}) {
    restart_node(index, revised_game);
    run_for(1s);
    commit_tap();
  }
  EXPECT_EQ(get_score(), 3U);
  EXPECT_THAT(get_status(find_leader()).rules_awaited_member_ids, ElementsAre(3));
  kill_node(2);
  run_for(1s);
  EXPECT_EQ(get_status(0).rules_version, 1U);

  nodes[2]->game = &revised_game;
  start_node(2);
  run_for(1s);
  commit_tap();
  run_for(1s);
  EXPECT_EQ(get_score(), 40U);
  EXPECT_THAT(list_halted_nodes(), IsEmpty());
  for (std::size_t index = 0; index < node_count; ++index) {
    EXPECT_EQ(get_status(index).rules_version, 2U);
  }

  restart_node(0, game);
  run_for(1s);
  ASSERT_THAT(list_halted_nodes(), ElementsAre(0));
  EXPECT_EQ(get_status(0).halt->cause, HaltCause::missing_rules);
  EXPECT_EQ(get_status(0).halt->rules_version, 2U);

  run_for(5s);
  restart_node(0, revised_game);
  run_for(5s);
  restart_node(0, revised_only_game);
  run_for(1s);
  EXPECT_THAT(list_halted_nodes(), IsEmpty());
}

TEST_F(OneWorldTest, build_without_the_active_rules_halts_and_activates_nothing) {
  restart_node(0, revised_only_game);
  run_for(1s);
  ASSERT_THAT(list_halted_nodes(), ElementsAre(0));
  EXPECT_EQ(get_status(0).halt->rules_version, 1U);
  commit_tap();
  EXPECT_EQ(get_score(), 2U);
}

/// Replaces a withdrawn version 2, so its predecessor is version 1.
class ThirdMarkerGame final : public MarkerGame {
 public:
  [[nodiscard]] std::uint32_t get_rules_version() const override { return 3; }
  [[nodiscard]] const GameLogic* get_previous_rules() const override { return &previous_; }

 private:
  MarkerGame previous_;
};

/// A base class, so that the build outlives the nodes.
struct ThirdBuild {
  ThirdMarkerGame third_game;
};
class WithdrawnRulesTest : public ThirdBuild, public ScoringCluster {};

TEST_F(WithdrawnRulesTest, version_that_a_member_lacks_is_not_activated) {
  restart_node(0, revised_game);
  run_for(1s);
  for (const std::size_t index : {1, 2}) {
    restart_node(index, third_game);
    run_for(1s);
  }
  ASSERT_THAT(list_halted_nodes(), IsEmpty());
  EXPECT_EQ(get_status(0).rules_version, 1U);
  restart_node(0, third_game);
  run_for(1s);
  EXPECT_EQ(get_status(0).rules_version, 3U);
  commit_tap();
}

}  // namespace
}  // namespace twinrender
