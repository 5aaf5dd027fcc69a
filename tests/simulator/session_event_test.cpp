#include <gmock/gmock.h>

#include "protocol/overloaded.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

/// p1 and p2 stand at different sites. p3 joins after 10 s.
class SessionEvents : public testing::Test {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = create_street(2, 200);
    add_player(scenario, 0, 0);
    add_player(scenario, street_site_spacing_m, street_site_spacing_m);
    add_player(scenario, 0, 0).waypoints.front().time_s = 10;
    return scenario;
  }

  ClusterOptions create_options() {
    ClusterOptions options{.player_restart_count_max = 2};
    options.configure_player = [this](std::size_t player_index, PlayerOptions& player) {
      player.event_observer = [&names = events[player_index]](const ClientEvent& event) {
        std::visit(Overloaded{[&](const SessionStarted& start) {
                                names.emplace_back(start.is_resumed ? "resumed" : "opened");
                              },
                              [&](const FramesStopped& stop) { names.emplace_back(get_name(stop.reason)); },
                              [&](const SessionExpired& end) { names.emplace_back(get_name(end.reason)); },
                              [&](const StateCorrected&) { names.emplace_back("corrected"); }, [](const auto&) {}},
                   event);
      };
    };
    return options;
  }

  std::map<std::size_t, std::vector<std::string>> events;
  SimulatedCluster cluster{create_scenario(), get_tiny_game(), create_options()};
};

TEST_F(SessionEvents, undecided_dispute_is_an_outage_and_ends_with_a_correction) {
  cluster.advance_time(2s);
  SimulatedLogicNode& leader = *cluster.find_leader();
  SimulatedLogicNode& follower = *cluster.get_logic_nodes()[leader.get_id() % 3];
  follower.crash();
  leader.diverge_at_next_input();
  cluster.advance_time(5s);
  EXPECT_THAT(events[0], ElementsAre("opened", "logic_outage"));
  follower.start();
  cluster.advance_time(8s);

  EXPECT_THAT(events[0], ElementsAre("opened", "logic_outage", "corrected"));
  EXPECT_EQ(events[1], events[0]);
  EXPECT_THAT(events[2], ElementsAre("opened"));
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST_F(SessionEvents, restart_tells_a_resumption_from_a_new_session) {
  cluster.advance_time(11s);
  for (const auto& player : cluster.get_players()) {
    player->stop_without_release();
  }
  SimulatedDevice& early = cluster.restart_player(cluster.get_player("p1"));
  cluster.advance_time(1s);
  early.stop_without_release();
  cluster.advance_time(183s);
  const SimulatedDevice& late = cluster.restart_player(cluster.get_player("p2"));
  cluster.advance_time(1s);

  EXPECT_THAT(events[early.get_player_index()], ElementsAre("resumed"));
  EXPECT_THAT(events[late.get_player_index()], ElementsAre("opened"));
}

}  // namespace
}  // namespace twinrender
