// Membership changes beside crashes, followed by old disks or by `recover`. Removed nodes keep returning.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "consensus/legacy_directory.h"
#include "consensus/recover_nodes.h"
#include "consensus/seed_range.h"
#include "logic/consensus/membership.h"

namespace twinrender {
namespace {

/// TestCluster throws if a node lacks an applied entry, so each verdict of no loss is an oracle.
class MembershipInjector {
 public:
  MembershipInjector(std::uint64_t seed, NodeId voter_count)
      : cluster_({.seed = seed, .voter_count = voter_count, .snapshot_interval_entry_count = 10 + seed % 5 * 40}),
        members_(cluster_.get_node(1).settings.seed_members),
        node_ids_(cluster_.get_node_ids()),
        starts_with_legacy_logs_(seed % 3 == 0) {}

  /// Returns an empty string if nothing is lost, and all members apply new entries after each round.
  std::string find_failure() {
    try {
      if (starts_with_legacy_logs_) {
        install_legacy_logs();
        restart_after_power_loss();
      }
      wait_for_members();
      for (int round = 0; round < 5; ++round) {
        change_membership_beside_crash();
        restart_after_power_loss();
        wait_for_members();
      }
      return "";
    } catch (const std::exception& error) {
      return fmt::format("{}\n{}", error.what(), cluster_.describe_nodes());
    }
  }

  int recovery_count = 0;

 private:
  std::uint64_t draw_number(std::uint64_t count) { return cluster_.random() % count; }

  std::vector<NodeId> shuffle_voter_ids() {
    std::vector<NodeId> ids;
    std::ranges::transform(get_voters(members_), std::back_inserter(ids), &Member::id);
    std::ranges::shuffle(ids, cluster_.random);
    return ids;
  }

  void copy_disks() {
    old_disks_.clear();
    for (const NodeId id : shuffle_voter_ids()) {
      old_disks_[id] = cluster_.get_node(id).disk.get_files();
    }
    voter_count_min_ = old_disks_.size();
  }

  /// A bare majority has committed the last entries.
  void install_legacy_logs() {
    cluster_.assume_history(80);
    const std::vector<NodeId> ids = shuffle_voter_ids();
    for (const NodeId id : ids) {
      cluster_.stop_node(id);
      cluster_.get_node(id).disk.restore_files(encode_legacy_directory(id, members_, 20));
    }
    copy_disks();
    for (const NodeId id : std::span(ids).first(ids.size() / 2 + 1)) {
      cluster_.get_node(id).disk.restore_files(encode_legacy_directory(id, members_, 80));
    }
  }

  /// Updates the configurations of the members. Removed nodes keep theirs.
  void wait_for_members() {
    const auto is_settled = [this] {
      const NodeId leader_id = cluster_.get_leader_id();
      return leader_id != 0 && cluster_.get_node(leader_id).consensus->get_status().is_membership_settled;
    };
    if (!cluster_.run_until(is_settled, 10s)) {
      throw std::runtime_error("no leader has settled the membership");
    }
    members_ = cluster_.get_node(cluster_.get_leader_id()).consensus->get_members();
    for (const Member& member : members_) {
      cluster_.get_node(member.id).settings.seed_members = members_;
    }
    if (!cluster_.wait_for_progress(shuffle_voter_ids(), 5s)) {
      throw std::runtime_error("a voter applies no new entry");
    }
    cluster_.run_for(100ms);
  }

  Member add_learner() {
    Member member = TestCluster::make_member(cluster_.get_node_ids().back() + 1, false);
    ConsensusSettings& settings = cluster_.get_node(member.id).settings;
    settings.cluster_id = cluster_.get_node(members_.front().id).settings.cluster_id;
    settings.seed_members = members_;
    settings.seed_members.push_back(member);
    cluster_.start_node(member.id);
    node_ids_.push_back(member.id);
    if (!cluster_.add_member(member, 2s) || !cluster_.wait_for_progress({member.id}, 2s)) {
      throw std::runtime_error("a new learner applies no entry");
    }
    return member;
  }

