#include "simulator/scenario_faults.h"

#include "protocol/time.h"

namespace twinrender {
namespace {

constexpr double drain_sessions_per_s = 100;
/// After SIGTERM a process exits at the latest after this.
constexpr Duration edge_stop_timeout = 60s;
constexpr Duration logic_stop_timeout = 1s;

FaultEnd start_server_fault(SimulatedServer& server, FaultAction action) {
  if (action == FaultAction::pause) {
    server.pause();
    return [&server] { server.resume(); };
  }
  if (action == FaultAction::isolate) {
    server.isolate();
    return [&server] { server.reconnect(); };
  }
  server.crash();
  return [&server] { server.start(); };
}

void restart_when(SimulatedCluster& cluster, SimulatedServer& server, Duration timeout,
                  SimulatedCluster::Condition can_stop) {
  cluster.schedule_when([&cluster, deadline = cluster.get_time() + timeout,
                         is_done = std::move(can_stop)] { return is_done() || cluster.get_time() >= deadline; },
                        [&server] {
                          server.crash();
                          server.start();
                        });
}

std::vector<SimulatedLogicNode*> find_logic_targets(const SimulatedCluster& cluster, const Fault& fault) {
  const SimulatedLogicNode* leader = cluster.find_leader();
  std::vector<SimulatedLogicNode*> targets;
  for (const auto& node : cluster.get_logic_nodes()) {
    const bool is_follower = leader != nullptr && node.get() != leader && node->is_responsive();
    if (fault.target == FaultTarget::logic_all || (fault.target == FaultTarget::logic_leader && node.get() == leader) ||
        (fault.target == FaultTarget::logic_follower && is_follower && targets.empty()) ||
        (fault.target == FaultTarget::logic_node && node->get_id() == fault.target_index + 1)) {
      targets.push_back(node.get());
    }
  }
  return targets;
}

SimulatedEdge* find_edge_target(SimulatedCluster& cluster, const Fault& fault) {
  if (fault.target == FaultTarget::handover_source || fault.target == FaultTarget::handover_destination) {
    return find_handover_site(cluster, HandoverPhase::warming, fault.target == FaultTarget::handover_source);
  }
  return fault.target == FaultTarget::edge_site ? cluster.get_sites()[fault.target_index].get() : nullptr;
}

void schedule_fault(SimulatedCluster& cluster, const Fault& fault) {
  const auto old_disks = std::make_shared<std::map<NodeId, SimulatedDisk::Files>>();
  if (fault.action == FaultAction::restart_old_disk) {
    cluster.schedule_at(from_seconds(fault.at_s / 2), [&cluster, old_disks] {
      for (const auto& node : cluster.get_logic_nodes()) {
        (*old_disks)[node->get_id()] = node->get_disk().get_files();
      }
    });
  }
  const auto has_target = [&cluster, &fault] {
    return find_edge_target(cluster, fault) != nullptr || !find_logic_targets(cluster, fault).empty();
  };
  const auto start_fault = [&cluster, &fault, old_disks] {
    std::vector<FaultEnd> ends;
    if (SimulatedEdge* edge = find_edge_target(cluster, fault)) {
      ends.push_back(start_edge_fault(cluster, *edge, fault));
    }
    for (SimulatedLogicNode* node : find_logic_targets(cluster, fault)) {
      ends.push_back(start_logic_fault(cluster, *node, fault.action, (*old_disks)[node->get_id()]));
    }
    if (fault.duration_s) {
      for (FaultEnd& end : ends) {
        cluster.schedule_at(cluster.get_time() + from_seconds(*fault.duration_s), std::move(end));
      }
    }
  };
  cluster.schedule_at(from_seconds(fault.at_s),
                      [&cluster, has_target, start_fault] { cluster.schedule_when(has_target, start_fault); });
}

}  // namespace

FaultEnd start_edge_fault(SimulatedCluster& cluster, SimulatedEdge& edge, const Fault& fault) {
  if (fault.action == FaultAction::throttle_feed) {
    edge.throttle_feed(fault.feed_kbit_per_s);
    return [&edge] { edge.throttle_feed(0); };
  }
  if (fault.action != FaultAction::drain && fault.action != FaultAction::restart) {
    return start_server_fault(edge, fault.action);
  }
  cluster.get_context().trace.log("{} drains", edge.get_name());
  edge.execute([&edge] { edge.get_node().start_drain(drain_sessions_per_s); });
  if (fault.action == FaultAction::drain) {
    return [&edge] { edge.execute([&edge] { edge.get_node().cancel_drain(); }); };
  }
  restart_when(cluster, edge, edge_stop_timeout, [&edge] { return edge.get_statistics().instance_count == 0; });
  return [] {};
}

FaultEnd start_logic_fault(SimulatedCluster& cluster, SimulatedLogicNode& node, FaultAction action,
                           const SimulatedDisk::Files& old_files) {
  if (action == FaultAction::restart) {
    node.execute([&node] { node.get_node().get_consensus().transfer_leadership(node.read_clock()); });
    restart_when(cluster, node, logic_stop_timeout, [&node] { return node.get_status().leader_id != node.get_id(); });
    return [] {};
  }
  FaultEnd end = start_server_fault(node, action);
  if (action == FaultAction::restart_empty_disk || action == FaultAction::restart_old_disk) {
    cluster.get_context().trace.log("{}: {}", node.get_name(), get_enum_name(fault_action_names, action));
    node.get_disk().restore_files(action == FaultAction::restart_old_disk ? old_files : SimulatedDisk::Files{});
  }
  return end;
}

void request_membership(SimulatedCluster& cluster, const Member& member, bool should_include) {
  const auto try_request = [&cluster, member, should_include] {
    bool is_accepted = false;
    if (SimulatedLogicNode* leader = cluster.find_leader()) {
      leader->execute([&] {
        Consensus& consensus = leader->get_node().get_consensus();
        const TimePoint now = leader->read_clock();
        is_accepted = !(should_include ? consensus.add_member(now, member) : consensus.remove_member(now, member.id));
      });
    }
    return is_accepted;
  };
  cluster.schedule_when(try_request, [&cluster, member, should_include] {
    cluster.get_context().trace.log("{}: is_member={} is requested", member.address, should_include);
  });
}

SimulatedEdge* find_handover_site(SimulatedCluster& cluster, HandoverPhase phase, bool is_source) {
  for (const auto& player : cluster.get_players()) {
    const ClientStatus status = player->get_status();
    if (status.phase != phase || status.serving_site_id.empty() || player->has_left()) {
      continue;
    }
    // After the switch the destination serves, and the client no longer names the source.
    return &cluster.get_site(is_source || phase == HandoverPhase::switched ? status.serving_site_id
                                                                           : status.destination_site_id);
  }
  return nullptr;
}

void schedule_scenario_faults(SimulatedCluster& cluster) {
  for (const Fault& fault : cluster.get_scenario().faults) {
    schedule_fault(cluster, fault);
  }
}

}  // namespace twinrender
