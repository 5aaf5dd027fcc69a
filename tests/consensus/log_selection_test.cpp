#include "logic/consensus/log_selection.h"

#include <gmock/gmock.h>

#include "consensus/test_cluster.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

Membership make_voters(NodeId voter_count) {
  Membership members;
  for (NodeId id = 1; id <= voter_count; ++id) {
    members.push_back(TestCluster::make_member(id, true));
  }
  return members;
}

/// A log of six voters, of which node 1 leads term 2 and has committed index 10. branch holds the later hashes.
SurvivorLog make_log(NodeId id, std::vector<EntryHash> branch = {}) {
  branch.insert(branch.begin(), 100);
  return {.node_id = id,
          .cluster_id = 7,
          .term = 2,
          .last_position = {2, 9 + branch.size()},
          .commit_index = 10,
          .term_starts = {{2, 2, 55}},
          .hashes = branch,
          .leader_id = 1,
          .committed_members = make_voters(6),
          .latest_members = make_voters(6)};
}

TEST(LogSelection, prefers_the_later_term_to_the_longer_log) {
  std::vector logs{make_log(1, {1, 2, 3}), make_log(2, {4}), make_log(3)};
  logs[1].last_position.term = 3;
  logs[1].term_starts.push_back({3, 11, 56});
  logs[2].term = 8;
  const LogSelection selection = select_log(logs);
  EXPECT_EQ(selection.holder_id, 2);
  EXPECT_EQ(selection.founding_term, 9);
  EXPECT_THAT(selection.loss_reasons, IsEmpty());
  EXPECT_THAT(select_log(logs, 1).loss_reasons, ElementsAre(HasSubstr("nodes [2] hold other entries")));
}

TEST(LogSelection, prefers_the_branch_that_may_have_committed_to_the_longer_one) {
  const std::vector logs{make_log(1, {1, 2, 3}), make_log(2, {4}), make_log(3), make_log(4)};
  const LogSelection selection = select_log(logs);
  EXPECT_EQ(selection.holder_id, 2);
  EXPECT_THAT(selection.loss_reasons, IsEmpty());
}

TEST(LogSelection, announces_a_loss_if_two_branches_may_have_committed) {
  const std::vector logs{make_log(1), make_log(2, {1, 2}), make_log(3, {4}), make_log(4)};
  EXPECT_THAT(select_log(logs).loss_reasons, ElementsAre(HasSubstr("nodes [3] hold other entries")));
}

TEST(LogSelection, prefers_the_branch_that_is_known_to_have_committed) {
  std::vector logs{make_log(2, {1, 2}), make_log(3, {4}), make_log(4)};
  logs[1].commit_index = 11;
  const LogSelection selection = select_log(logs);
  EXPECT_EQ(selection.holder_id, 3);
  EXPECT_THAT(selection.loss_reasons, IsEmpty());
}

TEST(LogSelection, leaves_the_choice_between_histories_to_the_operator) {
  std::vector forked_logs{make_log(1, {1}), make_log(2, {4})};
  forked_logs[0].commit_index = forked_logs[1].commit_index = 11;
  std::vector foreign_logs{make_log(1), make_log(2)};
  foreign_logs[1].cluster_id = 8;
  for (const std::vector<SurvivorLog>& logs : {forked_logs, foreign_logs}) {
    EXPECT_THAT([&] { std::ignore = select_log(logs); }, ThrowsMessage<InputError>(HasSubstr("--from")));
    EXPECT_EQ(select_log(logs, 2).loss_reasons.at(0), "nodes [1] hold commits that this log lacks");
  }
}

TEST(LogSelection, counts_neither_a_learner_nor_a_defective_log) {
  std::vector logs{make_log(1), make_log(2), make_log(3), make_log(9, {1})};
  EXPECT_EQ(select_log(logs).holder_id, 9);
  EXPECT_THAT(select_log(logs).loss_reasons, IsEmpty());
  logs[2].defect = "is a copy";
  EXPECT_THAT(select_log(logs).loss_reasons, ElementsAre(HasSubstr("voters [3, 4, 5, 6]")));
}

TEST(LogSelection, needs_an_overlap_with_both_sides_of_a_membership_change) {
  std::vector logs{make_log(1, {1}), make_log(2), make_log(6)};
  logs[0].latest_members = make_voters(7);
  EXPECT_THAT(select_log(logs).loss_reasons, IsEmpty());
  logs[2].node_id = 7;
  EXPECT_THAT(select_log(logs).loss_reasons, ElementsAre(HasSubstr("voters [3, 4, 5, 6]")));
}

TEST(LogSelection, announces_a_loss_if_the_configuration_names_a_cluster_that_the_log_has_not_replaced) {
  std::vector logs{make_log(1), make_log(2), make_log(3)};
  EXPECT_THAT(select_log(logs, 0, 7).loss_reasons, IsEmpty());
  EXPECT_THAT(select_log(logs, 0, 8).loss_reasons, ElementsAre(HasSubstr("cluster_id=0000000000000008")));
  logs[0].replaced_ids = {8};
  EXPECT_THAT(select_log(logs, 0, 8).loss_reasons, IsEmpty());
}

TEST(LogSelection, does_not_count_a_copy_that_was_fenced) {
  std::vector logs{make_log(1), make_log(2), make_log(3)};
  for (const std::size_t index : {1, 2}) {
    logs[index].cluster_id = 6;
    logs[index].fences = {{7, 1}};
  }
  EXPECT_THAT(select_log(logs).loss_reasons, IsEmpty());
  logs[2].defect = "is a copy";
  EXPECT_THAT(select_log(logs).loss_reasons, ElementsAre(HasSubstr("voters [3, 4, 5, 6]")));
}

TEST(LogSelection, announces_a_loss_if_the_log_that_an_earlier_recovery_chose_is_absent) {
  std::vector logs{make_log(1), make_log(2), make_log(3)};
  logs[1].fences = {{8, 3}};
  EXPECT_THAT(select_log(logs).loss_reasons, IsEmpty());
  logs[1].fences = {{9, 4}, {8, 3}};
  EXPECT_THAT(select_log(logs).loss_reasons, ElementsAre(HasSubstr("fenced node 2 for cluster 0000000000000009")));
}

TEST(LogSelection, announces_a_loss_if_an_earlier_release_may_have_removed_a_survivor_without_a_trace) {
  for (const NodeId voter_count : {2, 4, 5}) {
    std::vector logs{make_log(1), make_log(2)};
    logs.resize(voter_count == 2 ? 1 : 2);
    for (SurvivorLog& log : logs) {
      log.committed_members = log.latest_members = make_voters(voter_count);
    }
    logs[0].term = voter_count == 2 ? 2 : 3;
    EXPECT_THAT(select_log(logs).loss_reasons, IsEmpty());
    logs[0].permits_earlier_leader = true;
    EXPECT_THAT(select_log(logs).loss_reasons, ElementsAre(HasSubstr("may have committed more")));
  }
}

TEST(LogSelection, refuses_an_empty_or_absent_log) {
  const std::vector logs{make_log(1), SurvivorLog{.node_id = 2}};
  EXPECT_THROW(std::ignore = select_log(logs, 2), InputError);
  EXPECT_THROW(std::ignore = select_log(logs, 3), InputError);
  EXPECT_THROW(std::ignore = select_log(std::span(logs).last(1)), InputError);
}

}  // namespace
}  // namespace twinrender
