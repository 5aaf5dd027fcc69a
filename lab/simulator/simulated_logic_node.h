#pragma once

#include <map>

#include "logic/logic_node.h"
#include "simulator/feed_link.h"
#include "simulator/memory_snapshot.h"
#include "simulator/observed_game.h"
#include "simulator/peer_links.h"
#include "simulator/simulated_server.h"

namespace twinrender {

class SimulatedLogicNode;
/// The node with id N is at index N - 1.
using LogicNodeList = std::vector<std::unique_ptr<SimulatedLogicNode>>;

/// What a node's data directory holds, as far as the injected faults tell.
enum class DiskContents : std::uint8_t {
  own,  ///< The node's own data of any age, or none.
  corrupt,
  foreign,  ///< The data of another cluster.
};

/// Hosts a LogicNode. crash() ends only the process. An error with which the node stops is a crash if a fault of the
/// disk explains it, and propagates otherwise.
class SimulatedLogicNode final : public SimulatedServer, private PeerSender, private MessageSender {
 public:
  /// Receives the node after each event that changed its applied tick.
  using TickObserver = std::function<void(SimulatedLogicNode&, Tick)>;
  using CrashObserver = std::function<void()>;

  /// settings.consensus.should_bootstrap applies only to the first start.
  SimulatedLogicNode(SimulationContext& context, NodeClock clock, EndpointIndex endpoint, LogicSettings settings,
                     const LogicNodeList& peers, TickObserver observer, CrashObserver crash_observer);

  [[nodiscard]] NodeId get_id() const { return settings_.consensus.node_id; }
  /// Requires is_running(). Change the node only through call_node().
  [[nodiscard]] LogicNode& get_node() { return *node_; }
  /// Returns call(LogicNode&, TimePoint). Requires is_running(). A replay repeats call, so it must own its captures.
  auto call_node(const auto& call) {
    if (history_) {
      history_->events.push_back({read_clock(), get_clock().get_wall_clock_offset(), call});
    }
    return call(*node_, read_clock());
  }
  /// Returns a default status unless is_running().
  [[nodiscard]] ConsensusStatus get_status();
  void log_status();
  [[nodiscard]] SimulatedDisk& get_disk() { return disk_; }
  [[nodiscard]] const std::vector<Member>& get_seed_members() const { return settings_.consensus.seed_members; }
  [[nodiscard]] std::uint64_t get_snapshot_interval_entry_count() const {
    return settings_.consensus.snapshot_interval_entry_count;
  }
  /// These take effect at the next start.
  void set_seed_members(std::vector<Member> members) { settings_.consensus.seed_members = std::move(members); }
  void set_cluster_id(ClusterId id) { settings_.consensus.cluster_id = id; }
  void install_game(const Game& game) { installed_game_ = &game; }
  [[nodiscard]] const Game& get_installed_game() const { return *installed_game_; }
  [[nodiscard]] bool runs_installed_game() const { return game_ && &game_->get_game() == installed_game_; }

  /// Messages to this node also go to duplicate, which may be null.
  void set_duplicate(SimulatedLogicNode* duplicate) { duplicate_ = duplicate; }

  /// Crashes the machine, which loses the PositionRecord.
  void cut_power();
  /// These crash the process first, and leave the PositionRecord as it is.
  void replace_disk(SimulatedDisk::Files files, DiskContents contents = DiskContents::own);
  void corrupt_disk();
  [[nodiscard]] const SimulatedPositionRecord& get_record() const { return disk_record_; }
  /// Requires a stopped process.
  void restore_record(const SimulatedPositionRecord& record);
  /// Returns null unless the process runs, SimulationContext::records_logic_events was set at its start, and it was not
  /// told to diverge.
  [[nodiscard]] std::shared_ptr<const MemorySnapshot> take_memory_snapshot();
  /// Replaces the process and the disk. snapshot may be that of another object with the same id.
  void revert_to_snapshot(std::shared_ptr<const MemorySnapshot> snapshot, ResumedClocks clocks);
  /// The process must not have read a later time.
  void rewind_monotonic_clock(TimePoint time);
  void step_wall_clock(Duration step) override;
  [[nodiscard]] std::uint64_t get_event_count() const { return event_count_; }
  [[nodiscard]] DiskContents get_disk_contents() const { return disk_contents_; }
  /// Returns whether a start, a long pause or a fault of the clocks has sent the node to the rejoin gate, where it is.
  [[nodiscard]] bool is_in_required_gate() const { return is_in_gate_ && (is_in_first_gate_ || may_hide_rollback_); }
  /// Returns whether the node has applied an entry beyond the log that it copied in its last gate.
  [[nodiscard]] bool is_ready() const {
    return !is_in_gate_ && gate_last_index_ && observed_status_.applied_index > *gate_last_index_;
  }
  /// Returns whether the node is in the gate after an empty or corrupt disk, a long pause or a fault of the clocks.
  [[nodiscard]] bool has_suspect_log() const {
    return is_in_gate_ &&
           (may_hide_rollback_ || (is_in_first_gate_ && !has_stored_log_) || disk_contents_ == DiskContents::corrupt);
  }
  /// Returns whether the node found a log at its last start.
  [[nodiscard]] bool has_stored_log() const { return has_stored_log_; }
  /// Makes every write take longer than an election timeout.
  void set_disk_stalled(bool is_stalled);
  /// No write completes while the disk is blocked.
  void set_disk_blocked(bool is_blocked);
  void set_disk_full(bool is_full);
  [[nodiscard]] bool is_disk_stalled() const { return is_disk_stalled_; }
  /// A node with a stalled or blocked disk cannot be part of a quorum.
  [[nodiscard]] bool can_write() const { return !is_disk_stalled_ && !is_disk_blocked_; }

