#include "client/playout/stall_prior.h"

#include <gtest/gtest.h>

#include "protocol/seeded_random.h"

namespace twinrender {
namespace {

constexpr GapProfile gaps{{30, 60, 90}};
constexpr double boundary_east_m = 300;

/// A player with 5 m of position noise, between sites that are 600 m apart.
class NoisyPlayer {
 public:
  explicit NoisyPlayer(std::uint64_t seed) : random_(seed) {}

  /// Moves east and queries the prior at each tick. Returns the shortest expected gap of the last 300 ms.
  Duration move(double start_east_m, double speed_m_per_s, Duration duration, bool has_fixes = true) {
    Duration gap_min = Duration::max();
    for (std::int64_t tick = 0; tick <= count_ticks(duration); ++tick, now += tick_period) {
      if (tick % 30 == 0 && has_fixes) {
        const double east_m = start_east_m + speed_m_per_s * to_seconds(get_tick_duration(tick));
        selector_.add_position(now, projection.unproject({east_m + random_.draw_normal(5), random_.draw_normal(5)}));
      }
      const Duration gap = prior.get_expected_gap(now, 1s, "s1");
      gap_min = duration - get_tick_duration(tick) <= 300ms ? std::min(gap_min, gap) : gap_min;
    }
    return gap_min;
  }

  const Projection projection{{-37.8, 145}};
  TimePoint now{1h};

 private:
  SeededRandom random_;
  SiteSelector selector_{SelectionPolicy::predictive,
                         std::make_shared<SiteList>(SiteList{{"s1", projection.unproject({0, 0})},
                                                             {"s1-sibling", projection.unproject({0, 0})},
                                                             {"s2", projection.unproject({2 * boundary_east_m, 0})}}),
                         1};

