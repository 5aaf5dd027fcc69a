#include "simulator/procedures.h"

#include "logic/consensus/membership.h"
#include "protocol/errors.h"
#include "simulator/scenario_faults.h"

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
      return consensus.get_status().is_membership_settled;
    }
    leader->execute([&] { request_change(consensus, leader->read_clock()); });
    return false;
  };
}

/// Passes the leader to start_request, and then to is_done until that returns true. Starts again if that node stops.
Step create_request_step(SimulatedCluster& cluster, std::function<void(LogicNode&)> start_request,
                         std::function<bool(LogicNode&)> is_done) {
  return [&cluster, start_request = std::move(start_request), is_done = std::move(is_done),
          node = static_cast<SimulatedLogicNode*>(nullptr), crash_count = std::uint64_t{0}]() mutable {
    if (node != nullptr && node->get_crash_count() == crash_count && !node->get_status().is_halted) {
      return node->is_responsive() && is_done(node->get_node());
    }
    node = cluster.find_leader();
    if (node != nullptr) {
      crash_count = node->get_crash_count();
      node->execute([&] { start_request(node->get_node()); });
    }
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
          create_action_step([&cluster, old_id] { cluster.retire_logic_node(old_id); }),
          [&cluster, tick = std::optional<Tick>()]() mutable {
            if (!tick) {
              // After a restore, an edge may hold a later tick than the log.
              tick = cluster.get_applied_tick();
              for (const auto& edge : cluster.get_sites()) {
                tick = std::max(*tick, edge->get_statistics().state_tick);
              }
            }
            return std::ranges::all_of(cluster.get_sites(), [&](const auto& edge) {
              return !edge->is_running() || edge->get_statistics().state_tick > *tick;
            });
          }};
}

Procedure roll_out_rules(SimulatedCluster& cluster, const Game& game) {
  std::vector<Member> members = cluster.get_members();
  std::ranges::stable_sort(members, {}, &Member::is_voter);
  Procedure procedure;
  for (const Member& member : members) {
    SimulatedLogicNode& node = *cluster.get_logic_nodes()[member.id - 1];
    procedure.push_back(create_action_step([&cluster, &node, &game] {
      cluster.get_context().trace.log("{} gets rules_version={}", node.get_name(),
                                      game.get_logic().get_rules_version());
      node.install_game(game);
      std::ignore = start_logic_fault(cluster, node, FaultAction::restart);
    }));
    procedure.emplace_back([&node, is_voter = member.is_voter] {
      return node.runs_installed_game() && (!is_voter || node.get_status().is_caught_up);
    });
  }
  procedure.emplace_back([&cluster, version = game.get_logic().get_rules_version()] {
    SimulatedLogicNode* leader = cluster.find_leader();
    return leader != nullptr && leader->get_node().get_replica_status().rules_version == version;
  });
  procedure.push_back(create_action_step([&cluster] { cluster.get_context().trace.count_event("rules rolled out"); }));
  return procedure;
}

Step create_backup_step(SimulatedCluster& cluster, std::shared_ptr<Backup> backup) {
  return create_request_step(cluster, &LogicNode::request_backup,
                             [&cluster, result = std::move(backup)](LogicNode& node) {
                               const std::optional<Backup> taken = node.take_backup();
                               if (taken) {
                                 cluster.get_context().trace.log("a backup of tick={} is taken", taken->tick);
                                 *result = *taken;
                               }
                               return taken.has_value();
                             });
}

Procedure restore_backup(SimulatedCluster& cluster, std::shared_ptr<const Backup> backup) {
  const auto start_restore = [&cluster, backup](LogicNode& node) {
    const auto refusal = node.start_restore(cluster.get_context().random(), *backup, encode_backup(*backup));
    check_invariant(!refusal, "the restore is refused: {}", refusal.value_or(""));
  };
  Step request_step = create_request_step(cluster, start_restore, [](LogicNode& node) {
    check_invariant(node.get_restore_progress().phase != RestorePhase::failed, "the restore has failed");
    return false;
  });
  return {create_action_step([&cluster, backup] { cluster.expect_backup_restore(backup->tick); }),
          [&cluster, request_step] { return !cluster.is_backup_restore_expected() || request_step(); }};
}

TierCopy take_cold_copy(SimulatedCluster& cluster) {
  cluster.get_context().trace.log("all disks are copied at tick={}", cluster.get_applied_tick());
  TierCopy copy{.tick = cluster.get_applied_tick(), .uncommitted_tick_count = cluster.count_ticks_since_commit()};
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
  cluster.record_disk_restore(copy.tick, copy.uncommitted_tick_count);
}

}  // namespace twinrender
