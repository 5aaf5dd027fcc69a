#include "client/sites/site_selector.h"

#include <gmock/gmock.h>

#include <functional>
#include <map>

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Sites a, b and c are 400 m apart on the east axis, and d is 200 m north of b. Positions have no noise.
class SiteSelectorTest : public testing::Test {
 protected:
  using Handler = std::function<void(const std::string&)>;

  std::shared_ptr<SiteList> make_sites(const std::map<std::string, PlanePosition>& positions) {
    auto sites = std::make_shared<SiteList>();
    for (const auto& [id, position] : positions) {
      sites->push_back({.id = id, .position = projection.unproject(position)});
    }
    return sites;
  }

  void join(const std::string& site_id, PlanePosition position) {
    selector.add_position(now, projection.unproject(position));
    selector.record_switch(now, site_id);
  }

  /// Returns the proposals. By default each completes at once.
  std::vector<std::string> stay_at(PlanePosition position, Duration duration, const Handler& handle_proposal = {}) {
    std::vector<std::string> proposals;
    for (const TimePoint end = now + duration; now < end;) {
      now += 100ms;
      if (now.time_since_epoch() % 500ms == 0s) {
        selector.add_position(now, projection.unproject(position));
      }
      if (const std::optional<SiteDescriptor> site = selector.propose_handover(now, departure)) {
        proposals.push_back(site->id);
        handle_proposal ? handle_proposal(site->id) : complete_handover(site->id);
      }
    }
    return proposals;
  }

  void complete_handover(const std::string& site_id) {
    selector.record_switch(now, site_id);
    departure = Departure::none;
  }

  Handler refuse_site(const std::string& full_site_id) {
    return [this, full_site_id](const std::string& site_id) {
      site_id == full_site_id ? selector.record_refusal(now, site_id, 1s) : complete_handover(site_id);
    };
  }

  /// Joins the first of the sites "1" to "70", which are 400 m apart.
  void join_numbered_sites() {
    std::map<std::string, PlanePosition> positions;
    for (int rank = 1; rank <= 70; ++rank) {
      positions[std::to_string(rank)] = {400.0 * rank, 0};
    }
    selector.set_sites(make_sites(positions));
    join("1", {400, 0});
  }

  /// Returns the proposals of a forced departure, which every site but free_site_id refuses after refusal_latency.
  std::vector<std::string> leave_for_site(const std::string& free_site_id, Duration duration,
                                          Duration refusal_latency) {
    departure = Departure::forced;
    return stay_at({400, 0}, duration, [&](const std::string& site_id) {
      now += refusal_latency;
      site_id == free_site_id ? complete_handover(site_id) : selector.record_refusal(now, site_id, 1s);
    });
  }

  [[nodiscard]] std::string get_ranking(std::size_t count_max) const {
    std::string ids;
    for (const SiteDescriptor& site : selector.rank_sites(count_max)) {
      ids += site.id;
    }
    return ids;
  }

  Projection projection{{48, 11}};
  SiteSelector selector{SelectionPolicy::predictive,
                        make_sites({{"a", {0, 0}}, {"b", {400, 0}}, {"c", {800, 0}}, {"d", {400, 200}}}), 1};
  TimePoint now;
  Departure departure = Departure::none;
};

TEST_F(SiteSelectorTest, ranks_by_distance_once_it_has_a_position) {
  EXPECT_EQ(get_ranking(4), "");
  EXPECT_FALSE(selector.propose_handover(now, Departure::forced));
  join("b", {450, 0});
  selector.record_failure(now, "d");
  EXPECT_EQ(get_ranking(2), "bd");
  EXPECT_EQ(get_ranking(100), "bdca");
}

TEST_F(SiteSelectorTest, ignores_a_site_that_is_closer_by_less_than_the_margin) {
  join("a", {210, 0});
  EXPECT_THAT(stay_at({210, 0}, 60s), IsEmpty());
}

TEST_F(SiteSelectorTest, outliers_cause_no_handover) {
  join("a", {150, 0});
  for (int count = 0; count < 5; ++count) {
    EXPECT_THAT(stay_at({150, 0}, 5s), IsEmpty());
    EXPECT_THAT(stay_at({400, 0}, 1s), IsEmpty());
  }
}

TEST_F(SiteSelectorTest, follows_a_real_jump_within_two_seconds) {
  join("a", {150, 0});
  stay_at({150, 0}, 10s);
  EXPECT_THAT(stay_at({400, 0}, 2s), ElementsAre("b"));
}

TEST_F(SiteSelectorTest, corrects_a_join_on_an_outlier) {
  join("b", {400, 0});
  EXPECT_THAT(stay_at({150, 0}, 3500ms), ElementsAre("a"));
}

