#include "client/rate/link_estimator.h"

#include <gtest/gtest.h>

#include <set>

#include "client/rate/round_trip_estimator.h"
#include "client/rate/uplink_budget.h"
#include "client/transport/loss_counter.h"

namespace twinrender {
namespace {

constexpr std::size_t packet_size = 1000;

/// Sends frames of two packets, or 960 kbit/s, through a bottleneck.
class LinkEstimatorTest : public testing::Test {
 protected:
  /// The delay after the bottleneck rises by delay_step per frame.
  const LinkEstimate& send_frames(Duration duration, double kbit_per_s, Duration delay_step = {}) {
    const Bytes data(packet_size - packet_overhead_size);
    for (const TimePoint end_time = send_time + duration; send_time < end_time; send_time += tick_period) {
      delay += delay_step;
      const FrameShard shard{.tick = ++tick,
                             .payload_size = static_cast<std::uint32_t>(2 * data.size()),
                             .data = data,
                             .send_time_ms = static_cast<std::uint16_t>(send_time.time_since_epoch() / 1ms)};
      for (int count = 0; count < 2; ++count) {
        departure_time = std::max(departure_time, send_time) + from_seconds(packet_size * 8 / kbit_per_s / 1000);
        const TimePoint now = departure_time + delay;
        estimator.record_shard(now, monitor.record_shard(now, packet_number++, shard, {}));
      }
    }
    return estimator.update_estimate(departure_time + delay);
  }

  static double get_kbit_per_s(const LinkEstimate& link) { return 8e6 / link.ns_per_byte; }

