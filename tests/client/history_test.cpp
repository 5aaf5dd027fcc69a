#include <gtest/gtest.h>

#include "client/session/history_filter.h"
#include "client/transport/session_tracker.h"

namespace twinrender {
namespace {

/// The client follows cluster 1 under own_epoch, and has seen own_tick.
class HistoryFilterTest : public testing::Test {
 protected:
  static constexpr std::uint64_t own_epoch = 5;
  static constexpr std::int64_t own_tick = 10'000;

  HistoryFilterTest() { filter_status(1, own_epoch, own_tick, own_tick); }

  SiteStatus filter_status(std::uint64_t cluster_id, std::uint64_t epoch, std::int64_t clock_tick,
                           std::int64_t state_tick) {
    HandshakeReply reply{{.send_time = now.time_since_epoch()},
                         {.clock = {epoch, get_tick_duration(clock_tick + 1)},
                          .state_tick = static_cast<Tick>(state_tick),
                          .history_id = {cluster_id}}};
    filter.filter_reply(now, own_epoch, reply);
    return reply.status;
  }

  /// Calls reply with each tick count of the next 3 s.
  void run_probes(const auto& reply) {
    for (std::int64_t tick_count = 0; tick_count < 180; ++tick_count, now += tick_period) {
      reply(tick_count);
    }
  }

  HistoryFilter filter;
  TimePoint now{100s};
};

TEST_F(HistoryFilterTest, new_cluster_with_earlier_ticks_replaces_the_history_under_any_epoch) {
  const HistoryFilter initial_filter = filter;
  for (const std::uint64_t epoch : {own_epoch - 1, own_epoch, own_epoch + 1}) {
    filter = initial_filter;
    run_probes([&](std::int64_t count) {
      const SiteStatus status = filter_status(2, epoch, 1 + count, 1 + count);
      EXPECT_TRUE(status.clock.epoch == 0 && status.unavailability);
    });
    EXPECT_TRUE(filter.is_history_replaced());
  }
}

TEST_F(HistoryFilterTest, lower_epoch_that_commits_later_ticks_replaces_the_history) {
  run_probes([&](std::int64_t count) { filter_status(1, own_epoch - 1, 2 * own_tick + count, 2 * own_tick + count); });
  EXPECT_TRUE(filter.is_history_replaced());
}

TEST_F(HistoryFilterTest, edge_that_is_cut_off_since_an_earlier_epoch_replaces_nothing) {
  run_probes([&](std::int64_t count) { filter_status(1, own_epoch - 1, 100 + count, 100); });
  EXPECT_FALSE(filter.is_history_replaced());
}

TEST_F(HistoryFilterTest, other_cluster_replaces_nothing_while_the_history_advances) {
  run_probes([&](std::int64_t count) {
    filter_status(2, own_epoch + 1, 1 + count, 1 + count);
    filter_status(1, own_epoch, own_tick + count, own_tick + count);
  });
  EXPECT_FALSE(filter.is_history_replaced());
}

TEST_F(HistoryFilterTest, restored_cluster_that_continues_the_clock_is_followed) {
  EXPECT_EQ(filter_status(2, own_epoch + 1, own_tick + 31, own_tick + 31).clock.epoch, own_epoch + 1);
}

TEST_F(HistoryFilterTest, join_takes_no_clock_from_an_edge_without_a_feed) {
  HandshakeReply reply{.status = {.clock = {9, 1000s}, .state_tick = 1, .unavailability = AttemptReason::feed_lagging}};
  HistoryFilter().filter_reply(now, 0, reply);
  EXPECT_EQ(reply.status.clock.epoch, 0U);
}

/// The incarnation was live in cluster 1 from tick 100 to 200, and history_id says that it was replaced at tick 300.
AttemptReason get_end_reason(const HistoryId& history_id) {
  SessionTracker session;
  session.record_history({1}, 90);
  session.record_live_tick(100);
  session.record_live_tick(200);
  session.record_history(history_id, 2000);
  return session.get_end_reason({AttemptReason::session_replaced, std::nullopt, 300});
}

TEST(SessionTracker, end_is_a_rollback_only_if_the_backup_lacks_the_join) {
  EXPECT_EQ(get_end_reason({1}), AttemptReason::session_replaced);
  EXPECT_EQ(get_end_reason({1, 1000, 1, 500}), AttemptReason::session_replaced);
  EXPECT_EQ(get_end_reason({2, 1000, 1, 500}), AttemptReason::session_replaced);
  EXPECT_EQ(get_end_reason({1, 50, 2, 20}), AttemptReason::session_replaced);
  EXPECT_EQ(get_end_reason({1, 1000, 2, 500}), AttemptReason::session_rolled_back);
  EXPECT_EQ(get_end_reason({1, 250, 1, 50}), AttemptReason::session_rolled_back);
}

TEST(SessionTracker, end_after_several_restores_depends_on_each_backup) {
  EXPECT_EQ(get_end_reason({1, 1000, 1, 500, {{250, 1, 50}}}), AttemptReason::session_rolled_back);
  EXPECT_EQ(get_end_reason({1, 1000, 1, 500, {{250, 1, 150}}}), AttemptReason::session_replaced);
  EXPECT_EQ(get_end_reason({2, 1000, 2, 500, {{250, 1, 150}}}), AttemptReason::session_replaced);
  EXPECT_EQ(get_end_reason({2, 1000, 0, 500, {{250, 1, 150}}}), AttemptReason::session_replaced);
  EXPECT_EQ(get_end_reason({1, 1000, 0, 50}), AttemptReason::session_rolled_back);
  EXPECT_EQ(get_end_reason({1, 1000, 0, 150}), AttemptReason::session_replaced);
}

/// A cold copy repeats ticks, so a successor can start at one at which this incarnation was live.
TEST(SessionTracker, end_at_a_repeated_tick_is_a_replacement_only_after_the_join) {
  SessionTracker session;
  session.record_history({1}, 90);
  session.record_live_tick(100);
  session.record_live_tick(200);
  for (const AttemptReason reason : {AttemptReason::session_replaced, AttemptReason::session_rolled_back}) {
    EXPECT_EQ(session.get_end_reason({reason, std::nullopt, 150}), AttemptReason::session_replaced);
    EXPECT_EQ(session.get_end_reason({reason, std::nullopt, 100}), AttemptReason::session_rolled_back);
  }
  EXPECT_EQ(session.get_end_reason({AttemptReason::session_closed, std::nullopt, 150}),
            AttemptReason::session_rolled_back);
  EXPECT_EQ(session.get_end_reason({AttemptReason::session_rolled_back}), AttemptReason::session_rolled_back);
}

}  // namespace
}  // namespace twinrender
