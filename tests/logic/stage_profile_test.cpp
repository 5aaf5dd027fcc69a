#include "logic/stage_profile.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

TEST(StageProfile, charges_each_moment_to_the_innermost_stage_and_its_entry) {
  TimePoint now;
  StageProfile profile([&] { return now; });
  {
    const StageProfile::Scope outer_scope(&profile, Stage::replication);
    now += 1ms;
    {
      const StageProfile::Scope inner_scope(&profile, Stage::apply);
      now += 2ms;
      profile.finish_entry();
      now += 4ms;
    }
    now += 8ms;
  }
  now += 16ms;
  profile.finish_entry();
  const auto get_time = [&](std::size_t entry_index, Stage stage) {
    return profile.get_entries().at(entry_index).at(static_cast<std::size_t>(stage));
  };
  EXPECT_EQ(get_time(0, Stage::replication), 1ms);
  EXPECT_EQ(get_time(0, Stage::apply), 2ms);
  EXPECT_EQ(get_time(1, Stage::apply), 4ms);
  EXPECT_EQ(get_time(1, Stage::replication), 8ms);
}

TEST(StageProfile, summarizes_the_longest_times_of_the_last_entries) {
  StageProfile profile([] { return TimePoint{}; });
  for (int number = -100; number <= 600; ++number) {
    profile.record_time(Stage::log_write, number * 2ms);
    profile.record_time(Stage::log_write, 1ms);
    profile.finish_entry();
  }
  const StageSummary summary = summarize_stage(profile.get_entries(), Stage::log_write);
  EXPECT_EQ(summary.mean, 601ms);
  EXPECT_EQ(summary.p50, 600ms);
  EXPECT_EQ(summary.p99, 1188ms);
  EXPECT_EQ(summary.max, 1200ms);
}

}  // namespace
}  // namespace twinrender
