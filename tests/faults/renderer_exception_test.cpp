#include "support/known_issue.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

std::uint64_t count_renderer_failures(const SimulatedCluster& cluster) {
  std::uint64_t count = 0;
  for (const auto& edge : cluster.get_sites()) {
    count += edge->get_statistics().renderer_failure_count;
  }
  return count;
}

bool has_failure_reason(const SimulatedCluster& cluster, std::string_view player_id, AttemptOutcome outcome) {
  return std::ranges::any_of(cluster.get_attempts(player_id), [&](const HandoverRecord& attempt) {
    return attempt.outcome == outcome && attempt.reason == get_name(AttemptReason::renderer_failed);
  });
}

TEST(RendererException, in_any_call_of_a_twin_cancels_the_handover_and_is_reported) {
  for (std::size_t index = 0; index < game_call_names.size(); ++index) {
    const auto call = static_cast<GameCall>(index);
    if (call == GameCall::prefetch) {
      continue;  // A worker with one instance never calls it.
    }
    SCOPED_TRACE(game_call_names[index]);
    SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
    cluster.get_site("s2").set_throwing_call(call);
    cluster.advance_time(13s);
    EXPECT_TRUE(has_failure_reason(cluster, "p1", AttemptOutcome::cancelled));
    EXPECT_EQ(cluster.get_site("s2").get_node().take_renderer_failures().at(0).message,
              fmt::format("{}() has failed", game_call_names[index]));
    EXPECT_EQ(cluster.evaluate_run().get_figure("recovery_count"), 0);
  }
}

TEST(RendererException, of_any_type_ends_only_its_instance) {
  struct GameError {};
  for (const GameCall throwing_call : {GameCall::render, GameCall::prefetch}) {
    bool should_throw = false;
    const ThrowingGame game(get_tiny_game(), [&](GameCall call) {
      if (call == throwing_call && std::exchange(should_throw, false)) {
        throw GameError{};
      }
    });
    Scenario scenario = create_street(1, 6);
    add_players(scenario, 8, 0, 0);
    SimulatedCluster cluster(scenario, game);
    cluster.advance_time(2s);
    should_throw = true;
    cluster.run_to_end();
    EXPECT_EQ(count_renderer_failures(cluster), 1U);
    EXPECT_EQ(cluster.get_site("s1").get_statistics().admitted_count, 9U);
    EXPECT_EQ(std::ranges::count_if(scenario.players,
                                    [&](const ScenarioPlayer& player) {
                                      return has_failure_reason(cluster, player.id, AttemptOutcome::completed);
                                    }),
              1);
  }
}

TEST(RendererException, after_a_working_instance_causes_no_backoff) {
  Scenario scenario = create_street(1, 20);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  for (std::uint64_t count = 1; count <= 7; ++count) {
    cluster.advance_time(2s);
    cluster.get_site("s1").set_throwing_call(GameCall::render);
    ASSERT_TRUE(cluster.run_until([&] { return count_renderer_failures(cluster) == count; }, 1s));
    cluster.get_site("s1").set_throwing_call(std::nullopt);
    EXPECT_TRUE(cluster.run_until_phase("p1", HandoverPhase::switched, 400ms));
  }
}

TEST(RendererException, known_issue_in_every_frame_makes_the_edge_unready) {
  Scenario scenario = create_street(1, 20);
  add_players(scenario, 4, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(2s);
  cluster.get_site("s1").set_throwing_call(GameCall::render);
  cluster.advance_time(15s);
  ASSERT_GT(count_renderer_failures(cluster), 4U);
  EXPECT_KNOWN_FAILURE(EXPECT_FALSE(cluster.get_site("s1").get_statistics().is_ready));
}

TEST(RendererException, on_three_edges_does_not_delay_a_recovery_on_the_fourth) {
  Scenario scenario = create_street(4, 30);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(2s);
  cluster.get_site("s4").crash();
  for (const char* site_id : {"s1", "s2", "s3"}) {
    cluster.get_site(site_id).set_throwing_call(GameCall::render);
  }
  ASSERT_TRUE(cluster.run_until([&] { return count_renderer_failures(cluster) == 7; }, 10s));
  SimulatedEdge& healthy_edge = cluster.get_site("s4");
  healthy_edge.start();
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s4", 1s));
}

TEST(RendererException, on_every_edge_backs_off_and_frames_return_within_2_s) {
  Scenario scenario = create_street(3, 30);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  const auto set_throwing_call = [&](std::optional<GameCall> call) {
    for (const auto& edge : cluster.get_sites()) {
      edge->set_throwing_call(call);
    }
  };
  cluster.advance_time(2s);
  set_throwing_call(GameCall::render);
  cluster.advance_time(15s);
  EXPECT_GE(count_renderer_failures(cluster), 5U);
  EXPECT_LE(count_renderer_failures(cluster), 15U);

  set_throwing_call(std::nullopt);
  EXPECT_TRUE(cluster.run_until_phase("p1", HandoverPhase::switched, 2s));
}

}  // namespace
}  // namespace twinrender
