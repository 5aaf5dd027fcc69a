#pragma once

#include "history/evaluation.h"
#include "history/history_checker.h"
#include "history/history_tee.h"
#include "simulator/cluster_options.h"
#include "simulator/invariant_checker.h"
#include "simulator/outage_monitor.h"
#include "simulator/session_checker.h"
#include "simulator/simulated_device.h"

namespace twinrender {

/// A datagram between a player and a site, on the site's side of the emulated link.
struct RadioDatagram {
  LinkDirection direction{};
  std::size_t player_index = 0;
  std::size_t site_index = 0;
  ByteView data;
  Address destination;
};

/// By index into Scenario::faults.
using FaultRecordMap = std::map<std::size_t, FaultRecord>;

/// The real logic nodes, edges and clients of a scenario, in virtual time. A run depends only on the arguments and the
/// calls. Every function that advances time throws InvariantError if a node or the InvariantChecker fails a check.
/// docs/simulator.md has an example.
class SimulatedCluster {
 public:
  using Condition = std::function<bool()>;
  /// Returns false to drop the datagram.
  using DatagramFilter = std::function<bool(const RadioDatagram&)>;

  /// Starts the cluster and returns when it is ready, at scenario time 0. The scenario's faults happen by themselves.
  SimulatedCluster(Scenario scenario, const Game& game, ClusterOptions options = {});
  SimulatedCluster(const SimulatedCluster&) = delete;
  SimulatedCluster& operator=(const SimulatedCluster&) = delete;

  /// Returns the scenario time.
  [[nodiscard]] Duration get_time() const { return context_.scheduler.get_time() - start_time_; }
  void advance_time(Duration duration);
  /// Tests condition every millisecond. Returns false if it is still false after timeout.
  [[nodiscard]] bool run_until(const Condition& condition, Duration timeout);
  /// The phases of the join do not count.
  [[nodiscard]] bool run_until_phase(std::string_view player_id, HandoverPhase phase, Duration timeout = 60s);
  [[nodiscard]] bool run_until_served_by(std::string_view player_id, std::string_view site_id, Duration timeout = 60s);
  void run_to_end();
  /// Runs action at a scenario time, or as soon as condition holds.
  void schedule_at(Duration time, Scheduler::Action action);
  void schedule_when(Condition condition, Scheduler::Action action);

  /// These fail check_invariant for an unknown id. The results have the functions that inject faults.
  [[nodiscard]] SimulatedEdge& get_site(std::string_view site_id);
  [[nodiscard]] SimulatedDevice& get_player(std::string_view player_id);
  [[nodiscard]] const EdgeList& get_sites() const { return edges_; }
  [[nodiscard]] const std::vector<std::unique_ptr<SimulatedDevice>>& get_players() const { return devices_; }
  /// The first voters come first. The list includes retired nodes.
  [[nodiscard]] const LogicNodeList& get_logic_nodes() const { return logic_nodes_; }
  /// Returns the responsive, ready leader of the highest term, or null.
  [[nodiscard]] SimulatedLogicNode* find_leader() const;
  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] SimulationContext& get_context() { return context_; }
  [[nodiscard]] const TokenKey& get_token_key() const { return token_key_; }
  void set_datagram_filter(DatagramFilter filter) { datagram_filter_ = std::move(filter); }

  /// Starts another process with the credentials and the remaining route of player, and leaves player as it is. The new
  /// process is a player of its own, named ID.N. Requires ClusterOptions::player_restart_count_max.
  SimulatedDevice& restart_player(const SimulatedDevice& player);
  /// Returns why the player's session ended, if it was replaced or rolled back. The player has then left.
  [[nodiscard]] std::optional<AttemptReason> get_end_reason(const SimulatedDevice& player) const {
    return session_checker_.get_end_reason(player.get_player_index());
  }
  /// Starts a second edge with the site id of edge, at another address. From then on, a directory that names that
  /// address is a violation.
  SimulatedEdge& start_duplicate_edge(const SimulatedEdge& edge);

  /// Returns a second machine with the id of node, an empty disk and no process. No edge connects to it.
  SimulatedLogicNode& create_duplicate_voter(SimulatedLogicNode& node);
  /// See OutageMonitor::set_forking_leader().
  void set_forking_leader(NodeId id) { outage_monitor_->set_forking_leader(id); }

  /// Returns the members in the operator's configuration file.
  [[nodiscard]] const std::vector<Member>& get_members() const { return members_; }
  /// Configures the id that a recovery has drawn for the edges, and for the logic nodes that are created later.
  void record_recovery(ClusterId id, std::uint64_t founding_term, NodeId holder_id);
  [[nodiscard]] ClusterId get_cluster_id() const { return cluster_id_; }
  /// The operator's side of a change of voters. replace_voter() calls them in this order.
  [[nodiscard]] Member add_voter_node();
  void announce_removal(NodeId id);
  void retire_logic_node(NodeId id);

