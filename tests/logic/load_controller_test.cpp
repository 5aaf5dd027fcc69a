#include "logic/load_controller.h"

#include <gtest/gtest.h>

#include <deque>

#include "logic/catch_up_pacer.h"
#include "logic/verification/replica_reports.h"

namespace twinrender {
namespace {

constexpr std::size_t size_limit_min = 1000;

LoadLimits repeat_sample(const LoadLimits& limits, const SealSample& sample, int tick_count) {
  LoadController controller(size_limit_min, limits);
  for (int tick = 0; tick < tick_count; ++tick) {
    controller.add_sample(sample);
  }
  return controller.get_limits();
}

TEST(LoadController, size_limit_rises_to_twice_the_load) {
  const LoadLimits limits = repeat_sample({size_limit_min}, {.offered_size = 3000, .queued_size = 3000}, 600);
  EXPECT_NEAR(limits.entry_size, 6000, 200);
  EXPECT_EQ(limits.deferred_share, 0);
}

TEST(LoadController, unused_size_limit_decays_to_three_times_the_load) {
  EXPECT_NEAR(repeat_sample({20'000}, {.queued_size = 3000}, 600).entry_size, 9000, 200);
}

TEST(LoadController, each_kind_of_delay_lowers_the_size_limit_to_its_minimum) {
  for (const SealSample& sample : {SealSample{.seal_delay = 20ms}, {.commit_delay = 50ms}, {.feed_lags = {5, 5}}}) {
    EXPECT_EQ(repeat_sample({10'000}, sample, 180).entry_size, size_limit_min);
  }
}

TEST(LoadController, stall_of_100_ms_defers_nothing) {
  const LoadLimits limits =
      repeat_sample({6000}, {.commit_delay = 100ms, .offered_size = 3000, .queued_size = 3000}, 6);
  EXPECT_GT(limits.entry_size, 3000U);
  EXPECT_EQ(limits.deferred_share, 0);
}

TEST(LoadController, recurring_short_stalls_leave_the_size_limit_alone) {
  LoadController controller(size_limit_min, {6000});
  for (int tick = 0; tick < 600; ++tick) {
    controller.add_sample(
        {.seal_delay = tick % 20 == 0 ? 20ms : 0ms, .commit_delay = tick % 20 < 3 ? 50ms : 0ms, .queued_size = 2500});
  }
  EXPECT_EQ(controller.get_limits().entry_size, 6000U);
}

TEST(LoadController, deferral_ends_about_one_second_after_the_overload) {
  const LoadLimits limits = repeat_sample({}, {.offered_size = 100'000'000, .queued_size = 100'000'000}, 60);
  EXPECT_EQ(limits.deferred_share, deferred_share_scale - 1);
  EXPECT_EQ(repeat_sample(limits, {}, 70).deferred_share, 0);
}

/// A fluid model of a leader that starts with the inputs of an outage. Sizes are bytes of Command records.
struct BacklogModel {
  static constexpr double size_per_tick = 48'000;
  static constexpr double outage_tick_count = 240;
  static constexpr double report_age_tick_count = 1;
  static constexpr int hold_tick_count = 30;

  /// Runs until the backlog is below that of a few ticks.
  void drain_backlog() {
    LoadController controller(size_limit_min, {.entry_size = static_cast<std::uint32_t>(2.5 * size_per_tick),
                                               .mean_entry_size = static_cast<std::uint32_t>(size_per_tick)});
    // A deferred share takes four ticks to return from the edges.
    std::deque<double> admitted_shares(4, 1);
    double backlog_size = outage_tick_count * size_per_tick;
    double queued_size = 0;
    double entry_size = 0;
    double learner_lag = 0;
    for (drain_tick_count = -hold_tick_count;
         backlog_size + queued_size > 10 * size_per_tick && drain_tick_count < 1000; ++drain_tick_count) {
      backlog_size += size_per_tick;
      const double offered_size = backlog_size * admitted_shares.front();
      const double accepted_size =
          std::clamp(8.0 * controller.get_limits().entry_size - queued_size, 0.0, offered_size);
      backlog_size -= accepted_size;
      queued_size += accepted_size;
      controller.add_sample({.feed_lags = {0, 0, 0, static_cast<TickCount>(learner_lag + report_age_tick_count)},
                             .offered_size = static_cast<std::size_t>(offered_size),
                             .queued_size = static_cast<std::size_t>(queued_size),
                             .replicated_size = static_cast<std::size_t>(replication_factor * entry_size),
                             .are_inputs_held = drain_tick_count < 0});
      const LoadLimits limits = controller.get_limits();
      admitted_shares.pop_front();
      admitted_shares.push_back(1 - limits.deferred_share / deferred_share_scale);
      entry_size = drain_tick_count < 0 ? 0 : std::min<double>(queued_size, limits.entry_size);
      queued_size -= entry_size;
      learner_lag = std::max(learner_lag_min, learner_lag + entry_size / (learner_capacity_factor * size_per_tick) - 1);
      learner_lag_max = std::max(learner_lag_max, learner_lag);
      replicated_size_max = std::max(replicated_size_max, replication_factor * entry_size);
    }
  }

  /// What the slowest learner applies per tick, as a multiple of size_per_tick.
  double learner_capacity_factor = 100;
  double learner_lag_min = 0;
  /// Four followers, and an encoding of half the size.
  double replication_factor = 2;

  int drain_tick_count = 0;
  double learner_lag_max = 0;
  double replicated_size_max = 0;

  /// Returns the least drain_tick_count with entries of capacity_factor times size_per_tick.
  static double compute_tick_count_min(double capacity_factor) {
    return (outage_tick_count + hold_tick_count) / (capacity_factor - 1);
  }
};

TEST(LoadController, sudden_load_beyond_the_egress_limit_is_admitted_within_5_s) {
  // 100,000 players start at once. Five followers each get half the size of their commands.
  constexpr std::size_t offered_size = 147'000;
  LoadController controller(64U << 10U, {.entry_size = 64U << 10U});
  const auto run_seconds = [&](int duration_s) {
    for (int tick = 0; tick < 60 * duration_s; ++tick) {
      const std::size_t size = std::min<std::size_t>(controller.get_limits().entry_size, offered_size);
      controller.add_sample(
          {.offered_size = offered_size, .queued_size = offered_size, .replicated_size = 5 * size / 2});
    }
    return controller.get_limits().entry_size;
  };
  EXPECT_GE(run_seconds(5), offered_size);
  EXPECT_GE(run_seconds(20), offered_size);
}

TEST(LoadController, backlog_drains_at_the_egress_limit) {
  BacklogModel model;
  model.drain_backlog();
  EXPECT_LT(model.replicated_size_max, 1.01 * peer_egress_per_entry_max);
  EXPECT_LT(model.drain_tick_count,
            1.15 * BacklogModel::compute_tick_count_min(peer_egress_per_entry_max / model.replication_factor /
                                                        BacklogModel::size_per_tick));
}

TEST(LoadController, backlog_drains_at_the_rate_of_the_slowest_learner) {
  for (const double capacity_factor : {2.3, 2.6, 3.0}) {
    BacklogModel model{.learner_capacity_factor = capacity_factor};
    model.drain_backlog();
    EXPECT_LT(model.learner_lag_max, 5) << "capacity_factor=" << capacity_factor;
    EXPECT_LT(model.drain_tick_count, 1.15 * BacklogModel::compute_tick_count_min(capacity_factor));
  }
}

TEST(LoadController, learner_with_a_permanent_lag_leaves_twice_the_mean_load) {
  BacklogModel model{.learner_lag_min = 10};
  model.drain_backlog();
  EXPECT_LT(model.drain_tick_count, BacklogModel::compute_tick_count_min(2));
}

TEST(LoadController, feed_node_that_starts_far_behind_limits_the_surplus) {
  const SealSample sample{.feed_lags = {0, 0, 0, 100}, .queued_size = 100'000};
  EXPECT_NEAR(repeat_sample({.entry_size = 9000, .mean_entry_size = 3000}, sample, 30).entry_size, 6000, 200);
}

TEST(LoadController, size_limit_rises_fast_after_a_stall_and_slowly_after_a_gradual_delay) {
  const auto measure_recovered_limit = [](Duration commit_delay) {
    LoadController controller(size_limit_min, {10'000});
    for (int tick = 0; tick < 90; ++tick) {
      controller.add_sample({.commit_delay = tick < 10 ? commit_delay : 0ms, .queued_size = 100'000});
    }
    return controller.get_limits().entry_size;
  };
  EXPECT_GT(measure_recovered_limit(150ms), 30'000U);
  EXPECT_LT(measure_recovered_limit(50ms), 10'000U);
}

TEST(ReplicaReports, feed_lags_omit_silent_nodes_and_those_without_edges) {
  const TimePoint now(1s);
  ReplicaReports reports;
  reports.add_report(now - 300ms, 1, {.fed_tick = 90});
  reports.add_report(now, 2, {});
  reports.add_report(now, 3, {.fed_tick = 95});
  reports.add_report(now, 4, {.fed_tick = 101});
  EXPECT_EQ(reports.list_feed_lags(now, 100), (std::vector<TickCount>{0, 5}));
}

}  // namespace
}  // namespace twinrender
