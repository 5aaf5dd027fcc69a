#include "edge/frame_schedule.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr TimePoint start_time{100s};
constexpr Duration poll_interval = default_edge_poll_interval;

StreamUpdate create_update(Tick tick, std::uint8_t timeline_id = 1) {
  return {.timeline_id = timeline_id,
          .request = {.tick = tick, .pose = {.pose = {.yaw = static_cast<std::uint16_t>(tick)}}},
          .render_budget = 14ms};
}

void finish_frame(FrameSchedule& schedule) {
  schedule.record_frame(schedule.get_state_tick_max());
  schedule.finish_tick();
}

TEST(FrameSchedule, renders_once_pose_and_state_have_arrived) {
  FrameSchedule schedule;
  EXPECT_FALSE(schedule.get_pending_frame().is_due(start_time, 1000, poll_interval));
  schedule.add_update(start_time, create_update(500), poll_interval);
  EXPECT_FALSE(schedule.get_pending_frame().is_due(start_time, 499, poll_interval));
  EXPECT_TRUE(schedule.get_pending_frame().is_due(start_time, 500, poll_interval));
  EXPECT_TRUE(schedule.get_pending_frame().is_due(start_time + 14ms, 499, poll_interval));
}

TEST(FrameSchedule, returns_to_an_omitted_tick_that_a_new_frame_rate_renders) {
  FrameSchedule schedule;
  StreamUpdate update = create_update(500);
  update.frame_rate = 5;
  schedule.add_update(start_time, update, poll_interval);
  finish_frame(schedule);
  for (int count = 0; count < 9; ++count) {
    schedule.finish_tick();
  }
  update.request.tick = 509;
  update.frame_rate = 4;
  schedule.add_update(start_time + 10 * tick_period, update, poll_interval);
  EXPECT_EQ(schedule.get_pending_frame().tick, 509U);
}

TEST(FrameSchedule, request_for_a_tick_sealed_a_day_ago_does_not_visit_every_tick_since) {
  FrameSchedule schedule;
  schedule.add_update(start_time + 24h, create_update(1), poll_interval, start_time);
  schedule.finish_tick();
  schedule.skip_late_ticks(start_time + 24h, poll_interval);
  EXPECT_LT(schedule.get_state_tick_max(), 1000U);
  EXPECT_EQ(schedule.get_pending_frame().deadline, never);
}

TEST(FrameSchedule, state_lag_needs_an_older_state_but_never_one_before_the_last_frame) {
  FrameSchedule schedule;
  StreamUpdate update = create_update(500);
  update.request.state_lag = 2;
  schedule.add_update(start_time, update, poll_interval);
  EXPECT_FALSE(schedule.get_pending_frame().is_due(start_time, 497, poll_interval));
  EXPECT_TRUE(schedule.get_pending_frame().is_due(start_time, 498, poll_interval));
  EXPECT_EQ(schedule.get_state_tick_max(), 498U);
  finish_frame(schedule);
  schedule.add_repeated_request({.tick = 501, .state_lag = 255});
  EXPECT_EQ(schedule.get_state_tick_max(), 498U);
}

TEST(FrameSchedule, a_repeated_request_replaces_a_lost_one_unless_it_lies_far_ahead) {
  FrameSchedule schedule;
  schedule.add_update(start_time, create_update(500), poll_interval);
  finish_frame(schedule);
  schedule.add_repeated_request(create_update(5000).request);
  EXPECT_FALSE(schedule.get_pending_frame().is_due(start_time, 501, poll_interval));
  schedule.add_repeated_request(create_update(501).request);
  EXPECT_TRUE(schedule.get_pending_frame().is_due(start_time, 501, poll_interval));
  EXPECT_EQ(schedule.get_pose().pose.yaw, 501);
}

TEST(FrameSchedule, a_lost_pose_falls_back_to_the_previous_one_at_the_deadline) {
  FrameSchedule schedule;
  schedule.add_update(start_time, create_update(500), poll_interval);
  finish_frame(schedule);
  const PendingFrame pending = schedule.get_pending_frame();
  EXPECT_EQ(pending.tick, 501U);
  EXPECT_EQ(pending.deadline, start_time + 14ms + tick_period);
  EXPECT_FALSE(pending.is_due(start_time + tick_period, 501, poll_interval));
  EXPECT_TRUE(pending.is_due(pending.deadline, 501, poll_interval));
  EXPECT_EQ(schedule.get_pose().pose.yaw, 500);
}

