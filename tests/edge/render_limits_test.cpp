#include <gtest/gtest.h>

#include "edge/admission/cpu_pacer.h"
#include "edge/egress_pacer.h"
#include "edge/send_queue_limit.h"

namespace twinrender {
namespace {

constexpr Duration poll_interval = 4ms;
constexpr TimePoint start_time{1h};

struct FakeCpuClock final : EdgeHost {
  [[nodiscard]] Duration read_cpu_time() const override { return cpu_time; }

  Duration cpu_time{};
};

TEST(CpuPacer, holds_an_unlimited_demand_to_the_quota_at_any_frame_cost) {
  for (const Duration frame_cost : {20us, 7000us}) {
    FakeCpuClock clock;
    CpuPacer pacer;
    pacer.set_limit(0.3, to_seconds(frame_cost));
    for (TimePoint now = start_time; now < start_time + 1s; now += poll_interval) {
      clock.cpu_time += pacer.count_allowed_frames(now, clock) * frame_cost;
      ASSERT_LE(clock.cpu_time, 0.3 * (now - start_time + 10ms) + frame_cost);
    }
    EXPECT_GE(clock.cpu_time, 295ms);
  }
}

TEST(CpuPacer, delays_frames_only_briefly_after_a_burst_of_other_work) {
  FakeCpuClock clock;
  CpuPacer pacer;
  pacer.set_limit(0.3, 20e-6);
  EXPECT_GT(pacer.count_allowed_frames(start_time, clock), 0U);
  clock.cpu_time += 20ms;
  EXPECT_EQ(pacer.count_allowed_frames(start_time + 20ms, clock), 0U);
  EXPECT_GT(pacer.count_allowed_frames(start_time + 20ms + 2 * poll_interval, clock), 0U);
}

TEST(EgressPacer, holds_an_unlimited_demand_to_the_rate) {
  constexpr std::uint64_t frame_size = 1000;
  EgressPacer pacer;
  std::uint64_t sent_byte_count = 0;
  for (TimePoint now = start_time; now < start_time + 1s; now += poll_interval) {
    for (std::uint64_t size = 0; pacer.charge_bytes(now, size, 1e6, 2 * poll_interval); size = frame_size) {
      sent_byte_count += frame_size;
    }
  }
  EXPECT_NEAR(sent_byte_count, 1e6, 1e4);
}

TEST(SendQueueLimit, keeps_a_saturated_link_busy_with_a_short_queue) {
  constexpr std::uint64_t frame_size = 1000;
  constexpr std::uint64_t bytes_per_poll = 500'000;
  SendQueueLimit limit;
  std::uint64_t sent_byte_count = 0;
  std::uint64_t queue_size = 0;
  for (TimePoint now = start_time; now < start_time + 1s; now += poll_interval) {
    queue_size -= std::min(queue_size, bytes_per_poll);
    if ((now - start_time) % (12 * poll_interval) == Duration{}) {
      limit.record_rate(now, sent_byte_count, poll_interval);
    }
    while (limit.has_room(sent_byte_count, [&] { return queue_size; })) {
      sent_byte_count += frame_size;
      queue_size += frame_size;
    }
  }
  EXPECT_NEAR(queue_size, 2 * bytes_per_poll, 2 * frame_size);
}

TEST(SendQueueLimit, ignores_the_datagrams_that_wait_for_an_unresolved_neighbor) {
  constexpr std::uint64_t frame_size = 2000;
  // A physical interface completes its transmissions only after the poll, and a virtual one at once.
  for (const std::uint64_t pending_size : {frame_size, std::uint64_t{0}}) {
    SendQueueLimit limit;
    std::uint64_t sent_byte_count = 0;
    std::uint64_t blocked_size = 0;
    for (int poll_index = 0; poll_index < 2000; ++poll_index) {
      // The kernel discards the neighbor's queue every 3 s.
      blocked_size = poll_index % 750 == 0 ? 0 : blocked_size;
      std::uint64_t transmitted_size = 0;
      const auto measure_queue = [&] { return blocked_size + transmitted_size; };
      limit.track_blocked_bytes(start_time + poll_index * poll_interval, sent_byte_count, poll_interval, measure_queue);
      for (int frame_index = 0; frame_index < 2; ++frame_index) {
        ASSERT_TRUE(limit.has_room(sent_byte_count, measure_queue)) << "poll_index=" << poll_index;
        sent_byte_count += frame_size;
        if (poll_index % 4 == 0 && frame_index == 0) {
          blocked_size = std::min<std::uint64_t>(blocked_size + frame_size, 106'000);
        } else {
          transmitted_size += pending_size;
        }
      }
    }
  }
}

TEST(SendQueueLimit, does_not_take_the_constant_queue_of_a_saturated_link_for_blocked) {
  constexpr std::uint64_t frame_size = 1000;
  for (const std::uint64_t bytes_per_poll : {0, 1000, 8000}) {
    SendQueueLimit limit;
    std::uint64_t sent_byte_count = 0;
    std::uint64_t queue_size = 0;
    const auto measure_queue = [&] { return queue_size; };
    for (TimePoint now = start_time; now < start_time + 1s; now += poll_interval) {
      queue_size -= std::min(queue_size, bytes_per_poll);
      limit.track_blocked_bytes(now, sent_byte_count, poll_interval, measure_queue);
      for (; limit.has_room(sent_byte_count, measure_queue); sent_byte_count += frame_size) {
        queue_size += frame_size;
      }
    }
    EXPECT_LE(queue_size, 33'000U);
  }
}

}  // namespace
}  // namespace twinrender
