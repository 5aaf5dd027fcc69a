// Schedules that are too long for the exhaustive search, and that sampling does not draw.
#include <gtest/gtest.h>

#include "quorum_model/model_search.h"

namespace twinrender::quorum_model {
namespace {

using enum ActionKind;
using Processes = std::initializer_list<std::uint8_t>;

class ScriptedSchedule : public testing::Test {
 protected:
  void add_actions(ActionKind kind, Processes processes, std::uint16_t argument = 0, EntryId target = 0) {
    for (const std::uint8_t process : processes) {
      schedule.push_back({kind, process, target, argument});
    }
  }

  void add_appends(Processes processes, EntryId entry) { add_actions(append, processes, entry, entry); }

  /// The node has seen highest_term in its first round of replies.
  void add_gate(std::uint8_t process, Processes repliers, Term highest_term) {
    add_actions(fence_terms, {process}, highest_term);
    add_actions(raise_term, repliers, highest_term + 1);
    add_actions(open_gate, {process});
  }

  void add_election(std::uint8_t candidate, Processes voters, int election_index) {
    add_actions(campaign, {candidate});
    add_actions(vote, voters, election_index);
    add_actions(win, {candidate}, election_index);
  }

  Violation run_with_defect(Defect defect) {
    settings.defect = defect;
    const SearchResult result = run_schedule(settings, schedule);
    std::cout << result.trace << '\n';
    return result.violation;
  }

