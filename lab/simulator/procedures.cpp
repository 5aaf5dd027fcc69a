#include "simulator/procedures.h"

#include "logic/consensus/membership.h"
#include "logic/consensus/storage_format.h"
#include "logic/state/format_migration.h"
#include "protocol/errors.h"
#include "simulator/recovery_procedure.h"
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
    leader->execute([leader, request_change] {
      leader->call_node(
          [request_change](LogicNode& node, TimePoint now) { request_change(node.get_consensus(), now); });
    });
    return false;
  };
}

/// Returns the leader if it has applied the newest tick.
SimulatedLogicNode* find_current_leader(const SimulatedCluster& cluster) {
  SimulatedLogicNode* leader = cluster.find_leader();
  return leader != nullptr && leader->get_node().get_statistics().applied_tick == cluster.get_applied_tick() ? leader
                                                                                                             : nullptr;
}

/// What an operator's commands can change.
struct OperatorEffects {
  std::vector<Member> members;
  std::uint64_t restore_count = 0;
  Tick replaced_world_tick = 0;

  bool operator==(const OperatorEffects&) const = default;
};

/// Lasts for duration. Once the logic tier has worked for 2 s, no earlier request may take effect.
Step create_absence_step(SimulatedCluster& cluster, Duration duration) {
  return [&cluster, end_time = cluster.get_time() + duration, service_time = cluster.get_time(),
          expected = std::optional<OperatorEffects>()]() mutable {
    if (cluster.get_time() >= end_time) {
      return true;
    }
    if (!expected && !cluster.get_context().is_quorum_present) {
      service_time = cluster.get_time();
    }
    if (SimulatedLogicNode* leader = cluster.get_time() >= service_time + 2s ? find_current_leader(cluster) : nullptr) {
      const ReplicaStatus status = leader->get_node().get_replica_status();
      OperatorEffects effects{leader->get_node().get_consensus().get_members(), status.restore_count,
                              status.replaced_world_tick};
      // RandomFaults removes and adds the scenario's learners independently of any procedure.
      std::erase_if(effects.members, [&scenario = cluster.get_scenario()](const Member& member) {
        return member.id > scenario.logic_voters && member.id <= scenario.logic_voters + scenario.logic_learners;
      });
      check_invariant(std::exchange(expected, effects).value_or(effects) == effects,
                      "an abandoned command has taken effect more than 2 s after its last request");
    }
    return false;
  };
}

Tick find_tick_max(const SimulatedDisk::Files& files) {
  Tick tick = 0;
  for (const auto& [name, contents] : files) {
    const std::optional<SegmentNumber> number = parse_segment_name(name);
    const SegmentContents segment = number ? decode_segment(*number, contents) : SegmentContents{};
    for (const LogRecord& record : segment.records) {
      if (const auto* stored = std::get_if<EntryRecord>(&record);
          stored != nullptr && stored->entry.kind == EntryKind::command) {
        Bytes commands;
        tick = std::max(tick, decode_entry(stored->entry.data, commands).value_or(TickEntry{}).tick);
      }
    }
  }
  return tick;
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
      // A rolling restart waits for /readyz, which also needs a leader.
      const ConsensusStatus status = node.get_status();
      return node.runs_installed_game() && (!is_voter || (status.is_caught_up && status.leader_id != 0));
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
  return [&cluster, result = std::move(backup), node = static_cast<SimulatedLogicNode*>(nullptr),
          crash_count = std::uint64_t{0}]() mutable {
    if (node == nullptr || node->get_crash_count() != crash_count || node->get_status().is_halted) {
      node = cluster.find_leader();
      if (node != nullptr) {
        crash_count = node->get_crash_count();
        node->execute([leader = node] {
          leader->call_node([](LogicNode& logic, TimePoint /*now*/) { logic.request_backup(); });
        });
      }
      return false;
    }
    const auto take_backup = [](LogicNode& logic, TimePoint /*now*/) { return logic.take_backup(); };
    const std::optional<Backup> taken = node->is_responsive() ? node->call_node(take_backup) : std::nullopt;
    if (taken) {
      cluster.get_context().trace.log("a backup of tick={} is taken", taken->tick);
      *result = *taken;
    }
    return taken.has_value();
  };
}

