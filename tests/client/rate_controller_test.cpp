#include "client/rate/rate_controller.h"

#include <gtest/gtest.h>

#include "video/frame_signature.h"

namespace twinrender {
namespace {

constexpr FrameFormat format{384, 216};
constexpr TimePoint start_time{100s};

LinkEstimate create_link(double kbit_per_s, double frame_size) {
  return {.ns_per_byte = 8e6 / kbit_per_s,
          .frame_size = frame_size,
          .frame_size_max = frame_size,
          .data_shard_count = std::ceil(frame_size / datagram_size_max)};
}

TEST(RateController, an_unlimited_link_limits_nothing_until_large_frames_meet_a_loss_burst) {
  RateController controller(format, false);
  LinkEstimate link{.frame_size = 6000, .frame_size_max = 6000, .data_shard_count = 5};
  const ByteBudget budget = controller.plan_budget(start_time, link, {.stream_count = 2});
  EXPECT_EQ(budget.bitrate_kbit_per_s, 0U);
  EXPECT_EQ(budget.pacing_kbit_per_s, 0U);
  EXPECT_EQ(budget.signature_percent, 100);
  EXPECT_EQ(budget.queueing_time, 0ms);
  link.has_loss_bursts = true;
  EXPECT_EQ(controller.plan_budget(start_time, link, {}).queueing_time, 0ms);
  link.mean_burst_length = 2;
  EXPECT_NEAR(controller.plan_budget(start_time, link, {}).pacing_kbit_per_s, 3 * 2880, 10);
  link.frame_size = link.frame_size_max = 600;
  EXPECT_GT(controller.plan_budget(start_time, link, {}).pacing_kbit_per_s, 4000U);
}

TEST(RateController, both_lossy_streams_and_their_signatures_fit_before_the_twin_starts) {
  for (const double kbit_per_s : {1000, 1500, 2500, 5000, 8000}) {
    const ByteBudget budget = RateController(format, false)
                                  .plan_budget(start_time, create_link(kbit_per_s, 6000), {.is_near_handover = true});
    const double signature_kbit_per_s =
        static_cast<double>(get_signature_size(format)) * budget.signature_percent / 100 * ticks_per_second * 8 / 1000;
    EXPECT_TRUE(budget.can_carry_twin);
    EXPECT_GE(budget.signature_percent, 10);
    EXPECT_NEAR(2 * (budget.bitrate_kbit_per_s + signature_kbit_per_s) / kbit_per_s, 0.7, 0.1);
    EXPECT_LT(budget.pacing_kbit_per_s, kbit_per_s);
    EXPECT_EQ(budget.frame_rate, ticks_per_second);
  }
}

class RateControllerTest : public testing::Test {
 protected:
  const ByteBudget& plan_ticks(int tick_count, const LinkEstimate& link, int stream_count = 1) {
    for (int index = 0; index < tick_count; ++index) {
      controller.plan_budget(now += tick_period, link, {.stream_count = stream_count});
    }
    return controller.get_budget();
  }

  TimePoint now = start_time;
  RateController controller{format, true};
};

TEST_F(RateControllerTest, a_lasting_overload_cancels_the_twin_and_then_omits_frames) {
  const LinkEstimate link = create_link(400, 1500);
  EXPECT_FALSE(plan_ticks(1, link, 2).can_carry_twin);
  EXPECT_FALSE(plan_ticks(1, link, 2).should_cancel_twin);
  EXPECT_TRUE(plan_ticks(1, link, 2).should_cancel_twin);
  EXPECT_EQ(controller.get_budget().frame_rate, ticks_per_second);
  EXPECT_EQ(plan_ticks(4, link).frame_rate, ticks_per_second);
  EXPECT_LT(controller.get_budget().spare_shard_count, 0);
  EXPECT_NEAR(plan_ticks(3, link).frame_rate, 30, 1);
}

TEST_F(RateControllerTest, large_frames_that_the_lead_hides_omit_no_frame) {
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(plan_ticks(15, create_link(400, 900)).frame_rate, ticks_per_second);
    EXPECT_EQ(plan_ticks(15, create_link(400, 500)).frame_rate, ticks_per_second);
  }
}

TEST_F(RateControllerTest, a_longer_queue_or_silence_lowers_the_frame_rate_further) {
  LinkEstimate link = create_link(400, 750);
  link.queue_time = link.excess_delay = 400ms;
  EXPECT_NEAR(plan_ticks(1, link).frame_rate, 30, 1);
  link.queue_time = link.excess_delay = 2s;
  EXPECT_NEAR(plan_ticks(1, link).frame_rate, 10, 1);
  link = {.silence_time = 1800ms, .frame_size = 750};
  EXPECT_NEAR(plan_ticks(1, link).frame_rate, 12, 1);
}

TEST(RateController, an_edge_limits_the_frame_rate) {
  const ByteBudget budget = RateController(format, true).plan_budget(start_time, {}, {.frame_rate_max = 20});
  EXPECT_EQ(budget.frame_rate, 20);
  EXPECT_EQ(budget.pacing_gap, get_tick_duration(2));
}

TEST(RateController, expects_the_previous_gap_briefly_after_a_rise_of_the_frame_rate) {
  RateController controller(format, true);
  controller.plan_budget(start_time, {}, {.frame_rate_max = 4});
  EXPECT_EQ(controller.plan_budget(start_time + 400ms, {}, {.frame_rate_max = 6}).pacing_gap, get_tick_duration(14));
  EXPECT_EQ(controller.plan_budget(start_time + 800ms, {}, {.frame_rate_max = 6}).pacing_gap, get_tick_duration(9));
}

}  // namespace
}  // namespace twinrender
