#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "consensus/seed_range.h"
#include "consensus/test_cluster.h"
#include "logic/consensus/membership.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

/// Injects random faults within the documented limits, then requires progress.
class FaultInjector {
 public:
  FaultInjector(std::uint64_t seed, NodeId voter_count, ConsensusBug planted_bug, NodeId learner_count_min = 0,
                SafetyRule disabled_rule = SafetyRule::none)
      : settings_({.seed = seed,
                   .voter_count = voter_count,
                   .learner_count = learner_count_min + seed % 2,
                   .snapshot_interval_entry_count = 10 + seed % 7 * 40,
                   .planted_bug = planted_bug,
                   .disabled_rule = disabled_rule}),
        cluster_(settings_),
        rollback_count_max_((voter_count - 1) / 2),
        extra_id_(voter_count + learner_count_min + 2) {}

  /// Lets half of an even number of voters roll back, which is a minority once one more is promoted, and partitions the
  /// cluster during promotions.
  void enable_promotion_faults() {
    rollback_count_max_ = settings_.voter_count / 2;
    has_promotion_faults_ = true;
  }

  /// Makes commits take longer than a tick also between the faults, so that followers count acknowledgements.
  void enable_distant_voters() {
    ingress_delay_ = 20ms;
    end_faults();
  }

  /// Returns whether all nodes apply new entries within 5 s after the last fault, unless they need `recover`.
  bool run_scenario() {
    for (int step = 0; step < 80; ++step) {
      inject_fault(pick_node());
      cluster_.run_for(draw_duration(draw_number(3) == 0 ? 20ms : 500ms));
      std::erase_if(rolled_back_ids_, [&](NodeId id) { return cluster_.is_caught_up(id); });
      std::ranges::copy_if(cluster_.get_node_ids(), std::inserter(caught_up_ids_, caught_up_ids_.end()),
                           [&](NodeId id) { return cluster_.is_caught_up(id); });
    }
    end_faults();
    // The first wait also commits a pending removal of the extra node.
    std::vector<NodeId> permanent_ids = cluster_.get_node_ids();
    std::erase(permanent_ids, extra_id_);
    if (!cluster_.wait_for_progress(permanent_ids, 5s)) {
      return has_lost_quorum_of_logs();
    }
    return cluster_.add_member(TestCluster::make_member(extra_id_, true), 5s) &&
           cluster_.wait_for_progress(cluster_.get_node_ids(), 5s);
  }

  [[nodiscard]] std::string describe_nodes() const { return cluster_.describe_nodes(); }
  [[nodiscard]] std::uint64_t get_sent_byte_count() const { return cluster_.get_sent_byte_count(); }

 private:
  std::uint64_t draw_number(std::uint64_t count) { return cluster_.random() % count; }
  Duration draw_duration(Duration limit) { return Duration(draw_number(limit.count())); }

  /// A voter has lost its disk before others had copied the first log, which leaves a quorum of empty voters.
  bool has_lost_quorum_of_logs() {
    const auto empty_count =
        std::ranges::count_if(std::views::iota(NodeId{1}, settings_.voter_count + 1), [&](NodeId id) {
          const std::unique_ptr<Consensus>& consensus = cluster_.get_node(id).consensus;
          return consensus && consensus->get_status().last_index == 0 &&
                 (rolled_back_ids_.contains(id) || !caught_up_ids_.contains(id));
        });
    // The first leader's barrier is no part of the history, and the empty voters may have committed more after it.
    const bool has_commits = std::ranges::any_of(cluster_.get_node_ids(), [&](NodeId id) {
      const std::unique_ptr<Consensus>& consensus = cluster_.get_node(id).consensus;
      return consensus && consensus->get_status().applied_index > 1;
    });
    return !rolled_back_ids_.empty() && (has_commits || cluster_.get_history_size() > 0) &&
           static_cast<std::size_t>(empty_count) >= get_quorum_size(settings_.voter_count);
  }

  NodeId pick_node() {
    const std::vector<NodeId> ids = cluster_.get_node_ids();
    const NodeId leader_id = cluster_.get_leader_id();
    return leader_id != 0 && draw_number(3) == 0 ? leader_id : ids[draw_number(ids.size())];
  }

