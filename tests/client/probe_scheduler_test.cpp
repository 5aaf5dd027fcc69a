#include "client/sites/probe_scheduler.h"

#include <gmock/gmock.h>

#include <numeric>

namespace twinrender {
namespace {

using testing::ElementsAre;

constexpr Duration round_trip = 6ms;

SiteList create_sites(std::initializer_list<const char*> ids) {
  SiteList sites;
  for (const char* id : ids) {
    sites.push_back({.id = id});
  }
  return sites;
}

class ProbeSchedulerTest : public testing::Test {
 protected:
  ProbeSchedulerTest() { scheduler.set_sites(create_sites({"a", "b", "c", "d"}), last_tag); }

  /// Returns the probe count of each of the best site_count sites. The sites from first_live_rank on reply at once.
  std::vector<int> count_probes(Duration duration, std::size_t site_count, std::size_t first_live_rank) {
    std::vector<int> counts(site_count);
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      scheduler.send_probes(now, site_count, [&](const Candidate& candidate) {
        ++counts.at(candidate.tag - 1);
        if (candidate.tag > first_live_rank) {
          send_reply(candidate.tag, now);
        }
      });
    }
    return counts;
  }

  const Candidate* send_reply(std::uint32_t tag, TimePoint probe_time) {
    return scheduler.handle_reply(now, {.prefix = {.tag = tag, .send_time = probe_time.time_since_epoch()}});
  }

  TimePoint now{100s};
  std::uint32_t last_tag = 0;
  ProbeScheduler scheduler{round_trip};
};

TEST_F(ProbeSchedulerTest, probes_a_live_site_once_per_status_lifetime) {
  EXPECT_THAT(count_probes(5 * status_lifetime, 3, 0), ElementsAre(5, 5, 5));
}

TEST_F(ProbeSchedulerTest, retransmits_only_after_the_expected_round_trip) {
  EXPECT_THAT(count_probes(round_trip + retransmission_interval, 2, 1), ElementsAre(1, 1));
  EXPECT_THAT(count_probes(1ms, 2, 1), ElementsAre(1, 0));
}

TEST_F(ProbeSchedulerTest, an_outage_costs_at_most_one_probe_per_tick_and_then_five_per_site_and_second) {
  const std::vector<int> counts = count_probes(500ms, 4, 4);
  EXPECT_NEAR(std::reduce(counts.begin(), counts.end()), 4 + ProbeScheduler::token_count_max + count_ticks(500ms), 2);
  EXPECT_TRUE(std::ranges::is_sorted(counts, std::greater{}));
  count_probes(2s, 4, 4);
  EXPECT_THAT(count_probes(10s, 4, 4), testing::Each(50));
}

TEST_F(ProbeSchedulerTest, retransmits_nothing_until_the_queue_that_a_reply_met_has_drained) {
  count_probes(100ms, 2, 2);
  send_reply(2, now - 100ms);
  now += 200ms;
  send_reply(2, now - 250ms);
  EXPECT_THAT(count_probes(150ms, 1, 1), ElementsAre(0));
  EXPECT_THAT(count_probes(1ms, 1, 1), ElementsAre(1));
}

TEST_F(ProbeSchedulerTest, measures_a_slow_round_trip_again) {
  const TimePoint first_probe_time = now;
  now += 300ms;
  EXPECT_EQ(send_reply(1, first_probe_time), nullptr);
  EXPECT_EQ(send_reply(1, first_probe_time + 100ms), nullptr);
  now += 80ms;
  const Candidate* candidate = send_reply(1, now - 80ms);
  ASSERT_NE(candidate, nullptr);
  EXPECT_EQ(candidate->round_trip, 80ms);
}

TEST_F(ProbeSchedulerTest, ignores_unknown_replayed_and_future_replies) {
  EXPECT_EQ(send_reply(9, now), nullptr);
  EXPECT_EQ(send_reply(1, now + 1ms), nullptr);
  EXPECT_NE(send_reply(1, now), nullptr);
  EXPECT_EQ(send_reply(1, now), nullptr);
}

TEST_F(ProbeSchedulerTest, waits_for_a_site_again_when_the_link_returns) {
  count_probes(1s, 4, 4);
  EXPECT_FALSE(scheduler.is_reply_pending(now, 0, 50ms));
  send_reply(2, now);
  EXPECT_TRUE(scheduler.is_reply_pending(now + 49ms, 0, 50ms));
  EXPECT_FALSE(scheduler.is_reply_pending(now + 50ms, 0, 50ms));
  EXPECT_FALSE(scheduler.is_reply_pending(now, 1, 50ms));
}

TEST_F(ProbeSchedulerTest, nobody_waits_for_the_refresh_of_a_status) {
  send_reply(1, now);
  count_probes(status_lifetime + round_trip, 1, 1);
  EXPECT_FALSE(scheduler.is_reply_pending(now, 0, silence_timeout));
  EXPECT_TRUE(scheduler.get_candidate(0).has_fresh_status(now));
  EXPECT_FALSE(scheduler.get_candidate(0).has_fresh_status(now + reply_timeout));
}

TEST_F(ProbeSchedulerTest, a_new_ranking_keeps_the_statuses) {
  send_reply(2, now);
  scheduler.set_sites(create_sites({"b", "e"}), last_tag);
  EXPECT_TRUE(scheduler.get_candidate(0).has_fresh_status(now));
  EXPECT_FALSE(scheduler.get_candidate(1).has_fresh_status(now));
  EXPECT_EQ(scheduler.get_candidate(1).tag, 5);
}

}  // namespace
}  // namespace twinrender
