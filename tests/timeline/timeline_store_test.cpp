// The logic nodes' stores, and the timeline that merges them.
#include <gmock/gmock.h>

#include "daemon/status_json.h"
#include "daemon/telemetry/event_json.h"
#include "daemon/telemetry/timeline.h"
#include "protocol/errors.h"
#include "protocol/feed_messages.h"

namespace twinrender {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr Duration start_time = 1'800'000'000s;

SessionEvent create_freeze(SessionId session_id, ReportSequence sequence, std::uint64_t account_id = 0) {
  return {session_id, account_id, 5, {sequence, start_time + sequence * 1s, {}, Freeze{FreezeCause::feed, 6}, "north"}};
}

std::vector<ReportSequence> list_sequences(const TimelineReply& reply) {
  std::vector<ReportSequence> sequences;
  EXPECT_TRUE(visit_records<SessionEvent>(
      reply.events, [&](const SessionEvent& event, ByteView) { sequences.push_back(event.report.sequence); }));
  return sequences;
}

class TimelineStoreTest : public testing::Test {
 protected:
  void add_event(const SessionEvent& event) { ASSERT_TRUE(store->add_events(now, encode_message(event))); }
  /// Adds the events of other sessions, which take about 60 bytes each.
  void add_other_events(std::uint64_t count) {
    for (std::uint64_t index = 0; index < count; ++index) {
      add_event(create_freeze(1000 + index, 1, 1000 + index));
    }
  }
  [[nodiscard]] json look_up_session() const {
    return merge_timeline(std::array{LogicConfig{{}, 3}},
                          std::array{NodeReply<TimelineReply>{store->find_events({.id = 1})}});
  }

