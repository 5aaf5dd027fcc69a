#pragma once

#include "simulator/scenario_faults.h"

namespace twinrender {

/// Injects overlapping random faults into a cluster that plays generate_random_scenario(), and ends them all by
/// fault_end_time. It stays within the limits under which the promises hold:
/// - fewer than half of the voters have lost data and not caught up yet;
/// - one site with room for all players is healthy.
class RandomFaults {
 public:
  /// The object must live until fault_end_time.
  RandomFaults(SimulatedCluster& cluster, const SeededRandom& random);

 private:
  // Each starts one fault, or does nothing if that would exceed a limit.
  void fail_logic_node();
  void partition_logic_nodes();
  void fail_disk();
  void restart_logic_tier();
  void restart_logic_tier_behind_minority();
  void remove_learner();
  void degrade_network();
  void fail_random_site();
  void fail_site_in_handover();
  void fail_site_and_its_replacement();
  void reset_connections();
  void step_wall_clock();
  void disturb_player();
  void replay_datagrams();

  /// Calls fail with the source or the destination of the next attempt that is in phase.
  void wait_for_phase(HandoverPhase phase, bool is_source, std::function<void(SimulatedEdge&)> fail);
  void fail_site(SimulatedEdge& edge);
  /// Returns false if the site must stay healthy. Otherwise it counts as failed for duration.
  [[nodiscard]] bool try_reserve_site(const SimulatedEdge& edge, Duration duration);
  [[nodiscard]] FaultEnd partition_site(const SimulatedEdge& edge);
  [[nodiscard]] FaultEnd block_paths(std::span<const EndpointIndex> sources,
                                     std::span<const EndpointIndex> destinations, bool is_two_way);
  /// Crashes node and makes its disk old, empty or corrupt, if the limit allows it.
  void try_lose_data(SimulatedLogicNode& node);

  /// Returns the leader half of the time.
  [[nodiscard]] SimulatedLogicNode& draw_logic_node();
  /// Returns a duration that ends by fault_end_time.
  [[nodiscard]] Duration draw_duration();
  [[nodiscard]] Duration draw_time(Duration low, Duration high);
  [[nodiscard]] auto& draw_element(const auto& elements) { return elements[random_() % std::size(elements)]; }
  void schedule_end(Duration duration, FaultEnd end);

  SimulatedCluster& cluster_;
  SeededRandom random_;
  /// By site index, when the site's last fault has ended and its feed has reconnected.
  std::vector<Duration> healthy_times_;
  /// By logic node index.
  std::vector<std::vector<SimulatedDisk::Files>> disk_copies_;
  std::size_t data_loss_count_ = 0;
};

}  // namespace twinrender
