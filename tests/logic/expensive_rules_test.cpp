// All voters restart while periodic timers take most of each node's time.
#include <gtest/gtest.h>

#include "support/feed_cluster.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

constexpr Duration restart_interval = 19s;

/// The first session starts one periodic timer for each tick of the period.
class PeriodicTimerGame final : public MarkerGame {
 public:
  static constexpr std::uint32_t entity_count = 5000;  ///< A snapshot then takes many parts.

  Entity open_session(World& world, api::SessionId, ByteView) const override {
    for (std::uint32_t index = 1; index <= entity_count; ++index) {
      world.put_entity(
          {.id = game_entity_bit | index, .position = {static_cast<std::int32_t>(100'000 + 100 * index), 0}});
      if (index <= period_tick_count) {
        world.set_timer(game_entity_bit | index, world.get_tick() + index);
      }
    }
    return {};
  }

  void handle_timer(World& world, EntityId id) const override {
    cluster->add_processing_time(timer_cost);
    world.set_timer(id, world.get_tick() + period_tick_count);
  }

  FeedCluster* cluster = nullptr;
  TickCount period_tick_count = 0;
  Duration timer_cost{};
};

/// Returns the feed's longest gap in four restarts of all voters, whose timers take cpu_percent of their time.
Duration measure_restart_gap(TickCount period_tick_count, int cpu_percent) {
  PeriodicTimerGame game;
  FeedCluster cluster;
  game.cluster = &cluster;
  game.period_tick_count = period_tick_count;
  game.timer_cost = get_tick_duration(cpu_percent) / 100;
  cluster.snapshot_interval_entry_count = ConsensusSettings{}.snapshot_interval_entry_count;
  const auto restart_voters = [&] {
    for (std::size_t index = 0; index < FeedCluster::node_count; ++index) {
      cluster.restart_node(index, game);
    }
    cluster.run_for(restart_interval);
  };
  restart_voters();
  std::ignore = cluster.take_longest_gap();
  cluster.client.submit_command(make_join(1, FeedCluster::boot_id));
  cluster.run_for(15s);
  EXPECT_LT(cluster.take_longest_gap(), 50ms);
  for (int restart_count = 0; restart_count < 4; ++restart_count) {
    restart_voters();
  }
  return cluster.take_longest_gap();
}

TEST(ExpensiveRules, feed_resumes_within_5_s_of_a_restart_at_75_percent_load) {
  EXPECT_LE(measure_restart_gap(2 * ticks_per_second, 75), 5s);
}

TEST(ExpensiveRules, known_issue_feed_resumes_within_5_s_of_a_restart_at_90_to_95_percent_load) {
  Duration gap{};
  for (const int cpu_percent : {90, 95}) {
    for (const TickCount period_s : {2, 5}) {
      gap = std::max(gap, measure_restart_gap(period_s * ticks_per_second, cpu_percent));
    }
  }
  RecordProperty("gap_ms", std::to_string(gap / 1ms));
  ASSERT_LT(gap, restart_interval);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(gap, 5s));
}

}  // namespace
}  // namespace twinrender
