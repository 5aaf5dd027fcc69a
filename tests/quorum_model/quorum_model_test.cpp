// The DISABLED_ tests take minutes and several GiB each. Run them with --gtest_also_run_disabled_tests.
#include <gtest/gtest.h>

#include "quorum_model/model_search.h"

namespace twinrender::quorum_model {
namespace {

struct Search {
  std::string name;
  Settings settings;
  Violation expected = Violation::none;
  /// 0 selects the exhaustive search.
  std::uint64_t seed_count = 0;

  friend std::ostream& operator<<(std::ostream& stream, const Search& search) { return stream << search.name; }
};

class QuorumModel : public testing::TestWithParam<Search> {};

TEST_P(QuorumModel, has_the_expected_violation) {
  const Search& search = GetParam();
  const SearchResult result = search.seed_count == 0 ? search_all_states(search.settings)
                                                     : sample_schedules(search.settings, search.seed_count);
  std::cout << search.name << ": state_count=" << result.state_count << '\n';
  EXPECT_EQ(result.violation, search.expected) << result.trace;
}

constexpr Settings with_defect(Settings settings, Defect defect) {
  settings.defect = defect;
  return settings;
}

constexpr Settings create_long_schedules(int voter_count, Faults faults) {
  return {.voter_count = voter_count,
          .faults = faults,
          .entry_count_max = 12,
          .election_count_max = 5,
          .restart_count_max = 2,
          .rollback_count_max = 3,
          .commit_notice_count_max = 30,
          .dead_node_count = faults == Faults::overlapping_rollbacks ? -1 : 0};
}

constexpr Settings with_membership_changes(Settings settings, int voter_count_min, int voter_count_max) {
  settings.voter_count_min = voter_count_min;
  settings.voter_count_max = voter_count_max;
  return settings;
}

constexpr Settings change_beside_dead_voter{.voter_count = 5,
                                            .faults = Faults::restarts,
                                            .voter_count_min = 4,
                                            .election_count_max = 0,
                                            .commit_notice_count_max = 2,
                                            .dead_node_count = 1};
constexpr Settings two_old_disks{.voter_count = 6,
                                 .faults = Faults::old_disks,
                                 .entry_count_max = 6,
                                 .election_count_max = 4,
                                 .restart_count_max = 1,
                                 .rollback_count_max = 2,
                                 .commit_notice_count_max = 5};
constexpr Settings overlapping_rollbacks = create_long_schedules(4, Faults::overlapping_rollbacks);
constexpr Settings recovery_without_rollback{.faults = Faults::restarts, .recovery_overlap = 1};
constexpr Settings recovery_beside_clone{.entry_count_max = 2, .recovery_overlap = 2};
constexpr Settings recovery_after_removal{
    .faults = Faults::restarts, .voter_count_min = 3, .entry_count_max = 2, .recovery_overlap = 1};
constexpr Settings revert_after_growth{.voter_count = 3,
                                       .faults = Faults::successive_rollbacks,
                                       .voter_count_min = 4,
                                       .voter_count_max = 4,
                                       .reverts_after_growth = true};

constexpr Settings with_voter_count(Settings settings, int voter_count) {
  settings.voter_count = voter_count;
  return settings;
}

constexpr Settings after_legacy_release(Settings settings) {
  settings.first_release = Release::legacy;
  return settings;
}

/// The legacy release may remove one voter.
constexpr Settings create_legacy_recovery(int voter_count) {
  return {.voter_count = voter_count,
          .faults = Faults::restarts,
          .voter_count_min = voter_count - 1,
          .entry_count_max = 2,
          .election_count_max = 0,
          .recovery_overlap = 1,
          .first_release = Release::legacy};
}

constexpr std::uint64_t defect_seed_count = 1'000'000;

std::vector<Search> list_sampled_searches(std::uint64_t seed_count) {
  std::vector<Search> searches{
      {"clones_of_4", create_long_schedules(4, Faults::clones)},
      {"clones_of_6", create_long_schedules(6, Faults::clones)},
      {"clones_of_4_to_7", with_membership_changes(create_long_schedules(5, Faults::clones), 4, 7)},
      {"clones_of_4_to_5", with_membership_changes(create_long_schedules(5, Faults::clones), 4, 5)},
      {"restarts_of_3_to_5", with_membership_changes(create_long_schedules(3, Faults::restarts), 3, 5)},
      {"successive_rollbacks_of_4", create_long_schedules(4, Faults::successive_rollbacks)},
      {"successive_rollbacks_of_6", create_long_schedules(6, Faults::successive_rollbacks)},
      {"overlapping_rollbacks_of_4", overlapping_rollbacks},
      {"two_old_disks_of_4", with_voter_count(two_old_disks, 4)},
      {"two_old_disks_of_4_to_5", with_membership_changes(with_voter_count(two_old_disks, 4), 4, 5)},
      {"two_old_disks_of_5_after_upgrade", after_legacy_release(with_voter_count(two_old_disks, 5))},
      {"recovery_of_5_after_upgrade", create_legacy_recovery(5)},
      {"two_old_disks_of_6", two_old_disks},
      {"two_old_disks_of_5_to_7", with_membership_changes(two_old_disks, 5, 7)}};
  for (Search& search : searches) {
    search.seed_count = seed_count;
  }
  return searches;
}

INSTANTIATE_TEST_SUITE_P(Sampled, QuorumModel, testing::ValuesIn(list_sampled_searches(2'000)),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(DISABLED_Sampled, QuorumModel, testing::ValuesIn(list_sampled_searches(1'000'000)),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(Exhaustive, QuorumModel,
                         testing::Values(Search{"clone_of_4", {}}, Search{"clone_of_5", {.voter_count = 5}},
                                         Search{"clone_of_6", {.voter_count = 6}},
                                         Search{"two_clones_of_4", {.rollback_count_max = 2}},
                                         Search{"change_beside_dead_voter", change_beside_dead_voter},
                                         Search{"recovery_without_rollback", recovery_without_rollback},
                                         Search{"recovery_beside_clone", recovery_beside_clone},
                                         Search{"recovery_after_removal", recovery_after_removal},
                                         Search{"recovery_of_4_after_upgrade", create_legacy_recovery(4)},
                                         Search{"revert_after_growth", revert_after_growth}),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(
    DISABLED_Exhaustive, QuorumModel,
    testing::Values(Search{"two_elections", {.election_count_max = 2}}, Search{"five_entries", {.entry_count_max = 5}},
                    Search{"two_clones_and_four_entries", {.entry_count_max = 4, .rollback_count_max = 2}},
                    Search{"two_snapshot_copies", {.commit_notice_count_max = 2}},
                    Search{"clone_and_torn_write", {.restart_count_max = 1}},
                    Search{"clone_and_removal", {.voter_count = 5, .voter_count_min = 4}},
                    Search{"clone_and_addition", {.voter_count_max = 5}},
                    Search{"recovery_after_election", {.recovery_overlap = 2}}),
    testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(
    Defects, QuorumModel,
    testing::Values(
        Search{"majority_quorum", {.voter_count = 5, .defect = Defect::majority_quorum}, Violation::loss},
        Search{"no_joint_quorum",
               {.voter_count = 5, .defect = Defect::no_joint_quorum, .voter_count_min = 4, .dead_node_count = -1},
               Violation::loss},
        Search{"removed_voter_is_passive", with_defect(change_beside_dead_voter, Defect::removed_voter_is_passive),
               Violation::deadlock},
        Search{"vote_without_commit_index", with_defect(change_beside_dead_voter, Defect::vote_without_commit_index),
               Violation::deadlock},
        Search{"append_overwrites_branch", {.defect = Defect::append_overwrites_branch}, Violation::loss},
        Search{"acknowledgement_without_hash", {.defect = Defect::acknowledgement_without_hash}, Violation::loss},
        Search{"vote_without_hash",
               {.defect = Defect::vote_without_hash, .election_count_max = 2},
               Violation::loss,
               defect_seed_count},
        Search{"snapshot_discards_suffix",
               {.defect = Defect::snapshot_discards_suffix, .commit_notice_count_max = 2},
               Violation::loss},
        Search{"longest_branch_wins", {.defect = Defect::longest_branch_wins}, Violation::loss},
        Search{"branches_refuse_votes", {.defect = Defect::branches_refuse_votes}, Violation::deadlock},
        Search{"branches_are_merged",
               {.defect = Defect::branches_are_merged, .rollback_count_max = 2},
               Violation::deadlock},
        Search{"branches_by_last_entry",
               {.defect = Defect::branches_by_last_entry, .entry_count_max = 4},
               Violation::loss},
        Search{"unknown_branch_leader", {.defect = Defect::unknown_branch_leader}, Violation::deadlock},
        Search{"no_gate", with_defect(two_old_disks, Defect::no_gate), Violation::loss, defect_seed_count},
        Search{"gate_keeps_term", with_defect(two_old_disks, Defect::gate_keeps_term), Violation::loss,
               defect_seed_count},
        Search{"gate_without_fence", with_defect(two_old_disks, Defect::gate_without_fence), Violation::loss,
               defect_seed_count},
        Search{"no_confirmation", with_defect(overlapping_rollbacks, Defect::no_confirmation), Violation::loss,
               defect_seed_count},
        Search{"removal_without_old_quorum", with_defect(recovery_after_removal, Defect::removal_without_old_quorum),
               Violation::loss},
        Search{"legacy_log_with_current_quorum",
               with_defect(create_legacy_recovery(5), Defect::legacy_log_with_current_quorum), Violation::loss},
        Search{"legacy_log_with_majority", with_defect(create_legacy_recovery(4), Defect::legacy_log_with_majority),
               Violation::loss},
        Search{"growth_without_all_voters", with_defect(revert_after_growth, Defect::growth_without_all_voters),
               Violation::loss},
        Search{"recovery_without_fence", with_defect(recovery_without_rollback, Defect::recovery_without_fence),
               Violation::loss},
        Search{"recovery_takes_longest_branch",
               with_defect(recovery_beside_clone, Defect::recovery_takes_longest_branch), Violation::loss}),
    testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(
    Limits, QuorumModel,
    testing::Values(Search{"clone_of_3", {.voter_count = 3}, Violation::loss},
                    Search{"recovery_from_half_of_the_voters_beside_clone", {.recovery_overlap = 1}, Violation::loss},
                    Search{"abandoned_addition_beside_dead_leader",
                           {.faults = Faults::restarts, .voter_count_max = 5, .dead_node_count = 1},
                           Violation::deadlock}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace twinrender::quorum_model