  void change_membership_beside_crash() {
    const std::vector<NodeId> ids = shuffle_voter_ids();
    const bool is_removal = ids.size() >= 7 || (ids.size() > 2 && draw_number(2) == 0);
    const Member member = is_removal ? Member{ids.back()} : TestCluster::make_member(add_learner().id, true);
    copy_disks();
    voter_count_min_ -= is_removal ? 1 : 0;
    const auto request_change = [&](Duration timeout) {
      std::ignore = is_removal ? cluster_.remove_member(member.id, timeout) : cluster_.add_member(member, timeout);
    };
    if (const NodeId leader_id = cluster_.get_leader_id(); leader_id != 0 && draw_number(2) == 0) {
      // The crash then falls between the steps of the change.
      Consensus& leader = *cluster_.get_node(leader_id).consensus;
      std::ignore = is_removal ? leader.remove_member(cluster_.get_time(), member.id)
                               : leader.add_member(cluster_.get_time(), member);
      cluster_.run_for(draw_number(12'000) * 1us);
    }
    cluster_.stop_node(ids.front());
    request_change(draw_number(4) == 0 ? 0ms : 800ms);
    cluster_.run_for(draw_number(400) * 1ms);
  }

  /// Returns a random number of nodes, and mostly those with the shortest logs.
  std::vector<NodeId> draw_lagging_nodes() {
    std::vector<NodeId> ids = node_ids_;
    std::ranges::shuffle(ids, cluster_.random);
    if (draw_number(4) != 0) {
      std::ranges::stable_sort(ids, {}, [this](NodeId id) { return describe_log(id).last_position; });
    }
    ids.resize(1 + draw_number(ids.size()));
    std::ranges::sort(ids);
    return ids;
  }

  SurvivorLog describe_log(NodeId id) { return describe_survivor_log(id, LogStore(cluster_.get_node(id).disk)); }

  /// Returns false, and changes nothing, unless the verdict is that nothing is lost.
  bool try_recover() {
    const std::vector<NodeId> ids = draw_lagging_nodes();
    std::vector<SurvivorLog> logs;
    std::ranges::transform(ids, std::back_inserter(logs), [this](NodeId id) { return describe_log(id); });
    if (ids.size() < 2 || !select_log(logs).loss_reasons.empty()) {
      return false;
    }
    for (const NodeId id : ids) {
      cluster_.get_node(id).settings.seed_members.clear();
    }
    recover_nodes(cluster_, {ids});
    node_ids_ = ids;
    ++recovery_count;
    return true;
  }

  void restart_after_power_loss() {
    std::ranges::for_each(node_ids_, [this](NodeId id) { cluster_.stop_node(id); });
    if (draw_number(2) == 0 || !(try_recover() || try_recover())) {
      const std::vector<NodeId> ids = shuffle_voter_ids();
      const std::size_t old_disk_count = voter_count_min_ >= rollback_tolerant_voter_count_min ? 2 : 1;
      for (const NodeId id : std::span(ids).first(old_disk_count)) {
        cluster_.get_node(id).disk.restore_files(draw_number(4) == 0 ? SimulatedDisk::Files{} : old_disks_.at(id));
      }
      std::ranges::for_each(draw_lagging_nodes(), [this](NodeId id) { cluster_.start_node(id); });
      cluster_.run_for(2s);
    }
    for (const NodeId id : node_ids_) {
      if (!cluster_.get_node(id).consensus) {
        cluster_.start_node(id);
      }
    }
  }

  TestCluster cluster_;
  Membership members_;
  /// The members of the current cluster, and the nodes that it has removed.
  std::vector<NodeId> node_ids_;
  bool starts_with_legacy_logs_;
  std::map<NodeId, SimulatedDisk::Files> old_disks_;
  /// Since old_disks_ was copied.
  std::size_t voter_count_min_ = 0;
};

class RandomMembership : public testing::TestWithParam<NodeId> {};

TEST_P(RandomMembership, loses_no_applied_entry_and_ends_in_progress) {
  int recovery_count = 0;
  for (const std::uint64_t seed : get_seed_range(60)) {
    MembershipInjector injector(seed, GetParam());
    EXPECT_EQ(injector.find_failure(), "")
        << "replay with TWINRENDER_FIRST_SEED=" << seed << " TWINRENDER_SEED_COUNT=1";
    recovery_count += injector.recovery_count;
  }
  EXPECT_GT(recovery_count, 0);
}

INSTANTIATE_TEST_SUITE_P(VoterCount, RandomMembership, testing::Values(3, 4, 5, 6), testing::PrintToStringParamName());

}  // namespace
}  // namespace twinrender
