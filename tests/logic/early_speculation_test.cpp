// A node whose threads run the inputs of an entry before it commits.
#include <gtest/gtest.h>

#include <thread>

#include "logic/apply/task_pool.h"
#include "support/feed_cluster.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

/// An input takes 1 ms on a clock that is virtual and belongs to the calling thread. On a pool, it can also block.
class BlockingGame final : public MarkerGame {
 public:
  static inline thread_local TimePoint thread_time;

  [[nodiscard]] bool is_thread_safe() const override { return true; }
  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    thread_time += 1ms;
    if (std::this_thread::get_id() != event_loop_thread_id_) {
      is_blocked.wait(true);
    }
    MarkerGame::apply_input(world, session_id, payload);
  }

  std::atomic<bool> is_blocked = false;

 private:
  std::thread::id event_loop_thread_id_ = std::this_thread::get_id();
};

/// They outlive the nodes.
struct ThreadedBuild {
  BlockingGame blocking_game;
  TaskPool pool{2};
};

/// The first node has threads, and leads.
class EarlySpeculation : public testing::Test, protected ThreadedBuild, protected FeedCluster {
 protected:
  EarlySpeculation() {
    edit_settings = [this](LogicSettings& settings) {
      settings.apply_pool = &pool;
      settings.read_processing_clock = [] { return BlockingGame::thread_time; };
      settings.report_pool_progress = [] {};
    };
    restart_node(0, blocking_game);
    run_for(2s);
    if (find_leader() != 0) {
      nodes[find_leader()]->logic->get_consensus().transfer_leadership(now, 1);
    }
    run_for(2s);
    client.submit_command(make_join(1, boot_id));
    run_for(1s);
    // Measures the rules.
    EXPECT_TRUE(try_commit_tap(1));
  }

  void TearDown() override { unblock_rules(); }

  void submit_blocking_tap() {
    blocking_game.is_blocked = true;
    const SessionView& session = *version->find_session(1);
    client.submit_command(
        InputCommand{1, session.input_sequence + 1, session.input_sequence, {1}, session.incarnation_number});
  }

  void unblock_rules() {
    blocking_game.is_blocked = false;
    blocking_game.is_blocked.notify_all();
    while (get_node(0).get_state().get_input_applier().is_speculating()) {
      std::this_thread::yield();
    }
    get_node(0).handle_pool_progress(now);
  }

  LogicNode& get_node(std::size_t index) { return nodes[index]->logic.value(); }

  void expect_same_world(std::uint64_t input_count) {
    for (int step = 0; step < 100 && get_node(0).get_state().get_tick() != get_node(1).get_state().get_tick(); ++step) {
      run_for(1ms);
    }
    EXPECT_EQ(get_node(0).compute_state_hash(), get_node(1).compute_state_hash());
    EXPECT_EQ(get_node(0).get_statistics().applied_input_count, input_count);
  }
};

TEST_F(EarlySpeculation, a_leader_seals_and_commits_while_its_rules_run) {
  ASSERT_EQ(find_leader(), 0U);
  submit_blocking_tap();
  run_for(300ms);
  std::ignore = get_node(0).take_commit_latencies();
  EXPECT_EQ(find_leader(), 0U);
  EXPECT_EQ(get_node(0).get_statistics().applied_input_count, 1U);
  EXPECT_EQ(get_node(1).get_statistics().applied_input_count, 2U);
  EXPECT_GT(get_node(1).get_state().get_tick(), get_node(0).get_state().get_tick() + 10);
  unblock_rules();
  expect_same_world(2);
  EXPECT_EQ(get_node(0).get_statistics().speculated_input_count, 1U);
  EXPECT_LT(get_node(0).take_commit_latencies().at(0), tick_period);
}

TEST_F(EarlySpeculation, known_issue_a_node_applies_entries_while_one_of_its_threads_is_stalled) {
  submit_blocking_tap();
  run_for(300ms);
  ASSERT_EQ(get_node(1).get_statistics().applied_input_count, 2U);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(get_node(0).get_statistics().applied_input_count, 2U));
}

}  // namespace
}  // namespace twinrender
