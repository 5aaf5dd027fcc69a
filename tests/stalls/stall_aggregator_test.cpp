#include "edge/stalls/stall_aggregator.h"

#include <gtest/gtest.h>

#include <functional>

namespace twinrender {
namespace {

constexpr GeoPosition site_position{-37.8, 145};

StallReport create_report(double east_m, std::uint8_t gap_ms, bool is_near_boundary = false) {
  return {CoarsePosition::from_degrees(Projection(site_position).unproject({east_m, 0})), is_near_boundary, gap_ms,
          true};
}

class StallAggregatorTest : public testing::Test {
 protected:
  /// Calls add_reports(second) in each second. 10 players stand at the site.
  void run_seconds(int second_count, const std::function<void(int)>& add_reports) {
    for (int second = 0; second < second_count; ++second) {
      for (int index = 0; index < 5; ++index) {
        aggregator.add_report(now, {1, create_report(0, 0)});
      }
      add_reports(second);
      now += 1s;
      command = aggregator.take_command(now, ++tick).value();
      boundary_gap_count += command.boundary_sample.gaps_ms.size();
      change_count += aggregator.handle_digest(now, {boundary_gaps}) ? 1 : 0;
    }
  }

  void add_vehicle(const StallReport& report) {
    for (int index = 0; index < 30; ++index) {
      aggregator.add_report(now, {++last_session_id, report});
    }
  }

