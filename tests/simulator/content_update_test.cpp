// Edges change their build, and the log changes their look, while players hand over.
#include <gmock/gmock.h>

#include "support/content_game.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

using testing::HasSubstr;
using testing::Optional;

class RecordingGame final : public ContentGame {
 public:
  explicit RecordingGame(ContentVersions versions) : ContentGame(get_tiny_game(), versions) {}

  /// The version of each rendered state, over all edges with this build.
  mutable std::map<api::Tick, std::set<ContentVersion>> rendered_versions;
  /// Replaces Scene::content_version, as in a build that ignores it.
  std::optional<ContentVersion> fixed_version;

 private:
  [[nodiscard]] ContentVersion select_version(const Scene& scene) const override {
    rendered_versions[scene.state_tick].insert(scene.content_version);
    return fixed_version.value_or(scene.content_version);
  }
};

/// Riders cross the street in both directions, so that handovers are in progress at most times.
Scenario create_busy_street() {
  Scenario scenario = create_street(3, 60);
  for (int index = 0; index < 12; ++index) {
    add_player(scenario, 12 * index, 460 + 12 * index);
    add_player(scenario, 600 - 12 * index, 140 - 12 * index);
  }
  return scenario;
}

class ContentUpdate : public testing::Test {
 protected:
  ContentUpdate() { cluster.advance_time(2s); }

  /// Returns false if the drain does not end.
  bool try_update_edge(SimulatedEdge& edge, const Game& game) {
    edge.get_node().start_drain(100);
    if (!cluster.run_until([&] { return edge.get_statistics().instance_count == 0; }, 8s)) {
      return false;
    }
    restart_edge(edge, game);
    return true;
  }

  void restart_edge(SimulatedEdge& edge, const Game& game) {
    edge.crash();
    edge.install_game(game);
    edge.start();
    EXPECT_TRUE(cluster.run_until(
        [&] { return edge.get_statistics().site_registration.ownership == SiteOwnership::owned; }, 3s));
  }

  void update_edges(const Game& game) {
    for (const auto& edge : cluster.get_sites()) {
      EXPECT_TRUE(try_update_edge(*edge, game));
    }
  }

  /// Returns the leader's refusal.
  std::optional<std::string> activate_content(ContentVersion version) {
    SimulatedLogicNode& leader = *cluster.find_leader();
    const TimePoint now = leader.read_clock();
    std::optional<std::string> refusal =
        leader.get_node().find_operator_requests()->request_content(now, version, now + operator_request_lifetime);
    cluster.advance_time(200ms);
    return refusal;
  }

  ContentVersion get_active_version() { return cluster.find_leader()->get_node().get_replica_status().content_version; }

  std::size_t count_attempts(const std::function<bool(const HandoverRecord&)>& is_counted) {
    std::size_t count = 0;
    for (const ScenarioPlayer& player : cluster.get_scenario().players) {
      count += std::ranges::count_if(cluster.get_attempts(player.id), is_counted);
    }
    return count;
  }

  RecordingGame first_build{{1, 1}};
  RecordingGame second_build{{1, 2}};
  RecordingGame third_build{{2, 2}};
  SimulatedCluster cluster{create_busy_street(), first_build};
};

TEST_F(ContentUpdate, rollout_activations_and_rollbacks_freeze_nobody) {
  update_edges(second_build);
  EXPECT_EQ(get_active_version(), 1);
  std::size_t activation_count = 0;
  std::size_t overlap_count = 0;
  const auto count_overlaps = [&] {
    std::size_t count = 0;
    for (const auto& edge : cluster.get_sites()) {
      count += edge->get_statistics().incoming_overlap_count;
    }
    return count;
  };
  while (cluster.get_time() < 57s) {
    overlap_count += count_overlaps();
    const ContentVersion version = ++activation_count % 2 + 1;
    ASSERT_EQ(activate_content(version), std::nullopt);
    ASSERT_EQ(get_active_version(), version);
    cluster.advance_time(900ms);
  }
  cluster.run_to_end();

  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("freeze_max_ms"), 0);
  EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0);
  EXPECT_EQ(evaluation.get_figure("handover_cancelled_count"), 0);
  EXPECT_GE(overlap_count, 5);
  std::size_t change_count = 0;
  for (ContentVersion previous = 1; const auto& [state_tick, versions] : second_build.rendered_versions) {
    ASSERT_EQ(versions.size(), 1) << state_tick;
    change_count += std::exchange(previous, *versions.begin()) != *versions.begin() ? 1 : 0;
  }
  EXPECT_EQ(change_count, activation_count);
}