TEST(FrameSchedule, a_delayed_update_does_not_postpone_the_deadline) {
  FrameSchedule schedule;
  schedule.add_update(start_time, create_update(500), poll_interval);
  finish_frame(schedule);
  schedule.add_update(start_time + tick_period + 9ms, create_update(501), poll_interval);
  EXPECT_EQ(schedule.get_pending_frame().deadline, start_time + 14ms + tick_period);
}

TEST(FrameSchedule, skips_only_the_ticks_that_a_stall_has_delayed_beyond_the_downlink_margin) {
  FrameSchedule schedule;
  for (const int index : {0, 1, 2}) {
    StreamUpdate update = create_update(500 + index);
    update.downlink_margin_ms = 40;
    schedule.add_update(start_time + get_tick_duration(index), update, poll_interval);
  }
  schedule.skip_late_ticks(start_time + 14ms + 39ms, poll_interval);
  EXPECT_EQ(schedule.get_pending_frame().tick, 500U);
  schedule.skip_late_ticks(start_time + 14ms + 41ms, poll_interval);
  EXPECT_EQ(schedule.get_pending_frame().tick, 501U);
}

TEST(FrameSchedule, stops_rendering_without_updates_and_resumes_at_the_current_tick) {
  FrameSchedule schedule;
  schedule.add_update(start_time, create_update(500), poll_interval);
  schedule.skip_late_ticks(start_time + 4s, poll_interval);
  finish_frame(schedule);
  schedule.skip_late_ticks(start_time + 4s, poll_interval);
  EXPECT_EQ(schedule.get_pending_frame().deadline, never);

  schedule.add_update(start_time + 4s, create_update(740), poll_interval);
  schedule.skip_late_ticks(start_time + 4s, poll_interval);
  EXPECT_GE(schedule.get_pending_frame().tick, 739U);
  EXPECT_TRUE(schedule.get_pending_frame().is_due(start_time + 4s, 740, poll_interval));
}

TEST(FrameSchedule, renders_beyond_12_unrequested_ticks_only_with_spare_capacity) {
  for (const auto& [has_spare_capacity, expected_count] : {std::pair{false, 13}, {true, 31}}) {
    FrameSchedule schedule;
    schedule.set_spare_capacity(has_spare_capacity);
    schedule.add_update(start_time, create_update(500), poll_interval);
    int frame_count = 0;
    for (; frame_count < 100 && schedule.get_pending_frame().deadline != never; ++frame_count) {
      finish_frame(schedule);
    }
    EXPECT_EQ(frame_count, expected_count);
  }
}

/// Returns an update of a client whose playout delay is about 120 ms.
StreamUpdate create_early_update(Tick tick) {
  StreamUpdate update = create_update(tick);
  update.send_time = get_tick_duration(static_cast<std::int64_t>(tick));
  update.request.state_lag = 6;
  update.render_budget = 80ms;
  update.input_wait_ms = 60;
  return update;
}

TEST(FrameSchedule, a_late_request_or_state_times_out_long_before_the_deadline) {
  FrameSchedule schedule;
  schedule.add_update(start_time, create_early_update(500), poll_interval);
  EXPECT_FALSE(schedule.get_pending_frame().is_due(start_time + 15ms, 493, poll_interval));
  EXPECT_TRUE(schedule.get_pending_frame().is_due(start_time + 20ms, 493, poll_interval));
  finish_frame(schedule);
  EXPECT_FALSE(schedule.get_pending_frame().is_due(start_time + tick_period + 15ms, 495, poll_interval));
  EXPECT_TRUE(schedule.get_pending_frame().is_due(start_time + tick_period + 20ms, 495, poll_interval));
}

TEST(FrameSchedule, waits_until_the_deadline_for_a_state_within_the_bound_on_prediction) {
  FrameSchedule schedule;
  schedule.add_update(start_time, create_early_update(500), poll_interval);
  EXPECT_FALSE(schedule.get_pending_frame().is_due(start_time + 70ms, 469, poll_interval));
  EXPECT_TRUE(schedule.get_pending_frame().is_due(start_time + 70ms, 470, poll_interval));
}

