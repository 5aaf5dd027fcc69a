#include <gtest/gtest.h>

#include "logic/backend/outbox.h"

namespace twinrender {
namespace {

/// Each entry has one tick, and a checkpoint of the tick before it unless that is uncommitted.
struct EventHistory {
  EventHistory() { outbox.start_branch(1); }

  void append_events(std::uint64_t leader_epoch, int count, bool is_predecessor_committed = true) {
    outbox.begin_entry(leader_epoch, is_predecessor_committed ? tick : Tick{});
    tick = tick + 1;
    for (int index = 0; index < count; ++index) {
      outbox.append_event({tick, {}}, 9);
    }
  }
  void restart_tier(std::uint64_t seed) {
    outbox.record_uncertain_end();
    outbox.start_branch(seed);
  }
  [[nodiscard]] EventCursor get_cursor() const { return parse_cursor(format_cursor(outbox.get_end())).value(); }

  Outbox outbox;
  Tick tick = 0;
};

/// Both have 100 and 30 events of leader 1. Only recovered has that leader's last 70.
class EventLineageTest : public testing::Test {
 protected:
  EventLineageTest() {
    for (EventHistory* history : {&original, &recovered}) {
      history->append_events(1, 100);
      history->append_events(1, 30);
    }
    recovered.append_events(1, 70, false);
    recovered.restart_tier(2);
    recovered.append_events(2, 500);
    original.append_events(2, 300);
  }

  EventHistory original;
  EventHistory recovered;
};

TEST_F(EventLineageTest, histories_part_where_a_later_leader_has_replaced_the_log) {
  EXPECT_EQ(find_common_sequence(original.get_cursor(), recovered.get_cursor()), 130);
  // A restore of the original's backup.
  original.outbox.start_branch(3);
  original.append_events(2, 10);
  EXPECT_EQ(find_common_sequence(recovered.get_cursor(), original.get_cursor()), 130);
}

TEST_F(EventLineageTest, histories_without_a_common_term_share_only_the_certain_events) {
  for (std::uint64_t leader_epoch = 3; leader_epoch < 3 + term_count_max; ++leader_epoch) {
    original.append_events(leader_epoch, 1);
  }
  EXPECT_EQ(find_common_sequence(original.get_cursor(), recovered.get_cursor()), 100);
  EXPECT_EQ(find_common_sequence({430, original.get_cursor().branches}, recovered.get_cursor()), 100);
}

TEST_F(EventLineageTest, restart_without_a_rollback_keeps_the_uncertain_events) {
  const EventCursor cursor = original.get_cursor();
  original.restart_tier(3);
  original.append_events(3, 10);
  EXPECT_EQ(find_common_sequence(cursor, original.get_cursor()), 430);
}

TEST(EventLineage, longest_cursor_is_within_the_documented_size) {
  EventHistory history;
  for (std::uint64_t index = 1; index <= 2 * branch_count_max; ++index) {
    history.append_events(index, 1);
    history.restart_tier(index);
  }
  EventCursor cursor = history.get_cursor();
  for (std::vector<Branch>* list : {&cursor.branches, &cursor.lineage.terms}) {
    for (Branch& branch : *list) {
      branch.start_sequence = std::uint64_t{1} << 48U;
    }
  }
  EXPECT_LE(format_cursor(cursor).size(), 2048U);
}

TEST(EventLineage, cursor_of_release_0_6_0_keeps_its_text) {
  const EventCursor cursor = parse_cursor("BwGId2ZVRDMiEQAplDLM").value();
  EXPECT_EQ(cursor.branches.size(), 1U);
  EXPECT_EQ(cursor.lineage, EventLineage{});
  EXPECT_EQ(format_cursor(cursor), "BwGId2ZVRDMiEQAplDLM");
}

}  // namespace
}  // namespace twinrender
