// A node's own work, its start and another process's clock are no signs of a rollback.
#include <gmock/gmock.h>

#include "consensus/test_cluster.h"

namespace twinrender {
namespace {

/// Its nodes' processes report longest_pause, however long TestCluster::pause_node() blocks their calls.
class MeteredCluster : public TestCluster {
 public:
  explicit MeteredCluster(const ClusterSettings& settings) : TestCluster(settings), running_ids(get_node_ids()) {
    for (const NodeId id : running_ids) {
      get_node(id).settings.get_longest_pause = [this](TimePoint) { return longest_pause; };
      start_node(id);
    }
    run_for(3s);
  }

  void stop_last_voters(int count) {
    for (; count > 0; --count) {
      stop_node(running_ids.back());
      running_ids.pop_back();
    }
    run_for(2s);
  }

  void block_running_voters(Duration duration) {
    for (const NodeId id : running_ids) {
      pause_node(id, duration);
    }
    run_for(duration);
  }

  /// The last voter never returns.
  void cut_power() {
    for (const NodeId id : running_ids) {
      stop_node(id);
    }
    running_ids.pop_back();
  }

  void move_node(NodeId id, Duration uptime_change) {
    stop_node(id);
    get_node(id).lost_time -= uptime_change;
    get_node(id).wall_clock_offset -= uptime_change;
    start_node(id);
  }

  std::vector<NodeId> running_ids;
  Duration longest_pause = 50ms;
};

TEST(LongEntry, beside_dead_voters_only_delays_play) {
  for (const auto& [voter_count, dead_count] : {std::pair<NodeId, int>(3, 1), {4, 1}, {6, 2}}) {
    MeteredCluster cluster({.voter_count = voter_count});
    cluster.stop_last_voters(dead_count);
    cluster.block_running_voters(20s);
    EXPECT_TRUE(cluster.wait_for_progress(cluster.running_ids, 1s)) << "voter_count=" << voter_count;
  }
}

TEST(LongEntry, with_a_pause_of_the_process_awaits_the_dead_voters) {
  for (const Duration pause : {500ms, 3000ms}) {
    MeteredCluster cluster({.voter_count = 6});
    cluster.stop_last_voters(2);
    cluster.longest_pause = pause;
    cluster.block_running_voters(3s);
    EXPECT_FALSE(cluster.wait_for_progress(cluster.running_ids, 5s));
    EXPECT_THAT(cluster.get_node(1).consensus->get_awaited_voter_ids(), testing::ElementsAre(5, 6));
  }
}

TEST(PowerLoss, slow_load_prevents_the_resumption_only_with_a_long_pause_of_the_process) {
  for (const Duration pause : {50ms, 2000ms, 3000ms}) {
    MeteredCluster cluster({.voter_count = 6});
    cluster.cut_power();
    cluster.longest_pause = pause;
    for (const NodeId id : cluster.running_ids) {
      cluster.start_node(id);
    }
    cluster.block_running_voters(20s);
    EXPECT_EQ(cluster.wait_for_progress(cluster.running_ids, 3s), pause < 3s);
  }
}

TEST(PowerLoss, play_resumes_whenever_the_wall_clocks_step) {
  for (const Duration boot_interval : {0s, 2s}) {
    for (Duration step_delay = 0ms; step_delay < 1500ms; step_delay += boot_interval == 0s ? 20ms : 250ms) {
      MeteredCluster cluster({.seed = static_cast<std::uint64_t>(step_delay / 1ms), .voter_count = 6});
      cluster.cut_power();
      std::multimap<Duration, std::function<void()>> actions;
      for (const NodeId id : cluster.running_ids) {
        const Duration start_time = boot_interval * static_cast<int>(id);
        actions.emplace(start_time, [&, id] { cluster.move_node(id, -1s); });
        actions.emplace(start_time + step_delay, [&, id] { cluster.get_node(id).wall_clock_offset += 1s; });
      }
      for (Duration time{}; const auto& [action_time, action] : actions) {
        cluster.run_for(action_time - std::exchange(time, action_time));
        action();
      }
      EXPECT_TRUE(cluster.wait_for_progress(cluster.running_ids, 4s)) << "step_delay_ms=" << step_delay / 1ms;
    }
  }
}

TEST(DeadVoters, and_any_one_restart_pause_move_or_clock_step_need_no_operator) {
  const std::map<std::string, std::function<void(MeteredCluster&, NodeId)>> faults{
      {"restart", [](MeteredCluster& cluster, NodeId id) { cluster.start_node(id); }},
      {"longer uptime", [](MeteredCluster& cluster, NodeId id) { cluster.move_node(id, 1h); }},
      {"shorter uptime", [](MeteredCluster& cluster, NodeId id) { cluster.move_node(id, -2s); }},
      {"two moves",
       [](MeteredCluster& cluster, NodeId id) {
         cluster.move_node(id, 1h);
         cluster.run_for(20ms);
         cluster.move_node(id, 1h);
       }},
      {"empty disk",
       [](MeteredCluster& cluster, NodeId id) {
         cluster.stop_node(id);
         cluster.get_node(id).disk.restore_files({});
         cluster.move_node(id, 1h);
       }},
      {"pause",
       [](MeteredCluster& cluster, NodeId id) {
         cluster.longest_pause = 3s;
         cluster.pause_node(id, 3s);
         cluster.run_for(3s);
       }},
      {"clock step", [](MeteredCluster& cluster, NodeId id) { cluster.get_node(id).wall_clock_offset += 1h; }}};
  for (const auto& [voter_count, dead_count] : {std::pair<NodeId, int>(4, 1), {6, 2}}) {
    for (const auto& [name, inject_fault] : faults) {
      MeteredCluster cluster({.voter_count = voter_count});
      cluster.stop_last_voters(dead_count);
      for (const NodeId id : cluster.running_ids) {
        inject_fault(cluster, id);
        ASSERT_TRUE(cluster.wait_for_progress(cluster.running_ids, 3s))
            << name << " of node " << id << ", voter_count=" << voter_count;
        cluster.run_for(100ms);
      }
    }
  }
}

TEST(RevertedVoter, is_revealed_by_the_clock_of_a_voter_that_has_restarted_since) {
  TestCluster cluster({.records_calls = true});
  cluster.run_for(3s);
  const NodeId holder_id = cluster.get_leader_id();
  const NodeId lagging_id = holder_id % 3 + 1;
  const NodeId reverted_id = lagging_id % 3 + 1;
  const MemorySnapshot snapshot = cluster.take_memory_snapshot(reverted_id);
  cluster.start_node(lagging_id);
  ASSERT_TRUE(cluster.wait_for_progress({lagging_id}, 1s));
  cluster.isolate_node(lagging_id);
  cluster.run_for(1s);
  cluster.network = {};
  cluster.isolate_node(holder_id);
  cluster.restore_memory_snapshot(snapshot, 1h);
  cluster.get_node(reverted_id).inbox.clear();
  cluster.run_for(3s);
  EXPECT_THAT(cluster.get_node(reverted_id).consensus->get_awaited_voter_ids(), testing::ElementsAre(holder_id));
}

}  // namespace
}  // namespace twinrender