TEST(FrameSchedule, only_the_frame_of_an_input_waits_until_the_deadline) {
  FrameSchedule schedule;
  schedule.add_update(start_time, create_early_update(500), poll_interval);
  schedule.require_state_tick(496, true);
  EXPECT_FALSE(schedule.get_pending_frame().is_due(start_time + 70ms, 495, poll_interval));
  EXPECT_TRUE(schedule.get_pending_frame().is_due(start_time + 80ms, 495, poll_interval));
  schedule.record_frame(495);
  schedule.finish_tick();
  EXPECT_TRUE(schedule.get_pending_frame().is_due(start_time + 80ms, 495, poll_interval));
}

TEST(FrameSchedule, a_tick_without_its_update_requires_every_received_input) {
  FrameSchedule schedule;
  schedule.add_update(start_time, create_early_update(500), poll_interval);
  schedule.record_input(7);
  EXPECT_EQ(schedule.get_required_input_sequence(), 0U);
  finish_frame(schedule);
  schedule.add_repeated_request(create_early_update(501).request);
  EXPECT_EQ(schedule.get_required_input_sequence(), 7U);
}

TEST(FrameSchedule, an_uplink_delay_of_a_second_postpones_no_deadline) {
  FrameSchedule schedule;
  for (int index = 0; index <= 55; ++index) {
    schedule.add_update(start_time + get_tick_duration(index) + (index > 0 ? 60ms : 0ms),
                        create_early_update(500 + index), poll_interval);
    EXPECT_LT(schedule.get_pending_frame().deadline, start_time + get_tick_duration(index) + 81ms);
    finish_frame(schedule);
  }
}

TEST(FrameSchedule, a_longer_budget_postpones_the_deadlines_at_once) {
  FrameSchedule schedule;
  StreamUpdate update = create_early_update(500);
  update.render_budget = 20ms;
  schedule.add_update(start_time, update, poll_interval);
  finish_frame(schedule);
  schedule.add_update(start_time + tick_period + 9ms, create_early_update(501), poll_interval);
  EXPECT_LT(std::chrono::abs(schedule.get_pending_frame().deadline - (start_time + tick_period + 80ms)), 1us);
}

/// Returns the yaw of the third tick after the requests.
std::uint16_t get_unrequested_yaw(const std::array<std::uint16_t, 3>& yaws, bool is_pose_predicted = true) {
  FrameSchedule schedule;
  for (int index = 0; index < 3; ++index) {
    StreamUpdate update = create_early_update(500 + index);
    update.request.pose.pose.yaw = yaws.at(index);
    update.is_pose_predicted = is_pose_predicted;
    schedule.add_update(start_time + get_tick_duration(index), update, poll_interval);
    finish_frame(schedule);
  }
  finish_frame(schedule);
  finish_frame(schedule);
  return schedule.get_pose().pose.yaw;
}

TEST(FrameSchedule, continues_a_predicted_rotation_but_no_snap_turn) {
  EXPECT_EQ(get_unrequested_yaw({65'300, 65'400, 65'500}), 264);
  EXPECT_EQ(get_unrequested_yaw({1000, 990, 9000}), 9000);
  EXPECT_EQ(get_unrequested_yaw({1000, 1010, 9000}), 9030);
  EXPECT_EQ(get_unrequested_yaw({1000, 1100, 1200}, false), 1200);
}

TEST(FrameSchedule, a_restarted_tick_clock_never_repeats_a_rendered_tick) {
  FrameSchedule schedule;
  schedule.add_update(start_time, create_update(500), poll_interval);
  finish_frame(schedule);
  schedule.add_update(start_time + 3s, create_update(680), poll_interval);
  schedule.add_update(start_time + 3s, create_update(495, 2), poll_interval);
  EXPECT_EQ(schedule.get_pending_frame().tick, 501U);
  schedule.add_update(start_time + 3s, create_update(681, 1), poll_interval);
  EXPECT_EQ(schedule.get_pending_frame().tick, 501U);
  EXPECT_FALSE(schedule.get_pending_frame().has_pose);
}

}  // namespace
}  // namespace twinrender
