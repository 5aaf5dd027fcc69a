#include "simulator/scenario_faults.h"

#include "faults/fault_targets.h"
#include "faults/stolen_slices.h"
#include "protocol/time.h"
#include "simulator/active_faults.h"

namespace twinrender {
namespace {

constexpr double drain_sessions_per_s = 100;
constexpr Duration drain_timeout = 60s;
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

void stop_when(SimulatedCluster& cluster, SimulatedServer& server, Duration timeout,
               SimulatedCluster::Condition can_stop, std::function<void()> handle_exit) {
  cluster.schedule_when([&cluster, deadline = cluster.get_time() + timeout,
                         is_done = std::move(can_stop)] { return is_done() || cluster.get_time() >= deadline; },
                        [&server, callback = std::move(handle_exit)] {
                          server.crash();
                          callback();
                        });
}

double compute_cpu_quota(SimulatedEdge& edge, const Fault& fault) {
  return fault.cpu_percent / 100 * edge.get_host().get_core_usage();
}

void drain_edge(SimulatedCluster& cluster, SimulatedEdge& edge) {
  cluster.get_context().trace.log("{} drains", edge.get_name());
  edge.execute([&edge] { edge.get_node().start_drain(drain_sessions_per_s, edge.read_clock() + drain_timeout); });
}

/// These act like SIGTERM.
void terminate_edge(SimulatedCluster& cluster, SimulatedEdge& edge, std::function<void()> handle_exit) {
  drain_edge(cluster, edge);
  stop_when(
      cluster, edge, edge_stop_timeout, [&edge] { return edge.get_statistics().instance_count == 0; },
      std::move(handle_exit));
}

void terminate_logic_node(SimulatedCluster& cluster, SimulatedLogicNode& node, std::function<void()> handle_exit) {
  node.execute([&node] {
    node.call_node([](LogicNode& logic, TimePoint now) { logic.get_consensus().transfer_leadership(now); });
  });
  stop_when(
      cluster, node, logic_stop_timeout, [&node] { return node.get_status().leader_id != node.get_id(); },
      std::move(handle_exit));
}

/// One fault of the scenario, from its wait for a target to the end of its record.
class ScenarioFault final : public std::enable_shared_from_this<ScenarioFault>, private ClusterObserver {
 public:
  ScenarioFault(SimulatedCluster& cluster, std::size_t fault_index, FaultRecordMap& records,
                std::shared_ptr<ActiveFaults> active_faults)
      : cluster_(cluster),
        fault_index_(fault_index),
        fault_(cluster.get_scenario().faults[fault_index]),
        records_(records),
        active_faults_(std::move(active_faults)) {}

  void schedule_start() {
    if (fault_.action == FaultAction::restart_old_disk) {
      cluster_.schedule_at(from_seconds(get_disk_copy_time_s(fault_)),
                           std::bind_front(&ScenarioFault::copy_disks, shared_from_this()));
    }
    cluster_.schedule_at(from_seconds(fault_.at_s), [self = shared_from_this()] {
      self->cluster_.schedule_when(std::bind_front(&ScenarioFault::try_resolve_target, self),
                                   std::bind_front(&ScenarioFault::start_fault, self));
    });
  }

 private:
  std::optional<std::size_t> find_leader_index() override {
    const SimulatedLogicNode* leader = cluster_.find_leader();
    return leader != nullptr ? std::optional(leader->get_id() - 1) : std::nullopt;
  }

  bool has_active_fault(std::size_t logic_index) override {
    const SimulatedLogicNode& node = *cluster_.get_logic_nodes()[logic_index];
    return !node.is_responsive() || node.is_isolated();
  }

  std::optional<std::size_t> find_overlap_site_index(bool is_source) override {
    const SimulatedEdge* edge = find_handover_site(cluster_, HandoverPhase::warming, is_source);
    const auto& sites = cluster_.get_sites();
    const auto site = std::ranges::find(sites, edge, &std::unique_ptr<SimulatedEdge>::get);
    return site != sites.end() ? std::optional<std::size_t>(site - sites.begin()) : std::nullopt;
  }

