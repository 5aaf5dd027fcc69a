#include "edge/site_admission.h"

#include <gtest/gtest.h>

#include "protocol/seeded_random.h"
#include "simulator/tiny_game.h"

namespace twinrender {
namespace {

struct DiscardingSender final : MessageSender, DatagramSender {
  void send_segments(const Address& /*destination*/, ByteView /*data*/, std::size_t /*segment_size*/) override {}
  void send_message(ConnectionId /*connection_id*/, Bytes /*message*/) override {}
};

TEST(SiteAdmission, refuses_every_request_while_another_edge_owns_the_site) {
  const EdgeSettings settings;
  const GameProfile profile{.view_range_cm = 10'000};
  DiscardingSender sender;
  FeedClient feed({.feed_node_count = 1}, profile, sender);
  const EdgeView view{.is_site_owner = false};
  const FeedLagMonitor lag_monitor(feed, view);
  InstanceTable table(feed, 1);
  const WorkerPool workers;
  SeededRandom random(1);
  SiteAdmission admission({settings, profile, 1, feed, view, lag_monitor, table, workers, random});

  EXPECT_EQ(admission.get_site_status({}, false, {}).unavailability, AttemptReason::draining);
  for (const AttemptKind kind : {AttemptKind::handover, AttemptKind::recovery, AttemptKind::join}) {
    const auto decision = admission.decide_attach(
        {}, {}, {}, {.epoch = 1, .kind = kind, .compatibility_id = profile.compatibility_id}, false);
    EXPECT_EQ(std::get<Refusal>(decision).reason, AttemptReason::draining);
  }
}

TEST(InstanceTable, asks_only_browsers_to_relieve_the_gateway) {
  DiscardingSender sender;
  FeedClient feed({.feed_node_count = 1}, get_tiny_game().get_profile(), sender);
  InstanceTable table(feed, 1);
  std::vector<std::shared_ptr<InstanceRecord>> records;
  for (const bool is_relayed : {false, true, true}) {
    const auto record = records.emplace_back(std::make_shared<InstanceRecord>());
    record->is_relayed = is_relayed;
    record->role = StreamRole::displayed;
    table.insert_instance({}, record, table.get_reservation_pool().reserve_instance(1), {records.size(), 1});
  }
  table.set_departure_count(0, {0}, 1);
  EXPECT_FALSE(records[0]->should_leave);
  EXPECT_TRUE(records[1]->should_leave);
  EXPECT_FALSE(records[2]->should_leave);
}

TEST(SiteAdmission, places_no_instance_on_a_worker_that_is_blocked_in_the_game) {
  const EdgeSettings settings{.worker_count = 2};
  const GameProfile& profile = get_tiny_game().get_profile();
  DiscardingSender sender;
  FeedClient feed({.feed_node_count = 1}, profile, sender);
  const EdgeView view;
  const FeedLagMonitor lag_monitor(feed, view);
  InstanceTable table(feed, settings.worker_count);
  const SecretKey cookie_secret{};
  WorkerExchange exchange;
  EdgeHost host;
  WorkerPool workers;
  for (std::size_t index = 0; index < settings.worker_count; ++index) {
    workers.add_worker(
        std::make_unique<RenderWorker>(settings, get_tiny_game(), cookie_secret, sender, exchange, host));
  }
  SeededRandom random(1);
  SiteAdmission admission({settings, profile, 1, feed, view, lag_monitor, table, workers, random});
  TimePoint now{1h};
  const auto count_blocked_workers = [&](int sample_count) {
    for (; sample_count > 0; --sample_count) {
      admission.regulate_load(now += 50ms, {.interval = 50ms, .worker_work = {{}, {}}});
    }
    EdgeStatistics statistics;
    admission.fill_statistics(statistics);
    return statistics.blocked_worker_count;
  };
  ReservationPool& pool = table.get_reservation_pool();
  EXPECT_EQ(count_blocked_workers(10), 0U);
  const std::size_t preferred_index = pool.reserve_instance().get_worker_index();
  Counter& transitions = workers.get_worker(preferred_index).get_counters().game_call_transitions;

  transitions.add(1);
  EXPECT_EQ(count_blocked_workers(2), 0U);
  EXPECT_EQ(count_blocked_workers(1), 1U);
  EXPECT_NE(pool.reserve_instance().get_worker_index(), preferred_index);
  transitions.add(1);
  EXPECT_EQ(count_blocked_workers(1), 0U);
  EXPECT_EQ(pool.reserve_instance().get_worker_index(), preferred_index);
}

}  // namespace
}  // namespace twinrender
