// The faults of RandomFaults that combine a logic node's failure with a write in progress.
#include "simulator/random_faults.h"
#include "simulator/random_scenario.h"

namespace twinrender {

void RandomFaults::fail_leader_on_slow_disks() {
  // The voters may or may not have measured the new latency when the leader fails.
  const Duration delay = draw_time(0s, 2500ms);
  const Duration duration = draw_time(100ms, 1500ms);
  if (cluster_.get_time() + delay + duration > fault_end_time) {
    return;
  }
  for (const auto& node : cluster_.get_logic_nodes()) {
    if (const Duration latency = draw_time(20ms, 80ms); !node->is_disk_stalled()) {
      cluster_.get_context().trace.log("{} has disk_latency_ms={}", node->get_name(), latency / 1ms);
      node->get_disk().set_latency(latency, latency);
      schedule_end(delay + duration, [&slowed = *node] { slowed.set_disk_stalled(slowed.is_disk_stalled()); });
    }
  }
  schedule_end(delay, [this, duration] {
    if (SimulatedLogicNode* leader = cluster_.find_leader()) {
      cluster_.get_context().trace.count_event("elections on slow disks");
      const FaultAction action = draw_element(std::array{FaultAction::kill, FaultAction::pause, FaultAction::isolate});
      schedule_end(duration, start_logic_fault(cluster_, *leader, action));
    }
  });
}

/// A voter falls behind the snapshots. While it copies one, it or its source crashes, and a further voter may fail.
void RandomFaults::crash_during_snapshot_copy() {
  SimulatedLogicNode& node = draw_logic_node();
  // A leader keeps the entries of at most two intervals.
  const Duration lag =
      get_tick_duration(2 * static_cast<std::int64_t>(node.get_snapshot_interval_entry_count())) + 300ms;
  if (cluster_.get_time() + lag + 2s > fault_end_time) {
    return;
  }
  schedule_end(lag, start_logic_fault(cluster_, node, FaultAction::isolate));
  const auto crash_node = [this, &node] {
    SimulatedLogicNode* leader = cluster_.find_leader();
    SimulatedLogicNode& crashed = leader != nullptr && random_.draw_bernoulli(0.25) ? *leader : node;
    cluster_.get_context().trace.count_event("crashes in snapshot copies");
    schedule_end(draw_time(0ms, 100ms), start_logic_fault(cluster_, crashed, FaultAction::kill));
    node.set_disk_stalled(node.is_disk_stalled());
    if (SimulatedLogicNode& other = draw_logic_node(); &other != &node) {
      schedule_end(draw_duration(), start_logic_fault(cluster_, other, FaultAction::kill));
    }
  };
  schedule_end(lag, [this, &node, crash_node] {
    // The copy's writes then finish at many different points before the crash.
    node.get_disk().set_latency(1ms, 40ms);
    const auto has_received_entries = [this, &node, end_time = cluster_.get_time() + 1s,
                                       last_index = node.get_status().last_index] {
      return node.get_status().last_index != last_index || cluster_.get_time() >= end_time;
    };
    cluster_.schedule_when(has_received_entries,
                           [this, crash_node] { schedule_end(draw_time(0ms, 80ms), crash_node); });
  });
}

}  // namespace twinrender
