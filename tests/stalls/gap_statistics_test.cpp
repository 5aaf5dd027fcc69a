#include "protocol/gap_statistics.h"

#include <gtest/gtest.h>

#include "protocol/wire.h"

namespace twinrender {
namespace {

constexpr RecurrenceTest recurrence_test{.decay_shift = 5, .episode_count_min = 3, .exposure_per_gap_max_s = 50};

/// Adds second_count seconds, each with 100 s of exposure and gaps_ms.
void add_seconds(GapStatistics& statistics, int second_count, const std::vector<std::uint8_t>& gaps_ms = {}) {
  for (int second = 0; second < second_count; ++second) {
    statistics.add_sample({100, gaps_ms});
    statistics.finish_second();
  }
}

TEST(GapStatistics, reports_quantiles_rounded_up_to_4_ms) {
  std::vector<std::uint8_t> gaps_ms(70, 30);
  gaps_ms.insert(gaps_ms.end(), 28, 51);
  gaps_ms.insert(gaps_ms.end(), 2, 88);
  GapStatistics statistics(recurrence_test);
  add_seconds(statistics, 10, gaps_ms);
  const GapProfile profile = statistics.get_profile();
  EXPECT_EQ(profile, (GapProfile{{30, 54, 90}}));
  EXPECT_EQ(profile.get_gap(89ms), 54ms);
  EXPECT_EQ(profile.get_gap(29ms), 0ms);
}

TEST(GapStatistics, ignores_gaps_outside_the_learned_range) {
  GapStatistics statistics(recurrence_test);
  add_seconds(statistics, 20, {0, 1, 21, 21, 21, 151, 151, 255});
  EXPECT_TRUE(statistics.get_profile().is_empty());
}

TEST(GapStatistics, two_events_of_any_size_are_no_recurrence_and_three_are) {
  GapStatistics statistics(recurrence_test);
  for (int event = 1; event <= 3; ++event) {
    add_seconds(statistics, 2);
    add_seconds(statistics, 2, std::vector<std::uint8_t>(2000, 90));
    EXPECT_EQ(statistics.get_profile().get_gap(), event < 3 ? 0ms : 90ms);
  }
}

TEST(GapStatistics, one_event_does_not_make_rare_gaps_frequent) {
  GapStatistics statistics(recurrence_test);
  add_seconds(statistics, 20, {40});
  add_seconds(statistics, 3, std::vector<std::uint8_t>(2000, 40));
  add_seconds(statistics, 1, {40});
  EXPECT_TRUE(statistics.get_profile().is_empty());
}

TEST(GapStatistics, one_event_does_not_lengthen_recurring_gaps) {
  GapStatistics statistics(recurrence_test);
  add_seconds(statistics, 20, std::vector<std::uint8_t>(10, 42));
  add_seconds(statistics, 2, std::vector<std::uint8_t>(2000, 140));
  EXPECT_EQ(statistics.get_profile().get_gap(), 42ms);
}

TEST(GapStatistics, baseline_explains_only_gaps_of_its_own_lengths) {
  std::vector<std::uint8_t> gaps_ms(50, 30);
  GapStatistics baseline(recurrence_test);
  GapStatistics statistics(recurrence_test);
  add_seconds(baseline, 20, gaps_ms);
  add_seconds(statistics, 20, gaps_ms);
  EXPECT_TRUE(statistics.get_profile(&baseline).is_empty());
  gaps_ms.insert(gaps_ms.end(), 10, 90);
  add_seconds(statistics, 20, gaps_ms);
  EXPECT_EQ(statistics.get_profile(&baseline).get_gap(), 90ms);
}

TEST(GapStatistics, forgets_gaps_and_frees_their_memory) {
  GapStatistics statistics(recurrence_test);
  add_seconds(statistics, 60, std::vector<std::uint8_t>(10, 150));
  EXPECT_EQ(statistics.get_profile().get_gap(), 150ms);
  add_seconds(statistics, 50);
  EXPECT_TRUE(statistics.get_profile().is_empty());
  add_seconds(statistics, 600);
  EXPECT_EQ(encode_message(statistics).size(), encode_message(GapStatistics(recurrence_test)).size());
}

}  // namespace
}  // namespace twinrender
