#pragma once

#include "history/evaluation.h"
#include "history/history_checker.h"
#include "history/history_tee.h"
#include "simulator/cluster_options.h"
#include "simulator/invariant_checker.h"
#include "simulator/outage_monitor.h"
#include "simulator/simulated_device.h"

namespace twinrender {

/// A datagram between a player and a site, on the site's side of the emulated link.
struct RadioDatagram {
  LinkDirection direction{};
  std::size_t player_index = 0;
  std::size_t site_index = 0;
  ByteView data;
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
  /// The voters come first.
  [[nodiscard]] const LogicNodeList& get_logic_nodes() const { return logic_nodes_; }
  /// Returns the responsive, ready leader of the highest term, or null.
  [[nodiscard]] SimulatedLogicNode* find_leader() const;
  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] SimulationContext& get_context() { return context_; }
  void set_datagram_filter(DatagramFilter filter) { datagram_filter_ = std::move(filter); }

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
  /// afterwards.
  [[nodiscard]] Evaluation evaluate_run();

 private:
  [[nodiscard]] NodeClock draw_clock();
  void create_logic_nodes();
  void create_edges();
  void create_players();
  void repeat_action(Duration interval, Scheduler::Action action);
  void check_logic_state(SimulatedLogicNode& node, Tick tick);
  void sample_site_loads();
  [[nodiscard]] bool can_pass(const RadioDatagram& datagram);

  Scenario scenario_;
  ClusterOptions options_;
  SimulationContext context_;
  TokenKey token_key_;
  Duration start_time_{};
  HistoryChecker history_checker_;
  InvariantChecker invariant_checker_;
  HistoryTee checkers_;
  std::optional<HistoryTee> checkers_and_observer_;
  std::optional<PlayerContext> player_context_;
  LogicNodeList logic_nodes_;
  EdgeList edges_;
  std::vector<std::unique_ptr<SimulatedDevice>> devices_;
  std::optional<OutageMonitor> outage_monitor_;
  std::vector<SiteLoadRecord> site_loads_;
  FaultRecordMap fault_records_;
  DatagramFilter datagram_filter_;
};

}  // namespace twinrender