  void inject_fault(NodeId id) {
    TestCluster::Node& node = cluster_.get_node(id);
    const std::vector<std::function<void()>> faults{
        [&] { cluster_.stop_node(id); },
        [&] { cluster_.start_node(id); },
        [&] { cluster_.pause_node(id, draw_duration(600ms)); },
        [&] { cluster_.isolate_node(id); },
        [&] { cluster_.network.blocked_links.insert({{id, pick_node()}, {pick_node(), id}}); },
        [&] { degrade_network(); },
        [&] { node.disk.set_latency(1ms, 1ms + draw_duration(400ms)); },
        [&] { node.disk.set_full(true); },
        [&] { old_files_[id] = node.has_foreign_data ? old_files_[id] : node.disk.get_files(); },
        [&] { roll_back_disk(id); },
        [&] { roll_back_disk(id); },
        [&] { roll_back_beside_lagging_minority(); },
        [&] { return_to_old_machine(); },
        [&] { node.wall_clock_offset += draw_duration(2s) - 1s; },
        [&] { cluster_.restart_all_nodes(); },
        [&] { start_on_foreign_disk(id); },
        [&] { node.disk.set_blocked(true); },
        [&] { node.ingress = {1ns + draw_duration(100us), draw_duration(200ms)}; },
        [&] { halt_node(id); },
        [&] { cluster_.start_node(id); },
        [&] { change_membership(); },
        [&] { change_membership(); },
        [&] { transfer_leadership(); }};
    if (draw_number(4) == 0) {
      end_faults();
    } else if (has_promotion_faults_ && draw_number(8) == 0) {
      interrupt_promotion();
    } else {
      faults[draw_number(faults.size())]();
    }
  }

  void interrupt_promotion() {
    for (const Duration limit : {30ms, 4ms}) {
      change_membership();
      cluster_.run_for(draw_duration(limit));
    }
    cluster_.isolate_node(pick_node());
  }

  void halt_node(NodeId id) {
    if (const std::unique_ptr<Consensus>& consensus = cluster_.get_node(id).consensus) {
      consensus->halt(cluster_.get_node(id).read_clock());
    }
  }

  void degrade_network() {
    cluster_.network.delay_max = 1ms + draw_duration(draw_number(4) == 0 ? 300ms : 30ms);
    cluster_.network.loss_percent = static_cast<int>(draw_number(25));
    cluster_.network.duplicate_percent = static_cast<int>(draw_number(25));
    cluster_.network.can_reorder = true;
  }

  void roll_back_disk(NodeId id) {
    if (cluster_.get_node(id).has_foreign_data || !claim_rollback(id)) {
      return;
    }
    cluster_.stop_node(id);
    SimulatedDisk& disk = cluster_.get_node(id).disk;
    if (const std::uint64_t kind = draw_number(3); kind == 0) {
      disk.corrupt_random_bit();
    } else {
      disk.restore_files(kind == 1 ? old_files_[id] : SimulatedDisk::Files{});
    }
    if (const NodeId leader_id = cluster_.get_leader_id(); leader_id != 0 && draw_number(3) == 0) {
      cluster_.isolate_node(leader_id);
    }
    cluster_.start_node(id);
  }

  void roll_back_beside_lagging_minority() {
    end_faults();
    const NodeId id = 1 + draw_number(settings_.voter_count);
    // From five voters on, a quorum needs two old disks beside the lagging voters.
    const NodeId second_id = (id + settings_.voter_count / 2 - 1) % settings_.voter_count + 1;
    const std::set<NodeId> ids{id, settings_.voter_count >= 5 ? second_id : id};
    for (const NodeId old_id : ids) {
      old_files_[old_id] = cluster_.get_node(old_id).disk.get_files();
    }
    commit_and_isolate_holders(id, draw_duration(600ms));
    for (const NodeId old_id : ids) {
      roll_back_disk(old_id);
    }
  }

  /// The node runs on another machine in between, or its machine returns to a memory snapshot.
  void return_to_old_machine() {
    end_faults();
    const NodeId id = 1 + draw_number(settings_.voter_count);
    TestCluster::Node& node = cluster_.get_node(id);
    const SimulatedDisk::Files files = node.disk.get_files();
    const bool is_snapshot = draw_number(2) == 0;
    if (!is_snapshot) {
      cluster_.start_node(id);
      (void)cluster_.wait_for_progress({id}, draw_duration(500ms));
    }
    const Duration duration = 250ms + draw_duration(350ms);
    commit_and_isolate_holders(id, duration);
    if (claim_rollback(id)) {
      cluster_.stop_node(id);
      node.lost_time += is_snapshot ? duration : 0s;
      node.wall_clock_offset += is_snapshot ? duration : 0s;
      cluster_.restart_with_files(id, files);
    }
  }

