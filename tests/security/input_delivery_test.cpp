#include <gtest/gtest.h>

#include <deque>

#include "support/scripted_player.h"

namespace twinrender {
namespace {

class InputDelivery : public testing::Test {
 protected:
  InputDelivery() {
    cluster.handle_downlink = [this](Packet& packet) { downlinks.emplace_back(cluster.now + downlink_delay, packet); };
  }

  void play_for(Duration duration) {
    for (const TimePoint end_time = cluster.now + duration; cluster.now < end_time;) {
      cluster.run_step();
      for (; !downlinks.empty() && downlinks.front().first <= cluster.now; downlinks.pop_front()) {
        player.handle_packet(downlinks.front().second);
      }
      player.run_step();
    }
  }

  InputResult send_large_input() { return player.get_client().send_input(cluster.now, Bytes(input_payload_size_max)); }

  ScriptedCluster cluster{2, 1};
  ScriptedPlayer player{cluster, 1};
  Duration downlink_delay{};
  std::deque<std::pair<TimePoint, Packet>> downlinks;
};

TEST_F(InputDelivery, large_inputs_below_the_rate_limit_build_no_backlog) {
  downlink_delay = 150ms;
  play_for(2s);
  for (int count = 0; count < 500; ++count) {
    ASSERT_EQ(send_large_input().status, InputStatus::queued);
    play_for(12ms);
  }
  EXPECT_LT(player.get_status().pending_input_count, 32);
}

TEST_F(InputDelivery, backlog_of_large_inputs_drains_while_more_follow) {
  downlink_delay = 150ms;
  play_for(2s);
  for (int count = 0; count < 600; ++count) {
    ASSERT_EQ(send_large_input().status, InputStatus::queued);
    play_for(count < 100 ? 0ms : 12ms);
  }
  EXPECT_LT(player.get_status().pending_input_count, 32);
}

TEST_F(InputDelivery, close_sends_the_pending_inputs_first) {
  play_for(1s);
  InputSequence sequence = 0;
  for (std::size_t count = 0; count < pending_input_count_max; ++count) {
    sequence = send_large_input().sequence;
  }
  player.get_client().close(cluster.now);
  cluster.run_for(200ms);
  EXPECT_EQ(cluster.get_logic().get_statistics().applied_input_count, sequence);
  EXPECT_EQ(cluster.get_logic().get_statistics().session_count, 0);
}

TEST_F(InputDelivery, close_delivers_a_backlog_that_arrives_in_reverse_order) {
  play_for(1s);
  InputSequence sequence = 0;
  for (std::size_t count = 0; count < pending_input_count_max; ++count) {
    sequence = send_large_input().sequence;
  }
  std::deque<Packet> reversed_packets;
  cluster.intercept_packet = [&](Packet& packet) {
    if (packet.channel == Channel::uplink) {
      reversed_packets.push_front(packet);
      packet.data.clear();
    }
  };
  player.get_client().close(cluster.now);
  cluster.run_step();
  for (Packet& packet : reversed_packets) {
    cluster.deliver_packet(packet);
  }
  cluster.run_for(200ms);
  EXPECT_EQ(cluster.get_logic().get_statistics().applied_input_count, sequence);
  EXPECT_EQ(cluster.get_logic().get_statistics().session_count, 0);
}

TEST_F(InputDelivery, close_ends_the_session_after_the_lease_of_its_instance) {
  play_for(1s);
  cluster.run_for(8s);
  ASSERT_EQ(cluster.get_logic().get_statistics().session_count, 1);
  player.get_client().close(cluster.now);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_logic().get_statistics().session_count, 0);
}

TEST_F(InputDelivery, a_lingering_close_delivers_the_inputs_of_a_client_without_an_instance) {
  play_for(1s);
  cluster.run_for(8s);
  send_large_input();
  const InputSequence sequence = send_large_input().sequence;
  player.get_client().start_close(cluster.now);
  play_for(500ms);
  EXPECT_EQ(player.get_client().get_deadline(), never);
  // The player's script may add a move.
  EXPECT_GE(cluster.get_logic().get_statistics().applied_input_count, sequence);
  EXPECT_EQ(cluster.get_logic().get_statistics().session_count, 0);
}

TEST_F(InputDelivery, close_of_a_replaced_client_does_not_affect_its_successor) {
  play_for(1s);
  ScriptedPlayer successor(cluster, 1);
  cluster.handle_downlink = [&](Packet& packet) { successor.handle_packet(packet); };
  for (const TimePoint close_time = cluster.now + 2s; cluster.now < close_time + 2s;) {
    cluster.run_step();
    successor.run_step();
    if (cluster.now >= close_time) {
      player.get_client().close(cluster.now);
      ASSERT_LT(cluster.now - successor.frame_time, 50ms);
    }
  }
}

TEST_F(InputDelivery, close_of_a_client_that_never_attached_does_not_affect_a_later_one) {
  // Only probes and close requests pass, which are smaller than an attach request.
  std::optional<std::size_t> probe_size;
  cluster.intercept_packet = [&](Packet& packet) {
    if (packet.channel == Channel::uplink) {
      probe_size = probe_size.value_or(packet.data.size());
      packet.data.resize(*probe_size);
    }
  };
  play_for(100ms);
  ASSERT_EQ(cluster.get_logic().get_statistics().session_count, 0);
  cluster.intercept_packet = [](Packet&) {};
  ScriptedPlayer successor(cluster, 1);
  cluster.handle_downlink = [&](Packet& packet) { successor.handle_packet(packet); };
  while (successor.frame_time == distant_past) {
    cluster.run_step();
    successor.run_step();
  }
  player.get_client().close(cluster.now);
  cluster.run_for(4s);
  EXPECT_EQ(cluster.get_logic().get_statistics().session_count, 1);
}

}  // namespace
}  // namespace twinrender
