#include "dashboard/event_tail.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

class EventTailTest : public testing::Test {
 protected:
  void store_event(NodeId node_id, ReportSequence sequence, Duration start_time = 2000s) {
    ASSERT_TRUE(stores.at(node_id)->add_events(2000s, encode_message(SessionEvent{1, 0, 1, {sequence, start_time}})));
  }
  void start_node(NodeId node_id, Duration now = 100s) {
    stores[node_id] = std::make_unique<TimelineStore>(now, TimelineLimits{1h, 64}, ++process_count_);
  }
  EventBatch read_batch() {
    std::map<NodeId, TimelineReply> replies;
    std::map<NodeId, const TimelineReply*> pointers;
    for (const auto& [node_id, store] : stores) {
      pointers[node_id] = &(replies[node_id] = store->read_tail(tail_.get_position(node_id)));
    }
    EventBatch batch = tail_.merge_replies(pointers);
    const EventBatch repetition = tail_.merge_replies(pointers);
    EXPECT_TRUE(repetition.events.empty() && !repetition.has_gap);
    return batch;
  }

  std::map<NodeId, std::unique_ptr<TimelineStore>> stores;

 private:
  EventTail tail_{1000s};
  std::uint64_t process_count_ = 0;
};

TEST_F(EventTailTest, each_event_appears_once_whenever_its_copies_arrive) {
  start_node(1);
  start_node(2);
  read_batch();
  store_event(1, 1);
  EXPECT_EQ(read_batch().events.size(), 1);
  store_event(2, 1);
  store_event(2, 2, 500s);
  store_event(1, 2, 500s);
  const EventBatch batch = read_batch();
  ASSERT_EQ(batch.events.size(), 1);
  EXPECT_EQ(batch.events[0].report.sequence, 2);
  EXPECT_FALSE(batch.has_gap);
}

TEST_F(EventTailTest, earlier_events_are_those_that_every_node_would_have) {
  start_node(1);
  start_node(2, 300s);
  store_event(1, 1, 200s);
  store_event(1, 2, 400s);
  const EventBatch batch = read_batch();
  EXPECT_EQ(batch.start_time, 300s);
  EXPECT_EQ(batch.earlier_events.size(), 1);
  EXPECT_TRUE(batch.events.empty());
}

TEST_F(EventTailTest, a_restarted_or_silent_node_is_a_gap_once) {
  start_node(1);
  EXPECT_FALSE(read_batch().has_gap);
  start_node(1);
  store_event(1, 1);
  const EventBatch batch = read_batch();
  EXPECT_TRUE(batch.has_gap);
  EXPECT_EQ(batch.events.size(), 1);
  EXPECT_FALSE(read_batch().has_gap);
  stores.clear();
  EXPECT_TRUE(read_batch().has_gap);
  EXPECT_FALSE(read_batch().has_gap);
}

}  // namespace
}  // namespace twinrender