TEST_F(SiteSelectorTest, goes_back_only_after_ten_seconds) {
  join("a", {150, 0});
  stay_at({150, 0}, 10s);
  ASSERT_THAT(stay_at({400, 0}, 1500ms), ElementsAre("b"));
  EXPECT_THAT(stay_at({150, 0}, 9900ms), IsEmpty());
  EXPECT_THAT(stay_at({150, 0}, 200ms), ElementsAre("a"));
}

TEST_F(SiteSelectorTest, refused_player_takes_the_next_best_site_and_moves_in_when_room_appears) {
  join("a", {400, 0});
  const std::vector<std::string> proposals = stay_at({400, 0}, 13s, refuse_site("b"));
  EXPECT_EQ(proposals.at(1), "d");
  EXPECT_THAT(std::ranges::count(proposals, "b"), testing::AllOf(testing::Ge(6), testing::Le(10)));
  EXPECT_THAT(stay_at({400, 0}, 2s), ElementsAre("b"));
}

TEST_F(SiteSelectorTest, refused_player_stays_if_no_other_site_is_clearly_better) {
  join("a", {250, -50});
  EXPECT_THAT(stay_at({250, -50}, 10s, refuse_site("b")), testing::AllOf(testing::Not(IsEmpty()), testing::Each("b")));
}

TEST_F(SiteSelectorTest, failures_allow_three_attempts_in_any_thirty_seconds) {
  join("a", {600, 0});
  for (const bool is_draining : {false, true}) {
    departure = is_draining ? Departure::forced : Departure::none;
    std::vector<TimePoint> times;
    stay_at({600, 0}, 300s, [&](const std::string& site_id) {
      times.push_back(now);
      selector.record_failure(now, site_id);
    });
    ASSERT_GE(times.size(), 6U);
    for (std::size_t index = 3; index < times.size(); ++index) {
      EXPECT_GE(times[index] - times[index - 3], 30s);
    }
  }
}

TEST_F(SiteSelectorTest, draining_site_is_left_at_once_despite_damping_and_a_failure) {
  join("a", {400, 0});
  ASSERT_THAT(stay_at({400, 0}, 4s), ElementsAre("b"));
  selector.record_failure(now, "d");
  selector.record_failure(now, "c");
  departure = Departure::forced;
  EXPECT_THAT(stay_at({400, 0}, 100ms), ElementsAre("a"));
}

TEST_F(SiteSelectorTest, a_forced_departure_reaches_the_64th_site_although_earlier_refusals_expire) {
  join_numbered_sites();
  EXPECT_THAT(leave_for_site("64", 15s, 0s), testing::Contains("64"));
}

TEST_F(SiteSelectorTest, a_forced_departure_reaches_the_64th_site_over_a_long_path) {
  join_numbered_sites();
  const std::vector<std::string> proposals = leave_for_site("64", 60s, 200ms);
  EXPECT_THAT(proposals, testing::Contains("64"));
}

TEST_F(SiteSelectorTest, a_forced_departure_asks_the_fifth_neighbor_again_before_three_failures) {
  join_numbered_sites();
  for (const char* site_id : {"2", "3", "4", "5"}) {
    selector.record_refusal(now, site_id, 60s);
  }
  selector.record_refusal(now, "6", 1s);
  stay_at({400, 0}, 2s);
  departure = Departure::forced;
  const std::vector<std::string> proposals =
      stay_at({400, 0}, 15s, [&](const std::string& site_id) { selector.record_failure(now, site_id); });
  EXPECT_THAT(proposals, testing::Contains("6"));
}

TEST_F(SiteSelectorTest, a_forced_departure_asks_the_nearest_site_again_once_its_refusal_has_expired) {
  join("a", {0, 0});
  selector.record_refusal(now, "b", 1s);
  stay_at({0, 0}, 2s);
  departure = Departure::forced;
  EXPECT_THAT(stay_at({0, 0}, 100ms), ElementsAre("b"));
}

TEST_F(SiteSelectorTest, follows_changes_of_the_site_list) {
  join("a", {150, 0});
  selector.set_sites(make_sites({{"a", {0, 0}}, {"e", {150, 0}}}));
  EXPECT_THAT(stay_at({150, 0}, 4s), ElementsAre("e"));
  selector.set_sites(make_sites({{"c", {800, 0}}}));
  EXPECT_THAT(stay_at({150, 0}, 1s), ElementsAre("c"));
  selector.set_sites(make_sites({}));
  EXPECT_THAT(stay_at({150, 0}, 1s), IsEmpty());
}

TEST_F(SiteSelectorTest, ignores_a_position_that_is_not_finite) {
  join("a", {150, 0});
  stay_at({std::nan(""), 0}, 5s);
  EXPECT_THAT(stay_at({400, 0}, 4s), ElementsAre("b"));
}

}  // namespace
}  // namespace twinrender