  /// The worst case for the gate: the commits of duration have no more holders than a quorum, and only id and the
  /// fewest others that a quorum needs remain reachable.
  void commit_and_isolate_holders(NodeId id, Duration duration) {
    const NodeId voter_count = settings_.voter_count;
    const NodeId spare_count = voter_count - get_quorum_size(voter_count);
    const auto get_id = [&](NodeId offset) { return (id - 1 + offset) % voter_count + 1; };
    for (NodeId offset = 1; offset <= spare_count; ++offset) {
      cluster_.isolate_node(get_id(offset));
    }
    cluster_.run_for(duration);
    cluster_.network = {};
    for (NodeId offset = 1; offset <= std::max<NodeId>(spare_count, 1); ++offset) {
      cluster_.isolate_node(get_id(voter_count - offset));
    }
  }

  /// The node counts as rolled back, since end_faults() empties its disk.
  void start_on_foreign_disk(NodeId id) {
    if (id == extra_id_ || !claim_rollback(id)) {
      return;
    }
    ClusterSettings foreign_settings = settings_;
    foreign_settings.seed = cluster_.random();
    TestCluster foreign(foreign_settings);
    for (std::uint64_t start_count = 1 + draw_number(4); start_count > 0; --start_count) {
      foreign.restart_all_nodes();
      (void)foreign.wait_for_progress({id}, 1s);
    }
    foreign.run_for(draw_duration(3s));
    // A cluster that has no id yet cannot tell which data is its own.
    if (cluster_.get_history_size() > 0) {
      cluster_.restart_with_foreign_files(id, foreign.get_node(id).disk.get_files());
    }
  }

  bool claim_rollback(NodeId id) {
    if (rolled_back_ids_.size() < rollback_count_max_) {
      rolled_back_ids_.insert(id);
    }
    return rolled_back_ids_.contains(id);
  }

  /// Adds, promotes or removes the extra node. The request is not followed up, so later faults can interrupt it.
  void change_membership() {
    if (!cluster_.get_node(extra_id_).consensus) {
      cluster_.start_node(extra_id_);
    }
    if (const NodeId leader_id = cluster_.get_leader_id(); leader_id != 0) {
      Consensus& leader = *cluster_.get_node(leader_id).consensus;
      const TimePoint now = cluster_.get_node(leader_id).read_clock();
      (void)(draw_number(3) == 0 ? leader.remove_member(now, extra_id_)
                                 : leader.add_member(now, TestCluster::make_member(extra_id_, true)));
    }
  }

  void transfer_leadership() {
    if (const NodeId leader_id = cluster_.get_leader_id(); leader_id != 0) {
      cluster_.get_node(leader_id).consensus->transfer_leadership(cluster_.get_node(leader_id).read_clock());
    }
  }

  void end_faults() {
    cluster_.network = {};
    cluster_.get_node(extra_id_);
    for (const NodeId id : cluster_.get_node_ids()) {
      TestCluster::Node& node = cluster_.get_node(id);
      node.disk.set_latency(1ms, 4ms);
      node.disk.set_full(false);
      node.disk.set_blocked(false);
      node.ingress = {.delay = ingress_delay_};
      if (node.has_foreign_data) {
        cluster_.restart_with_files(id, {});
      } else if (!node.consensus || node.consensus->get_status().is_halted) {
        cluster_.start_node(id);
      }
    }
  }

  ClusterSettings settings_;
  TestCluster cluster_;
  std::size_t rollback_count_max_;
  NodeId extra_id_;
  bool has_promotion_faults_ = false;
  Duration ingress_delay_{};
  std::set<NodeId> rolled_back_ids_;
  std::set<NodeId> caught_up_ids_;  ///< At any time since the bootstrap.
  std::map<NodeId, SimulatedDisk::Files> old_files_;
};

