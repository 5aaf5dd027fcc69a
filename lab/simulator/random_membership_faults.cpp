// The fault of RandomFaults that combines a membership change with a crash, a power loss and old disks.
#include "logic/consensus/membership.h"
#include "simulator/random_faults.h"
#include "simulator/random_scenario.h"
#include "simulator/recovery_procedure.h"

namespace twinrender {

/// A voter dies just before a step of a replacement, while the leader still counts it as responsive. The others commit
/// without it. A power loss may follow, after which the nodes that know least start first: the dead voter, the removed
/// one, and as many old disks as the guarantee allows.
void RandomFaults::crash_beside_membership_change() {
  if (is_procedure_running_ || !has_all_data() || cluster_.get_logic_nodes().size() >= logic_node_count_max) {
    return;
  }
  std::vector<SimulatedLogicNode*> voters;
  for (const Member& voter : get_voters(cluster_.get_members())) {
    voters.push_back(cluster_.get_logic_nodes()[voter.id - 1].get());
  }
  std::ranges::shuffle(voters, random_);
  // The first voter is replaced, the second dies, and the last ones return to old disks.
  const std::size_t old_disk_count = voters.size() >= rollback_tolerant_voter_count_min ? 2 : 1;
  const auto old_disks = std::make_shared<std::map<SimulatedLogicNode*, SimulatedDisk::Files>>();
  const auto crash_voter = [this, voters, old_disk_count, old_disks] {
    if (cluster_.get_time() + 4s > fault_end_time) {
      return;
    }
    for (SimulatedLogicNode* voter : std::span(voters).last(old_disk_count)) {
      (*old_disks)[voter] = voter->get_disk().get_files();
    }
    cluster_.get_context().trace.count_event("crashes beside membership changes");
    crash_logic_node(*voters[1]);
    schedule_end(draw_time(500ms, 1200ms), [this, voters, old_disks] {
      check_recovery_verdicts(cluster_, *voters[0]);
      if (random_.draw_bernoulli(0.7)) {
        restart_behind_old_disks(*voters[0], *voters[1], *old_disks);
      }
      old_disks->clear();
      voters[1]->start();
    });
  };
  Procedure procedure = replace_voter(cluster_, *voters[0]);
  const Duration delay = random_.draw_bernoulli(0.6) ? 0ms : draw_time(0ms, 150ms);
  // Steps 1 and 3 are the promotion and the removal.
  const auto step = procedure.begin() + draw_element(std::array{0, 1, 1, 3, 3, 3, 4});
  const auto has_crash_ended = std::make_shared<bool>(false);
  procedure.insert(step, create_action_step([=, this] {
                     schedule_end(delay, [=] {
                       crash_voter();
                       *has_crash_ended = true;
                     });
                   }));
  const auto is_caught_up = [this](const Member& voter) {
    return cluster_.get_logic_nodes()[voter.id - 1]->get_status().is_caught_up;
  };
  procedure.emplace_back([=, this] {
    return *has_crash_ended && old_disks->empty() &&
           std::ranges::all_of(get_voters(cluster_.get_members()), is_caught_up);
  });
  procedure.push_back(create_action_step([this] {
    data_loss_count_ -= get_data_loss_count_max();
    is_log_protected_ = false;
  }));
  data_loss_count_ += get_data_loss_count_max();
  is_log_protected_ = true;
  try_start_procedure(std::move(procedure));
}

void RandomFaults::restart_behind_old_disks(SimulatedLogicNode& replaced_voter, SimulatedLogicNode& dead_voter,
                                            const std::map<SimulatedLogicNode*, SimulatedDisk::Files>& old_disks) {
  cluster_.get_context().trace.count_event("old disks beside membership changes");
  const Duration delay = draw_time(1300ms, 2500ms);
  for (const auto& node : cluster_.get_logic_nodes()) {
    crash_logic_node(*node);
    if (const auto old_disk = old_disks.find(node.get()); old_disk != old_disks.end()) {
      start_logic_fault(cluster_, *node, FaultAction::restart_old_disk, old_disk->second)();
    } else if (node.get() == &replaced_voter && node->is_retired()) {
      node->revive();
      schedule_end(delay, [&replaced_voter] { replaced_voter.retire(); });
    } else {
      const bool is_early = node.get() == &dead_voter || (node.get() == &replaced_voter && random_.draw_bernoulli(0.5));
      schedule_end(is_early ? 0ms : delay, [&started = *node] { started.start(); });
    }
  }
}

}  // namespace twinrender