  Settings settings{.voter_count = 6,
                    .faults = Faults::old_disks,
                    .entry_count_max = 8,
                    .election_count_max = election_capacity,
                    .restart_count_max = 1,
                    .rollback_count_max = 2,
                    .commit_notice_count_max = 8,
                    .dead_node_count = -1};
  std::vector<Action> schedule;
};

TEST_F(ScriptedSchedule, gate_does_not_trust_a_quorum_with_two_old_disks) {
  add_actions(propose, {0}, 0b111111);
  add_appends({1, 2, 3}, 1);
  add_actions(load_disk, {2, 3}, 1, 0);
  add_gate(2, {3, 4, 5}, 1);
  add_gate(3, {2, 4, 5}, 2);
  add_election(2, {3, 4, 5}, 0);
  add_appends({3, 4, 5}, 2);
  EXPECT_EQ(run_with_defect(Defect::none), Violation::none);
  EXPECT_EQ(run_with_defect(Defect::gate_counts_any_quorum), Violation::loss);
}

TEST_F(ScriptedSchedule, gate_counts_both_memberships_of_an_uncommitted_change) {
  settings.voter_count_min = 5;
  add_actions(propose, {0}, 0b011111);
  add_appends({1}, 1);
  add_election(2, {3, 4, 5}, 0);
  add_appends({3, 4, 5}, 2);
  add_actions(load_disk, {3, 4}, 1, 0);
  add_actions(copy_log, {3, 4}, 0, 1);
  add_gate(3, {0, 1}, 1);
  add_gate(4, {0, 1, 3}, 2);
  add_election(0, {1, 3, 4}, 1);
  add_appends({1, 3, 4}, 3);
  EXPECT_EQ(run_with_defect(Defect::none), Violation::none);
  EXPECT_EQ(run_with_defect(Defect::gate_ignores_old_membership), Violation::loss);
}

TEST_F(ScriptedSchedule, gate_awaits_the_last_of_four_voters) {
  settings.voter_count = 4;
  settings.voter_count_max = 5;
  // The entry keeps the four voters, or adds a fifth.
  for (const NodeSet voters : {0b01111, 0b11111}) {
    schedule.clear();
    add_actions(propose, {0}, voters);
    add_appends({1, 2, 4}, 1);
    add_actions(load_disk, {1, 2}, 1, 0);
    add_gate(1, {2, 3}, 1);
    add_gate(2, {1, 3}, 2);
    add_election(1, {2, 3}, 0);
    add_appends({2, 3}, 2);
    EXPECT_EQ(run_with_defect(Defect::none), Violation::none);
    EXPECT_EQ(run_with_defect(Defect::gate_omits_one_of_four), Violation::loss);
  }
}

/// The removed voter 3 elects the leader that commits its removal, and later helps an old disk through the gate.
TEST_F(ScriptedSchedule, removal_is_stored_by_a_quorum_of_the_old_voters) {
  settings.voter_count = 4;
  settings.voter_count_min = 3;
  add_actions(propose, {0}, 0b0111);
  add_appends({1}, 1);
  add_election(0, {1, 3}, 0);
  add_appends({1}, 2);
  add_actions(load_disk, {1}, 1, 0);
  add_gate(1, {2, 3}, 2);
  add_election(1, {2, 3}, 1);
  add_appends({2, 3}, 3);
  EXPECT_EQ(run_with_defect(Defect::none), Violation::none);
  EXPECT_EQ(run_with_defect(Defect::removal_without_old_quorum), Violation::loss);
}

TEST_F(ScriptedSchedule, gate_awaits_the_last_of_five_voters_after_an_upgrade) {
  settings.voter_count = 5;
  settings.first_release = Release::legacy;
  add_actions(propose, {0}, 0b11111);
  add_appends({1, 2}, 1);
  add_actions(upgrade, {0});
  add_actions(load_disk, {1, 2}, 1, 0);
  add_gate(1, {2, 3, 4}, 1);
  add_gate(2, {1, 3, 4}, 2);
  add_gate(3, {1, 2, 4}, 3);
  add_gate(4, {1, 2, 3}, 4);
  add_election(1, {2, 3, 4}, 0);
  add_appends({2, 3, 4}, 2);
  EXPECT_EQ(run_with_defect(Defect::none), Violation::none);
  EXPECT_EQ(run_with_defect(Defect::legacy_log_with_current_quorum), Violation::loss);
}

/// Two voters forget their votes in a term that no gate can know, while a further request is delayed.
TEST_F(ScriptedSchedule, pre_vote_bounds_the_term_of_a_forgotten_vote) {
  add_actions(campaign, {1, 1, 1});
  add_election(1, {2, 3}, 3);
  add_actions(load_disk, {2, 3}, 1, 0);
  add_gate(2, {0, 4, 5}, 1);
  add_gate(3, {0, 4, 5}, 2);
  add_election(0, {2, 3, 4}, 4);
  add_appends({2, 3, 4}, 1);
  add_actions(vote, {5}, 3);
  add_actions(win, {1}, 3);
  add_appends({2, 3, 4}, 2);
  EXPECT_EQ(run_with_defect(Defect::none), Violation::none);
  EXPECT_EQ(run_with_defect(Defect::pre_vote_without_term), Violation::loss);
}

/// A leader and its clone remove different voters, and both campaign in the next term.
TEST_F(ScriptedSchedule, voter_does_not_repeat_its_vote_for_another_log) {
  settings = {
      .voter_count = 5, .voter_count_min = 4, .entry_count_max = 4, .election_count_max = 2, .dead_node_count = -1};
  add_actions(copy_memory, {0});
  add_actions(propose, {0}, 0b01111);
  add_actions(propose, {5}, 0b11101);
  add_election(0, {1, 2, 3, 4}, 0);
  add_election(5, {1, 2, 3, 4}, 1);
  add_appends({1, 2}, 3);
  add_appends({3, 4}, 4);
  EXPECT_EQ(run_with_defect(Defect::none), Violation::none);
  EXPECT_EQ(run_with_defect(Defect::removal_without_old_quorum), Violation::none);
  EXPECT_EQ(run_with_defect(Defect::vote_is_repeated_for_another_log), Violation::loss);
}

/// The guarantee of four voters begins once all have stored the promotion. See revert_after_growth.
TEST_F(ScriptedSchedule, clone_from_three_voters_and_a_lagging_voter_fork_four_voters) {
  settings = {.voter_count = 3, .voter_count_max = 4};
  add_actions(copy_memory, {0});
  add_actions(propose, {0}, 0b1111);
  add_appends({1, 3}, 1);
  add_actions(propose, {4}, 0b0111);
  add_appends({2}, 2);
  EXPECT_EQ(run_with_defect(Defect::none), Violation::loss);
}

}  // namespace
}  // namespace twinrender::quorum_model
