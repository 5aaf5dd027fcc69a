#include "client/attempts/handover_planner.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

/// The player is served by a, and b is 300 m east of it.
class HandoverPlannerTest : public testing::Test {
 protected:
  void join_at(double east_m) {
    position = projection.unproject({east_m, 0});
    selector.add_position(now, position);
    selector.record_switch(now, "a");
    ASSERT_EQ(wait_for_plan(), std::nullopt);
  }

  /// Returns the time until a handover starts, or nothing after 10 s.
  std::optional<Duration> wait_for_plan() {
    for (const TimePoint start_time = now; now < start_time + 10s; now += selection_interval) {
      selector.add_position(now, position);
      if (planner.plan_handover(now, conditions)) {
        return now - start_time;
      }
    }
    return std::nullopt;
  }

  TimePoint now{100s};
  Projection projection{{}};
  GeoPosition position;
  HandoverConditions conditions;
  SiteSelector selector{SelectionPolicy::predictive,
                        std::make_shared<SiteList>(SiteList{{"a"}, {"b", projection.unproject({300, 0})}}), 1};
  HandoverPlanner planner{selector};
};

TEST_F(HandoverPlannerTest, a_player_who_stays_just_beyond_the_boundary_announces_nothing) {
  join_at(155);
  EXPECT_TRUE(selector.is_leaving_cell(now));
  EXPECT_FALSE(planner.is_handover_announced());
}

TEST_F(HandoverPlannerTest, a_narrow_link_prevents_an_evacuation_but_no_forced_departure) {
  join_at(0);
  conditions = {.should_evacuate = true, .lateness_ms = lateness_max_ms, .can_carry_twin = false};
  EXPECT_EQ(wait_for_plan(), std::nullopt);
  conditions.should_leave = true;
  EXPECT_EQ(wait_for_plan(), freeze_window_lead);
  EXPECT_TRUE(planner.is_handover_announced());
}

TEST_F(HandoverPlannerTest, a_slow_feed_is_left_at_once_unless_a_switch_is_settling) {
  join_at(0);
  conditions.is_feed_slow = true;
  EXPECT_EQ(wait_for_plan(), 0s);
  conditions.is_settling = true;
  EXPECT_EQ(wait_for_plan(), std::nullopt);
}

}  // namespace
}  // namespace twinrender