TEST_F(ContentUpdate, gate_rejects_the_new_look_before_its_activation) {
  second_build.fixed_version = 2;
  ASSERT_TRUE(try_update_edge(cluster.get_site("s2"), second_build));
  cluster.advance_time(20s);
  EXPECT_GT(
      count_attempts([](const HandoverRecord& attempt) { return attempt.reason == "similarity_below_threshold"; }), 0);
}

TEST_F(ContentUpdate, activation_awaits_every_live_edge) {
  EXPECT_THAT(activate_content(2), Optional(HasSubstr("no live edge has content_version=2")));
  ASSERT_TRUE(try_update_edge(cluster.get_site("s1"), second_build));
  EXPECT_THAT(activate_content(2), Optional(HasSubstr(R"(2 of the live edges, such as ["s2", "s3"])")));

  // The log repeats the check, since an edge may register between the request and its entry.
  SimulatedLogicNode& leader = *cluster.find_leader();
  leader.get_node().find_operator_requests()->add_command(leader.read_clock(), ActivateContentCommand{2}, never);
  cluster.advance_time(1s);
  EXPECT_EQ(get_active_version(), 1);
}

TEST_F(ContentUpdate, edge_that_missed_the_activation_serves_nobody_until_the_rollback) {
  ASSERT_TRUE(try_update_edge(cluster.get_site("s1"), second_build));
  ASSERT_TRUE(try_update_edge(cluster.get_site("s3"), second_build));
  SimulatedEdge& outdated = cluster.get_site("s2");
  ASSERT_TRUE(cluster.run_until([&] { return outdated.get_statistics().instance_count > 3; }, 20s));
  outdated.isolate();
  cluster.advance_time(2500ms);
  ASSERT_EQ(activate_content(2), std::nullopt);
  outdated.reconnect();
  ASSERT_TRUE(cluster.run_until([&] { return outdated.get_statistics().content_version == 2; }, 5s));
  const EdgeStatistics before = outdated.get_statistics();
  cluster.advance_time(8s);
  const EdgeStatistics after = outdated.get_statistics();
  EXPECT_FALSE(after.is_ready);
  EXPECT_EQ(after.instance_count, 0);
  EXPECT_EQ(after.admitted_count, before.admitted_count);
  EXPECT_EQ(after.rendered_frame_count, before.rendered_frame_count);
  EXPECT_EQ(after.renderer_failure_count, 0);

  ASSERT_EQ(activate_content(1), std::nullopt);
  EXPECT_TRUE(outdated.get_statistics().is_ready);
  EXPECT_TRUE(cluster.run_until([&] { return outdated.get_statistics().instance_count > 0; }, 20s));
}

TEST_F(ContentUpdate, edges_without_the_active_version_start_once_theirs_is_activated) {
  for (const auto& edge : cluster.get_sites()) {
    restart_edge(*edge, third_build);
    EXPECT_FALSE(edge->get_statistics().is_ready);
  }
  EXPECT_TRUE(third_build.rendered_versions.empty());
  ASSERT_EQ(activate_content(2), std::nullopt);
  EXPECT_TRUE(cluster.run_until([&] { return !third_build.rendered_versions.empty(); }, 2s));
  EXPECT_THAT(activate_content(1), Optional(HasSubstr("no live edge")));
}

TEST_F(ContentUpdate, edge_accepts_a_range_of_compatibility_ids) {
  const std::uint64_t client_id = first_build.get_profile().compatibility_id;
  second_build.get_mutable_profile().compatibility_id = client_id + 2;
  second_build.get_mutable_profile().compatibility_id_min = client_id;
  third_build.get_mutable_profile() = second_build.get_profile();
  third_build.get_mutable_profile().compatibility_id_min = client_id + 1;
  ASSERT_TRUE(try_update_edge(cluster.get_site("s1"), second_build));
  ASSERT_TRUE(try_update_edge(cluster.get_site("s2"), third_build));
  cluster.advance_time(20s);
  EXPECT_GT(cluster.get_site("s1").get_statistics().admitted_count, 0);
  EXPECT_GT(cluster.get_site("s2").get_statistics().refused_count, 0);
  EXPECT_EQ(cluster.get_site("s2").get_statistics().admitted_count, 0);
}

TEST(ContentUpdateOfNewCluster, starts_with_the_newest_version) {
  const RecordingGame build({3, 4});
  SimulatedCluster cluster(create_handover_scenario(), build);
  cluster.advance_time(2s);
  EXPECT_EQ(cluster.find_leader()->get_node().get_replica_status().content_version, 4);
  ASSERT_FALSE(build.rendered_versions.empty());
  EXPECT_THAT(build.rendered_versions, testing::Each(testing::Pair(testing::_, testing::ElementsAre(4))));
}

}  // namespace
}  // namespace twinrender
