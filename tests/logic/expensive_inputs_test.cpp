// The rules need more than a tick for the inputs that the edges offer.
#include <gtest/gtest.h>

#include "logic/load_controller.h"
#include "support/feed_cluster.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

TEST(ExpensiveInputs, an_entry_under_overload_takes_at_most_a_tick_to_apply) {
  constexpr Duration input_time = 20us;
  constexpr std::size_t input_size = 22;
  constexpr std::size_t queued_size = entry_input_size_max;
  LoadController controller(LogicSettings{}.entry_size_limit_min, {});
  Duration apply_time{};
  for (int entry_index = 0; entry_index < 10'000; ++entry_index) {
    controller.add_sample({.seal_delay = std::max(apply_time - tick_period, Duration{}),
                           .offered_size = queued_size,
                           .queued_size = queued_size,
                           .queued_input_count = queued_size / input_size,
                           .queued_input_size = queued_size,
                           .input_time = input_time});
    apply_time =
        input_time * std::min(controller.get_limits().entry_size / input_size, controller.get_input_count_max());
    ASSERT_LE(apply_time, tick_period);
  }
  EXPECT_GT(apply_time, tick_period / 2);
}

TEST(ExpensiveInputs, a_leader_that_is_always_late_still_gives_inputs_a_third_of_a_tick) {
  LoadController controller(LogicSettings{}.entry_size_limit_min, {});
  for (int entry_index = 0; entry_index < 1000; ++entry_index) {
    controller.add_sample({.seal_delay = 30ms,
                           .commit_delay = entry_index % 2 == 0 ? 0ms : 100ms,
                           .queued_input_count = 10'000,
                           .queued_input_size = 220'000,
                           .input_time = 10us});
  }
  EXPECT_GT(10us * controller.get_input_count_max(), tick_period / 3);
}

