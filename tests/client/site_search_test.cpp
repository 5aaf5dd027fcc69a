#include "client/sites/site_search.h"

#include <gmock/gmock.h>

#include "client/sites/lateness_penalty.h"
#include "protocol/seeded_random.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

using testing::StartsWith;

constexpr Tick current_tick = 1000;
const SiteStatus healthy_status{.state_tick = current_tick, .join_spare_count = 10, .recovery_spare_count = 10};

/// The player stands at site 0. The servers of site 2 are named 2-0, 2-1, ...
class SiteSearchTest : public testing::Test {
 protected:
  void add_sites(int site_count, int server_count, double spacing_m = 300) {
    for (int index = 0; index < site_count; ++index, ++next_site_index, next_east_m += spacing_m) {
      for (int number = 0; number < server_count; ++number) {
        servers.push_back({fmt::format("{}-{}", next_site_index, number), Projection({}).unproject({next_east_m, 0})});
        statuses[servers.back().id] = healthy_status;
      }
    }
    selector.set_sites(std::make_shared<SiteList>(servers));
    selector.add_position(now, {});
  }

  /// Runs a new search for up to timeout. Returns the chosen server's id, or an empty one.
  std::string search_server(AttemptKind kind, const SearchCriteria& criteria = {}, Duration timeout = 1s) {
    std::vector<HandshakeReply> replies;
    const auto send_request = [&](TimePoint time, const Candidate& server, const HandshakeRequest& request) {
      ++probe_count;
      has_claimed_overflow = has_claimed_overflow || request.overflow;
      if (statuses.contains(server.site.id) && time >= link_return_time) {
        replies.push_back({{.tag = server.tag, .send_time = time.time_since_epoch()}, statuses[server.site.id]});
      }
    };
    SiteSearch search(now, {selector, random, random(), last_tag, send_request, [](TimePoint) { return current_tick; }},
                      kind, 5ms);
    for (const TimePoint end_time = now + timeout; now < end_time; now += 5ms) {
      for (const HandshakeReply& reply : std::exchange(replies, {})) {
        if (now < TimePoint(reply.prefix.send_time) + round_trip) {
          replies.push_back(reply);
          continue;
        }
        search.handle_reply(now, reply);
        last_reply_time = now;
      }
      search.send_probes(now);
      if (const Candidate* server = now >= first_choice_time ? search.choose_site(now, criteria) : nullptr) {
        return server->site.id;
      }
      refusal = refusal ? refusal : search.find_refusal(now);
    }
    return {};
  }

  int count_recoveries_at(std::string_view site_prefix, std::uint32_t demand_count) {
    int count = 0;
    for (int index = 0; index < 200; ++index) {
      count += search_server(AttemptKind::recovery, {demand_count}).starts_with(site_prefix) ? 1 : 0;
    }
    return count;
  }

  TimePoint now{100s};
  TimePoint link_return_time;
  Duration round_trip{};
  /// A search only probes while its source is suspect.
  TimePoint first_choice_time;
  TimePoint last_reply_time;
  SiteList servers;
  /// A server without a status is silent.
  std::map<std::string, SiteStatus> statuses;
  SiteSelector selector{SelectionPolicy::predictive, std::make_shared<SiteList>(), 1};
  SeededRandom random{1};
  std::uint32_t last_tag = 0;
  int next_site_index = 0;
  double next_east_m = 0;
  int probe_count = 0;
  bool has_claimed_overflow = false;
  std::optional<AttemptReason> refusal;
};

TEST_F(SiteSearchTest, joins_the_nearest_site_with_eight_probes_however_large_the_sites_are) {
  add_sites(6, 100);
  EXPECT_THAT(search_server(AttemptKind::join), StartsWith("0-"));
  EXPECT_EQ(probe_count, 8);
}

TEST_F(SiteSearchTest, extrapolates_the_spare_capacity_of_a_sample_to_its_site) {
  add_sites(2, 20);
  EXPECT_EQ(count_recoveries_at("0-", 200), 200);
  EXPECT_NEAR(count_recoveries_at("0-", 400), 100, 25);
}

