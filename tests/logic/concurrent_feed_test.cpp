// A node whose threads build the updates of an entry while its event loop continues.
#include <gtest/gtest.h>

#include <thread>

#include "logic/apply/task_pool.h"
#include "support/feed_cluster.h"

namespace twinrender {
namespace {

/// It outlives the nodes.
struct BlockablePool {
  /// Occupies all threads until unblock_pool().
  void block_pool() {
    is_blocked = true;
    blocking_loop = std::make_shared<TaskLoop>(pool.get_thread_count(), [this](std::size_t) { is_blocked.wait(true); });
    pool.start_loop(blocking_loop, pool.get_thread_count());
    while (blocking_loop->has_unclaimed_task()) {
      std::this_thread::yield();
    }
  }

  void unblock_pool() {
    is_blocked = false;
    is_blocked.notify_all();
  }

  std::atomic<bool> is_blocked = false;
  std::shared_ptr<TaskLoop> blocking_loop;
  TaskPool pool{2};
};

/// The first node has threads, leads, and feeds edge_count edges. Each has one number for all of its ids.
class ConcurrentFeed : public testing::Test, protected BlockablePool, protected FeedCluster {
 protected:
  static constexpr std::uint32_t first_edge_number = 100;
  static constexpr std::uint32_t edge_count = 16;

  ConcurrentFeed() {
    edit_settings = [this](LogicSettings& settings) {
      settings.apply_pool = &pool;
      settings.report_pool_progress = [] {};
    };
    restart_node(0, game);
    run_for(2s);
    if (find_leader() != 0) {
      get_node(find_leader()).get_consensus().transfer_leadership(now, 1);
    }
    run_for(2s);
    nodes[0]->downlink.is_blocked = true;
    for (std::uint32_t index = 0; index < edge_count; ++index) {
      send_request(first_edge_number + index);
    }
    run_for(80ms);
  }

  void TearDown() override { unblock_pool(); }

  LogicNode& get_node(std::size_t index) { return nodes[index]->logic.value(); }

  void send_request(std::uint32_t edge_number, ByteView commands = {}) {
    const FeedRequest request{feed_protocol_versions, 15'000, edge_number, edge_number, 0, {}, commands};
    get_node(0).handle_edge_message(now, edge_number, encode_message(request));
  }

  /// Returns the tick of an entry that is large enough for threads, which then cannot build its updates.
  Tick block_build() {
    block_pool();
    std::vector<Command> joins;
    for (std::uint64_t id = 1; id <= 100; ++id) {
      joins.emplace_back(make_join(id, first_edge_number));
    }
    send_request(first_edge_number, encode_commands(joins));
    run_for(80ms);
    EXPECT_EQ(get_node(0).get_sessions().get_session_count(), joins.size());
    return get_node(0).get_state().get_tick();
  }

  void finish_build(Tick tick) {
    ASSERT_GT(get_node(1).get_state().get_tick(), tick + 1) << "no committed entry waits for the build";
    unblock_pool();
    while (get_node(0).get_state().get_tick() == tick) {
      get_node(0).handle_pool_progress(now);
      std::this_thread::yield();
    }
    run_for(40ms);
  }

  /// Returns the ticks of the edge's updates, and expects that only the first is a snapshot and none is missing.
  std::vector<Tick> list_update_ticks(std::uint32_t edge_number) {
    std::vector<Tick> ticks;
    for (const auto& [time, message] : nodes[0]->downlink.messages) {
      const FeedResponse response = decode_message<FeedResponse>(message).value();
      if (const auto* update = std::get_if<FeedUpdate>(&response);
          update != nullptr && update->subscription_id == edge_number) {
        EXPECT_EQ(update->is_snapshot, ticks.empty());
        EXPECT_TRUE(ticks.empty() || update->previous_tick == ticks.back()) << "tick=" << update->tick;
        ticks.push_back(update->tick);
      }
    }
    return ticks;
  }
};

TEST_F(ConcurrentFeed, a_leader_seals_and_commits_but_applies_nothing_during_a_build) {
  ASSERT_EQ(find_leader(), 0U);
  const Tick tick = block_build();
  EXPECT_GT(get_node(1).get_state().get_tick(), tick + 1);
  EXPECT_EQ(list_update_ticks(first_edge_number).back(), tick - 1);
  finish_build(tick);
  for (std::uint32_t index = 0; index < edge_count; ++index) {
    EXPECT_GT(list_update_ticks(first_edge_number + index).back(), tick + 1);
  }
}

TEST_F(ConcurrentFeed, edges_leave_and_subscribe_during_a_build) {
  constexpr std::uint32_t new_edge_number = first_edge_number + edge_count;
  const Tick tick = block_build();
  get_node(0).handle_edge_disconnect(first_edge_number);
  send_request(new_edge_number);
  EXPECT_TRUE(list_update_ticks(new_edge_number).empty());
  finish_build(tick);
  EXPECT_EQ(list_update_ticks(first_edge_number).back(), tick - 1);
  EXPECT_EQ(list_update_ticks(new_edge_number).front(), tick);
  EXPECT_GT(list_update_ticks(new_edge_number).back(), tick + 1);
}

}  // namespace
}  // namespace twinrender