TEST(ExpensiveInputs, early_inputs_are_limited_by_a_lasting_delay_but_not_by_stalls) {
  const auto get_limits = [](int delayed_tick_count) {
    LoadController controller(LogicSettings{}.entry_size_limit_min, {.entry_size = 300'000});
    for (int entry_index = 0; entry_index < 1000; ++entry_index) {
      controller.add_sample({.commit_delay = entry_index % 100 >= 100 - delayed_tick_count ? 100ms : 17ms,
                             .queued_size = 220'000,
                             .queued_input_count = 10'000,
                             .queued_input_size = 220'000,
                             .input_time = 2us,
                             .are_inputs_early = true});
    }
    return std::pair(2us * controller.get_input_count_max(), controller.get_limits().entry_size);
  };
  EXPECT_GT(get_limits(20).first, tick_period * 9 / 10);
  EXPECT_GT(get_limits(20).second, 220'000U);
  EXPECT_LT(get_limits(80).first, tick_period / 2);
  EXPECT_LT(get_limits(80).second, 220'000U);
}

/// The first session also starts a timer that runs in every tick.
class ExpensiveGame final : public MarkerGame {
 public:
  Entity open_session(World& world, api::SessionId, ByteView) const override {
    world.set_timer(game_entity_bit, world.get_tick() + 1);
    return {};
  }
  void apply_input(World& world, api::SessionId, ByteView) const override {
    ++call_count;
    entry_time_ = (std::exchange(entry_tick_, world.get_tick()) == world.get_tick() ? entry_time_ : 0ms) + input_time;
    const bool is_preempted = entry_time_ % time_slice < input_time;
    cluster->add_processing_time(input_time + (is_preempted ? preemption_time : 0ms));
  }
  void handle_timer(World& world, EntityId id) const override {
    cluster->add_processing_time(timer_time);
    world.set_timer(id, world.get_tick() + 1);
  }
  [[nodiscard]] bool is_thread_safe() const override { return is_declared_thread_safe; }

  FeedCluster* cluster = nullptr;
  bool is_declared_thread_safe = false;  ///< The nodes have no apply threads, so it only permits samples.
  mutable std::uint64_t call_count = 0;  ///< Of apply_input().
  Duration input_time{};
  Duration timer_time{};
  Duration preemption_time{};  ///< After each time slice of an entry's inputs.

 private:
  static constexpr Duration time_slice = 3ms;

  mutable api::Tick entry_tick_ = 0;
  mutable Duration entry_time_{};
};

struct OverloadCase {
  Duration leader_input_time;
  Duration follower_input_time;
  Duration timer_time;
};

/// 2,000 sessions, which offer inputs as fast as they commit.
struct ExpensiveCluster {
  static constexpr std::uint32_t session_count = 2000;

  explicit ExpensiveCluster(bool is_thread_safe = false) {
    for (std::size_t index = 0; index < games.size(); ++index) {
      games[index].is_declared_thread_safe = is_thread_safe;
      games[index].cluster = &cluster;
      cluster.restart_node(index, games[index]);
    }
    cluster.run_for(3s);
    for (std::uint32_t id = 1; id <= session_count; ++id) {
      cluster.client.submit_command(make_join(id, FeedCluster::boot_id));
      cluster.run_for(id % 100 == 0 ? tick_period : 0ms);
    }
    cluster.run_for(200ms);
  }

  void offer_inputs(Duration duration, std::uint32_t last_id = session_count) {
    for (const TimePoint end = cluster.now + duration; cluster.now < end; cluster.run_for(2 * tick_period)) {
      for (std::uint32_t id = 1; id <= last_id; ++id) {
        const SessionView& session = *cluster.version->find_session(id);
        cluster.client.submit_command(
            InputCommand{id, session.input_sequence + 1, session.input_sequence, {1}, session.incarnation_number});
      }
    }
  }

  std::array<ExpensiveGame, FeedCluster::node_count> games;
  FeedCluster cluster;
};

TEST(ExpensiveInputs, ticks_continue_without_an_election_while_inputs_wait) {
  for (const auto& [leader_input_time, follower_input_time, timer_time] :
       {OverloadCase{50us, 50us, 0ms}, {200us, 200us, 0ms}, {50us, 50us, 8ms}, {25us, 50us, 0ms}}) {
    SCOPED_TRACE(fmt::format("leader_input_us={} timer_ms={}", leader_input_time / 1us, timer_time / 1ms));
    ExpensiveCluster fixture;
    auto& [games, cluster] = fixture;
    LogicNode& leader = *cluster.nodes[cluster.find_leader()]->logic;
    for (std::size_t index = 0; index < games.size(); ++index) {
      games[index].input_time = index == cluster.find_leader() ? leader_input_time : follower_input_time;
      games[index].timer_time = timer_time;
    }
    const std::uint64_t term = leader.get_consensus().get_status().term;
    std::ignore = cluster.take_longest_gap();
    fixture.offer_inputs(2s);
    EXPECT_LE(cluster.take_longest_gap(), 100ms);
    const std::uint64_t first_index = leader.get_consensus().get_status().applied_index;
    const std::uint64_t first_input_count = leader.get_statistics().applied_input_count;
    fixture.offer_inputs(4s);
    EXPECT_EQ(leader.get_consensus().get_status().term, term);
    EXPECT_LE(cluster.take_longest_gap(), 4 * tick_period);
    EXPECT_GE(leader.get_consensus().get_status().applied_index - first_index, 4 * 58);
    const Duration input_time = follower_input_time * (leader.get_statistics().applied_input_count - first_input_count);
    EXPECT_GE(input_time, (4s - 4 * ticks_per_second * timer_time) / 2);
  }
}

TEST(ExpensiveInputs, slow_entry_after_free_inputs_collects_no_entry_of_all_waiting_inputs) {
  ExpensiveCluster fixture;
  auto& [games, cluster] = fixture;
  fixture.offer_inputs(1s, 100);
  for (ExpensiveGame& node_game : games) {
    node_game.input_time = 1ms;
  }
  std::ignore = cluster.take_longest_gap();
  fixture.offer_inputs(2 * tick_period, 100);
  fixture.offer_inputs(4s);
  EXPECT_LE(cluster.take_longest_gap(), 1s);
}

TEST(ExpensiveInputs, jump_from_free_to_5_ms_delays_no_tick_by_over_200_ms) {
  ExpensiveCluster fixture(true);
  auto& [games, cluster] = fixture;
  fixture.offer_inputs(1s);
  LogicNode& leader = *cluster.nodes[cluster.find_leader()]->logic;
  const std::uint64_t term = leader.get_consensus().get_status().term;
  for (ExpensiveGame& node_game : games) {
    node_game.input_time = 5ms;
  }
  std::ignore = cluster.take_longest_gap();
  fixture.offer_inputs(1s);
  EXPECT_LE(cluster.take_longest_gap(), 200ms);
  const std::uint64_t first_input_count = leader.get_statistics().applied_input_count;
  fixture.offer_inputs(2s);
  EXPECT_LE(cluster.take_longest_gap(), 3 * tick_period);
  EXPECT_GE(5ms * (leader.get_statistics().applied_input_count - first_input_count), 1s);
  EXPECT_EQ(leader.get_consensus().get_status().term, term);
}

TEST(ExpensiveInputs, rules_that_are_not_thread_safe_run_once_per_input) {
  ExpensiveCluster fixture;
  fixture.offer_inputs(500ms);
  fixture.cluster.run_for(1s);
  for (std::size_t index = 0; index < fixture.games.size(); ++index) {
    EXPECT_GT(fixture.games[index].call_count, ExpensiveCluster::session_count);
    EXPECT_EQ(fixture.games[index].call_count,
              fixture.cluster.nodes[index]->logic->get_statistics().applied_input_count);
  }
}

/// Returns the longest gap after the inputs of sessions rise from no cost to input_time, without samples.
Duration measure_unsampled_jump_gap(std::uint32_t free_session_count, std::uint32_t session_count,
                                    Duration input_time) {
  ExpensiveCluster fixture;
  fixture.offer_inputs(1s, free_session_count);
  for (ExpensiveGame& node_game : fixture.games) {
    node_game.input_time = input_time;
  }
  std::ignore = fixture.cluster.take_longest_gap();
  fixture.offer_inputs(2 * tick_period, free_session_count == 1 ? session_count : free_session_count);
  fixture.offer_inputs(4s, session_count);
  return fixture.cluster.take_longest_gap();
}

TEST(ExpensiveInputs, jump_without_samples_lengthens_only_the_first_entry) {
  EXPECT_LE(measure_unsampled_jump_gap(100, 2000, 2ms), 100 * 2ms + 100ms);
  EXPECT_LE(measure_unsampled_jump_gap(1, 2000, 1ms), unmeasured_input_count_max * 1ms + 100ms);
}

TEST(ExpensiveInputs, jump_without_samples_collects_no_backlog_of_entries_while_followers_apply_it) {
  ExpensiveCluster fixture;
  auto& [games, cluster] = fixture;
  fixture.offer_inputs(1s, 200);
  for (std::size_t index = 0; index < games.size(); ++index) {
    games[index].input_time = index == cluster.find_leader() ? 2ms : 3ms;
  }
  const TimePoint start_time = cluster.now;
  const Tick start_tick = cluster.version->get_tick();
  Duration lag_max{};
  while (cluster.now < start_time + 4s) {
    fixture.offer_inputs(2 * tick_period, cluster.now == start_time ? 200 : ExpensiveCluster::session_count);
    const auto tick_count = static_cast<std::int64_t>(cluster.version->get_tick() - start_tick);
    lag_max = std::max(lag_max, cluster.now - start_time - get_tick_duration(tick_count));
  }
  EXPECT_LE(lag_max / 1ms, 200 * 3 + 150);
}

TEST(ExpensiveInputs, known_issue_jump_of_2000_inputs_without_samples_leaves_the_feed_running) {
  const Duration gap = measure_unsampled_jump_gap(2000, 2000, 1ms);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(gap, 500ms));
}

TEST(ExpensiveInputs, sample_of_75_ms_causes_no_election) {
  ExpensiveCluster fixture(true);
  auto& [games, cluster] = fixture;
  LogicNode& leader = *cluster.nodes[cluster.find_leader()]->logic;
  const std::uint64_t term = leader.get_consensus().get_status().term;
  fixture.offer_inputs(10 * tick_period, 31);
  // Some of these inputs are samples, and free ones precede each.
  for (int index = 0; index < 33; ++index) {
    fixture.offer_inputs(2 * tick_period, 2);
    cluster.run_for(100ms);
    std::ranges::for_each(games, [](ExpensiveGame& node_game) { node_game.input_time = 75ms; });
    fixture.offer_inputs(2 * tick_period, 1);
    cluster.run_for(300ms);
    std::ranges::for_each(games, [](ExpensiveGame& node_game) { node_game.input_time = 0ms; });
  }
  EXPECT_EQ(leader.get_consensus().get_status().term, term);
}

TEST(ExpensiveInputs, leader_that_dies_in_a_long_entry_is_replaced_within_2_s) {
  constexpr Duration entry_time = 1300ms;
  ExpensiveCluster fixture;
  auto& [games, cluster] = fixture;
  cluster.move_leader_from_first_node();
  const std::size_t leader_index = cluster.find_leader();
  std::ranges::for_each(games, [&](ExpensiveGame& node_game) { node_game.input_time = entry_time; });
  fixture.offer_inputs(2 * tick_period, 1);
  cluster.run_for(300ms);
  cluster.kill_node(leader_index);
  cluster.run_for(1600ms);
  EXPECT_TRUE(std::ranges::any_of(cluster.nodes, [](const auto& node) {
    return node->logic && node->logic->get_consensus().get_status().is_ready_leader;
  }));
}

TEST(ExpensiveInputs, long_entries_cause_no_election) {
  for (const auto& [leader_time, follower_time] : {std::pair{400ms, 230ms}, {230ms, 400ms}}) {
    ExpensiveCluster fixture;
    auto& [games, cluster] = fixture;
    const std::size_t leader_index = cluster.find_leader();
    const std::uint64_t term = cluster.nodes[leader_index]->logic->get_consensus().get_status().term;
    for (std::size_t index = 0; index < games.size(); ++index) {
      games[index].timer_time = index == leader_index ? leader_time : follower_time;
    }
    cluster.run_for(3s);
    for (ExpensiveGame& node_game : games) {
      node_game.timer_time = 0ms;
    }
    cluster.run_for(2s);
    for (const auto& node : cluster.nodes) {
      EXPECT_EQ(node->logic->get_consensus().get_status().term, term) << "leader_ms=" << leader_time / 1ms;
    }
  }
}

/// Small entries fit into one time slice, so their time per input does not predict that of a large one.
TEST(ExpensiveInputs, ticks_continue_on_nodes_that_are_preempted_during_large_entries) {
  ExpensiveCluster fixture;
  auto& [games, cluster] = fixture;
  for (ExpensiveGame& node_game : games) {
    node_game.input_time = 100us;
    node_game.preemption_time = 100ms;
  }
  fixture.offer_inputs(1s, 10);
  std::ignore = cluster.take_longest_gap();
  fixture.offer_inputs(1s, 10);
  ASSERT_LE(cluster.take_longest_gap(), 2 * tick_period);
  fixture.offer_inputs(10s);
  const Duration gap = cluster.take_longest_gap();
  RecordProperty("gap_ms", std::to_string(gap / 1ms));
  EXPECT_LE(gap, 100ms + games[0].preemption_time);
}

}  // namespace
}  // namespace twinrender