TEST_F(SiteSearchTest, spreads_as_far_as_the_players_of_all_silent_sites_need) {
  add_sites(4, 1);
  statuses.erase("0-0");
  EXPECT_EQ(count_recoveries_at("1-", 10), 200);
  statuses.erase("1-0");
  EXPECT_NEAR(count_recoveries_at("2-", 10), 100, 25);
}

TEST_F(SiteSearchTest, an_overdue_recovery_takes_the_first_server_that_replies) {
  add_sites(30, 1);
  std::erase_if(statuses, [](const auto& entry) { return entry.first != "0-0" && entry.first != "29-0"; });
  statuses["0-0"].recovery_spare_count = 0;
  link_return_time = now + 500ms;
  EXPECT_EQ(search_server(AttemptKind::recovery), "29-0");
  EXPECT_EQ(now - last_reply_time, 0ms);
}

TEST_F(SiteSearchTest, an_overdue_recovery_returns_no_candidate_from_before_it_widened_its_scope) {
  add_sites(5, 1);
  for (auto& [id, status] : statuses) {
    status.recovery_spare_count = id == "3-0" ? 1 : 0;
  }
  statuses["4-0"].recovery_spare_count = 1000;
  first_choice_time = now + reply_timeout;
  EXPECT_EQ(search_server(AttemptKind::recovery, {.demand_count = 1000}), "4-0");
}

TEST_F(SiteSearchTest, prefers_a_healthy_sibling_then_a_healthy_neighbor_then_the_nearest_slow_server) {
  add_sites(2, 2);
  statuses["0-0"].lateness_ms = lateness_max_ms;
  EXPECT_EQ(count_recoveries_at("0-1", 1), 200);
  statuses["0-1"].lateness_ms = statuses["1-0"].lateness_ms = lateness_max_ms;
  EXPECT_EQ(search_server(AttemptKind::join), "1-1");
  statuses["1-1"].lateness_ms = lateness_max_ms;
  EXPECT_THAT(search_server(AttemptKind::join), StartsWith("0-"));
}

TEST_F(SiteSearchTest, a_late_join_does_not_wait_for_a_pending_reply) {
  add_sites(1, 2);
  statuses.erase("0-0");
  link_return_time = now + 600ms;
  EXPECT_EQ(search_server(AttemptKind::join), "0-1");
  EXPECT_EQ(now, last_reply_time);
}

TEST_F(SiteSearchTest, prefers_a_slow_server_to_a_distant_one) {
  add_sites(2, 1, get_lateness_penalty_m(lateness_max_ms) + 100);
  statuses["0-0"].lateness_ms = lateness_max_ms;
  EXPECT_EQ(search_server(AttemptKind::join), "0-0");
}

TEST_F(SiteSearchTest, takes_a_penalized_server_only_for_lack_of_another) {
  add_sites(2, 1);
  selector.add_penalty(now, "0-0", penalty_max);
  EXPECT_EQ(search_server(AttemptKind::recovery), "1-0");
  statuses["1-0"].state_tick = current_tick - 1;
  EXPECT_EQ(search_server(AttemptKind::recovery, {.state_tick_min = current_tick}), "0-0");
}

TEST_F(SiteSearchTest, avoids_the_siblings_of_a_lagging_server_only_if_the_lag_is_shared) {
  add_sites(2, 2);
  statuses["0-0"].unavailability = statuses["0-0"].handover_unavailability = AttemptReason::feed_lagging;
  EXPECT_EQ(search_server(AttemptKind::recovery), "0-1");
  EXPECT_THAT(search_server(AttemptKind::recovery, {.is_lag_shared = true}), StartsWith("1-"));
}

TEST_F(SiteSearchTest, claims_headroom_and_reports_a_refusal_only_if_the_widest_scope_is_full) {
  add_sites(30, 1);
  for (auto& [id, status] : statuses) {
    status.join_spare_count = id == "29-0" ? 1 : 0;
  }
  EXPECT_EQ(search_server(AttemptKind::join), "29-0");
  EXPECT_FALSE(has_claimed_overflow || refusal);
  statuses["29-0"].join_spare_count = 0;
  EXPECT_EQ(search_server(AttemptKind::join), "");
  EXPECT_TRUE(has_claimed_overflow);
  EXPECT_EQ(refusal, AttemptReason::no_capacity);
}