  void copy_disks() {
    for (const auto& node : cluster_.get_logic_nodes()) {
      old_disks_[node->get_id() - 1] = node->get_disk().get_files();
    }
  }

  bool try_resolve_target() {
    target_ = resolve_fault_target(cluster_.get_scenario(), fault_index_, *this);
    return target_.has_value();
  }

  void start_fault() {
    records_[fault_index_] = {std::string(get_enum_name(fault_action_names, fault_.action)), target_->name,
                              cluster_.get_time() / 1us, std::nullopt, target_->node_id};
    const auto handle_exit = std::bind_front(&ScenarioFault::handle_process_exit, shared_from_this());
    const bool is_restart = fault_.action == FaultAction::restart;
    running_count_ = target_->site_index ? 1 : target_->logic_indexes.size();
    if (target_->site_index) {
      SimulatedEdge& edge = *cluster_.get_sites()[*target_->site_index];
      if (is_restart) {
        active_faults_->add_effect({&fault_, &edge, [&edge] { edge.start(); }});
        terminate_edge(cluster_, edge, handle_exit);
      } else {
        add_edge_effect(edge);
      }
    }
    for (const std::size_t logic_index : target_->logic_indexes) {
      SimulatedLogicNode& node = *cluster_.get_logic_nodes()[logic_index];
      if (is_restart) {
        active_faults_->add_effect({&fault_, &node, [&node] { node.start(); }});
        terminate_logic_node(cluster_, node, handle_exit);
      } else {
        active_faults_->add_effect(
            {&fault_, &node, start_logic_fault(cluster_, node, fault_.action, old_disks_[logic_index])});
      }
    }
    if (!is_restart) {
      schedule_end();
    }
  }

  void add_edge_effect(SimulatedEdge& edge) {
    ActiveFaults::Effect effect{&fault_, &edge};
    if (fault_.action == FaultAction::limit_cpu) {
      effect.reapply = [&edge, quota = compute_cpu_quota(edge, fault_)] { edge.get_host().set_cpu_quota(quota); };
    } else if (fault_.action == FaultAction::throttle_feed || fault_.action == FaultAction::drain) {
      effect.reapply = [&cluster = cluster_, &edge, &fault = fault_] {
        std::ignore = start_edge_fault(cluster, edge, fault);
      };
    }
    effect.end = start_edge_fault(cluster_, edge, fault_);
    active_faults_->add_effect(std::move(effect));
  }

  /// A restart's duration starts at the last exit.
  void handle_process_exit() {
    if (--running_count_ == 0) {
      schedule_end();
    }
  }

  void schedule_end() {
    if (const std::optional<double> duration_s = get_fault_duration_s(fault_)) {
      cluster_.schedule_at(cluster_.get_time() + from_seconds(*duration_s),
                           std::bind_front(&ScenarioFault::end_fault, shared_from_this()));
    }
  }

  void end_fault() {
    active_faults_->end_fault(fault_);
    cluster_.schedule_when(
        std::bind_front(&ScenarioFault::is_record_complete, shared_from_this()),
        [self = shared_from_this()] { self->records_[self->fault_index_].end_us = self->cluster_.get_time() / 1us; });
  }

  bool is_record_complete() {
    return !is_data_loss(fault_.action) || std::ranges::all_of(target_->logic_indexes, [this](std::size_t index) {
      return has_active_fault(index) || cluster_.get_logic_nodes()[index]->get_status().is_caught_up;
    });
  }