  /// Returns the newest tick that any logic node has applied.
  [[nodiscard]] Tick get_applied_tick() const { return applied_tick_; }
  /// Tells the checkers that the logic tier, which is stopped, continues from the state at restored_tick.
  void record_disk_restore(Tick restored_tick, Tick copied_tick_max);
  /// Tells the checkers that the next restore through the log is of the state at backup_tick.
  void expect_backup_restore(Tick backup_tick) { expected_backup_tick_ = backup_tick; }
  [[nodiscard]] Tick get_backup_restore_tick() const { return backup_restore_tick_; }
  [[nodiscard]] bool is_backup_restore_expected() const { return expected_backup_tick_.has_value(); }

  [[nodiscard]] const PlayerCounters& get_player_counters() const { return player_context_->counters; }
  /// Returns the player's finished attempts. A completed one appears 1 s after its switch.
  [[nodiscard]] const std::vector<HandoverRecord>& get_attempts(std::string_view player_id) const;
  [[nodiscard]] const OutageMonitor& get_outages() const { return *outage_monitor_; }
  [[nodiscard]] std::span<const SiteLoadRecord> get_site_loads() const { return site_loads_; }
  /// Returns the records of the scenario's faults that have started.
  [[nodiscard]] std::vector<FaultRecord> get_fault_records() const;
  /// Returns whether no edge holds an instance or a reservation, and the leader's log holds no instance.
  [[nodiscard]] bool is_idle() const;
  /// Makes the remaining players leave, and returns the figures and the verdict. Call it once. Time may advance
  /// afterwards. Without edge_faults, only the times at which an edge was down or cut off can explain a gap.
  [[nodiscard]] Evaluation evaluate_run(std::optional<std::vector<FaultRecord>> edge_faults = std::nullopt);

 private:
  [[nodiscard]] NodeClock draw_clock();
  void create_logic_nodes();
  [[nodiscard]] std::unique_ptr<SimulatedLogicNode> create_logic_node(NodeId id, bool should_bootstrap,
                                                                      const NodeClock& clock);
  void distribute_members();
  void create_edges();
  [[nodiscard]] std::unique_ptr<SimulatedEdge> start_edge(std::size_t site_index, const Address& address);
  [[nodiscard]] EndpointIndex allocate_endpoint();
  void create_players();
  void start_device(const SessionCredentials& credentials);
  void handle_client_event(std::size_t player_index, const ClientEvent& event);
  void repeat_action(Duration interval, Scheduler::Action action);
  void check_logic_state(SimulatedLogicNode& node, Tick tick);
  [[nodiscard]] bool is_changed_by_recovery(SimulatedLogicNode& node, Tick tick);
  void record_backup_restore(Tick restore_tick);
  void sample_site_loads();
  [[nodiscard]] bool can_pass(const RadioDatagram& datagram);

  Scenario scenario_;
  ClusterOptions options_;
  std::shared_ptr<const Game> game_;
  SimulationContext context_;
  TokenKey token_key_;
  Duration start_time_{};
  Tick applied_tick_ = 0;
  std::pair<NodeId, std::uint64_t> diverged_run_;  ///< The id and crash count of the last diverged node.
  std::optional<Tick> expected_backup_tick_;
  Tick backup_restore_tick_ = 0;  ///< Of the last entry that replaced the world.
  Duration last_restore_time_{};  ///< Of a backup or a cold copy.
  HistoryChecker history_checker_;
  InvariantChecker invariant_checker_;
  SessionChecker session_checker_;
  HistoryTee cluster_checkers_;
  HistoryTee checkers_;
  std::optional<TickRepeatingSink> planted_sink_;
  std::optional<HistoryTee> checkers_and_observer_;
  std::optional<PlayerContext> player_context_;
  EndpointIndex last_endpoint_ = ServerNetwork::radio_endpoint;
  std::vector<Member> members_;
  ClusterId cluster_id_ = 0;
  /// By the founding term of each recovery, the first tick that a node has had from that term on.
  std::map<std::uint64_t, std::optional<Tick>> founding_ticks_;
  LogicNodeList logic_nodes_;
  LogicNodeList duplicate_voters_;
  EdgeList edges_;
  EdgeList duplicate_edges_;
  std::vector<std::unique_ptr<SimulatedDevice>> devices_;
  std::optional<OutageMonitor> outage_monitor_;
  std::vector<SiteLoadRecord> site_loads_;
  FaultRecordMap fault_records_;
  DatagramFilter datagram_filter_;
};

}  // namespace twinrender
