// Rollbacks that no clock or edge reveals, between partitions that change faster than the nodes catch up.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "consensus/seed_range.h"
#include "consensus/test_cluster.h"
#include "logic/consensus/lost_time_detector.h"
#include "logic/consensus/membership.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

/// One voter returns to any of its memory snapshots or disks. A return to an abandoned continuation equals a clone.
class RollbackInjector {
 public:
  RollbackInjector(std::uint64_t seed, NodeId voter_count, SafetyRule disabled_rule)
      : cluster_({.seed = seed,
                  .voter_count = voter_count,
                  .learner_count = 1,
                  .snapshot_interval_entry_count = 10 + seed % 5 * 40,
                  .disabled_rule = disabled_rule,
                  .records_calls = true}),
        voter_count_(voter_count),
        changes_membership_(seed % 3 == 0),
        is_distant_(seed % 4 == 0) {}

  /// Returns an empty string if nothing is lost, and all members apply new entries within 5 s after the last fault.
  std::string find_failure() {
    try {
      return run_scenario() ? "" : "no progress:\n" + cluster_.describe_nodes();
    } catch (const SafetyViolation& violation) {
      return fmt::format("safety: {}", violation.what());
    } catch (const InvariantError& error) {
      return fmt::format("invariant: {}", error.what());
    } catch (const InputError& error) {
      return fmt::format("refusal: {}", error.what());
    }
  }

 private:
  std::uint64_t draw_number(std::uint64_t count) { return cluster_.random() % count; }
  Duration draw_duration(Duration limit) { return Duration(draw_number(limit.count())); }

  bool run_scenario() {
    for (const NodeId id : cluster_.get_node_ids()) {
      cluster_.get_node(id).ingress.delay = is_distant_ ? 12ms : 0ms;
    }
    cluster_.run_for(1500ms);
    faulty_id_ = cluster_.get_leader_id();
    for (int step = 0; step < 60; ++step) {
      run_step();
    }
    cluster_.network = {};
    if (!changes_membership_) {
      return cluster_.wait_for_progress(cluster_.get_node_ids(), 5s);
    }
    // The first wait commits a pending change.
    if (!cluster_.wait_for_progress({faulty_id_}, 5s)) {
      return false;
    }
    std::vector<NodeId> member_ids;
    std::ranges::transform(cluster_.get_node(faulty_id_).consensus->get_members(), std::back_inserter(member_ids),
                           &Member::id);
    return cluster_.wait_for_progress(member_ids, 5s);
  }

  void run_step() {
    snapshots_.push_back(cluster_.take_memory_snapshot(faulty_id_));
    const std::uint64_t kind = draw_number(12);
    if (kind < 5) {
      roll_back_voter();
    } else if (kind == 5) {
      cluster_.start_node(1 + draw_number(voter_count_ + 1));
    } else if (kind < 8) {
      return_leadership();
      return;
    }
    change_partition();
    if (changes_membership_ && draw_number(2) == 0) {
      change_membership();
    }
    cluster_.run_for(draw_duration(draw_number(3) == 0 ? 500ms : 70ms));
  }

  void roll_back_voter() {
    const std::size_t age_max = std::min<std::size_t>(draw_number(4) == 0 ? 60 : 3, snapshots_.size());
    const MemorySnapshot& snapshot = snapshots_[snapshots_.size() - 1 - draw_number(age_max)];
    if (draw_number(8) == 0) {
      cluster_.restart_with_files(faulty_id_, draw_number(3) == 0 ? SimulatedDisk::Files{} : snapshot.disk.get_files());
    } else {
      cluster_.restore_memory_snapshot(snapshot, draw_number(2) == 0 ? 0ms : LostTimeDetector::tolerance - 50ms);
    }
  }

  /// A rolled back leader does the most harm.
  void return_leadership() {
    cluster_.network = {};
    cluster_.run_for(draw_duration(800ms));
    if (const NodeId leader_id = cluster_.get_leader_id(); leader_id != 0 && leader_id != faulty_id_) {
      cluster_.get_node(leader_id).consensus->transfer_leadership(cluster_.get_time(), faulty_id_);
      cluster_.run_for(draw_duration(100ms));
    }
  }

  /// Prefers the faulty voter, and the nodes outside the previous partition.
  void change_partition() {
    std::vector<NodeId> ids = cluster_.get_node_ids();
    std::ranges::shuffle(ids, cluster_.random);
    if (draw_number(3) != 0) {
      std::ranges::stable_partition(
          ids, [&](NodeId id) { return id == faulty_id_ || std::ranges::count(partition_, id) == 0; });
    }
    ids.resize(get_quorum_size(voter_count_) - 2 + draw_number(4));
    partition_ = ids;
    cluster_.connect_only(ids);
    cluster_.network.can_reorder = draw_number(4) == 0;
    cluster_.network.duplicate_percent = cluster_.network.can_reorder ? 20 : 0;
    cluster_.network.delay_max = cluster_.network.can_reorder ? 40ms : 2ms;
  }

  /// At least four voters remain, the faulty one among them.
  void change_membership() {
    const NodeId id = 1 + draw_number(voter_count_ + 1);
    if (const NodeId leader_id = cluster_.get_leader_id(); leader_id != 0 && id != faulty_id_) {
      cluster_.get_node(leader_id).call_consensus([id](Consensus& leader, TimePoint now) {
        if (!has_voter(leader.get_members(), id)) {
          std::ignore = leader.add_member(now, TestCluster::make_member(id, true));
        } else if (count_voters(leader.get_members()) > rollback_tolerant_voter_count_min) {
          std::ignore = leader.remove_member(now, id);
        }
      });
    }
  }

  TestCluster cluster_;
  NodeId voter_count_;
  bool changes_membership_;
  /// Followers then count acknowledgements too.
  bool is_distant_;
  NodeId faulty_id_ = 0;
  std::vector<NodeId> partition_;
  std::vector<MemorySnapshot> snapshots_;
};

class RandomRollbacks : public testing::TestWithParam<NodeId> {};

TEST_P(RandomRollbacks, lose_no_applied_entry_and_end_in_progress) {
  for (const std::uint64_t seed : get_seed_range(100)) {
    EXPECT_EQ(RollbackInjector(seed, GetParam(), SafetyRule::none).find_failure(), "")
        << "replay with TWINRENDER_FIRST_SEED=" << seed << " TWINRENDER_SEED_COUNT=1";
  }
}

INSTANTIATE_TEST_SUITE_P(VoterCount, RandomRollbacks, testing::Values(4, 5, 6, 7), testing::PrintToStringParamName());

TEST(RandomRollbacksWithoutRule, lose_applied_entries) {
  for (const SafetyRule rule : {SafetyRule::quorum_overlap, SafetyRule::append_hash}) {
    EXPECT_TRUE(std::ranges::any_of(
        get_seed_range(100),
        [&](std::uint64_t seed) { return RollbackInjector(seed, 5, rule).find_failure().starts_with("safety"); }))
        << "rule=" << static_cast<int>(rule);
  }
}

}  // namespace
}  // namespace twinrender