  StallAggregator aggregator{site_position, 7, 4ms};
  TimePoint now{1h};
  Tick tick = 0;
  std::uint64_t last_session_id = 100;
  GapProfile boundary_gaps;
  ReportStallsCommand command;
  std::size_t boundary_gap_count = 0;
  int change_count = 0;
};

TEST_F(StallAggregatorTest, second_vehicle_confirms_a_hotspot_which_ages_out) {
  run_seconds(120, [&](int second) { second == 0 ? add_vehicle(create_report(200, 62)) : void(); });
  EXPECT_TRUE(aggregator.get_hotspots().empty());
  run_seconds(1, [&](int) { add_vehicle(create_report(210, 62)); });
  ASSERT_EQ(aggregator.get_hotspots().size(), 1);
  EXPECT_EQ(aggregator.get_hotspots()[0].gaps.get_gap(), 62ms);
  EXPECT_NEAR(Projection(site_position).project(aggregator.get_hotspots()[0].center.to_degrees()).east_m, 205, 10);

  run_seconds(30, [&](int) { add_vehicle(create_report(205, 62)); });
  EXPECT_EQ(aggregator.get_stalls(), SiteStalls{});
  run_seconds(3600, [](int) {});
  EXPECT_TRUE(aggregator.get_hotspots().empty());
}

TEST_F(StallAggregatorTest, three_sessions_alone_teach_nothing) {
  run_seconds(600, [&](int) {
    for (std::uint64_t session_id = 1; session_id <= 3; ++session_id) {
      aggregator.add_report(now, {session_id, create_report(200, 100, true)});
      aggregator.add_report(now, {session_id, create_report(0, 100)});
    }
  });
  EXPECT_EQ(change_count, 0);
  EXPECT_EQ(boundary_gap_count, 3 * 10);
}

TEST_F(StallAggregatorTest, successive_sessions_of_one_device_make_no_hotspot) {
  run_seconds(300,
              [&](int second) { aggregator.add_report(now, {last_session_id + second / 3, create_report(200, 100)}); });
  EXPECT_EQ(change_count, 0);
}

TEST_F(StallAggregatorTest, a_minority_of_the_sessions_at_one_spot_teaches_nothing) {
  run_seconds(120, [&](int second) {
    for (int index = 0; index < 40; ++index) {
      aggregator.add_report(now, {last_session_id + index, create_report(200, index == second % 8 ? 100 : 0)});
    }
  });
  EXPECT_EQ(change_count, 0);
}

TEST_F(StallAggregatorTest, gaps_without_a_clean_history_are_no_evidence_for_a_position) {
  StallReport report = create_report(200, 100, true);
  report.has_clean_history = false;
  run_seconds(30, [&](int) { add_vehicle(report); });
  EXPECT_EQ(change_count, 0);
  EXPECT_EQ(boundary_gap_count, 0);
}

TEST_F(StallAggregatorTest, gaps_everywhere_yield_a_start_value_below_their_median_and_no_hotspot) {
  run_seconds(60, [&](int) {
    std::uint64_t session_id = last_session_id;
    for (const double east_m : {100, 200, 300}) {
      for (const std::uint8_t gap_ms : {30, 42, 42, 42, 130, 0, 0}) {
        aggregator.add_report(now, {++session_id, create_report(east_m, gap_ms)});
      }
    }
  });
  EXPECT_EQ(aggregator.get_stalls().radio_gap_ms, 34);
  run_seconds(200, [&](int) { ASSERT_TRUE(aggregator.get_hotspots().empty()); });
  EXPECT_EQ(aggregator.get_stalls(), SiteStalls{});
}

TEST_F(StallAggregatorTest, gaps_that_the_boundaries_explain_make_no_hotspot) {
  boundary_gaps = {{50, 50, 62}};
  run_seconds(1, [](int) {});
  run_seconds(20, [&](int) { add_vehicle(create_report(200, 62, true)); });
  EXPECT_TRUE(aggregator.get_hotspots().empty());
  run_seconds(20, [&](int) { add_vehicle(create_report(200, 98, true)); });
  EXPECT_EQ(aggregator.get_hotspots().size(), 1);
}

TEST_F(StallAggregatorTest, gaps_that_the_edges_pauses_explain_are_no_evidence_for_a_position) {
  run_seconds(10, [&](int) {
    aggregator.record_poll(now);
    aggregator.record_poll(now + 44ms);
  });
  EXPECT_EQ(aggregator.get_pause_length(), 44ms);
  run_seconds(10, [&](int) { add_vehicle(create_report(200, 56, true)); });
  EXPECT_EQ(boundary_gap_count, 0);
  EXPECT_TRUE(aggregator.get_hotspots().empty());
}

TEST_F(StallAggregatorTest, command_stays_bounded_under_a_flood) {
  run_seconds(30, [&](int) {
    for (int index = 0; index < 100; ++index) {
      add_vehicle(create_report(100.0 * index, 150, true));
      add_vehicle(create_report(-100, 0));
      add_vehicle({{std::numeric_limits<std::int32_t>::min(), index}, true, 150, true});
    }
  });
  EXPECT_EQ(aggregator.get_hotspots().size(), hotspots_per_site_max);
  EXPECT_EQ(command.boundary_sample.gaps_ms.size(), gaps_per_sample_max);
  EXPECT_LE(encode_message(Command(command)).size(), 256);
}

TEST_F(StallAggregatorTest, longer_gaps_are_published_at_once_and_shorter_ones_after_10_seconds) {
  run_seconds(60, [&](int second) { boundary_gaps = {{30, 30, static_cast<std::uint8_t>(50 + second % 2 * 4)}}; });
  EXPECT_LE(change_count, 12);
  boundary_gaps = {{30, 30, 90}};
  run_seconds(1, [](int) {});
  EXPECT_EQ(aggregator.get_stalls().boundary_gaps, boundary_gaps);
}

TEST(StallReportLimiter, bounds_the_gaps_and_the_exposure_of_a_flood) {
  for (const auto& [gap_ms, expected_count] : {std::pair{0, 60}, std::pair{100, 9}}) {
    StallReportLimiter limiter;
    int accepted_count = 0;
    for (TimePoint now{}; now < TimePoint{60s}; now += 1ms) {
      accepted_count += limiter.try_accept(now, create_report(0, gap_ms)) ? 1 : 0;
    }
    EXPECT_EQ(accepted_count, expected_count);
  }
}

}  // namespace
}  // namespace twinrender
