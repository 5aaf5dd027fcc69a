#include "client/rate/downlink_monitor.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

class DownlinkMonitorTest : public testing::Test {
 protected:
  /// Delivers one shard per 20 ms for duration, and returns the last one's excess delay.
  Duration deliver_shards(Duration duration, Duration delay_step) {
    Duration excess_delay{};
    for (const TimePoint end_time = send_time + duration; send_time < end_time; send_time += 20ms) {
      delay += delay_step;
      const FrameShard shard{.send_time_ms = static_cast<std::uint16_t>(send_time.time_since_epoch() / 1ms)};
      excess_delay = monitor.record_shard(send_time + clock_offset + delay, packet_number++, shard, {}).excess_delay;
    }
    return excess_delay;
  }

  static constexpr Duration clock_offset = 1234567s;
  TimePoint send_time{65s};
  Duration delay = 10ms;
  std::uint64_t packet_number = 0;
  DownlinkMonitor monitor;
};

TEST_F(DownlinkMonitorTest, rising_delay_is_a_queue_across_a_wraparound_of_the_send_time) {
  deliver_shards(100ms, {});
  EXPECT_EQ(deliver_shards(1s, 2ms), 100ms);
}

TEST_F(DownlinkMonitorTest, constant_delay_becomes_the_path) {
  deliver_shards(1s, {});
  EXPECT_EQ(deliver_shards(20ms, 200ms), 200ms);
  EXPECT_EQ(deliver_shards(600ms, {}), 0ms);
}

TEST_F(DownlinkMonitorTest, outage_longer_than_the_range_of_the_send_time_leaves_no_delay) {
  deliver_shards(1s, {});
  send_time += 100s;
  EXPECT_EQ(deliver_shards(20ms, {}), 0ms);
}

TEST_F(DownlinkMonitorTest, reordering_leaves_the_total_spacing_of_a_burst) {
  PairSpacing pairs;
  for (const auto& [number, arrival_time] : {std::pair{0, 0ms}, {2, 1ms}, {3, 3ms}, {1, 5ms}}) {
    pairs.add_sample(1, monitor.record_shard(send_time + arrival_time, number, {}, {}).pairs);
  }
  EXPECT_EQ(pairs.ns, 3e6);
  EXPECT_EQ(pairs.size, 3 * packet_overhead_size);
}

}  // namespace
}  // namespace twinrender