TEST_F(SiteSearchTest, finds_the_only_healthy_site_at_any_rank_of_the_widest_scope_in_time) {
  add_sites(64, 1);
  for (const SiteDescriptor& server : servers) {
    statuses = {{server.id, healthy_status}};
    EXPECT_EQ(search_server(AttemptKind::recovery, {}, 1500ms), server.id);
  }
}

TEST_F(SiteSearchTest, finds_a_healthy_site_beyond_64_silent_ones) {
  add_sites(70, 1);
  statuses = {{"69-0", healthy_status}};
  EXPECT_EQ(search_server(AttemptKind::recovery, {}, 2s), "69-0");
}

TEST_F(SiteSearchTest, finds_the_nearest_healthy_site_beyond_a_silent_stale_or_full_region) {
  add_sites(300, 1);
  for (const std::optional<SiteStatus>& status : {std::optional<SiteStatus>{},
                                                  {{.state_tick = 1, .unavailability = AttemptReason::feed_lagging}},
                                                  {{.state_tick = current_tick}}}) {
    for (std::size_t rank = 0; rank < 270; ++rank) {
      statuses.erase(servers[rank].id);
      if (status) {
        statuses[servers[rank].id] = *status;
      }
    }
    EXPECT_EQ(search_server(AttemptKind::recovery, {}, 1500ms), "270-0");
  }
}

TEST_F(SiteSearchTest, finds_the_only_healthy_site_of_a_city) {
  add_sites(300, 1);
  for (std::size_t rank = 64; rank < servers.size(); rank += 13) {
    statuses = {{servers[rank].id, healthy_status}};
    EXPECT_EQ(search_server(AttemptKind::recovery, {}, 90s), servers[rank].id);
    EXPECT_EQ(search_server(AttemptKind::join, {}, 90s), servers[rank].id);
  }
}

TEST_F(SiteSearchTest, joins_beyond_a_silent_district_on_a_long_path) {
  add_sites(300, 1);
  round_trip = 100ms;
  for (const char* server_id : {"5-0", "40-0"}) {
    statuses = {{server_id, healthy_status}};
    EXPECT_EQ(search_server(AttemptKind::join, {}, 1500ms), server_id);
  }
}

TEST_F(SiteSearchTest, an_outage_costs_at_most_five_probes_per_second_for_the_sites_beyond_the_64th) {
  const auto count_probes = [&](int added_site_count) {
    add_sites(added_site_count, 1);
    statuses.clear();
    search_server(AttemptKind::recovery, {}, 4s);
    return std::exchange(probe_count, 0);
  };
  const int base_count = count_probes(64);
  EXPECT_LE(count_probes(236), base_count + 20);
}

class SiteSearchKnownIssue : public SiteSearchTest {};

TEST_F(SiteSearchKnownIssue, finds_the_only_healthy_site_of_a_city_within_2_s) {
  add_sites(300, 1);
  statuses = {{"250-0", healthy_status}};
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(search_server(AttemptKind::recovery, {}, 2s), "250-0"));
}

TEST_F(SiteSearchKnownIssue, finds_the_only_healthy_site_at_any_rank_within_5_s_or_6_s_for_a_join) {
  add_sites(300, 1);
  for (const auto& [kind, timeout] : {std::pair{AttemptKind::recovery, 5s}, {AttemptKind::join, 6s}}) {
    int late_count = 0;
    for (std::size_t rank = 64; rank < servers.size(); rank += 13) {
      statuses = {{servers[rank].id, healthy_status}};
      late_count += search_server(kind, {}, timeout) != servers[rank].id ? 1 : 0;
    }
    EXPECT_KNOWN_FAILURE(EXPECT_EQ(late_count, 0));
  }
}

}  // namespace
}  // namespace twinrender
