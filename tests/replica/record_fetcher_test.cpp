#include <gtest/gtest.h>

#include "support/feed_cluster.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

constexpr std::size_t account_size_max = account_record_count_max * record_size_max;
constexpr Duration link_time_per_byte = 40ns;  // 200 Mbit/s
constexpr BootId other_edge_id = 1;

/// A join fills its account. Each input changes one record, and removes or restores another.
class AccountGame final : public MarkerGame {
 public:
  Entity open_session(World& world, api::SessionId session_id, ByteView /*join_payload*/) const override {
    for (RecordKey key = 0; key < account_record_count_max; ++key) {
      world.put_record(session_id, key, Bytes(record_size, static_cast<std::uint8_t>(session_id + key)));
    }
    return {};
  }
  void apply_input(World& world, api::SessionId session_id, ByteView /*payload*/) const override {
    const api::Tick tick = world.get_tick();
    for (RecordKey key = 0; session_id > 1 && key < rewritten_record_count; ++key) {
      world.put_record(session_id, key, Bytes(record_size_max, static_cast<std::uint8_t>(tick)));
    }
    world.put_record(session_id, 1 + tick % 7, Bytes(100, static_cast<std::uint8_t>(tick)));
    tick % 2 == 0 ? world.remove_record(session_id, 0) : world.put_record(session_id, 0, Bytes(1));
  }

  std::size_t record_size = record_size_max;
  std::size_t rewritten_record_count = 0;  ///< By each input of a session other than the first.
};

/// Outlives the nodes.
struct AccountBuild {
  AccountGame rules;
};

class RecordFetching : public testing::Test, public AccountBuild, public FeedCluster {
 protected:
  RecordFetching() {
    snapshot_interval_entry_count = ConsensusSettings{}.snapshot_interval_entry_count;
    for (std::size_t index = 0; index < node_count; ++index) {
      restart_node(index, rules);
    }
    run_for(3s);
  }

  /// Each session has the account of its own id.
  void join_sessions(std::uint32_t session_count, BootId edge_id) {
    for (std::uint32_t count = 0; count < session_count; ++count) {
      AttachCommand command = make_join(++last_session_id, edge_id);
      command.account_id = last_session_id;
      command.token_expiry_unix_s = 100;
      client.submit_command(command);
    }
    run_for(1s);
  }

  void limit_links(Duration time_per_byte = link_time_per_byte) {
    for (const auto& node : nodes) {
      node->downlink.time_per_byte = time_per_byte;
    }
    std::ignore = take_longest_gap();
  }

  void recover_sessions(std::uint32_t first_id = 1) {
    for (std::uint32_t id = first_id; id <= last_session_id; ++id) {
      client.submit_command(AttachCommand{.session_id = id, .epoch = 2, .source_epoch = 1, .boot_id = boot_id});
    }
  }

  /// Submits an input of every tenth session that the edge holds, and runs for a tick.
  void run_tick_with_inputs() {
    for (std::uint32_t id = 1 + ++input_round_ % 10; id <= last_session_id; id += 10) {
      if (const SessionView* session = version->find_session(id)) {
        client.submit_command(
            InputCommand{id, session->input_sequence + 1, session->input_sequence, {1}, session->incarnation_number});
      }
    }
    run_for(tick_period);
  }

  /// Returns the time until the edge has all sessions with all records, or 1 h after a timeout.
  Duration measure_completion_time(bool should_submit_inputs = false) {
    for (const TimePoint start_time = now; now < start_time + 30s;
         should_submit_inputs ? run_tick_with_inputs() : run_for(1ms)) {
      if (version->find_session(last_session_id) != nullptr && version->get_incomplete_session_ids().empty()) {
        return now - start_time;
      }
    }
    return 1h;
  }

  void expect_records_of_leader() {
    run_for(200ms);
    const RecordStore& store = nodes[find_leader()]->logic->get_state().get_backend().records;
    const auto is_equal = [](const SceneRecord& record, const StoredRecord& stored) {
      return record.key == stored.key && std::ranges::equal(record.data, *stored.data);
    };
    for (std::uint32_t id = 1; id <= last_session_id; ++id) {
      const SessionView* session = version->find_session(id);
      ASSERT_TRUE(session != nullptr && session->records && session->has_all_records()) << "session_id=" << id;
      ASSERT_TRUE(std::ranges::equal(session->records->get_records(), store.list_records(id), is_equal))
          << "session_id=" << id;
    }
  }

  [[nodiscard]] std::uint64_t get_received_size() const { return client.get_statistics().received_byte_count; }

  /// Replaces the edge's requests to the node, before it has received them.
  void edit_requests(std::size_t index, const auto& edit) {
    for (auto& [time, message] : nodes[index]->uplink.messages) {
      FeedRequest request = decode_message<FeedRequest>(message).value();
      edit(request);
      message = encode_message(request);
    }
  }

