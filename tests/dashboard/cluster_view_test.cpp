#include "dashboard/cluster_view.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

using nlohmann::json;

class ClusterViewTest : public testing::Test {
 protected:
  /// Each call is one second after the previous one.
  json update_view(const std::optional<EdgeStatus>& reply) {
    const ClusterConfig config{.edges = {{{}, {.site = status.site}}}};
    return view_.update_view(++unix_s_, config, {}, {{reply, reply ? "" : "no reply"}}, std::exchange(batch, {}));
  }

  void report_attempt(SessionId session_id, const AttemptSummary& summary, int count = 1) {
    batch.events.insert(batch.events.end(), count,
                        {.session_id = session_id, .report = {.start_time = ++event_time_, .attempt = summary}});
  }
  void report_handover(SessionId session_id) {
    report_attempt(session_id, {.source_site_id = "b", .destination_site_id = "a"});
  }

  EdgeStatus status{.site = {.id = "a"}};
  /// For the next update_view().
  EventBatch batch;

 private:
  ClusterView view_;
  double unix_s_ = 0;
  std::chrono::seconds event_time_{};
};

TEST_F(ClusterViewTest, freeze_counts_outlast_an_edge) {
  report_attempt(1, {.freeze = tick_period}, 5);
  EXPECT_EQ(update_view(status)["freeze_buckets"][2], (json{{"upper_bound_ms", 20}, {"count", 5}}));
  report_attempt(1, {.freeze = tick_period}, 2);
  report_attempt(1, {.outcome = AttemptOutcome::refused});
  const json view = update_view(std::nullopt);
  EXPECT_EQ(view["history"].back()["handovers_per_s"], 2);
  EXPECT_EQ(view["sites"][0]["state"], "unreachable");
  EXPECT_EQ(view["freeze_buckets"][2]["count"], 7);
}

TEST_F(ClusterViewTest, lists_each_attempt_once_and_expires_its_flow) {
  report_handover(1);
  batch.earlier_events.swap(batch.events);
  EXPECT_TRUE(update_view(status)["flows"].empty());
  report_handover(game_entity_bit - 1);
  update_view(status);
  json view = update_view(status);
  ASSERT_EQ(view["attempts"].size(), 2);
  EXPECT_EQ(view["attempts"][0]["session_id"], "9223372036854775807");
  EXPECT_EQ(view["attempts"][0]["unix_s"], 2);
  EXPECT_EQ(view["attempts"][1]["unix_s"], 1);
  EXPECT_EQ(view["flows"], json::array({{{"source_site_id", "b"}, {"destination_site_id", "a"}, {"count", 1}}}));

  for (int update_index = 0; update_index < 400; ++update_index) {
    view = update_view(status);
  }
  EXPECT_TRUE(view["flows"].empty());
  EXPECT_EQ(view["history"].size(), 300);
}

TEST_F(ClusterViewTest, a_sample_counts_only_the_events_of_its_interval) {
  batch.earlier_events = {{.report = {.freeze = Freeze{FreezeCause::feed, 100}}}};
  EXPECT_TRUE(update_view(status)["history"].back()["missed_refresh_counts"].empty());
  batch.events = {{.report = {.freeze = Freeze{FreezeCause::feed, 30}}}};
  report_attempt(1, {.kind = AttemptKind::recovery, .reason = AttemptReason::source_silent}, 2);
  report_attempt(1, {}, 5);
  report_attempt(1, {.freeze = 11ms});  // One refresh of a 90 Hz display is in the second bucket.
  const json sample = update_view(status)["history"].back();
  EXPECT_EQ(sample["missed_refresh_counts"], (json{{"feed", 30}}));
  EXPECT_EQ(sample["recovery_counts"], (json{{"source_silent", 2}}));
  EXPECT_EQ(sample["frozen_handover_count"], 1);
  EXPECT_EQ(update_view(status)["history"].back()["frozen_handover_count"], 0);
}

TEST_F(ClusterViewTest, an_outage_needs_a_node_that_answers_without_a_feed) {
  EXPECT_EQ(update_view(std::nullopt)["outage"], "");
  EXPECT_NE(update_view(status)["outage"], "");
  status.statistics.is_ready = true;
  EXPECT_EQ(update_view(status)["outage"], "");
}

TEST_F(ClusterViewTest, ordinary_handovers_do_not_displace_a_recovery) {
  report_attempt(1, {.kind = AttemptKind::recovery});
  update_view(status);
  for (std::uint64_t session_id = 2; session_id < 100; ++session_id) {
    report_handover(session_id);
  }
  const json incidents = update_view(status)["incidents"];
  ASSERT_EQ(incidents.size(), 1);
  EXPECT_EQ(incidents[0]["kind"], "recovery");
}

