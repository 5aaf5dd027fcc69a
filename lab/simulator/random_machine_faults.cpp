// The faults of RandomFaults that change a logic node's clocks or start a former machine again.
#include "logic/consensus/membership.h"
#include "simulator/random_faults.h"
#include "simulator/random_scenario.h"

namespace twinrender {

void RandomFaults::disturb_logic_clock() {
  SimulatedLogicNode& node = draw_logic_node();
  if (random_.draw_bernoulli(0.7)) {
    node.step_wall_clock(draw_time(-1h, 1h));
  } else if (const Duration duration = draw_duration(); node.is_responsive()) {
    // A suspended virtual machine. Nothing distinguishes it from one that returns to a memory snapshot.
    node.pause();
    schedule_end(duration, [&node, time = node.read_clock(), event_count = node.get_event_count()] {
      if (node.get_event_count() == event_count) {
        node.rewind_monotonic_clock(time);
      }
      node.resume();
    });
  }
}

/// A hung voter is replaced under its id. Its old process then returns, in a partition with the largest minority.
void RandomFaults::resume_replaced_voter() {
  std::vector<Member> voters = get_voters(cluster_.get_members());
  std::ranges::shuffle(voters, random_);
  SimulatedLogicNode& node = *cluster_.get_logic_nodes()[voters.back().id - 1];
  if (is_procedure_running_ || data_loss_count_ > 0 || !node.get_status().is_caught_up) {
    return;
  }
  SimulatedDisk::Files old_files = node.get_disk().get_files();
  node.crash();
  start_logic_fault(cluster_, node, FaultAction::restart_empty_disk)();
  data_loss_count_ = get_data_loss_count_max();
  const auto end_time = std::make_shared<Duration>();
  const auto start_duplicate = [this, &node, voters, end_time, files = std::move(old_files)] {
    if (cluster_.get_time() >= fault_end_time) {
      return;
    }
    SimulatedLogicNode& duplicate = cluster_.create_duplicate_voter(node);
    duplicate.replace_disk(files);
    cluster_.schedule_at(cluster_.get_time(), [&duplicate] { duplicate.start(); });
    std::array<std::vector<EndpointIndex>, 2> sides{{{duplicate.get_endpoint()}}};
    for (std::size_t index = 0; index < voters.size(); ++index) {
      sides[index < (voters.size() - 1) / 2 ? 0 : 1].push_back(
          cluster_.get_logic_nodes()[voters[index].id - 1]->get_endpoint());
    }
    const Duration duration = draw_duration();
    *end_time = cluster_.get_time() + duration;
    schedule_end(duration, [&node, &duplicate, end_partition = block_paths(sides[0], sides[1], true)] {
      duplicate.retire();
      node.set_duplicate(nullptr);
      end_partition();
    });
  };
  try_start_procedure({[&node] { return node.get_status().is_caught_up; }, create_action_step(start_duplicate),
                       [this, end_time] { return cluster_.get_time() > *end_time; },
                       create_action_step([this] { data_loss_count_ -= get_data_loss_count_max(); })});
}

Procedure RandomFaults::draw_removed_voter_return(SimulatedLogicNode& node) {
  const auto revive_node = [this, &node] {
    cluster_.get_context().trace.count_event("removed voters returned");
    node.revive();
  };
  const auto is_stop_due = [this, has_delay_ended = create_delay_step(cluster_, draw_duration())] {
    return has_delay_ended() || cluster_.get_time() >= fault_end_time;
  };
  return {create_action_step(revive_node), is_stop_due, create_action_step([&node] { node.retire(); })};
}

}  // namespace twinrender