/// Returns an empty string if the seed passes.
std::string find_failure(FaultInjector& injector) {
  try {
    return injector.run_scenario() ? "" : "no progress:\n" + injector.describe_nodes();
  } catch (const SafetyViolation& violation) {
    return fmt::format("safety: {}", violation.what());
  } catch (const InvariantError& error) {
    return fmt::format("invariant: {}", error.what());
  } catch (const InputError& error) {
    return fmt::format("refusal: {}", error.what());
  }
}

std::string find_failure(std::uint64_t seed, NodeId voter_count, ConsensusBug planted_bug,
                         NodeId learner_count_min = 0) {
  FaultInjector injector(seed, voter_count, planted_bug, learner_count_min);
  return find_failure(injector);
}

class RandomFaults : public testing::TestWithParam<NodeId> {};

TEST_P(RandomFaults, lose_no_applied_entry_and_end_in_progress) {
  for (const std::uint64_t seed : get_seed_range(100)) {
    EXPECT_EQ(find_failure(seed, GetParam(), ConsensusBug::none), "")
        << "replay with TWINRENDER_FIRST_SEED=" << seed << " TWINRENDER_SEED_COUNT=1";
  }
}

TEST_P(RandomFaults, lose_no_applied_entry_and_end_in_progress_with_relayed_learners) {
  for (const std::uint64_t seed : get_seed_range(50)) {
    EXPECT_EQ(find_failure(seed, GetParam(), ConsensusBug::none, 2), "")
        << "replay with TWINRENDER_FIRST_SEED=" << seed << " TWINRENDER_SEED_COUNT=1";
  }
}

TEST_P(RandomFaults, lose_no_applied_entry_and_end_in_progress_with_distant_voters) {
  for (const std::uint64_t seed : get_seed_range(50)) {
    FaultInjector injector(seed, GetParam(), ConsensusBug::none);
    injector.enable_distant_voters();
    EXPECT_EQ(find_failure(injector), "") << "replay with TWINRENDER_FIRST_SEED=" << seed << " TWINRENDER_SEED_COUNT=1";
  }
}

TEST_P(RandomFaults, expose_each_planted_bug) {
  for (const auto& planted :
       {std::pair(ConsensusBug::none, SafetyRule::gate), {ConsensusBug::acknowledge_before_commit, SafetyRule::none}}) {
    EXPECT_TRUE(std::ranges::any_of(get_seed_range(30),
                                    [&](std::uint64_t seed) {
                                      FaultInjector injector(seed, GetParam(), planted.first, 0, planted.second);
                                      return find_failure(injector).starts_with("safety");
                                    }))
        << "bug=" << static_cast<int>(planted.first);
  }
}

TEST_P(RandomFaults, repeat_exactly_from_a_seed) {
  FaultInjector first(7, GetParam(), ConsensusBug::none);
  FaultInjector second(7, GetParam(), ConsensusBug::none);
  EXPECT_EQ(first.run_scenario(), second.run_scenario());
  EXPECT_EQ(first.get_sent_byte_count(), second.get_sent_byte_count());
}

TEST(RandomFaultsOfFourOrFiveVoters, lose_no_applied_entry_and_end_in_progress) {
  for (const std::uint64_t seed : get_seed_range(100)) {
    EXPECT_EQ(find_failure(seed, 4, ConsensusBug::none) + find_failure(seed, 5, ConsensusBug::none), "")
        << "replay with TWINRENDER_FIRST_SEED=" << seed << " TWINRENDER_SEED_COUNT=1";
  }
}

class RandomFaultsOfEvenVoters : public testing::TestWithParam<NodeId> {};

TEST_P(RandomFaultsOfEvenVoters, lose_no_applied_entry_with_half_of_the_disks_during_promotions) {
  for (const std::uint64_t seed : get_seed_range(100)) {
    FaultInjector injector(seed, GetParam(), ConsensusBug::none);
    injector.enable_promotion_faults();
    EXPECT_EQ(find_failure(injector), "") << "replay with TWINRENDER_FIRST_SEED=" << seed << " TWINRENDER_SEED_COUNT=1";
  }
}

INSTANTIATE_TEST_SUITE_P(VoterCount, RandomFaultsOfEvenVoters, testing::Values(2, 4),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(VoterCount, RandomFaults, testing::Values(3, 6), testing::PrintToStringParamName());

}  // namespace
}  // namespace twinrender
