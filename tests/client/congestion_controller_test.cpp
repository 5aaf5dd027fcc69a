#include "protocol/congestion_controller.h"

#include <gtest/gtest.h>

#include <functional>

#include "client/transport/loss_counter.h"
#include "protocol/seeded_random.h"

namespace twinrender {
namespace {

constexpr Duration sample_interval = 200ms;
constexpr double datagram_size = 1000;

class CongestionControllerTest : public testing::Test {
 protected:
  void record_rate(Duration duration, double bytes_per_s, bool has_standing_queue,
                   Duration hold_time_max = CongestionController::idle_hold_time_max) {
    for (auto count = duration / sample_interval; count > 0; --count) {
      controller.record_sample({sample_interval, bytes_per_s * to_seconds(sample_interval), has_standing_queue},
                               hold_time_max);
    }
  }

  /// Sends one frame of shard_count datagrams per tick. Returns the time until the first overflow, or duration.
  Duration send_frames(Duration duration, int shard_count, const std::function<bool(Duration)>& is_delivered) {
    LossCounter counter;
    DeliverySample sample;
    std::uint64_t packet_number = 0;
    for (Duration time{}; time < duration; time += tick_period) {
      for (int index = 0; index < shard_count; ++index, ++packet_number) {
        if (is_delivered(time)) {
          counter.record_packet(packet_number, index > 0, index + 1 < shard_count);
          sample.delivered_size += datagram_size;
        }
      }
      sample.losses += counter.take_losses();
      sample.interval += tick_period;
      if (sample.interval >= sample_interval) {
        controller.record_sample(std::exchange(sample, {}), CongestionController::demand_hold_time_max);
        if (controller.has_overflowed()) {
          return time;
        }
      }
    }
    return duration;
  }

  CongestionController controller;
  SeededRandom random{1};
};

TEST_F(CongestionControllerTest, holds_a_limit_for_its_duration_and_then_probes_as_long) {
  EXPECT_FALSE(controller.is_limited());
  record_rate(4200ms, 1000, true);
  record_rate(3800ms, 900, false);
  EXPECT_TRUE(controller.is_holding());
  EXPECT_DOUBLE_EQ(controller.get_bytes_per_s(), 1000);
  record_rate(2200ms, 900, false);
  EXPECT_NEAR(controller.get_bytes_per_s(), 2000, 1);
  record_rate(2200ms, 900, false);
  EXPECT_FALSE(controller.is_limited());
}

TEST_F(CongestionControllerTest, a_failed_probe_after_the_longest_hold_keeps_the_hold_time) {
  record_rate(100s, 1000, true);
  record_rate(130s, 500, false);
  ASSERT_TRUE(controller.is_limited() && !controller.is_holding());
  record_rate(sample_interval, 1000, true);
  record_rate(80s, 500, false);
  EXPECT_TRUE(controller.is_holding());
}

TEST_F(CongestionControllerTest, an_urgent_demand_shortens_the_hold_without_a_jump) {
  record_rate(60s, 1000, true);
  record_rate(10s, 900, false);
  record_rate(sample_interval, 900, false, 1s);
  EXPECT_NEAR(controller.get_bytes_per_s(), 1250, 1);
  record_rate(1s, 900, false, 1s);
  EXPECT_FALSE(controller.is_limited());
}

TEST_F(CongestionControllerTest, a_higher_delivery_rate_ends_the_limit) {
  record_rate(60s, 1000, true);
  record_rate(1s, 1150, false);
  EXPECT_TRUE(controller.is_holding());
  record_rate(2 * sample_interval, 1300, false);
  EXPECT_FALSE(controller.is_limited());
}

TEST_F(CongestionControllerTest, finds_a_policer_and_its_rate_within_2_s) {
  for (const int shard_count : {2, 5, 20}) {
    for (const double passed_ratio : {0.3, 0.6, 0.8}) {
      controller = {};
      const double datagrams_per_s = passed_ratio * shard_count * ticks_per_second;
      const Duration detection_time =
          send_frames(10s, shard_count, [&, token_count = 0.0, previous_time = Duration{}](Duration time) mutable {
            token_count += datagrams_per_s * to_seconds(time - std::exchange(previous_time, time));
            const bool is_delivered = token_count >= 1;
            token_count -= is_delivered ? 1 : 0;
            return is_delivered;
          });
      EXPECT_LT(detection_time, 2s) << "shard_count=" << shard_count << " passed_ratio=" << passed_ratio;
      EXPECT_NEAR(controller.get_bytes_per_s() / datagram_size / datagrams_per_s, 1, 0.1);
    }
  }
}

TEST_F(CongestionControllerTest, a_loss_that_is_independent_of_the_load_is_no_overflow_in_an_hour) {
  for (const int shard_count : {2, 5, 20}) {
    for (const double loss_ratio : {0.02, 0.1, 0.5, 0.8}) {
      for (const double correlation : {0.0, 0.75}) {
        const auto is_delivered = [&, is_lost = false](Duration /*time*/) mutable {
          is_lost = random.draw_bernoulli(std::lerp(loss_ratio, is_lost ? 1.0 : 0.0, correlation));
          return !is_lost;
        };
        controller = {};
        EXPECT_EQ(send_frames(1h, shard_count, is_delivered), 1h)
            << "shard_count=" << shard_count << " loss_ratio=" << loss_ratio << " correlation=" << correlation;
      }
    }
  }
}

TEST_F(CongestionControllerTest, the_end_of_an_outage_of_many_sessions_is_no_overflow) {
  controller.record_sample({.interval = 50ms, .losses = {.tail_loss_count = 500}}, 1s);
  EXPECT_FALSE(controller.is_limited());
}

TEST(LossCounter, counts_no_tail_loss_for_a_burst_that_ends_in_a_resend) {
  LossCounter counter;
  counter.record_packet(0, false, true);
  counter.record_resend(4);
  counter.record_packet(4);
  LossCounts losses = counter.take_losses();
  losses += counter.take_losses();
  EXPECT_EQ(losses.lost_count, 3);
  EXPECT_EQ(losses.tail_loss_count, 0);
}

TEST(LossCounter, counts_a_tail_loss_whose_resend_arrives_whole) {
  LossCounter counter;
  counter.record_packet(0, false, true);
  counter.record_resend(2);
  counter.record_packet(2);
  LossCounts losses = counter.take_losses();
  losses += counter.take_losses();
  EXPECT_EQ(losses.tail_loss_count, 1);
}

TEST(LossCounter, counts_no_reordered_datagram_as_a_tail_or_head_loss) {
  LossCounter counter;
  LossCounts losses;
  // Frames have three datagrams. The second loses its tail, and the third its head.
  for (const std::uint64_t number : {2, 0, 1, 4, 3, 8, 7, 9, 11, 10}) {
    counter.record_packet(number, number % 3 > 0, number % 3 < 2);
    if (number == 0 || number == 4 || number == 7) {
      losses += counter.take_losses();
    }
  }
  losses += counter.take_losses();
  losses += counter.take_losses();
  EXPECT_EQ(losses.lost_count, 2);
  EXPECT_EQ(losses.tail_loss_count, 1);
  EXPECT_EQ(losses.head_loss_count, 1);
}

}  // namespace
}  // namespace twinrender