 public:
  StallPrior prior{selector_};
};

TEST(StallPrior, expects_a_crossing_in_time_at_any_speed_and_session_age) {
  int miss_count = 0;
  std::uint64_t seed = 0;
  for (const double speed_m_per_s : {0.5, 1.4, 12.0, 28.0}) {
    for (Duration duration = 1s; duration < 11s; duration += 40ms) {
      NoisyPlayer player(++seed);
      player.prior.set_site_stalls("s1", {.boundary_gaps = gaps});
      miss_count += player.move(boundary_east_m - speed_m_per_s * to_seconds(duration), speed_m_per_s, duration) < 90ms;
    }
  }
  EXPECT_LE(miss_count, 1) << "of " << seed;
}

TEST(StallPrior, expects_nothing_far_from_a_boundary_until_positions_cease) {
  NoisyPlayer player(1);
  player.prior.set_site_stalls("s1", {.boundary_gaps = gaps});
  EXPECT_EQ(player.move(boundary_east_m - 60, 0, 10s), 0ms);
  EXPECT_EQ(player.move(0, 0, 40s, false), 90ms);
  player.prior.record_gap(player.now, 100ms);
  EXPECT_FALSE(player.prior.take_report(player.now).value().is_near_boundary);
}

TEST(StallPrior, expects_a_boundary_near_a_handover_at_any_position) {
  NoisyPlayer player(1);
  player.prior.set_site_stalls("s1", {.boundary_gaps = gaps});
  player.prior.set_near_handover(true);
  EXPECT_EQ(player.move(0, 0, 10s), 90ms);
}

TEST(StallPrior, ignores_a_tail_far_beyond_the_bulk_of_a_boundarys_gaps) {
  NoisyPlayer player(1);
  player.prior.set_site_stalls("s1", {.boundary_gaps = {{54, 62, 130}}});
  EXPECT_EQ(player.move(boundary_east_m, 0, 2s), 70ms);
  EXPECT_EQ(player.prior.get_typical_gap(), 54ms);
}

TEST(StallPrior, expects_a_hotspot_only_around_it) {
  NoisyPlayer player(1);
  player.prior.set_hotspots({{CoarsePosition::from_degrees(player.projection.unproject({100, 0})), gaps}});
  EXPECT_EQ(player.move(-140, 14, 10s), 0ms);
  EXPECT_EQ(player.move(0, 14, 6s), 90ms);
  EXPECT_EQ(player.move(84, 14, 6s), 0ms);
}

TEST(StallPrior, applies_the_gaps_of_the_named_sites_within_gap_max) {
  NoisyPlayer player(1);
  player.prior.set_site_stalls("s2", {.boundary_gaps = gaps});
  EXPECT_EQ(player.prior.get_expected_gap(player.now, 1s, "s1"), 0ms);
  player.prior.set_site_stalls("s2", {.boundary_gaps = gaps});
  EXPECT_EQ(player.prior.get_expected_gap(player.now, 1s, "s1", "s2"), 90ms);
  EXPECT_EQ(player.prior.get_expected_gap(player.now, 70ms, "s2"), 60ms);
  player.prior.set_site_stalls("s2", {});
  EXPECT_EQ(player.prior.get_expected_gap(player.now, 1s, "s2"), 0ms);
}

TEST(StallPrior, own_clean_history_outweighs_the_radios_of_other_sessions) {
  NoisyPlayer player(1);
  player.prior.set_site_stalls("s1", {.radio_gap_ms = 70});
  EXPECT_EQ(player.move(0, 0, 9s), 70ms);
  EXPECT_EQ(player.move(0, 0, 2s), 0ms);
  player.prior.record_gap(player.now, 60ms);
  EXPECT_EQ(player.move(0, 0, 1s), 70ms);
}

TEST(StallPrior, clean_history_outlasts_only_a_sibling_handover) {
  NoisyPlayer player(1);
  std::ignore = player.move(0, 0, 11s);
  player.prior.set_site_stalls("s1-sibling", {.radio_gap_ms = 70});
  EXPECT_EQ(player.prior.get_expected_gap(player.now, 1s, "s1-sibling"), 0ms);
  player.prior.set_site_stalls("s2", {.radio_gap_ms = 70});
  EXPECT_EQ(player.prior.get_expected_gap(player.now, 1s, "s2"), 70ms);
}

TEST(StallPrior, history_is_clean_only_without_a_similar_gap_recently_or_nearby) {
  NoisyPlayer player(1);
  const auto has_clean_history = [&](double start_east_m, double speed_m_per_s, Duration duration, Duration gap) {
    std::ignore = player.prior.take_report(player.now);
    std::ignore = player.move(start_east_m, speed_m_per_s, duration);
    player.prior.record_gap(player.now, gap);
    return player.prior.take_report(player.now).value().has_clean_history;
  };
  player.prior.set_site_stalls("s1", {.boundary_gaps = gaps});
  EXPECT_FALSE(has_clean_history(0, 0, 2s, 25ms)) << "the session is too young";
  EXPECT_TRUE(has_clean_history(0, 0, 4s, 100ms)) << "the previous gap is much shorter";
  EXPECT_FALSE(has_clean_history(0, 0, 60s, 110ms)) << "the previous gap is nearby";
  EXPECT_FALSE(has_clean_history(0, 10, 8s, 100ms)) << "the previous gap is recent";
  EXPECT_TRUE(has_clean_history(80, 10, 12s, 100ms));
}

TEST(StallPrior, reports_each_bridgeable_gap_once_and_exposure_every_2_seconds) {
  NoisyPlayer player(1);
  std::ignore = player.move(boundary_east_m, 0, 10s);
  player.prior.record_gap(player.now, 151ms);
  EXPECT_FALSE(player.prior.take_report(player.now));
  player.prior.record_gap(player.now, 40ms);
  const StallReport report = player.prior.take_report(player.now).value();
  EXPECT_EQ(report.gap_ms, 40);
  EXPECT_TRUE(report.is_near_boundary);
  int report_count = 0;
  for (Duration time{}; time < 20s; time += tick_period) {
    report_count += player.prior.take_report(player.now + time) ? 1 : 0;
  }
  EXPECT_EQ(report_count, 10);
}

}  // namespace
}  // namespace twinrender