  /// These nodes treat each request as a node of release 0.6.0 does, or as if it came from an edge of that release.
  void run_without_fetching(Duration duration, std::initializer_list<std::size_t> node_indexes) {
    for (const TimePoint end_time = now + duration; now < end_time; run_for(1ms)) {
      for (const std::size_t index : node_indexes) {
        edit_requests(index, [](FeedRequest& request) {
          request.can_fetch_records = false;
          request.record_requests.clear();
        });
      }
    }
  }

  std::uint32_t last_session_id = 0;

 private:
  std::uint32_t input_round_ = 0;
};

TEST_F(RecordFetching, recoveries_of_full_accounts_leave_the_feed_running) {
  constexpr std::uint32_t session_count = 100;
  join_sessions(session_count, other_edge_id);
  limit_links();
  const std::uint64_t start_size = get_received_size();
  const FeedStatistics start_statistics = client.get_statistics();
  recover_sessions();
  EXPECT_LT(measure_completion_time(), link_time_per_byte * session_count * account_size_max / node_count + 250ms);
  expect_records_of_leader();
  EXPECT_LT(take_longest_gap(), 50ms);
  EXPECT_LT(get_received_size() - start_size, 1.05 * session_count * account_size_max);
  EXPECT_EQ(client.get_statistics().snapshot_count, start_statistics.snapshot_count);
}

TEST_F(RecordFetching, narrow_links_delay_only_the_arriving_sessions) {
  join_sessions(10, other_edge_id);
  limit_links(20 * link_time_per_byte);
  recover_sessions();
  EXPECT_LT(measure_completion_time(), 20 * link_time_per_byte * 10 * account_size_max / node_count + 500ms);
  expect_records_of_leader();
  EXPECT_LT(take_longest_gap(), 100ms);
}

TEST_F(RecordFetching, small_account_passes_waiting_large_ones) {
  join_sessions(100, other_edge_id);
  rules.record_size = 1024;
  join_sessions(1, other_edge_id);
  limit_links();
  recover_sessions();
  run_for(100ms);
  ASSERT_GT(version->get_incomplete_session_ids().size(), 50U);
  EXPECT_TRUE(version->find_session(last_session_id)->has_all_records());
}

TEST_F(RecordFetching, small_account_arrives_with_its_session) {
  rules.record_size = 64;
  join_sessions(1, other_edge_id);
  recover_sessions();
  while (version->find_session(1) == nullptr) {
    run_for(1ms);
  }
  EXPECT_TRUE(version->find_session(1)->has_all_records());
}

TEST_F(RecordFetching, transfer_of_changing_records_resumes_after_the_death_of_the_feed_node) {
  constexpr std::uint32_t session_count = 100;
  move_leader_from_first_node();
  join_sessions(session_count, other_edge_id);
  limit_links();
  const std::uint64_t start_size = get_received_size();
  recover_sessions();
  for (int count = 0; count < 15; ++count) {
    run_tick_with_inputs();
  }
  ASSERT_GT(version->get_incomplete_session_ids().size(), 20U);
  ASSERT_LT(version->get_incomplete_session_ids().size(), 80U);
  kill_node(client.get_active_connection().value());
  EXPECT_LT(measure_completion_time(true), 600ms);
  expect_records_of_leader();
  EXPECT_LT(get_received_size() - start_size, 1.1 * session_count * account_size_max);
}

TEST_F(RecordFetching, residents_keep_their_changing_records_through_a_failover) {
  move_leader_from_first_node();
  join_sessions(200, boot_id);
  ASSERT_LT(measure_completion_time(), 1s);
  limit_links();
  for (int count = 0; count < 120; ++count) {
    if (count == 30) {
      kill_node(client.get_active_connection().value());
    } else if (count == 90) {
      // A second instance on the edge restates the account too.
      recover_sessions();
    }
    run_tick_with_inputs();
    ASSERT_TRUE(version->get_incomplete_session_ids().empty()) << "count=" << count;
  }
  EXPECT_LT(take_longest_gap(), 100ms);
  expect_records_of_leader();
}

TEST_F(RecordFetching, changes_beyond_the_rate_of_the_link_delay_only_their_own_sessions) {
  join_sessions(100, boot_id);
  limit_links();
  rules.rewritten_record_count = account_record_count_max;
  for (int count = 0; count < 180; ++count) {
    run_tick_with_inputs();
    ASSERT_TRUE(version->find_session(1)->has_all_records()) << "count=" << count;
  }
  EXPECT_LT(take_longest_gap(), 200ms);
  EXPECT_LT(nodes[0]->logic->get_state().get_tick() - version->get_tick(), 5U);
  run_for(100ms);
  EXPECT_LT(measure_completion_time(), 1s);
  expect_records_of_leader();
}

