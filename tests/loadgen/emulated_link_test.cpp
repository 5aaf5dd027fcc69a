#include "loadgen/emulated_link.h"

#include <gmock/gmock.h>

#include "protocol/time.h"
#include "two_site_scenario.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr LinkSite site_a{{0, 0}, 0};
constexpr LinkSite site_b{{0, 1000}, 1};
constexpr int sample_count = 400'000;

class Link : public testing::Test {
 protected:
  EmulatedLink::Arrivals transmit(Duration time, const LinkSite& site = site_a, std::size_t size = 972,
                                  LinkDirection direction = LinkDirection::downlink) {
    if (!link) {
      link.emplace(scenario, 0, SeededRandom(1));
    }
    return link->transmit(time, direction, site, size);
  }

  void expect_loss(double loss_percent, double loss_burst_packets, double expected_burst_length) {
    scenario.link.loss_percent = loss_percent;
    scenario.link.loss_burst_packets = loss_burst_packets;
    double loss_count = 0;
    double burst_count = 0;
    bool was_lost = false;
    for (int index = 0; index < sample_count; ++index) {
      // The other direction has its own bursts.
      transmit(0s, site_a, 100, LinkDirection::uplink);
      const bool is_lost = transmit(0s).empty();
      loss_count += is_lost ? 1 : 0;
      burst_count += is_lost && !was_lost ? 1 : 0;
      was_lost = is_lost;
    }
    EXPECT_NEAR(100 * loss_count / sample_count, loss_percent, loss_percent * 0.1);
    EXPECT_NEAR(loss_count / burst_count, expected_burst_length, expected_burst_length * 0.08);
  }

  Scenario scenario = create_two_site_scenario();
  std::optional<EmulatedLink> link;
};

TEST_F(Link, delay_follows_the_true_distance) {
  scenario.players[0].waypoints.back().position = site_b.position;
  scenario.link.position_noise_m = 100;
  EXPECT_THAT(transmit(1s), ElementsAre(1003ms));
  EXPECT_THAT(transmit(1s, site_b), ElementsAre(1006ms));
  EXPECT_THAT(transmit(11s), ElementsAre(11'006ms));
}

TEST_F(Link, jitter_is_exponential_and_duplicates_have_their_share) {
  scenario.link.jitter_ms = 2;
  scenario.link.duplicate_percent = 10;
  double count = 0;
  double tail_count = 0;
  Duration sum{};
  for (int index = 0; index < sample_count; ++index) {
    for (const Duration arrival : transmit(0s)) {
      ++count;
      sum += arrival - 3ms;
      tail_count += arrival - 3ms > 6ms ? 1 : 0;
    }
  }
  EXPECT_NEAR(count / sample_count, 1.1, 0.005);
  EXPECT_NEAR(to_seconds(sum) / count, 0.002, 0.00002);
  EXPECT_NEAR(tail_count / count, std::exp(-3), 0.002);
}

TEST_F(Link, loss_has_its_mean_and_burst_length) {
  expect_loss(1, 3, 3);
  expect_loss(50, 1, 2);
  expect_loss(90, 2, 9);
  expect_loss(100, 3, sample_count);
}

TEST_F(Link, event_applies_to_its_interval_players_and_sites) {
  const std::vector overrides{std::pair{&LinkParameters::loss_percent, 100.0}};
  scenario.link_events = {{2, 3, std::vector<std::size_t>{0}, std::vector<std::size_t>{1}, overrides},
                          {4, 5, std::vector<std::size_t>{1}, std::nullopt, overrides},
                          {6, 7, std::nullopt, std::nullopt, overrides},
                          {6.5, 7, std::nullopt, std::nullopt, {{&LinkParameters::loss_percent, 0}}}};
  EXPECT_EQ(transmit(1999ms, site_b).size(), 1U);
  EXPECT_THAT(transmit(2s, site_b), IsEmpty());
  EXPECT_THAT(transmit(2s, site_b, 100, LinkDirection::uplink), IsEmpty());
  EXPECT_EQ(transmit(2s, site_a).size(), 1U);
  EXPECT_EQ(transmit(3s, site_b).size(), 1U);
  EXPECT_EQ(transmit(4s).size(), 1U);
  EXPECT_THAT(transmit(6s), IsEmpty());
  EXPECT_EQ(transmit(6500ms).size(), 1U);
}

TEST_F(Link, sites_share_one_drop_tail_queue) {
  scenario.link.bandwidth_kbit_per_s = 8000;
  scenario.link.queue_packets = 2;
  EXPECT_THAT(transmit(0ms), ElementsAre(4ms));
  EXPECT_THAT(transmit(0ms, site_b), ElementsAre(8ms));
  EXPECT_THAT(transmit(0ms), IsEmpty());
  EXPECT_THAT(transmit(0ms, site_a, 972, LinkDirection::uplink), ElementsAre(4ms));
  EXPECT_THAT(transmit(1ms), ElementsAre(6ms));
  EXPECT_THAT(transmit(10ms), ElementsAre(14ms));
}

TEST_F(Link, large_payload_is_dropped) {
  scenario.link.payload_bytes_max = 500;
  EXPECT_EQ(transmit(0s, site_a, 500).size(), 1U);
  EXPECT_THAT(transmit(0s, site_a, 501), IsEmpty());
}

TEST_F(Link, blackout_follows_a_change_of_the_nearest_site) {
  scenario.players[0].waypoints.back().position = site_b.position;
  scenario.link.handover_blackout_ms = 40;
  std::vector<Duration> loss_times;
  for (Duration time = 0s; time < 12s; time += 1ms) {
    if (transmit(time).empty()) {
      loss_times.push_back(time);
    }
  }
  ASSERT_EQ(loss_times.size(), 40U);
  EXPECT_NEAR(to_seconds(loss_times.front()), 6, 0.051);
}

TEST_F(Link, position_has_noise_and_outliers) {
  scenario.link.position_noise_m = 5;
  scenario.link.position_outlier_percent = 2;
  link.emplace(scenario, 0, SeededRandom(1));
  double outlier_count = 0;
  double square_sum = 0;
  for (int index = 0; index < sample_count; ++index) {
    const double error_m = get_distance_m(link->measure_position(1s).value(), {});
    outlier_count += std::abs(error_m - 250) < 50 ? 1 : 0;
    square_sum += error_m < 50 ? error_m * error_m : 0;
  }
  EXPECT_NEAR(outlier_count / sample_count, 0.02, 0.001);
  EXPECT_NEAR(std::sqrt(square_sum / 2 / (sample_count - outlier_count)), 5, 0.05);
}

}  // namespace
}  // namespace twinrender
