#include "daemon/peer_process_selector.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr PeerProcessSelector::ProcessId dialed_id = 1;
constexpr PeerProcessSelector::ProcessId other_id = 2;

class PeerProcessSelectorTest : public testing::Test {
 protected:
  PeerProcessSelectorTest() {
    selector.add_connection(dialed_id, true);
    selector.add_connection(other_id, false);
  }

  void confirm_ticks(PeerProcessSelector::ProcessId process_id, std::initializer_list<Tick> ticks) {
    for (const Tick tick : ticks) {
      selector.record_confirmed_tick(now, process_id, tick);
    }
  }

  TimePoint now{100s};
  PeerProcessSelector selector;
};

TEST_F(PeerProcessSelectorTest, prefers_the_configured_address_to_a_copy_without_progress) {
  confirm_ticks(other_id, {0, 5000, 5000});
  EXPECT_EQ(selector.select_process(now), dialed_id);
}

TEST_F(PeerProcessSelectorTest, prefers_the_configured_address_to_a_clone_with_later_ticks) {
  confirm_ticks(dialed_id, {10, 11});
  confirm_ticks(other_id, {5000, 5001});
  EXPECT_EQ(selector.select_process(now), dialed_id);
}

TEST_F(PeerProcessSelectorTest, prefers_a_moved_node_to_its_old_machine_while_it_confirms_ticks) {
  confirm_ticks(dialed_id, {10, 10});
  confirm_ticks(other_id, {5000, 5001});
  EXPECT_EQ(selector.select_process(now + 900ms), other_id);
  now += 3s;
  EXPECT_EQ(selector.select_process(now), dialed_id);
  confirm_ticks(other_id, {5002});
  EXPECT_EQ(selector.select_process(now), other_id);
}

TEST_F(PeerProcessSelectorTest, prefers_the_last_connection_if_no_process_answers_at_the_address) {
  selector.add_connection(dialed_id, false);
  selector.add_connection(other_id, false);
  selector.remove_connection(dialed_id, true);
  EXPECT_EQ(selector.select_process(now), other_id);
  selector.remove_connection(other_id, false);
  selector.remove_connection(other_id, false);
  EXPECT_EQ(selector.select_process(now), dialed_id);
  selector.remove_connection(dialed_id, false);
  EXPECT_EQ(selector.select_process(now), std::nullopt);
}

}  // namespace
}  // namespace twinrender