  Duration now = start_time;
  std::unique_ptr<TimelineStore> store = std::make_unique<TimelineStore>(now, TimelineLimits{1h, 64}, 9);
};

TEST_F(TimelineStoreTest, finds_a_session_and_all_sessions_of_an_account) {
  add_event(create_freeze(1, 1, 7));
  add_other_events(20'000);
  add_event(create_freeze(2, 5, 7));
  add_event(create_freeze(7, 9, 1));
  add_event(create_freeze(1, 2, 7));
  EXPECT_THAT(list_sequences(store->find_events({.id = 1})), ElementsAre(1, 2));
  EXPECT_THAT(list_sequences(store->find_events({.is_account = true, .id = 7})), ElementsAre(1, 5, 2));
  EXPECT_THAT(list_sequences(store->find_events({.id = 3})), ElementsAre());
  EXPECT_FALSE(store->add_events(now, Bytes{200, 1}));
}

TEST_F(TimelineStoreTest, keeps_an_event_for_the_retention_and_then_names_that_bound) {
  add_event(create_freeze(1, 1));
  now += 1h;
  add_event(create_freeze(1, 2));
  EXPECT_EQ(look_up_session()["events"][0]["kind"], "freeze");
  now += 1s;
  ASSERT_TRUE(store->add_events(now, {}));
  const json timeline = look_up_session();
  EXPECT_EQ(timeline["events"][0]["missing_count"], 1);
  EXPECT_THAT(timeline["notes"][0], AllOf(HasSubstr("2027-01-15 08:00:00.000"), HasSubstr("timeline_retention_s")));
}

TEST_F(TimelineStoreTest, stays_within_its_memory_and_says_so) {
  store = std::make_unique<TimelineStore>(now, TimelineLimits{1h, 1}, 9);
  add_event(create_freeze(1, 1));
  add_other_events(100'000);
  add_event(create_freeze(1, 2));
  EXPECT_LE(store->get_memory_size(), 1U << 20U);
  const json timeline = look_up_session();
  EXPECT_EQ(timeline["events"].size(), 2);
  EXPECT_EQ(timeline["events"][0]["kind"], "missing");
  EXPECT_THAT(timeline["notes"][0], HasSubstr("logic node 3 has dropped them to stay within its timeline_memory_mib"));
}

TEST_F(TimelineStoreTest, a_reply_has_the_newest_events_that_fit_and_says_so) {
  for (ReportSequence sequence = 1; sequence <= TimelineStore::found_event_count_max + 3; ++sequence) {
    add_event(create_freeze(1, sequence));
  }
  const json timeline = look_up_session();
  EXPECT_EQ(timeline["events"][0]["missing_count"], 3);
  EXPECT_THAT(timeline["notes"][0], HasSubstr("more than fit"));
}

TEST_F(TimelineStoreTest, a_tail_continues_at_its_position_or_says_that_it_cannot) {
  add_other_events(10'000);
  const TimelineReply first = store->read_tail({});
  EXPECT_FALSE(first.is_continuation);
  EXPECT_EQ(list_sequences(first).size(), 10'000);
  add_event(create_freeze(1, 2));
  const TimelinePosition position{first.process_id, first.end_position};
  EXPECT_TRUE(store->read_tail(position).is_continuation);
  EXPECT_THAT(list_sequences(store->read_tail(position)), ElementsAre(2));
  EXPECT_EQ(list_sequences(store->read_tail({first.process_id, 7000})).size(), 3001);
  EXPECT_THAT(list_sequences(store->read_tail({first.process_id, UINT64_MAX})), ElementsAre());
  add_other_events(300'000);
  EXPECT_FALSE(store->read_tail(position).is_continuation);
  EXPECT_LE(store->read_tail(position).events.size(), TimelineStore::tail_size_max);
}

TEST(Timeline, merges_the_copies_and_names_gaps_and_silent_nodes) {
  const auto create_reply = [](const std::vector<SessionEvent>& events) {
    NodeReply<TimelineReply> reply{TimelineReply{.start_time = start_time}};
    for (const SessionEvent& event : events) {
      WireWriter{reply.status->events}(event);
    }
    return reply;
  };
  const json timeline = merge_timeline(std::array{LogicConfig{{}, 1}, LogicConfig{{}, 2}, LogicConfig{{}, 3}},
                                       std::array{create_reply({create_freeze(1, 2), create_freeze(1, 5)}),
                                                  create_reply({create_freeze(1, 1), create_freeze(1, 2)}),
                                                  NodeReply<TimelineReply>{.error = "no reply"}});
  std::vector<std::string> kinds;
  for (const json& event : timeline["events"]) {
    kinds.push_back(event["kind"]);
  }
  EXPECT_THAT(kinds, ElementsAre("freeze", "freeze", "missing", "freeze"));
  EXPECT_EQ(timeline["events"][2]["missing_count"], 2);
  EXPECT_EQ(timeline["events"][0]["servers"], "north");
  EXPECT_EQ(timeline["events"][0]["cause"], "feed");
  EXPECT_NEAR(timeline["events"][0]["freeze"], 0.1, 1e-6);
  EXPECT_THAT(timeline["notes"].get<std::vector<std::string>>(), Contains(HasSubstr("only logic node 3")));
}

TEST_F(TimelineStoreTest, survives_any_value_that_a_client_reports) {
  const AttemptSummary attempt{.reason = AttemptReason{200},
                               .source_site_id = "\xff\n\"",
                               .switched_after = 5ms,
                               .window_ssim_min = std::numeric_limits<float>::quiet_NaN(),
                               .gate_failure = GateFailure{GateLimit::flicker_max, 1, 2.5, {8, 16, 24, 32}}};
  add_event({1, 0, 5, {1, start_time, attempt}});
  const json event = json::parse(format_json(look_up_session()))["events"][0];
  EXPECT_EQ(event["source_site_id"], "\uFFFD\n\"");
  EXPECT_EQ(event["switched_after"], 0.005);
  EXPECT_TRUE(event["admitted_after"].is_null());
  EXPECT_EQ(event["details"], "completed: unknown (flicker_max is 1, but region 24x32+8+16 has 2.5)");
}

TEST(Timeline, logged_ids_survive_a_parser_of_doubles) {
  constexpr std::uint64_t id = (std::uint64_t{1} << 62U) + 1;
  const json fields = describe_event({.session_id = id, .account_id = id + 2});
  EXPECT_EQ(fields.at("session_id"), std::to_string(id));
  EXPECT_EQ(fields.at("account_id"), std::to_string(id + 2));
}

TEST(Timeline, a_query_names_one_positive_decimal_id) {
  EXPECT_EQ(parse_timeline_query({{"account_id", "018"}}).id, 18);
  for (const QueryParameters& parameters : std::vector<QueryParameters>{
           {}, {{"session_id", "0"}}, {{"session_id", "-1"}}, {{"session_id", "1"}, {"account_id", "1"}}}) {
    EXPECT_THROW(std::ignore = parse_timeline_query(parameters), InputError);
  }
}

}  // namespace
}  // namespace twinrender
