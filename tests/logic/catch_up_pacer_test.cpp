#include "logic/catch_up_pacer.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr NodeId peer_count = 12;

TEST(CatchUpPacer, never_delays_live_entries) {
  for (const std::size_t entry_size : {100U, 50'000U, 1'000'000U}) {
    CatchUpPacer pacer;
    const Bytes message(entry_size + 200);
    for (TimePoint now; now < TimePoint(10s); now += tick_period) {
      for (NodeId id = 1; id <= peer_count; ++id) {
        ASSERT_TRUE(pacer.admit_message(now, {id}, message)) << "entry_size=" << entry_size;
      }
      if (now > TimePoint(3 * tick_period)) {
        pacer.record_entry(now, entry_size);
      }
    }
  }
}

TEST(CatchUpPacer, large_live_entries_leave_a_quarter_of_the_shared_rate) {
  constexpr NodeId follower_count = 4;
  const Bytes entry(peer_egress_per_entry_max / follower_count);
  CatchUpPacer pacer;
  TimePoint now;
  pacer.record_entry(now, entry.size());
  for (int index = 0; index < 200; ++index) {
    std::ignore = pacer.admit_message(now, {follower_count}, entry);
  }
  std::size_t sent_size = 0;
  for (TickCount tick = 0; tick < ticks_per_second; ++tick) {
    for (NodeId id = 1; id < follower_count; ++id) {
      ASSERT_TRUE(pacer.admit_message(now, {id}, entry));
    }
    pacer.record_entry(now += tick_period, entry.size());
    sent_size += pacer.take_due_messages(now).size() * entry.size();
  }
  EXPECT_NEAR(sent_size, ticks_per_second * (entry.size() + CatchUpPacer::shared_size_per_entry / 4.0), entry.size());
}

/// Returns the bytes per second of a copy over a link that takes chunk_time for each chunk and its acknowledgement.
double measure_copy_rate(Duration chunk_time) {
  const Bytes entry(50'000);
  const Bytes chunk(256U << 10U);
  CatchUpPacer pacer;
  TimePoint entry_time;
  TimePoint request_time;
  std::size_t copied_size = 0;
  for (TimePoint now; now < TimePoint(10s); now = std::min(entry_time, request_time)) {
    bool is_sent = false;
    if (now >= entry_time) {
      entry_time += tick_period;
      EXPECT_TRUE(pacer.admit_message(now, {2}, entry));
      pacer.record_entry(now, entry.size());
      is_sent = !pacer.take_due_messages(now).empty();
    } else {
      pacer.record_copy_request(now, 1);
      request_time = never;
      is_sent = pacer.admit_message(now, {1}, chunk);
    }
    if (is_sent) {
      pacer.record_transmission(now, 1, chunk.size());
      request_time = now + chunk_time;
      copied_size += chunk.size();
    }
  }
  return static_cast<double>(copied_size) / 10;
}

TEST(CatchUpPacer, copy_takes_half_of_a_fast_link) {
  EXPECT_NEAR(measure_copy_rate(2ms), 131e6 / 2 - ticks_per_second * 50'000.0, 1e6);
}

TEST(CatchUpPacer, copy_keeps_the_fixed_rate_on_a_slow_link) {
  EXPECT_NEAR(measure_copy_rate(21ms), ticks_per_second * (50'000.0 + CatchUpPacer::shared_size_per_entry), 0.3e6);
}

TEST(CatchUpPacer, peers_share_one_rate_until_commits_stop) {
  constexpr std::size_t entry_size = 10'000;
  constexpr std::size_t message_size = 20'000;
  constexpr std::uint8_t message_count = 100;
  CatchUpPacer pacer;
  TimePoint now;
  pacer.record_entry(now, entry_size);
  std::map<NodeId, std::size_t> sent_counts;
  for (NodeId id = 1; id <= peer_count; ++id) {
    for (std::uint8_t index = 0; index < message_count; ++index) {
      sent_counts[id] += pacer.admit_message(now, {id}, Bytes(message_size, index)) ? 1 : 0;
    }
  }
  const auto send_due_messages = [&] {
    for (const auto& [peer, message] : pacer.take_due_messages(now)) {
      EXPECT_EQ(message.front(), sent_counts[peer.id]++);
    }
  };
  for (TickCount tick = 0; tick < ticks_per_second; ++tick) {
    pacer.record_entry(now += tick_period, entry_size);
    send_due_messages();
    EXPECT_TRUE(pacer.admit_message(now, {peer_count + 1}, Bytes(entry_size)));
  }
  constexpr std::size_t expected_count =
      (CatchUpPacer::burst_size_min +
       ticks_per_second * (entry_size + CatchUpPacer::shared_size_per_entry / peer_count)) /
      message_size;
  for (const auto& [id, count] : sent_counts) {
    EXPECT_NEAR(count, expected_count, 1) << "id=" << id;
  }
  ASSERT_EQ(pacer.get_deadline(), now += CatchUpPacer::entry_timeout);
  send_due_messages();
  EXPECT_EQ(sent_counts[peer_count], message_count);
  EXPECT_EQ(pacer.get_deadline(), never);
}

}  // namespace
}  // namespace twinrender
