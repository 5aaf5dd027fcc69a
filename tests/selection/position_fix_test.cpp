// SiteSelector with the faults of real receivers.
#include <gmock/gmock.h>

#include "client/sites/site_selector.h"
#include "scenario/generator/random_stream.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

/// The player joins at the first position that the selector accepts, and every proposed handover completes at once.
class PositionFixTest : public testing::TestWithParam<int> {
 protected:
  /// Returns the fix for the seconds since the start of a phase, or nothing.
  using Receiver = std::function<std::optional<GeoPosition>(double)>;

  /// From the origin, "east" is 300 m away and "north" 500 m. A projection around (0, 0) doubles the first distance.
  static std::shared_ptr<SiteList> create_sites() {
    return std::make_shared<SiteList>(SiteList{{"east", projection.unproject({300, 0})},
                                               {"north", projection.unproject({0, 500})},
                                               {"next", projection.unproject({900, 0})},
                                               {"district", projection.unproject({-5000, -3000})}});
  }

  GeoPosition measure(PlanePosition position, double noise_m = 5) {
    return projection.unproject(position + PlanePosition{noise_m * random.draw(std::normal_distribution()),
                                                         noise_m * random.draw(std::normal_distribution())});
  }

  void play(Duration duration, const Receiver& receiver, Duration interval = 500ms) {
    for (const TimePoint start = now; now < start + duration; now += 20ms) {
      if (const auto fix = (now - start) % interval == 0s ? receiver(to_seconds(now - start)) : std::nullopt) {
        selector.add_position(now, *fix);
      }
      selector.handle_timeout(now);
      const std::optional<SiteDescriptor> site =
          site_ids.empty() && selector.has_position() ? selector.rank_sites(1).front() : selector.propose_handover(now);
      if (site) {
        site_ids.push_back(site->id);
        selector.record_switch(now, site->id);
      }
    }
  }

  void stand_at(PlanePosition position, Duration duration, Duration interval = 500ms) {
    play(duration, [&](double) { return measure(position); }, interval);
  }
  void repeat_fix(std::optional<GeoPosition> fix, Duration duration) {
    play(duration, [&](double) { return fix; });
  }
  /// Rides east at 15 m/s.
  void ride_from(double east_m, Duration duration) {
    play(duration, [&](double time_s) { return measure({east_m + 15 * time_s, 0}); });
  }

  static inline const Projection projection{{60.17, 24.94}};
  static constexpr PlanePosition district{-5000, -3000};
  RandomStream random{static_cast<std::uint64_t>(GetParam())};
  SiteSelector selector{SelectionPolicy::predictive, create_sites(), 1};
  TimePoint now{1000s};
  std::vector<std::string> site_ids;
};

INSTANTIATE_TEST_SUITE_P(Seeds, PositionFixTest, testing::Range(1, 4));

TEST_P(PositionFixTest, first_fix_at_zero_does_not_choose_the_site) {
  repeat_fix(GeoPosition{}, 1s);
  stand_at({}, 30s);
  EXPECT_THAT(site_ids, ElementsAre("east"));
}

TEST_P(PositionFixTest, joins_without_a_better_fix_than_zero_and_moves_when_one_comes) {
  repeat_fix(GeoPosition{}, 500ms);
  repeat_fix(std::nullopt, 1s);
  ASSERT_EQ(site_ids.size(), 1);
  stand_at({}, 4s);
  EXPECT_THAT(site_ids, ElementsAre("district", "east"));
}

TEST_P(PositionFixTest, first_fix_in_another_region_does_not_distort_distances) {
  auto sites = create_sites();
  sites->push_back({"equator", {0, 25}});
  selector.set_sites(sites);
  repeat_fix(GeoPosition{0, 25}, 500ms);
  stand_at({}, 30s);
  EXPECT_THAT(site_ids, ElementsAre("equator", "east"));
}

TEST_P(PositionFixTest, leaves_a_cached_first_fix_with_the_third_real_one) {
  repeat_fix(measure(district), 1s);
  stand_at({}, 2100ms, 1s);
  EXPECT_THAT(site_ids, ElementsAre("district", "east"));
}

