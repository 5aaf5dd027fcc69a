#pragma once

#include "simulator/procedures.h"
#include "simulator/scenario_faults.h"

namespace twinrender {

/// For ClusterOptions::player_restart_count_max.
inline constexpr std::size_t random_fault_count_max = 14;

/// Injects overlapping random faults into a cluster that plays generate_random_scenario(), and ends them all by
/// fault_end_time. It stays within the limits under which the promises hold:
/// - fewer than half of the voters, or two of four, have lost data and not caught up yet, and none beside a clone or a
///   memory snapshot;
/// - with three voters, a return to a memory snapshot is detectable;
/// - one site with room for all players is healthy;
/// - a site is healthy while it has a duplicate;
/// - the operator runs one procedure at a time. It may end after fault_end_time.
class RandomFaults {
 public:
  /// The object must live as long as the cluster runs.
  RandomFaults(SimulatedCluster& cluster, const SeededRandom& random);

  [[nodiscard]] bool is_procedure_running() const { return is_procedure_running_; }

 private:
  /// Including retired ones.
  static constexpr std::size_t logic_node_count_max = 14;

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
  void fail_renderers();
  void reset_connections();
  void step_wall_clock();
  void disturb_logic_clock();
  void roll_back_voter();
  void resume_replaced_voter();
  void disturb_player();
  void replay_datagrams();
  void restart_player();
  void mount_foreign_disk();
  void duplicate_site();
  void block_leader_disk();
  void slow_down_snapshot_link();
  void fail_leader_on_slow_disks();
  void crash_during_snapshot_copy();
  void diverge_replica();
  void diverge_replica_without_majority();
  void abandon_command();
  void replace_voters();
  void crash_beside_membership_change();
  void restore_cold_copy();
  void recover_from_survivors();
  void restore_live_backup();
  void upgrade_rules();

  void copy_disks();
  /// Kills the process of node or cuts its power.
  void crash_logic_node(SimulatedLogicNode& node);
  /// Returns false if node is down or another one diverges.
  bool try_diverge_replica(SimulatedLogicNode& node);
  /// Often fails the leader. Returns for how long the operator sends no request.
  [[nodiscard]] Duration start_operator_absence();
  [[nodiscard]] Procedure draw_voter_replacement();
  [[nodiscard]] Procedure draw_backup_restore();
  /// Starts the retired node again for some time, with its disk and its old configuration.
  [[nodiscard]] Procedure draw_removed_voter_return(SimulatedLogicNode& node);
  /// Restarts all logic nodes. Those in old_disks get these files, and start with dead_voter before the others.
  void restart_behind_old_disks(SimulatedLogicNode& replaced_voter, SimulatedLogicNode& dead_voter,
                                const std::map<SimulatedLogicNode*, SimulatedDisk::Files>& old_disks);
  struct Rollback;
  [[nodiscard]] std::shared_ptr<Rollback> draw_rollback();
  /// Returns false if the limit or the node's state forbids it.
  [[nodiscard]] bool try_save_machine(Rollback& rollback);
  void return_to_saved_machine(Rollback& rollback);
  /// Separates the lagging voters, the rolled-back machine and joining_count holders from the other logic nodes.
  void partition_rolled_back_voter(Rollback& rollback, std::size_t joining_count);
  void end_rollback(const std::shared_ptr<Rollback>& rollback);
  /// Returns whether no member has lost data that it has not copied again.
  [[nodiscard]] bool has_all_data() const;
  /// Forbids any loss of data until every member has caught up.
  void protect_recovered_log();
  /// Half of the time, restarts as many edges as the limit allows.
  void restart_edges();
  /// Does nothing while another procedure runs.
  void try_start_procedure(Procedure procedure);
  /// Returns false if the limit forbids that node loses its data. Otherwise it counts as lost until it has caught up.
  [[nodiscard]] bool try_reserve_data_loss(SimulatedLogicNode& node);
  [[nodiscard]] std::size_t get_data_loss_count_max() const { return (cluster_.get_scenario().logic_voters - 1) / 2; }
  /// Returns how many voters a quorum can spare.
  [[nodiscard]] std::size_t get_spare_voter_count() const;
  [[nodiscard]] SimulatedDevice& draw_player();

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
  /// By site index, when the site's last duplicate has stopped and its messages have arrived.
  std::vector<Duration> duplicate_end_times_;
  std::map<NodeId, std::vector<SimulatedDisk::Files>> disk_copies_;
  std::size_t data_loss_count_ = 0;
  /// The last tick before the last restore of a cold copy. The checkers need disjoint ranges of rolled-back ticks.
  Tick abandoned_tick_ = 0;
  bool is_procedure_running_ = false;
  /// After a recovery, a learner may hold the only copy of the log.
  bool is_log_protected_ = false;
  bool is_replica_diverging_ = false;
};

}  // namespace twinrender