TEST(ClusterView, sessions_and_voters_follow_the_log) {
  const ClusterConfig config{.logic_nodes = {{{}, 1}}, .edges = std::vector<EdgeConfig>(2)};
  LogicStatus leader{.id = 1, .members = {{1, "", true}, {2, "", true}}};
  leader.consensus.is_ready_leader = true;
  leader.statistics.session_count = 40;
  const auto make_reply = [](const char* id, Duration feed_lag, std::uint32_t count) {
    EdgeStatus status;
    status.site.id = id;
    status.statistics.feed_lag = feed_lag;
    status.statistics.instance_count = count;
    return NodeReply<EdgeStatus>{status};
  };
  ClusterView view;
  const auto add_sample = [&](double unix_s, const EdgeReplies& replies, const EventBatch& events = {}) {
    return json(view.update_view(unix_s, config, {{leader}}, replies, events)["history"].back());
  };
  json sample = add_sample(1, {make_reply("a", 1ms, 30), make_reply("b", 9s, 25)});
  EXPECT_EQ(sample["session_count"], 40);
  EXPECT_EQ(sample["frozen_session_count"], 10);
  EXPECT_EQ(add_sample(2, {make_reply("a", 1ms, 30), {}})["unserved_session_count"], 10);
  leader.replica.last_restore_tick = 5;
  sample = add_sample(3, {make_reply("a", 1ms, 30), make_reply("b", 1ms, 10)},
                      {{{.report = {.freeze = Freeze{FreezeCause::network, 7}}}}});
  EXPECT_EQ(sample["missed_refresh_counts"], (json{{"unknown", 7}}));
  EXPECT_EQ(sample["has_restore"], true);
  EdgeReplies replies{make_reply("a", 1ms, 30), make_reply("b", 1ms, 10)};
  replies[0].status.value().statistics.stalled_session_count = 25;
  EXPECT_EQ(add_sample(4, replies)["unserved_session_count"], 25);
  EXPECT_EQ(add_sample(5, {make_reply("a", 1ms, 30), make_reply("b", 1ms, 0)})["has_unreachable_edge"], false);
  sample = add_sample(6, {make_reply("a", 1ms, 30), make_reply("b", 9s, 0)});
  EXPECT_EQ(sample["has_unreachable_edge"], true);
  EXPECT_EQ(sample["unserved_session_count"], 10);
  leader.consensus.is_ready_leader = false;
  EXPECT_NE(describe_outage(config, {{leader}}, {}).find("only 1 of 2 voters"), std::string::npos);
}

TEST(ClusterView, a_failure_explains_only_the_sessions_that_the_edge_may_have_had) {
  const ClusterConfig config{.logic_nodes = {{{}, 1}}, .edges = {{{}, {.site = {.id = "a"}}}}};
  LogicStatus leader{.id = 1, .statistics = {.session_count = 10}, .leased_site_ids = {"a"}};
  leader.consensus.is_ready_leader = true;
  const auto count_lost_sessions = [&](const ClusterConfig& listed) {
    return json(ClusterView().update_view(1, listed, {{leader}}, EdgeReplies(listed.edges.size()),
                                          {})["history"][0]["lost_session_count"]);
  };
  EXPECT_EQ(count_lost_sessions(config), 10);
  leader.leased_site_ids.clear();
  leader.orphaned_session_count = 3;
  EXPECT_EQ(count_lost_sessions(config), 3);
  EXPECT_EQ(count_lost_sessions({.logic_nodes = config.logic_nodes}), 3) << "after the edge's removal";
}

TEST(ClusterView, counts_of_different_times_lose_and_add_no_session) {
  ClusterConfig config{.logic_nodes = {{{}, 1}}, .edges = {{{}, {.site = {.id = "a"}}}, {{}, {.site = {.id = "b"}}}}};
  LogicStatus leader{
      .id = 1, .statistics = {.session_count = 10}, .leased_site_ids = {"a", "b"}, .detached_session_count = 0};
  leader.consensus.is_ready_leader = true;
  const auto make_reply = [](std::uint32_t instance_count) {
    return NodeReply<EdgeStatus>{EdgeStatus{.statistics = {.feed_lag = 1ms, .instance_count = instance_count}}};
  };
  const auto get_view = [&](const EdgeReplies& replies) {
    return ClusterView().update_view(1, config, {{leader}}, replies, {});
  };
  for (const std::uint32_t instance_count : {3, 7}) {
    const json sample = get_view({make_reply(5), make_reply(instance_count)})["history"][0];
    EXPECT_EQ(sample["session_count"], 10);
    EXPECT_EQ(sample["unserved_session_count"], 0);
  }
  leader.detached_session_count = 1;
  EXPECT_EQ(get_view({make_reply(5), make_reply(3)})["history"][0]["unserved_session_count"], 1);

  leader.detached_session_count = 0;
  EXPECT_EQ(get_view({make_reply(5), {}})["history"][0]["lost_session_count"], 5);
  config.edges[1].has_drained = true;
  const json view = get_view({make_reply(5), {}});
  EXPECT_EQ(view["history"][0]["lost_session_count"], 0);
  EXPECT_EQ(view["history"][0]["has_unreachable_edge"], false);
  EXPECT_EQ(view["sites"][1]["state"], "drained");
}

TEST_F(ClusterViewTest, marks_the_samples_that_may_lack_events) {
  EXPECT_FALSE(update_view(status)["history"].back()["has_lost_reports"]);
  batch.has_gap = true;
  EXPECT_TRUE(update_view(status)["history"].back()["has_lost_reports"]);
}

TEST_F(ClusterViewTest, the_first_view_shows_the_latest_attempts_of_all_nodes) {
  for (const std::int64_t node_index : {0, 1}) {
    for (std::int64_t index = 0; index < 16; ++index) {
      batch.earlier_events.push_back(
          {.report = {.start_time = (100 + 2 * index + node_index) * 1s, .attempt = AttemptSummary{}}});
    }
  }
  const json attempts = update_view(status)["attempts"];
  ASSERT_EQ(attempts.size(), 12);
  for (std::size_t index = 0; index < attempts.size(); ++index) {
    EXPECT_EQ(attempts[index]["unix_s"], 131 - index);
  }
}

}  // namespace
}  // namespace twinrender
