#include <gmock/gmock.h>

#include <set>

#include "edge/replica/cluster_choice.h"
#include "edge/replica/spare_feed_nodes.h"

namespace twinrender {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Pair;

constexpr TimePoint start_time{1000s};

TEST(ClusterChoice, follows_most_nodes_to_an_alias_and_back) {
  ClusterChoice choice(3);
  for (const ConnectionId id : {0, 1, 2}) {
    choice.handle_answer({}, id, 7, {8});
  }
  for (const std::uint64_t cluster_id : {8, 7}) {
    EXPECT_FALSE(choice.handle_answer({}, 0, cluster_id));
    EXPECT_TRUE(choice.handle_answer({}, 1, cluster_id));
    EXPECT_TRUE(choice.handle_answer({}, 2, cluster_id));
  }
}

TEST(ClusterChoice, first_answer_from_a_foreign_node_does_not_decide) {
  ClusterChoice choice(3);
  EXPECT_FALSE(choice.handle_answer(start_time, 0, 99));
  EXPECT_FALSE(choice.handle_answer(start_time, 1, 7));
  EXPECT_TRUE(choice.handle_answer(start_time, 2, 7));
  EXPECT_THAT(choice.list_foreign_nodes(), ElementsAre(Pair(0, 99)));
  EXPECT_FALSE(choice.handle_answer(start_time + 1h, 1, 99));
  EXPECT_EQ(choice.get_cluster_id(), 7U);
}

TEST(ClusterChoice, configured_id_outweighs_a_majority) {
  ClusterChoice choice(3, 7);
  EXPECT_FALSE(choice.handle_answer(start_time, 0, 99));
  EXPECT_FALSE(choice.handle_answer(start_time + 1h, 1, 99));
  EXPECT_THAT(choice.list_foreign_nodes(), ElementsAre(Pair(0, 99), Pair(1, 99)));
  EXPECT_TRUE(choice.handle_answer(start_time + 1h, 2, 7));
}

TEST(ClusterChoice, follows_a_successor_and_never_returns) {
  ClusterChoice choice(3, 7);
  EXPECT_TRUE(choice.handle_answer(start_time, 0, 7));
  choice.follow_successor(6, 9);
  EXPECT_EQ(choice.get_cluster_id(), 7U);
  choice.follow_successor(7, 8);
  EXPECT_TRUE(choice.is_foreign(0));
  EXPECT_TRUE(choice.handle_answer(start_time, 2, 8));
  EXPECT_FALSE(choice.handle_answer(start_time + 1h, 1, 7));
}

TEST(ClusterChoice, follows_another_continuation_of_an_ancestor_only_if_it_is_new) {
  ClusterChoice choice(3, 7);
  choice.handle_ancestors(7, {5, 6}, false);
  choice.handle_ancestors(8, {5}, false);
  EXPECT_EQ(choice.get_cluster_id(), 7U);
  // An ancestor, an empty cluster and an unrelated one.
  choice.handle_ancestors(6, {5}, true);
  choice.handle_ancestors(8, {}, true);
  choice.handle_ancestors(9, {4}, true);
  EXPECT_EQ(choice.get_cluster_id(), 7U);
  choice.handle_ancestors(8, {5}, true);
  choice.handle_ancestors(7, {5, 6}, true);
  EXPECT_EQ(choice.get_cluster_id(), 8U);
}

TEST(ClusterChoice, one_reachable_node_suffices_after_a_timeout) {
  ClusterChoice choice(3);
  EXPECT_FALSE(choice.handle_answer(start_time, 2, 7));
  EXPECT_TRUE(choice.handle_answer(start_time + 300ms, 2, 7));
}

class SpareFeedNodesTest : public testing::Test {
 protected:
  /// Sets the membership, and runs for duration. Only live_ids answer.
  void run_nodes(const std::vector<std::uint64_t>& member_ids, const std::vector<std::uint64_t>& live_ids,
                 Duration duration) {
    std::vector<FeedNode> members(member_ids.size());
    std::ranges::transform(member_ids, members.begin(), [](std::uint64_t id) { return FeedNode{id, "address"}; });
    spares.set_members(members);
    for (const TimePoint end = now + duration; now < end; now += 10ms) {
      const std::vector<std::uint64_t> spare_ids = get_spare_ids();
      for (std::size_t index = 0; index < connections.size(); ++index) {
        connections[index].reset();
        if (std::ranges::count(live_ids, index < 3 ? index + 1 : spare_ids[index - 3]) > 0) {
          FeedConnection& connection = connections[index].emplace(now);
          ASSERT_TRUE(connection.handle_pong(now, {connection.take_request(now, 1s, false)->ping_time.value(), {}, 1}));
        }
      }
      std::ignore = spares.update_targets(now, connections, {});
    }
  }

  [[nodiscard]] std::vector<std::uint64_t> get_spare_ids() const {
    std::vector<std::uint64_t> ids;
    for (const std::optional<FeedNode>& target : spares.get_targets()) {
      ids.push_back(target ? target->id : 0);
    }
    return ids;
  }

