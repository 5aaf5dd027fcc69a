#include "edge/shard_pacer.h"

#include <gmock/gmock.h>

namespace twinrender {
namespace {

class ShardPacerTest : public testing::Test {
 protected:
  /// Each shard takes 1,000 bytes on the wire.
  void push_shards(Tick tick, int count) {
    const Bytes data(1000 - packet_overhead_size);
    for (int index = 0; index < count; ++index) {
      pacer.push_shard({.tick = tick, .data = data});
    }
  }

  /// Returns the shard count of each poll until the pacer is empty.
  std::vector<std::size_t> take_bursts() {
    std::vector<std::size_t> counts;
    for (; !pacer.is_empty(); now += 4ms) {
      counts.push_back(pacer.take_burst(now).size());
    }
    return counts;
  }

  TimePoint now{100s};
  ShardPacer pacer{4ms};
};

TEST_F(ShardPacerTest, keeps_the_rate_in_short_bursts) {
  pacer.set_rate(8000);
  EXPECT_FALSE(pacer.can_bypass(1));
  push_shards(1, 40);
  const std::vector<std::size_t> counts = take_bursts();
  EXPECT_THAT(counts, testing::AllOf(testing::SizeIs(10), testing::Each(testing::Le(5))));
}

TEST_F(ShardPacerTest, keeps_the_rate_if_the_worker_polls_once_per_tick) {
  pacer.set_rate(8000);
  push_shards(1, 40);
  EXPECT_LE(pacer.take_burst(now).size(), 5U);
  EXPECT_NEAR(pacer.take_burst(now + tick_period).size(), 15, 2);
  EXPECT_LE(pacer.take_burst(now + 1s).size(), 19U);
}

TEST_F(ShardPacerTest, a_late_poll_does_not_keep_up_with_one_large_frame_per_tick) {
  push_shards(1, 300);
  push_shards(2, 500);
  push_shards(3, 300);
  EXPECT_LT(pacer.take_burst(now).size(), 200U);
  EXPECT_LT(pacer.take_burst(now + tick_period / 2).size(), 220U);
}

TEST_F(ShardPacerTest, a_worker_that_polls_once_per_tick_keeps_up_with_frames_that_have_grown) {
  pacer.set_rate(400'000);
  for (Tick tick = 1; tick <= 20; ++tick, now += tick_period) {
    std::ignore = pacer.take_burst(now);
    EXPECT_FALSE(pacer.has_shard(tick - 1)) << "tick=" << tick;
    push_shards(tick, tick < 10 ? 100 : 500);
    std::ignore = pacer.take_burst(now);
  }
}

TEST_F(ShardPacerTest, holds_no_shard_for_more_than_100_ms_at_any_rate) {
  pacer.set_rate(1);
  push_shards(1, 100);
  EXPECT_LE(take_bursts().size(), 26U);
}

TEST_F(ShardPacerTest, a_backlog_leaves_no_room_for_parity) {
  constexpr std::size_t shard_size = 1000 - packet_overhead_size;
  EXPECT_GE(pacer.count_fitting_shards(now, shard_size), shard_count_max);
  pacer.set_rate(2000);
  EXPECT_EQ(pacer.count_fitting_shards(now, shard_size), 4U);
  push_shards(1, 5);
  EXPECT_EQ(pacer.count_fitting_shards(now, shard_size), 0U);
  EXPECT_FALSE(pacer.take_burst(now).empty());
  EXPECT_EQ(pacer.count_fitting_shards(now, shard_size), 0U);
}

TEST_F(ShardPacerTest, a_resend_overtakes_later_frames) {
  pacer.set_rate(1000);
  push_shards(5, 4);
  push_shards(3, 1);
  EXPECT_EQ(pacer.take_burst(now).front().header.tick, 3U);
  EXPECT_FALSE(pacer.has_shard(3));
  EXPECT_TRUE(pacer.has_shard(5));
}

}  // namespace
}  // namespace twinrender
