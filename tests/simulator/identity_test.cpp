// A second client process, a foreign disk and a second edge each meet a running cluster.
#include "protocol/errors.h"
#include "simulator/foreign_disk.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

class Identity : public testing::Test {
 protected:
  Identity() { cluster.advance_time(2s); }

  Evaluation finish_run() {
    cluster.run_to_end();
    return cluster.evaluate_run();
  }

  SimulatedCluster cluster{create_handover_scenario(), get_tiny_game(), {.player_restart_count_max = 3}};
};

TEST_F(Identity, restarted_client_resumes_its_session_each_time) {
  SimulatedDevice* player = &cluster.get_player("p1");
  for (const Duration lifetime : {2000ms, 15ms, 2000ms}) {
    player->stop_without_release();
    player = &cluster.restart_player(*player);
    cluster.advance_time(lifetime);
  }
  EXPECT_TRUE(have_promises_held(finish_run()));
  EXPECT_EQ(cluster.get_context().ledger.get_session(player->get_session_id()).opening_ticks.size(), 1);
}

TEST_F(Identity, second_client_process_ends_the_first_during_its_handover) {
  ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::matching));
  SimulatedDevice& first = cluster.get_player("p1");
  SimulatedDevice& second = cluster.restart_player(first);
  EXPECT_TRUE(cluster.run_until([&] { return first.has_left(); }, 1s));
  EXPECT_EQ(cluster.get_end_reason(first), AttemptReason::session_replaced);
  EXPECT_TRUE(have_promises_held(finish_run()));
  EXPECT_EQ(cluster.get_end_reason(second), std::nullopt);
}

TEST_F(Identity, node_refuses_a_foreign_disk_and_rejoins_on_an_empty_one) {
  for (const ForeignLog log : {ForeignLog::longer, ForeignLog::shorter}) {
    SimulatedLogicNode& node = *cluster.find_leader();
    node.replace_disk(get_foreign_disk(3, node.get_id() - 1, log), DiskContents::foreign);
    node.start();
    EXPECT_TRUE(cluster.run_until([&] { return !node.is_running(); }, 1s));
    cluster.advance_time(1s);
    node.replace_disk({});
    node.start();
    ASSERT_TRUE(cluster.run_until([&] { return node.get_status().is_caught_up; }, 1s));
  }
  EXPECT_TRUE(have_promises_held(finish_run()));
  EXPECT_TRUE(cluster.get_outages().get_quorum_losses().empty());
}

TEST_F(Identity, live_site_keeps_its_entry_against_a_duplicate) {
  SimulatedEdge& site = cluster.get_site("s2");
  SimulatedEdge& duplicate = cluster.start_duplicate_edge(site);
  cluster.advance_time(4s);
  EXPECT_EQ(duplicate.get_statistics().site_registration.ownership, SiteOwnership::duplicate);
  duplicate.retire();
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 7s));
  EXPECT_EQ(std::ranges::count(cluster.find_leader()->get_node().get_sites(), site.get_site()), 1);
  EXPECT_TRUE(have_promises_held(finish_run()));
}

TEST_F(Identity, restarted_site_keeps_its_entry_against_duplicates) {
  SimulatedEdge& site = cluster.get_site("s3");
  for (int count = 0; count < 4; ++count) {
    site.crash();
    site.start();
    SimulatedEdge& duplicate = cluster.start_duplicate_edge(site);
    cluster.advance_time(2500ms);
    EXPECT_EQ(site.get_statistics().site_registration.ownership, SiteOwnership::owned);
    duplicate.retire();
  }
}

TEST(SiteRegistrar, repeats_a_renewal_until_the_log_answers) {
  SiteRegistrar registrar({.id = "s1"}, 1);
  const TimePoint start_time(1s);
  const SiteLease lease{registrar.take_command(start_time, 1).value()};
  registrar.handle_lease(lease, 2);
  EXPECT_FALSE(registrar.take_command(start_time + 100ms, 3));
  EXPECT_TRUE(registrar.take_command(start_time + 500ms, 3));
  EXPECT_TRUE(registrar.take_command(start_time + 600ms, 3));
  registrar.handle_lease(lease, 4);
  EXPECT_FALSE(registrar.take_command(start_time + 700ms, 5));
}

TEST_F(Identity, cluster_notices_a_second_edge_that_takes_over_the_entry) {
  SimulatedEdge& site = cluster.get_site("s3");
  site.crash();
  cluster.start_duplicate_edge(site);
  EXPECT_THROW(cluster.advance_time(5s), InvariantError);
}

}  // namespace
}  // namespace twinrender