TEST_P(PositionFixTest, leaves_a_cached_fix_that_alternates_with_real_ones) {
  const GeoPosition cached_fix = measure(district);
  play(60s, [&](double time_s) { return std::lround(2 * time_s) % 2 == 0 ? cached_fix : measure({}); });
  EXPECT_THAT(site_ids, ElementsAre("district", "east"));
}

TEST_P(PositionFixTest, ignores_zero_and_invalid_fixes_for_any_time) {
  stand_at({}, 10s);
  for (const GeoPosition fix : {GeoPosition{}, {91, 25}, {60, 385}, {NAN, 25}, {60, INFINITY}}) {
    repeat_fix(fix, 60s);
  }
  EXPECT_THAT(site_ids, ElementsAre("east"));
}

TEST_P(PositionFixTest, ignores_wild_fixes_that_disagree_with_each_other) {
  stand_at({}, 10s);
  play(30s, [&](double) { return measure({}, 10'000); });
  stand_at({}, 10s);
  EXPECT_THAT(site_ids, ElementsAre("east"));
}

TEST_P(PositionFixTest, ignores_a_repeated_wild_fix_and_a_short_impossible_excursion) {
  stand_at({}, 40s);
  repeat_fix(measure({0, 300}), 8s);
  stand_at({}, 5s);
  stand_at(district, 6s);
  stand_at({}, 5s);
  EXPECT_THAT(site_ids, ElementsAre("east"));
}

TEST_P(PositionFixTest, follows_an_impossible_or_repeated_fix_that_lasts) {
  stand_at({}, 40s);
  stand_at(district, 9s);
  EXPECT_THAT(site_ids, ElementsAre("east", "district"));
  repeat_fix(measure({0, 500}), 9s);
  EXPECT_THAT(site_ids, ElementsAre("east", "district", "north"));
}

TEST_P(PositionFixTest, ignores_one_wild_fix_that_the_application_passes_on_every_refresh) {
  GeoPosition fix;
  const auto read_latest_fix = [&](double time_s) {
    if (time_s == std::floor(time_s)) {
      fix = measure(time_s == 20 ? PlanePosition{0, 300} : PlanePosition{});
    }
    return fix;
  };
  play(40s, read_latest_fix, 20ms);
  EXPECT_THAT(site_ids, ElementsAre("east"));
}

TEST_P(PositionFixTest, does_not_extrapolate_into_another_cell_without_fixes) {
  ride_from(260, 20s);
  repeat_fix(std::nullopt, 30s);
  EXPECT_THAT(site_ids, ElementsAre("east"));
}

TEST_P(PositionFixTest, follows_the_exit_of_a_tunnel_but_not_its_first_wild_fix) {
  ride_from(0, 20s);
  repeat_fix(std::nullopt, 40s);
  repeat_fix(measure({300, 700}), 500ms);
  ride_from(900, 1100ms);
  EXPECT_THAT(site_ids, ElementsAre("east", "next"));
}

TEST_P(PositionFixTest, follows_the_exit_of_a_tunnel_in_which_the_last_fix_was_repeated) {
  ride_from(0, 20s);
  repeat_fix(measure({300, 0}), 40s);
  ride_from(900, 1100ms);
  EXPECT_THAT(site_ids, ElementsAre("east", "next"));
}

TEST_P(PositionFixTest, repeated_fixes_do_not_weaken_the_damping_of_a_noisy_receiver) {
  const auto stand_on_boundary = [&](double) { return measure({600, 0}, 25); };
  play(30s, stand_on_boundary);
  const double noise_m = selector.get_filter().get_noise_m();
  repeat_fix(stand_on_boundary(0), 60s);
  EXPECT_GT(selector.get_filter().get_noise_m(), 0.9 * noise_m);
}

TEST_P(PositionFixTest, follows_a_receiver_with_one_fix_in_ten_seconds) {
  play(90s, [&](double time_s) { return measure({-100 + 15 * time_s, 0}); }, 10s);
  EXPECT_THAT(site_ids, ElementsAre("east", "next"));
}

}  // namespace
}  // namespace twinrender
