// The faults of RandomFaults after which the operator runs `recover`.
#include <fmt/ranges.h>

#include "history/quorum_rules.h"
#include "logic/consensus/membership.h"
#include "protocol/errors.h"
#include "simulator/random_faults.h"
#include "simulator/random_scenario.h"
#include "simulator/recovery_procedure.h"

namespace twinrender {

bool RandomFaults::has_all_data() const {
  return data_loss_count_ == 0 && std::ranges::all_of(cluster_.get_logic_nodes(), [](const auto& node) {
           return node->is_retired() || node->get_disk_contents() == DiskContents::own;
         });
}

void RandomFaults::protect_recovered_log() {
  // A disk of the old incarnation is refused like a foreign one.
  disk_copies_.clear();
  data_loss_count_ += get_data_loss_count_max();
  is_log_protected_ = true;
  const auto is_caught_up = [this](const Member& voter) {
    return cluster_.get_logic_nodes()[voter.id - 1]->get_status().is_caught_up;
  };
  cluster_.schedule_when(
      [this, is_caught_up] { return std::ranges::all_of(get_voters(cluster_.get_members()), is_caught_up); },
      [this] {
        data_loss_count_ -= get_data_loss_count_max();
        is_log_protected_ = false;
      });
}

void RandomFaults::restore_cold_copy() {
  const auto copy = std::make_shared<TierCopy>();
  const auto restore_copy = [this, copy] {
    abandoned_tick_ = cluster_.get_applied_tick();
    restore_disks(cluster_, *copy, draw_time(50ms, 1s));
    protect_recovered_log();
    restart_edges();
  };
  try_start_procedure({[this] { return has_all_data() && cluster_.get_applied_tick() > abandoned_tick_; },
                       create_action_step([this, copy] { *copy = take_cold_copy(cluster_); }),
                       create_delay_step(cluster_, draw_duration()), [this] { return has_all_data(); },
                       create_action_step(restore_copy)});
}

/// Fewer voters than a quorum are lost, so no acknowledged input may be. Their old machines may run for a while, with
/// the old configuration, before empty ones replace them.
void RandomFaults::recover_from_survivors() {
  const auto recover = [this] {
    if (cluster_.get_time() + 2s > fault_end_time) {
      return;
    }
    std::vector<Member> members = cluster_.get_members();
    std::ranges::shuffle(members, random_);
    const std::size_t lost_count = random_() % get_expected_quorum_size(cluster_.get_scenario().logic_voters);
    std::vector<SimulatedLogicNode*> survivors;
    std::vector<SimulatedLogicNode*> lost_voters;
    for (const Member& member : members) {
      SimulatedLogicNode* node = cluster_.get_logic_nodes()[member.id - 1].get();
      crash_logic_node(*node);
      (member.is_voter && lost_voters.size() < lost_count ? lost_voters : survivors).push_back(node);
    }
    const LogSelection selection = recover_cluster(cluster_, survivors);
    check_invariant(selection.loss_reasons.empty(), "a recovery without {} voters reports loss_reasons={}", lost_count,
                    selection.loss_reasons);
    cluster_.get_context().trace.count_event("recoveries from survivors");
    for (SimulatedLogicNode* node : survivors) {
      schedule_end(draw_time(0s, 1s), [node] { node->start(); });
    }
    for (SimulatedLogicNode* node : lost_voters) {
      node->replace_disk(node->get_disk().get_files(), DiskContents::foreign);
      node->start();
      schedule_end(draw_time(0s, 2s), [this, node] {
        node->set_cluster_id(cluster_.get_cluster_id());
        start_logic_fault(cluster_, *node, FaultAction::restart_empty_disk)();
      });
    }
    protect_recovered_log();
    restart_edges();
  };
  try_start_procedure(
      {[this] { return has_all_data(); }, create_action_step(recover), [this] { return has_all_data(); }});
}

}  // namespace twinrender
