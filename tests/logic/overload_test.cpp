// A logic tier whose links carry less than its edge offers, in virtual time.
#include <gtest/gtest.h>

#include "support/feed_cluster.h"

namespace twinrender {
namespace {

constexpr std::uint64_t session_count = 1000;
constexpr std::size_t payload_size = 100;
/// With two followers, this carries 100 KB per tick. One input of every session per tick is 113 KB.
constexpr Duration time_per_byte = 83ns;

class OverloadTest : public testing::Test, public FeedCluster {
 protected:
  struct Sender {
    InputSequence created_sequence = 0;
    InputSequence forwarded_sequence = 0;
    InputSequence committed_sequence = 0;
    TimePoint progress_time;
  };

  OverloadTest() {
    for (SessionId session_id = 1; session_id <= session_count; ++session_id) {
      client.submit_command(make_join(session_id, boot_id));
    }
    move_leader_from_first_node();
    run_for(200ms);
    peer_time_per_byte = time_per_byte;
  }

  /// Every session creates input_count inputs per tick, and forwards them as an edge does.
  void run_ticks(int tick_count, std::uint64_t input_count) {
    for (int tick = 0; tick < tick_count; ++tick) {
      for (auto& [session_id, sender] : senders) {
        sender.created_sequence += input_count;
        if (!version->should_defer_inputs(session_id)) {
          forward_inputs(session_id, sender);
        }
      }
      run_for(tick_period);
    }
  }

  void forward_inputs(SessionId session_id, Sender& sender) {
    const InputSequence committed = version->find_session(session_id)->input_sequence;
    if (std::exchange(sender.committed_sequence, committed) != committed || sender.forwarded_sequence == committed) {
      sender.progress_time = now;
    } else if (now > sender.progress_time + 80ms) {
      sender.progress_time = now;
      sender.forwarded_sequence = committed;
    }
    while (sender.forwarded_sequence < std::min(sender.created_sequence, committed + 8)) {
      client.submit_command(InputCommand{session_id, ++sender.forwarded_sequence, committed, Bytes(payload_size)});
    }
  }

  [[nodiscard]] LogicStatistics get_statistics() const { return nodes[find_leader()]->logic->get_statistics(); }
  [[nodiscard]] std::uint64_t get_term() const {
    return nodes[find_leader()]->logic->get_consensus().get_status().term;
  }

  std::map<SessionId, Sender> senders = [] {
    std::map<SessionId, Sender> result;
    for (SessionId session_id = 1; session_id <= session_count; ++session_id) {
      result[session_id] = {};
    }
    return result;
  }();
};

TEST_F(OverloadTest, leader_keeps_its_ticks_and_shares_the_capacity_among_sessions) {
  const std::uint64_t term = get_term();
  run_ticks(120, 3);
  const std::uint64_t input_count = get_statistics().applied_input_count;
  std::ignore = nodes[find_leader()]->logic->take_commit_latencies();
  run_ticks(180, 3);
  EXPECT_EQ(get_term(), term);
  const std::vector<Duration> latencies = nodes[find_leader()]->logic->take_commit_latencies();
  EXPECT_GE(latencies.size(), 175U);
  EXPECT_LT(std::ranges::max(latencies), 100ms);
  // The links carry 885 inputs per tick.
  EXPECT_GT(get_statistics().applied_input_count - input_count, 180U * 750);
  const std::uint64_t mean_sequence = get_statistics().applied_input_count / session_count;
  for (const auto& [session_id, sender] : senders) {
    EXPECT_GT(sender.committed_sequence, mean_sequence / 3) << "session_id=" << session_id;
  }
}

TEST_F(OverloadTest, follower_catches_up_without_delaying_commits) {
  // The live log takes 54 of the link's 160 Mbit/s.
  peer_time_per_byte = 50ns;
  senders.erase(senders.upper_bound(session_count / 2), senders.end());
  LogicNode& leader = *nodes[find_leader()]->logic;
  Node& follower = *nodes[node_count - find_leader()];
  follower.is_isolated = true;
  run_ticks(90, 1);
  follower.is_isolated = false;
  std::ignore = leader.take_commit_latencies();
  run_ticks(120, 1);
  EXPECT_LT(std::ranges::max(leader.take_commit_latencies()) / 1ms, 50);
  EXPECT_LE(leader.get_statistics().applied_tick - follower.logic->get_statistics().applied_tick, 2U);
}

TEST_F(OverloadTest, attach_passes_the_queued_inputs) {
  run_ticks(120, 3);
  client.submit_command(make_join(session_count + 1, boot_id));
  run_ticks(8, 3);
  EXPECT_NE(version->find_session(session_count + 1), nullptr);
}

TEST_F(OverloadTest, every_input_is_applied_after_an_overload_with_a_failover) {
  run_ticks(30, 3);
  kill_node(find_leader());
  run_ticks(30, 3);
  run_ticks(300, 0);
  EXPECT_EQ(get_statistics().applied_input_count, session_count * 180);
  EXPECT_EQ(get_statistics().deferred_share, 0);
}

}  // namespace
}  // namespace twinrender