/// The parameter is the delay of each direction of the links.
class ChangingRecords : public RecordFetching, public testing::WithParamInterface<Duration> {
 protected:
  /// Each session but the first then rewrites record_count records in every tick. Returns the number of ticks after
  /// which the edge lacked a record.
  int count_incomplete_ticks(std::size_t record_count, int tick_count) {
    rules.rewritten_record_count = record_count;
    int incomplete_count = 0;
    for (int count = 0; count < tick_count; ++count) {
      ++sequence_;
      for (std::uint32_t id = 1; id <= last_session_id; ++id) {
        client.submit_command(
            InputCommand{id, sequence_, sequence_ - 1, {1}, version->find_session(id)->incarnation_number});
      }
      run_for(tick_period);
      incomplete_count += version->get_incomplete_session_ids().empty() ? 0 : 1;
    }
    return incomplete_count;
  }

  void SetUp() override {
    for (std::size_t index = 0; index < node_count; ++index) {
      restart_node(index, rules);
      nodes[index]->uplink.delay = nodes[index]->downlink.delay = GetParam();
    }
    run_for(3s);
    join_sessions(40, boot_id);
    ASSERT_LT(measure_completion_time(), 1s);
  }

 private:
  InputSequence sequence_ = 0;
};

TEST_P(ChangingRecords, stay_complete_on_a_link_that_carries_them) {
  limit_links(link_time_per_byte / 5);
  EXPECT_EQ(count_incomplete_ticks(4, 120), 0);
  // A step that exceeds the burst size delays some sessions until the rate has grown.
  EXPECT_LT(count_incomplete_ticks(10, 60), 30);
  EXPECT_EQ(count_incomplete_ticks(10, 60), 0);
  expect_records_of_leader();
}

TEST_P(ChangingRecords, leave_the_feed_running_after_the_link_has_narrowed) {
  std::ignore = count_incomplete_ticks(5, 60);
  limit_links();
  for (int count = 0; count < 300; ++count) {
    std::ignore = count_incomplete_ticks(5, 1);
    ASSERT_TRUE(version->find_session(1)->has_all_records()) << "count=" << count;
    ASSERT_LT(nodes[0]->logic->get_state().get_tick() - version->get_tick(), 10U) << "count=" << count;
  }
  EXPECT_LT(take_longest_gap(), 100ms);
}

TEST_P(ChangingRecords, known_issue_sessions_share_a_link_that_is_too_narrow) {
  limit_links();
  std::ignore = count_incomplete_ticks(8, 60);
  int first_complete_count = 0;
  int last_complete_count = 0;
  for (int count = 0; count < 120; ++count) {
    std::ignore = count_incomplete_ticks(8, 1);
    first_complete_count += version->find_session(2)->has_all_records() ? 1 : 0;
    last_complete_count += version->find_session(last_session_id)->has_all_records() ? 1 : 0;
  }
  EXPECT_KNOWN_FAILURE(EXPECT_GE(2 * last_complete_count, first_complete_count));
}

INSTANTIATE_TEST_SUITE_P(RecordFetching, ChangingRecords, testing::Values(4ms, 25ms));

TEST_F(RecordFetching, records_that_differ_from_their_digest_are_ignored) {
  join_sessions(10, other_edge_id);
  recover_sessions();
  std::size_t changed_count = 0;
  const Bytes wrong_data(record_size_max, 255);
  for (const TimePoint end_time = now + 1s; now < end_time; run_for(1ms)) {
    for (auto& [time, message] : nodes[1]->downlink.messages) {
      FeedResponse response = decode_message<FeedResponse>(message).value();
      if (auto* reply = std::get_if<RecordReply>(&response); reply != nullptr && !reply->records.empty()) {
        reply->records.front().data = wrong_data;
        message = encode_message(response);
        ++changed_count;
      }
    }
  }
  ASSERT_GT(changed_count, 0U);
  expect_records_of_leader();
}

TEST_F(RecordFetching, standbys_that_ignore_requests_delay_a_transfer_by_one_timeout) {
  ASSERT_EQ(client.get_active_connection(), 0U);
  join_sessions(10, other_edge_id);
  recover_sessions();
  run_without_fetching(300ms, {1, 2});
  EXPECT_EQ(measure_completion_time(), 0s);
  expect_records_of_leader();
}

TEST_F(RecordFetching, edge_that_cannot_fetch_gets_whole_accounts) {
  move_leader_from_first_node();
  join_sessions(10, other_edge_id);
  kill_node(client.get_active_connection().value());
  run_without_fetching(1s, {0, 1, 2});
  recover_sessions();
  run_without_fetching(100ms, {0, 1, 2});
  EXPECT_EQ(measure_completion_time(), 0s);
  expect_records_of_leader();
}

TEST_F(RecordFetching, edge_gets_no_record_of_a_session_on_another_edge) {
  join_sessions(1, other_edge_id);
  const std::uint64_t start_size = get_received_size();
  for (const TimePoint end_time = now + 100ms; now < end_time; run_for(1ms)) {
    edit_requests(0, [](FeedRequest& request) { request.record_requests = {{1, 1, {0, 1, 2, 3}}}; });
  }
  EXPECT_LT(get_received_size() - start_size, record_size_max);
}

}  // namespace
}  // namespace twinrender
