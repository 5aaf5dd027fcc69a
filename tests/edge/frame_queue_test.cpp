#include "edge/frame_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace twinrender {
namespace {

using testing::ElementsAre;

constexpr Duration poll_interval = 4ms;
constexpr std::size_t instance_count = 4;

/// All instances have a due frame, and a newer instance has an earlier deadline.
class FrameOrder : public testing::Test {
 protected:
  FrameOrder() {
    for (std::size_t index = 0; index < instance_count; ++index) {
      queue.add_instance();
      queue.set_pending_frame(index, create_frame(index));
    }
    for (const std::size_t index : poll_for(0ms)) {
      queue.finish_frame(now, index, create_frame(index), true);
    }
  }

  [[nodiscard]] PendingFrame create_frame(std::size_t index) const {
    return {.deadline = start_time - index * 1ms, .role = StreamRole::displayed, .is_established = true};
  }

  /// Polls without rendering, and returns the last order of the instances.
  std::vector<std::size_t> poll_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += poll_interval) {
      std::ignore = queue.collect_due_frames(now, 0, {}, instance_count);
      queue.send_keepalives(now, [&](std::size_t index) { ++keepalive_counts.at(index); });
    }
    std::vector<std::size_t> indexes;
    std::ranges::transform(queue.collect_due_frames(now, 0, {}, instance_count), std::back_inserter(indexes),
                           &DueFrame::index);
    return indexes;
  }

  TimePoint start_time{1h};
  TimePoint now = start_time;
  FrameQueue queue{poll_interval};
  std::array<int, instance_count> keepalive_counts{};
};

TEST_F(FrameOrder, changes_from_deadlines_to_admission_as_a_backlog_lasts) {
  EXPECT_THAT(poll_for(24ms), ElementsAre(3, 2, 1, 0));
  EXPECT_THAT(poll_for(24ms), ElementsAre(1, 0, 2, 3));
  EXPECT_THAT(poll_for(200ms), ElementsAre(0, 1, 2, 3));
  queue.remove_instance(0);
  EXPECT_THAT(poll_for(0ms), ElementsAre(1, 2, 0));
}

TEST_F(FrameOrder, starts_with_the_oldest_instance_on_a_link_that_drops) {
  queue.set_oldest_first(true);
  EXPECT_THAT(poll_for(0ms), ElementsAre(0, 1, 2, 3));
}

TEST_F(FrameOrder, follows_the_deadlines_after_a_stall) {
  now += 40ms;
  EXPECT_THAT(poll_for(200ms), ElementsAre(3, 2, 1, 0));
}

TEST_F(FrameOrder, follows_the_deadlines_after_a_stall_of_a_few_milliseconds) {
  now += poll_interval + 5ms;
  EXPECT_THAT(poll_for(200ms), ElementsAre(3, 2, 1, 0));
}

/// Renders a frame of each instance before each stall, so that none starves.
TEST_F(FrameOrder, follows_the_deadlines_after_a_further_stall_but_not_while_stalls_keep_recurring) {
  const auto poll_after_stall = [&] {
    for (std::size_t index = 0; index < instance_count; ++index) {
      queue.finish_frame(now, index, create_frame(index), true);
    }
    now += poll_interval + 5ms;
    return poll_for(200ms);
  };
  EXPECT_THAT(poll_after_stall(), ElementsAre(3, 2, 1, 0));
  EXPECT_THAT(poll_after_stall(), ElementsAre(3, 2, 1, 0));
  EXPECT_EQ(poll_after_stall().back(), 3U);
}

TEST_F(FrameOrder, starts_with_starved_instances_and_handovers_and_ends_with_lowered_rates) {
  poll_for(200ms);
  std::array frames{create_frame(0), create_frame(1), create_frame(2)};
  frames[0].is_rate_limited = true;
  frames[2].role = StreamRole::handing_over;
  for (std::size_t index = 0; index < frames.size(); ++index) {
    queue.finish_frame(now, index, frames.at(index), true);
  }
  EXPECT_THAT(poll_for(200ms), ElementsAre(3, 2, 1, 0));
}

TEST_F(FrameOrder, throttles_the_deferred_instances_and_releases_the_oldest_once_no_frame_waits) {
  std::vector<std::pair<std::size_t, bool>> changes;
  const auto update_throttling = [&] {
    queue.update_throttling(now,
                            [&](std::size_t index, bool is_throttled) { changes.emplace_back(index, is_throttled); });
    return std::exchange(changes, {});
  };
  poll_for(24ms);
  EXPECT_THAT(update_throttling(), ElementsAre());
  poll_for(24ms);
  EXPECT_THAT(update_throttling(), ElementsAre(std::pair(2, true), std::pair(3, true)));
  EXPECT_THAT(update_throttling(), ElementsAre());
  for (std::size_t index = 0; index < instance_count; ++index) {
    queue.finish_frame(now, index, {}, true);
  }
  poll_for(0ms);
  EXPECT_THAT(update_throttling(), ElementsAre(std::pair(2, false)));
  EXPECT_THAT(update_throttling(), ElementsAre(std::pair(3, false)));
  EXPECT_THAT(update_throttling(), ElementsAre());
}

TEST_F(FrameOrder, sends_keepalives_only_to_established_instances) {
  PendingFrame frame = create_frame(3);
  frame.is_established = false;
  queue.set_pending_frame(3, frame);
  poll_for(200ms);
  EXPECT_THAT(keepalive_counts, ElementsAre(5, 5, 5, 0));
}

}  // namespace
}  // namespace twinrender