  TimePoint now = start_time;
  SpareFeedNodes spares{{1, 2, 3}, 77};
  std::array<std::optional<FeedConnection>, 3 + spare_feed_node_count> connections;
};

TEST_F(SpareFeedNodesTest, are_used_only_while_fewer_than_two_configured_members_advance) {
  run_nodes({2, 3, 4}, {1, 2, 3, 4}, 2s);
  EXPECT_THAT(get_spare_ids(), Each(0));
  run_nodes({2, 3, 4}, {3, 4}, 50ms);
  EXPECT_THAT(get_spare_ids(), ElementsAre(4, 0));
  run_nodes({2, 3, 4}, {2, 3, 4}, 50ms);
  EXPECT_THAT(get_spare_ids(), Each(0));
}

TEST_F(SpareFeedNodesTest, follow_the_membership_past_dead_members) {
  run_nodes({4, 5, 6, 7, 8}, {1, 2, 3, 5, 8}, 6s);
  EXPECT_THAT(get_spare_ids(), testing::UnorderedElementsAre(5, 8));
  run_nodes({8, 9}, {5, 8, 9}, 50ms);
  EXPECT_THAT(get_spare_ids(), testing::UnorderedElementsAre(8, 9));
}

TEST_F(SpareFeedNodesTest, are_configured_logic_nodes_until_a_feed_names_the_members) {
  spares = {{1, 2, 3}, 77, {{1, "a"}, {2, "b"}, {3, "c"}, {4, "d"}, {5, "e"}, {6, "f"}}};
  const auto poll_for = [&](Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 10ms) {
      std::ignore = spares.update_targets(now, connections, {});
    }
  };
  poll_for(900ms);
  EXPECT_THAT(get_spare_ids(), Each(0));
  poll_for(200ms);
  EXPECT_THAT(get_spare_ids(), Each(testing::Ge(4)));
}

TEST_F(SpareFeedNodesTest, include_a_configured_former_member_only_while_no_member_advances) {
  spares = {{1, 2, 3}, 77, {{1, "address"}, {2, "address"}, {3, "address"}, {5, "address"}}};
  run_nodes({1, 2, 3}, {3, 5}, 3s);
  EXPECT_THAT(get_spare_ids(), Each(0));
  run_nodes({1, 2, 3}, {5}, 3s);
  EXPECT_THAT(get_spare_ids(), testing::Contains(5));
}

TEST_F(SpareFeedNodesTest, include_a_configured_node_at_a_new_address) {
  spares = {{1, 2, 3}, 77, {{1, "address"}, {2, "old address"}, {3, "another name"}}};
  run_nodes({1, 2, 3}, {3}, 50ms);
  EXPECT_THAT(get_spare_ids(), ElementsAre(2, 0));
}

/// The parameter is false for a node in its rejoin gate, which accepts connections and sends no pongs.
using StalledTier = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(SendsPongs, StalledTier, testing::Bool());

TEST_P(StalledTier, makes_an_edge_contact_every_voter_within_3_s) {
  constexpr std::uint64_t voter_count = 5;
  std::vector<FeedNode> members;
  for (std::uint64_t id = 1; id <= 64; ++id) {
    members.push_back({id, "address", id <= voter_count});
  }
  for (BootId boot_id = 1; boot_id <= 20; ++boot_id) {
    SpareFeedNodes spares({10, 11}, boot_id);
    spares.set_members(members);
    std::array<std::optional<FeedConnection>, 2 + spare_feed_node_count> connections;
    std::set<std::uint64_t> voter_ids;
    for (TimePoint now = start_time; now < start_time + 3s; now += 10ms) {
      FeedConnection& connection = connections[0].emplace(now);
      if (GetParam()) {
        ASSERT_TRUE(connection.handle_pong(now, {connection.take_request(now, 1s, false)->ping_time.value(), {}, 0}));
      }
      std::ignore = spares.update_targets(now, connections, {});
      for (const std::optional<FeedNode>& target : spares.get_targets()) {
        if (target && target->is_voter) {
          voter_ids.insert(target->id);
        }
      }
    }
    EXPECT_EQ(voter_ids.size(), voter_count);
  }
}

TEST(VotersInTheRejoinGate, all_get_a_connection_within_3_s_if_one_of_nine_is_dead) {
  constexpr std::uint64_t voter_count = 9;
  constexpr std::uint64_t dead_voter_id = 1;
  std::vector<FeedNode> members;
  for (std::uint64_t id = 1; id <= voter_count + 2; ++id) {
    members.push_back({id, "address", id <= voter_count});
  }
  for (BootId boot_id = 1; boot_id <= 50; ++boot_id) {
    SpareFeedNodes spares({10, 11}, boot_id);
    spares.set_members(members);
    std::array<std::optional<FeedConnection>, 2 + spare_feed_node_count> connections{FeedConnection(start_time)};
    std::set<std::uint64_t> connected_ids;
    for (TimePoint now = start_time; now <= start_time + 3s; now += 10ms) {
      for (const ConnectionId id : spares.update_targets(now, connections, {})) {
        connections[id].reset();
        if (const std::uint64_t node_id = spares.get_targets()[id - 2].value().id; node_id != dead_voter_id) {
          connections[id].emplace(now);
          connected_ids.insert(node_id);
        }
      }
    }
    EXPECT_EQ(connected_ids.size(), voter_count - 1) << "boot_id=" << boot_id;
  }
}

}  // namespace
}  // namespace twinrender
