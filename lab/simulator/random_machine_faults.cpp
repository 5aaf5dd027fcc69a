// The faults of RandomFaults that change a logic node's clocks or return its machine to an earlier state.
#include "logic/consensus/lost_time_detector.h"
#include "logic/consensus/membership.h"
#include "simulator/random_faults.h"
#include "simulator/random_scenario.h"

namespace twinrender {
namespace {

enum class Rollback : std::uint8_t { old_disk, other_machine, memory_snapshot, memory_snapshot_with_running_clocks };

constexpr Duration move_timeout = 500ms;

}  // namespace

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

/// The voter and a majority commit without a minority. The voter then forgets that, and reaches only the minority.
void RandomFaults::roll_back_voter_beside_lagging_minority() {
  const Rollback kind =
      draw_element(std::array{Rollback::old_disk, Rollback::old_disk, Rollback::other_machine,
                              Rollback::memory_snapshot, Rollback::memory_snapshot_with_running_clocks});
  const Duration commit_duration =
      draw_time(400ms, 900ms) +
      (kind == Rollback::memory_snapshot_with_running_clocks ? LostTimeDetector::inactivity_max : 0ms);
  const Duration partition_duration = draw_time(400ms, 1200ms);
  std::vector<Member> voters = get_voters(cluster_.get_members());
  std::ranges::shuffle(voters, random_);
  SimulatedLogicNode& node = *cluster_.get_logic_nodes()[voters.back().id - 1];
  if (cluster_.get_time() + move_timeout + commit_duration + partition_duration > fault_end_time ||
      !node.is_responsive() || node.get_disk_contents() != DiskContents::intact) {
    return;
  }
  const auto create_isolation_step = [&](std::size_t start_index, std::size_t end_index, Duration duration) {
    return create_action_step([this, voters, start_index, end_index, duration] {
      for (std::size_t index = start_index; index < end_index; ++index) {
        SimulatedLogicNode& isolated = *cluster_.get_logic_nodes()[voters[index].id - 1];
        schedule_end(duration, start_logic_fault(cluster_, isolated, FaultAction::isolate));
      }
    });
  };
  const auto roll_back = [this, &node, kind, image = node.save_machine()] {
    if (!try_reserve_data_loss(node)) {
      return;
    }
    std::ignore = start_logic_fault(cluster_, node, FaultAction::restart_old_disk, image.files);
    if (kind != Rollback::old_disk) {
      node.restore_record(image.record);
    }
    if (kind == Rollback::memory_snapshot) {
      node.restore_clocks(image);
    }
    node.start();
  };
  Procedure procedure;
  if (kind == Rollback::other_machine) {
    procedure = {create_action_step([&node] { node.cut_power(); }), create_action_step([&node] { node.start(); }),
                 create_delay_step(cluster_, draw_time(0s, move_timeout))};
  }
  append_steps(procedure, {create_isolation_step(0, voters.size() / 2, commit_duration),
                           create_delay_step(cluster_, commit_duration),
                           create_isolation_step(voters.size() / 2, voters.size() - 1, partition_duration),
                           create_action_step(roll_back), create_delay_step(cluster_, partition_duration)});
  try_start_procedure(std::move(procedure));
}

/// A hung voter is replaced under its id. Its old process then returns, in a partition where it completes a majority.
void RandomFaults::resume_replaced_voter() {
  std::vector<Member> voters = get_voters(cluster_.get_members());
  std::ranges::shuffle(voters, random_);
  SimulatedLogicNode& node = *cluster_.get_logic_nodes()[voters.back().id - 1];
  if (is_procedure_running_ || node.get_disk_contents() != DiskContents::intact) {
    return;
  }
  MachineImage image = node.save_machine();
  if (!try_reserve_data_loss(node)) {
    return;
  }
  start_logic_fault(cluster_, node, FaultAction::restart_empty_disk)();
  const auto end_time = std::make_shared<Duration>();
  const auto start_duplicate = [this, &node, voters, end_time, old_machine = std::move(image)] {
    if (cluster_.get_time() >= fault_end_time) {
      return;
    }
    SimulatedLogicNode& duplicate = cluster_.start_duplicate_voter(node, old_machine);
    std::array<std::vector<EndpointIndex>, 2> sides{{{duplicate.get_endpoint()}}};
    for (std::size_t index = 0; index < voters.size(); ++index) {
      sides[index < voters.size() / 2 ? 0 : 1].push_back(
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
                       [this, end_time] { return cluster_.get_time() > *end_time; }});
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
