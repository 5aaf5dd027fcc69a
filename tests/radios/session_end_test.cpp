#include <thread>

#include "logic/state/session_table.h"
#include "radio_fixture.h"

namespace twinrender {
namespace {

/// Restarts 20 players who have tapped for 3 s, and expects each new process's first frame at s1 within 2 s.
void expect_resumption(double loss_percent, bool has_old_process_stopped) {
  constexpr std::size_t player_count = 20;
  Scenario scenario = create_street(3, 9);
  scenario.link.loss_percent = loss_percent;
  add_players(scenario, player_count, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game(), {.player_restart_count_max = player_count});
  cluster.advance_time(3s);
  for (std::size_t index = 0; index < player_count; ++index) {
    if (has_old_process_stopped) {
      cluster.get_players()[index]->stop_without_release();
    }
    cluster.restart_player(*cluster.get_players()[index]);
  }
  cluster.advance_time(2s);
  for (std::size_t index = 0; index < player_count; ++index) {
    EXPECT_EQ(cluster.get_players()[player_count + index]->get_status().serving_site_id, "s1") << "index=" << index;
    if (!has_old_process_stopped) {
      EXPECT_EQ(cluster.get_end_reason(*cluster.get_players()[index]), AttemptReason::session_replaced);
    }
  }
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  expect_order_and_inputs_intact(evaluation);
  EXPECT_EQ(evaluation.get_figure("join_refusal_count"), 0);
}

TEST(Resumption, follows_a_crash) {
  expect_resumption(0, true);
}

TEST(Resumption, ends_a_process_that_still_runs) {
  expect_resumption(0, false);
}

TEST(Resumption, is_in_time_on_a_lossy_link) {
  expect_resumption(20, true);
}

TEST(ExitHandler, sends_an_input_after_later_thread_local_objects_are_destroyed) {
  SimulatedCluster cluster(create_riders(1), get_tiny_game());
  cluster.advance_time(1s);
  SimulatedDevice& player = cluster.get_player("p1");
  std::jthread([&] {
    thread_local const std::shared_ptr<void> exit_handler(nullptr, [&](void* /*unused*/) {
      // These take the blocks that the destructors have freed.
      std::vector<Bytes> blocks;
      for (std::size_t size = 1; size < 1024; ++size) {
        blocks.emplace_back(size);
      }
      EXPECT_EQ(player.get_client().send_input(player.read_clock(), Bytes{1}).status, InputStatus::queued);
      player.get_client().close(player.read_clock());
      EXPECT_THAT(blocks, testing::Each(testing::Each(0)));
    });
    cluster.advance_time(1s);
  }).join();
}

TEST(Close, survives_the_loss_of_any_single_datagram) {
  for (int lost_index = 0; lost_index < 3; ++lost_index) {
    Scenario scenario = create_street(1, 10);
    add_player(scenario, 0, 0).taps.clear();
    SimulatedCluster cluster(scenario, get_tiny_game());
    cluster.advance_time(2s);
    SimulatedDevice& player = cluster.get_player("p1");
    int index = 0;
    cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
      return datagram.direction == LinkDirection::downlink || !player.has_left() || index++ != lost_index;
    });
    player.leave();
    const SessionTable& sessions = cluster.find_leader()->get_node().get_sessions();
    EXPECT_TRUE(cluster.run_until([&] { return sessions.find(player.get_session_id()) == nullptr; }, 1s))
        << "lost_index=" << lost_index;
  }
}

}  // namespace
}  // namespace twinrender