Procedure restore_backup(SimulatedCluster& cluster, std::shared_ptr<const Backup> backup) {
  const auto request_restore = [&cluster, backup, restore_id = cluster.get_context().random() | 1U] {
    if (SimulatedLogicNode* leader = cluster.is_backup_restore_expected() ? cluster.find_leader() : nullptr) {
      leader->call_node([backup, restore_id](LogicNode& node, TimePoint now) {
        OperatorRequests& requests = *node.find_operator_requests();
        if (!requests.continue_restore(restore_id, now + operator_request_lifetime)) {
          const auto refusal = requests.stage_restore(now, {restore_id, true, encode_backup(*backup)}, *backup);
          check_invariant(!refusal, "the restore is refused: {}", refusal.value_or(""));
        }
      });
    }
    return !cluster.is_backup_restore_expected();
  };
  const auto save_replaced_world = [&cluster] {
    SimulatedLogicNode* leader = cluster.find_leader();
    const std::optional<Backup> world = leader != nullptr ? leader->get_node().get_replaced_world() : std::nullopt;
    check_invariant(!world || world->tick == cluster.get_backup_restore_tick(),
                    "the replaced world is not of the restore's tick={}", cluster.get_backup_restore_tick());
    return world.has_value();
  };
  const auto release_replaced_world = [&cluster] {
    SimulatedLogicNode* leader = find_current_leader(cluster);
    if (leader == nullptr) {
      return false;
    }
    const ReplicaStatus status = leader->get_node().get_replica_status();
    const RestorePartCommand command{.restore_count = status.restore_count, .step = RestoreStep::release};
    leader->call_node([command](LogicNode& node, TimePoint now) {
      node.find_operator_requests()->add_command(now, command, now + operator_request_lifetime);
    });
    return status.replaced_world_tick == 0;
  };
  return {create_action_step([&cluster, backup] { cluster.expect_backup_restore(backup->tick); }), request_restore,
          save_replaced_world, release_replaced_world};
}

Step abandon_procedure(SimulatedCluster& cluster, Procedure procedure, Abandonment abandonment) {
  return [&cluster, steps = std::move(procedure), plan = std::move(abandonment), index = std::size_t{0},
          start_time = Duration::max(), absence = Step()]() mutable {
    if (absence && !absence()) {
      return false;
    }
    while (index < steps.size() && steps[index]()) {
      ++index;
    }
    if (index >= plan.step_index) {
      start_time = std::min(start_time, cluster.get_time() + plan.delay);
    }
    if (!absence && index < steps.size() && cluster.get_time() >= start_time) {
      cluster.get_context().trace.log("the operator abandons step_index={}", index);
      cluster.get_context().trace.count_event("commands abandoned");
      absence = create_absence_step(cluster, plan.start_absence());
    }
    return index == steps.size();
  };
}

TierCopy take_cold_copy(SimulatedCluster& cluster) {
  cluster.get_context().trace.log("all disks are copied at tick={}", cluster.get_applied_tick());
  TierCopy copy{.tick = cluster.get_applied_tick()};
  for (const auto& node : cluster.get_logic_nodes()) {
    const bool was_running = node->is_running();
    node->crash();
    copy.disks[node->get_id()] = node->get_disk().get_files();
    copy.tick_max = std::max(copy.tick_max, find_tick_max(node->get_disk().get_files()));
    if (was_running) {
      cluster.schedule_at(cluster.get_time(), [&started = *node] { started.start(); });
    }
  }
  return copy;
}

void replace_disks(SimulatedCluster& cluster, const TierCopy& copy, Duration downtime) {
  for (const auto& node : cluster.get_logic_nodes()) {
    node->replace_disk(copy.disks.at(node->get_id()));
    cluster.schedule_at(cluster.get_time() + downtime, [&started = *node] { started.start(); });
  }
  cluster.record_disk_restore(copy.tick, copy.tick_max);
}

void restore_disks(SimulatedCluster& cluster, const TierCopy& copy, Duration downtime) {
  replace_disks(cluster, copy, downtime);
  std::vector<SimulatedLogicNode*> members;
  for (const Member& member : cluster.get_members()) {
    members.push_back(cluster.get_logic_nodes()[member.id - 1].get());
  }
  recover_cluster(cluster, members);
}

}  // namespace twinrender