  /// Each snapshot chunk occupies the link to this node for chunk_time, and later messages wait behind it.
  void set_snapshot_chunk_time(Duration chunk_time) { snapshot_chunk_time_ = chunk_time; }
  [[nodiscard]] Duration get_snapshot_chunk_time() const { return snapshot_chunk_time_; }

  /// See ObservedGame. The divergence ends with the process, unless a snapshot holds it.
  void diverge_at_next_input();
  [[nodiscard]] bool has_diverged() const { return game_ && game_->has_diverged(); }
  /// The state can equal the other nodes' again: after the avatar has left, a snapshot copy or a restore.
  void record_convergence() { has_converged_ = true; }
  [[nodiscard]] bool is_diverged() const { return has_diverged() && (!has_converged_ || observed_status_.is_halted); }
  /// Returns whether its divergence has stopped the log. The state may have converged after the last checkpoint.
  [[nodiscard]] bool is_disputed() const { return has_diverged() && is_disputed_; }

  // For PeerLinks.
  void handle_peer_message(NodeId sender_id, Bytes message);

  // For FeedLink.
  [[nodiscard]] ConnectionId accept_connection(FeedLink& link);
  void handle_edge_message(ConnectionId connection_id, Bytes message);
  void handle_edge_disconnect(ConnectionId connection_id);

 private:
  void handle_start() override;
  void handle_crash() override;
  void handle_timer() override;
  void finish_event() override;
  void send_to_peer(const Member& peer, Bytes message) override;
  void send_message(ConnectionId connection_id, Bytes message) override;
  void check_divergence(const ConsensusStatus& status, const ConsensusStatus& previous);
  void track_gate(const ConsensusStatus& status);
  void crash_on_expected_error(const auto& action);
  void create_node(TimePoint now, LogicSettings settings, const Game& game);
  void replay_process(const MemorySnapshot& snapshot);

  LogicSettings settings_;
  const LogicNodeList& peers_;
  SimulatedLogicNode* duplicate_ = nullptr;
  TickObserver observer_;
  CrashObserver crash_observer_;
  SimulatedDisk disk_;
  SimulatedPositionRecord disk_record_;
  DiskContents disk_contents_ = DiskContents::own;
  bool has_stored_log_ = false;
  bool is_in_first_gate_ = true;
  /// Since the last gate, there was a long pause, a fault of the clocks or a return to a memory snapshot.
  bool may_hide_rollback_ = false;
  bool is_in_gate_ = true;
  std::optional<std::uint64_t> gate_last_index_;  ///< Absent until the node has caught up.
  Duration event_time_{};
  std::optional<ProcessHistory> history_;
  /// These two are set during a replay.
  std::shared_ptr<const MemorySnapshot> replayed_snapshot_;
  std::optional<Duration> replayed_wall_clock_offset_;
  /// How far the peers' view of the monotonic clock is ahead of it. See ResumedClocks::undetectable.
  Duration hidden_time_{};
  std::uint64_t event_count_ = 0;
  bool is_disk_stalled_ = false;
  bool is_disk_blocked_ = false;
  bool is_disk_full_ = false;
  PeerLinks peer_links_;
  Duration snapshot_chunk_time_{};
  const Game* installed_game_;
  std::optional<ObservedGame> game_;
  std::map<ConnectionId, FeedLink*> connections_;
  ConnectionId last_connection_id_ = 0;
  std::unique_ptr<LogicNode> node_;
  ConsensusStatus observed_status_;
  std::uint64_t diverged_entry_count_ = 0;
  bool has_converged_ = false;
  bool is_disputed_ = false;
};

}  // namespace twinrender
