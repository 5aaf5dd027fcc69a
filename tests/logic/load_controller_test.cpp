#include "logic/load_controller.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr std::size_t size_limit_min = 1000;

LoadLimits repeat_sample(const LoadLimits& limits, const LoadSample& sample, int tick_count) {
  LoadController controller(size_limit_min, limits);
  for (int tick = 0; tick < tick_count; ++tick) {
    controller.add_sample(sample);
  }
  return controller.get_limits();
}

TEST(LoadController, size_limit_rises_to_twice_the_load) {
  const LoadLimits limits = repeat_sample({size_limit_min}, {.offered_size = 3000, .queued_size = 3000}, 600);
  EXPECT_NEAR(limits.entry_size, 6000, 200);
  EXPECT_EQ(limits.deferred_share, 0);
}

TEST(LoadController, unused_size_limit_decays_to_three_times_the_load) {
  EXPECT_NEAR(repeat_sample({20'000}, {.queued_size = 3000}, 600).entry_size, 9000, 200);
}

TEST(LoadController, each_kind_of_delay_lowers_the_size_limit_to_its_minimum) {
  for (const LoadSample& sample : {LoadSample{.seal_delay = 20ms}, {.commit_delay = 50ms}, {.learner_lag = 5}}) {
    EXPECT_EQ(repeat_sample({10'000}, sample, 180).entry_size, size_limit_min);
  }
}

TEST(LoadController, stall_of_100_ms_defers_nothing) {
  const LoadLimits limits =
      repeat_sample({6000}, {.commit_delay = 100ms, .offered_size = 3000, .queued_size = 3000}, 6);
  EXPECT_GT(limits.entry_size, 3000U);
  EXPECT_EQ(limits.deferred_share, 0);
}

TEST(LoadController, recurring_short_stalls_leave_the_size_limit_alone) {
  LoadController controller(size_limit_min, {6000});
  for (int tick = 0; tick < 600; ++tick) {
    controller.add_sample(
        {.seal_delay = tick % 20 == 0 ? 20ms : 0ms, .commit_delay = tick % 20 < 3 ? 50ms : 0ms, .queued_size = 2500});
  }
  EXPECT_EQ(controller.get_limits().entry_size, 6000U);
}

TEST(LoadController, deferral_ends_about_one_second_after_the_overload) {
  const LoadLimits limits = repeat_sample({}, {.offered_size = 100'000'000, .queued_size = 100'000'000}, 60);
  EXPECT_EQ(limits.deferred_share, deferred_share_scale - 1);
  EXPECT_EQ(repeat_sample(limits, {}, 70).deferred_share, 0);
}

}  // namespace
}  // namespace twinrender