  TimePoint send_time{100s};
  TimePoint departure_time;
  Duration delay{};
  Tick tick = 0;
  std::uint64_t packet_number = 0;
  DownlinkMonitor monitor;
  LinkEstimator estimator;
};

TEST_F(LinkEstimatorTest, pairs_show_the_capacity_before_a_queue_forms) {
  EXPECT_FALSE(send_frames(100ms, 1500).is_settled);
  const LinkEstimate& link = send_frames(400ms, 1500);
  EXPECT_TRUE(link.is_settled);
  EXPECT_NEAR(get_kbit_per_s(link), 1500, 15);
  EXPECT_FALSE(link.is_congested());
  EXPECT_FALSE(link.needs_pairs);
  EXPECT_TRUE(estimator.update_estimate(departure_time + 200ms).needs_pairs);
  send_frames(3s, 100'000);
  EXPECT_FALSE(estimator.update_estimate(departure_time + 200ms).needs_pairs);
}

TEST_F(LinkEstimatorTest, the_capacity_outlasts_frames_without_pairs) {
  send_frames(1s, 5000);
  for (int index = 0; index < 10 * ticks_per_second; ++index) {
    estimator.record_shard(departure_time += tick_period, {.packet_size = packet_size, .data_shard_count = 1});
  }
  EXPECT_NEAR(get_kbit_per_s(estimator.update_estimate(departure_time)), 5000, 50);
}

class LossyLinkEstimatorTest : public LinkEstimatorTest {
 protected:
  /// Loses one datagram in every 100 ms.
  const LinkEstimate& send_lossy_frames(Duration duration) {
    for (auto count = duration / 100ms; count > 0; --count) {
      estimator.record_losses(departure_time + delay, {.lost_count = 1}, 0);
      send_frames(100ms, 5000);
    }
    return estimator.get_estimate();
  }

  void cause_brief_queue() {
    send_frames(200ms, 500);
    EXPECT_TRUE(send_frames(1s, 5000).has_recent_queue);
  }
};

TEST_F(LossyLinkEstimatorTest, losses_behind_a_standing_queue_get_no_repairs_until_it_drains) {
  send_frames(1s, 5000);
  cause_brief_queue();
  delay = 40ms;
  EXPECT_TRUE(send_lossy_frames(3s).has_growing_queue);
  EXPECT_LT(estimator.get_estimate().loss_share, lossy_loss_share);
  EXPECT_FALSE(send_frames(1s, 5000, -40ms / ticks_per_second).has_growing_queue);
}

TEST_F(LossyLinkEstimatorTest, a_lossy_radio_keeps_its_repairs_after_a_queue_or_on_a_longer_path) {
  send_frames(1s, 5000);
  cause_brief_queue();
  EXPECT_FALSE(send_lossy_frames(12s).has_growing_queue);
  delay = 40ms;
  EXPECT_FALSE(send_lossy_frames(3s).has_growing_queue);
  EXPECT_GT(estimator.get_estimate().loss_share, lossy_loss_share);
}

TEST_F(LinkEstimatorTest, a_burst_counts_as_one_loss_and_an_outage_has_no_length) {
  estimator.record_losses(send_time, {.lost_count = 40}, 0);
  EXPECT_EQ(estimator.update_estimate(send_time).mean_burst_length, 1);
  estimator.record_losses(send_time, {.lost_count = 6}, 0);
  const LinkEstimate& link = estimator.update_estimate(send_time);
  EXPECT_EQ(link.mean_burst_length, 3.5);
  EXPECT_LT(link.loss_share, 0.01);
  EXPECT_TRUE(link.has_loss_bursts);
  EXPECT_FALSE(estimator.update_estimate(send_time + 13s).has_loss_bursts);
}

TEST_F(LinkEstimatorTest, an_own_queue_shows_the_capacity_at_once) {
  send_frames(2s, 100'000);
  const LinkEstimate& link = send_frames(100ms, 480);
  EXPECT_NEAR(to_seconds(link.queue_time), 0.09, 0.02);
  EXPECT_NEAR(get_kbit_per_s(link), 480, 10);
  EXPECT_EQ(estimator.update_estimate(departure_time + 1s).silence_time, 1s);
  EXPECT_FALSE(send_frames(1s, 100'000).is_congested());
}

TEST_F(LinkEstimatorTest, the_queue_of_another_flow_is_no_congestion) {
  send_frames(2s, 20'000);
  const LinkEstimate& link = send_frames(1s, 20'000, 2ms);
  EXPECT_GT(link.excess_delay, 100ms);
  EXPECT_TRUE(link.needs_pairs);
  EXPECT_FALSE(link.is_congested());
}

TEST(RoundTripEstimator, follows_a_longer_path_but_no_queue) {
  for (const bool is_queued : {false, true}) {
    TimePoint now{100s};
    RoundTripEstimator estimator(now, 10ms);
    EXPECT_LT(estimator.get_lower_bound(), 0ms);
    for (int count = 0; count < 20; ++count) {
      estimator.add_sample(now += tick_period, 50ms, is_queued);
    }
    EXPECT_EQ(estimator.get_round_trip(), is_queued ? 10ms : 50ms);
    EXPECT_GT(estimator.get_lower_bound(), estimator.get_round_trip() - 2ms);
  }
}

TEST(LossBurst, is_unexplained_only_if_it_is_consecutive_and_the_link_was_clean) {
  // Each of 120 ticks has 3 datagrams, and the one before the last loses two.
  const auto is_unexplained = [](const std::set<std::uint64_t>& lost_numbers) {
    LossCounter counter;
    LinkEstimator estimator;
    TimePoint now;
    for (std::uint64_t number = 0; number < 360; ++number) {
      if (!lost_numbers.contains(number)) {
        counter.record_packet(number);
      }
      if (number % 3 == 2) {
        estimator.record_losses(now += tick_period, counter.take_losses(), 2, counter.has_consecutive_losses());
      }
    }
    return estimator.update_estimate(now).has_unexplained_burst();
  };
  EXPECT_TRUE(is_unexplained({354, 355}));
  EXPECT_FALSE(is_unexplained({353, 355}));
  EXPECT_FALSE(is_unexplained({100, 200, 354, 355}));
}

}  // namespace
}  // namespace twinrender
