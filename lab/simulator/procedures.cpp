#include "simulator/procedures.h"

#include "logic/consensus/membership.h"

namespace twinrender {
namespace {

/// Asks the leader for a change until its committed membership satisfies is_done.
Step create_membership_step(SimulatedCluster& cluster, std::function<bool(const std::vector<Member>&)> is_done,
                            std::function<void(Consensus&, TimePoint)> request_change) {
  return [&cluster, is_done = std::move(is_done), request_change = std::move(request_change)] {
    SimulatedLogicNode* leader = cluster.find_leader();
    if (leader == nullptr) {
      return false;
    }
    Consensus& consensus = leader->get_node().get_consensus();
    if (is_done(consensus.get_members())) {
      return true;
    }
    leader->execute([&] { request_change(consensus, leader->read_clock()); });
    return false;
  };
}

}  // namespace

void start_procedure(SimulatedCluster& cluster, Procedure procedure) {
  const auto steps = std::make_shared<std::deque<Step>>(procedure.begin(), procedure.end());
  cluster.schedule_when(
      [steps] {
        while (!steps->empty() && steps->front()()) {
          steps->pop_front();
        }
        return steps->empty();
      },
      [] {});
}

bool run_procedure(SimulatedCluster& cluster, Procedure procedure, Duration timeout) {
  const auto is_finished = std::make_shared<bool>(false);
  procedure.push_back(create_action_step([is_finished] { *is_finished = true; }));
  start_procedure(cluster, std::move(procedure));
  return cluster.run_until([&] { return *is_finished; }, timeout);
}

Step create_action_step(std::function<void()> action) {
  return [run_action = std::move(action)] {
    run_action();
    return true;
  };
}

Step create_delay_step(SimulatedCluster& cluster, Duration delay) {
  return [&cluster, delay, end_time = std::optional<Duration>()]() mutable {
    end_time = end_time.value_or(cluster.get_time() + delay);
    return cluster.get_time() >= *end_time;
  };
}

void append_steps(Procedure& procedure, Procedure steps) {
  std::ranges::move(steps, std::back_inserter(procedure));
}

Procedure replace_voter(SimulatedCluster& cluster, SimulatedLogicNode& old_voter) {
  const NodeId old_id = old_voter.get_id();
  const auto new_voter = std::make_shared<Member>();
  return {create_action_step([&cluster, new_voter] { *new_voter = cluster.add_voter_node(); }),
          create_membership_step(
              cluster, [new_voter](const auto& members) { return has_voter(members, new_voter->id); },
              [new_voter](Consensus& consensus, TimePoint now) { consensus.add_member(now, *new_voter); }),
          create_action_step([&cluster, old_id] { cluster.announce_removal(old_id); }),
          create_membership_step(
              cluster, [old_id](const auto& members) { return find_member(members, old_id) == nullptr; },
              [old_id](Consensus& consensus, TimePoint now) { consensus.remove_member(now, old_id); }),
          create_action_step([&cluster, old_id] { cluster.retire_logic_node(old_id); })};
}

TierCopy take_cold_copy(SimulatedCluster& cluster) {
  cluster.get_context().trace.log("all disks are copied at tick={}", cluster.get_applied_tick());
  TierCopy copy{.tick = cluster.get_applied_tick()};
  for (const auto& node : cluster.get_logic_nodes()) {
    const bool was_running = node->is_running();
    node->crash();
    copy.disks[node->get_id()] = node->get_disk().get_files();
    if (was_running) {
      cluster.schedule_at(cluster.get_time(), [&started = *node] { started.start(); });
    }
  }
  return copy;
}

void restore_disks(SimulatedCluster& cluster, const TierCopy& copy, Duration downtime) {
  for (const auto& node : cluster.get_logic_nodes()) {
    node->replace_disk(copy.disks.at(node->get_id()));
    cluster.schedule_at(cluster.get_time() + downtime, [&started = *node] { started.start(); });
  }
  cluster.record_restore(copy.tick);
}

}  // namespace twinrender