  SimulatedCluster& cluster_;
  std::size_t fault_index_;
  const Fault& fault_;
  FaultRecordMap& records_;
  std::shared_ptr<ActiveFaults> active_faults_;
  std::map<std::size_t, SimulatedDisk::Files> old_disks_;  ///< By logic node index.
  std::optional<ResolvedTarget> target_;
  std::size_t running_count_ = 0;  ///< Of the processes that a restart has terminated.
};

void schedule_next_slice(SimulatedCluster& cluster, const HostSlowdown& slowdown,
                         const std::shared_ptr<StolenSlices>& slices) {
  if (const std::optional<StolenSlice> slice = slices->draw_next_slice()) {
    const Duration duration = from_seconds(slice->end_s - slice->start_s);
    cluster.schedule_at(from_seconds(slice->start_s), [&cluster, &slowdown, slices, duration] {
      for (const std::size_t site_index : slowdown.site_indexes) {
        cluster.get_sites()[site_index]->steal_cpu_time(duration);
      }
      for (const std::size_t logic_index : slowdown.logic_indexes) {
        cluster.get_logic_nodes()[logic_index]->steal_cpu_time(duration);
      }
      schedule_next_slice(cluster, slowdown, slices);
    });
  }
}

}  // namespace

FaultEnd start_edge_fault(SimulatedCluster& cluster, SimulatedEdge& edge, const Fault& fault) {
  if (fault.action == FaultAction::throttle_feed) {
    edge.throttle_feed(fault.feed_kbit_per_s);
    return [&edge] { edge.throttle_feed(0); };
  }
  if (fault.action == FaultAction::limit_cpu) {
    SimulatedHost& host = edge.get_host();
    host.set_cpu_quota(compute_cpu_quota(edge, fault));
    return [&host] { host.set_cpu_quota(SimulatedHost::unlimited); };
  }
  if (fault.action != FaultAction::drain && fault.action != FaultAction::restart) {
    return start_server_fault(edge, fault.action);
  }
  if (fault.action == FaultAction::drain) {
    drain_edge(cluster, edge);
    return [&edge] { edge.execute([&edge] { edge.get_node().cancel_drain(); }); };
  }
  terminate_edge(cluster, edge, [&edge] { edge.start(); });
  return [] {};
}

FaultEnd start_logic_fault(SimulatedCluster& cluster, SimulatedLogicNode& node, FaultAction action,
                           const SimulatedDisk::Files& old_files) {
  if (action == FaultAction::restart) {
    terminate_logic_node(cluster, node, [&node] { node.start(); });
    return [] {};
  }
  FaultEnd end = start_server_fault(node, action);
  if (action == FaultAction::restart_empty_disk || action == FaultAction::restart_old_disk) {
    cluster.get_context().trace.log("{}: {}", node.get_name(), get_enum_name(fault_action_names, action));
    node.replace_disk(action == FaultAction::restart_old_disk ? old_files : SimulatedDisk::Files{});
  }
  return end;
}

void request_membership(SimulatedCluster& cluster, const Member& member, bool should_include) {
  const auto try_request = [&cluster, member, should_include] {
    bool is_accepted = false;
    if (SimulatedLogicNode* leader = cluster.find_leader()) {
      leader->execute([&] {
        is_accepted = leader->call_node([member, should_include](LogicNode& node, TimePoint now) {
          Consensus& consensus = node.get_consensus();
          return !(should_include ? consensus.add_member(now, member) : consensus.remove_member(now, member.id));
        });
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

void schedule_scenario_faults(SimulatedCluster& cluster, FaultRecordMap& records) {
  const auto active_faults = std::make_shared<ActiveFaults>();
  for (std::size_t fault_index = 0; fault_index < cluster.get_scenario().faults.size(); ++fault_index) {
    std::make_shared<ScenarioFault>(cluster, fault_index, records, active_faults)->schedule_start();
  }
  for (const NodeStall& stall : cluster.get_scenario().node_stalls) {
    SimulatedServer& server = stall.target == FaultTarget::edge_site
                                  ? static_cast<SimulatedServer&>(*cluster.get_sites()[stall.target_index])
                                  : *cluster.get_logic_nodes()[stall.target_index];
    for (const double time_s : list_stall_times_s(stall, cluster.get_scenario())) {
      cluster.schedule_at(from_seconds(time_s), [&server, &stall] { server.stall(from_seconds(stall.duration_s)); });
    }
  }
  const Scenario& scenario = cluster.get_scenario();
  for (std::size_t index = 0; index < scenario.host_slowdowns.size(); ++index) {
    schedule_next_slice(cluster, scenario.host_slowdowns[index], std::make_shared<StolenSlices>(scenario, index));
  }
}

}  // namespace twinrender
