#pragma once

#include <functional>
#include <map>
#include <random>
#include <set>

#include "logic/consensus/consensus.h"
#include "simulator/simulated_disk.h"
#include "simulator/simulated_position_record.h"

namespace twinrender {

/// An applied entry was lost or differs between nodes, or a node answered too early.
class SafetyViolation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A bug that the cluster plants in its nodes from outside.
enum class ConsensusBug { none, acknowledge_before_commit };

struct ClusterSettings {
  std::uint64_t seed = 1;
  NodeId voter_count = 3;
  NodeId learner_count = 0;
  std::uint64_t snapshot_interval_entry_count = 100;
  std::size_t entry_size = 16;
  std::size_t snapshot_size = 16;
  /// Whether stop_node() only kills the process. Otherwise the machine reboots and loses a sole voter's PositionRecord.
  bool keeps_records = false;
  ConsensusBug planted_bug = ConsensusBug::none;
  SafetyRule disabled_rule = SafetyRule::none;
  /// Required by take_memory_snapshot().
  bool records_calls = false;
};

struct NetworkConditions {
  Duration delay_min = 500us;
  Duration delay_max = 2ms;
  int loss_percent = 0;
  int duplicate_percent = 0;
  bool can_reorder = false;
  /// The transmission time on a node's egress, which its messages to all peers share.
  Duration time_per_byte{};
  /// Pairs of sender and receiver.
  std::set<std::pair<NodeId, NodeId>> blocked_links;
  std::map<std::pair<NodeId, NodeId>, Duration> added_delays;
};

/// One node's own link, which every message to it crosses after the network.
struct IngressConditions {
  Duration time_per_byte{};
  Duration delay{};
  /// The percentage of lost messages, and that of duplicated ones.
  int fault_percent = 0;
};

using ConsensusCall = std::function<void(Consensus&, TimePoint)>;

/// Everything that one process has received. Consensus is deterministic, so a replay reproduces its memory.
struct ProcessHistory {
  ConsensusSettings settings;
  SimulatedDisk::Files start_files;
  TimePoint start_time;
  std::vector<std::pair<TimePoint, std::shared_ptr<const ConsensusCall>>> calls;
};

struct MemorySnapshot {
  ProcessHistory process;
  SimulatedDisk disk;
  TimePoint time;
  Duration lost_time{};
};

/// Consensus nodes in virtual time. Every ready leader gets one entry per tick. Running it throws SafetyViolation as
/// soon as a node applies anything but the common history.
class TestCluster {
 public:
  /// The state machine is a hash chain over the applied entries.
  struct Node final : PeerSender, ReplicatedStateMachine {
    Node(TestCluster& owner, NodeId node_id);

    void send_to_peer(const Member& peer, Bytes message) override;
    void apply_entry(TimePoint now, ByteView entry) override;
    bool append_snapshot_part(Bytes& output) override;
    void restore_snapshot(ByteView snapshot) override;
    [[nodiscard]] std::uint64_t compute_replay_hash(ByteView snapshot,
                                                    std::span<const ByteView> entries) const override;
    [[nodiscard]] LogPosition get_latest_edge_position() const override {
      return cluster.reports_edge_position ? cluster.acknowledged_position : LogPosition{};
    }
    [[nodiscard]] Duration get_total_apply_time() const override {
      return apply_time_per_entry * static_cast<std::int64_t>(applied_count);
    }
    [[nodiscard]] TimePoint read_clock() const { return cluster.now_ - lost_time; }
    /// Makes a call that a memory snapshot includes.
    void call_consensus(ConsensusCall call);

    TestCluster& cluster;
    ConsensusSettings settings;
    SimulatedDisk disk;
    SimulatedPositionRecord record;
    std::unique_ptr<Consensus> consensus;
    ProcessHistory process;
    bool is_replaying = false;
    /// How far the monotonic clock is behind the cluster's time.
    Duration lost_time{};
    Duration wall_clock_offset{};
    TimePoint resume_time = distant_past;
    std::multimap<TimePoint, std::pair<NodeId, Bytes>> inbox;
    std::map<NodeId, TimePoint> last_arrival_times;
    TimePoint egress_idle_time = distant_past;
    IngressConditions ingress;
    TimePoint ingress_idle_time = distant_past;
    std::uint64_t sent_byte_count = 0;
    std::uint64_t applied_count = 0;
    Duration apply_time_per_entry{};
    std::uint64_t state_hash = 0;
    std::uint64_t history_size_at_start = 0;
    /// The calls of append_snapshot_part() until the snapshot in progress is complete.
    std::uint64_t remaining_part_count = 0;
    int restored_snapshot_count = 0;
    std::string disk_error;
    std::string refusal;
    /// The node halts from inside apply_entry() once it has applied this many entries.
    std::uint64_t halt_count = 0;
    bool is_snapshot_held = false;
    /// The node starts on another cluster's data, whose entries are not compared with the history. An InputError then
    /// stops only this node instead of ending the run.
    bool has_foreign_data = false;
    std::function<void(const Bytes&)> observe_message;
  };

  explicit TestCluster(const ClusterSettings& settings);

  [[nodiscard]] static Member make_member(NodeId id, bool is_voter);
  /// Creates the node, stopped and with an empty disk, if it does not exist.
  Node& get_node(NodeId id);
  [[nodiscard]] std::vector<NodeId> get_node_ids() const;
  /// Stops the node first if it is running.
  void start_node(NodeId id);
  void stop_node(NodeId id);
  void restart_with_files(NodeId id, SimulatedDisk::Files files);
  void restart_with_foreign_files(NodeId id, SimulatedDisk::Files files);
  void restart_all_nodes();
  /// The node must be running, and its wall clock must never have stepped.
  [[nodiscard]] MemorySnapshot take_memory_snapshot(NodeId id);
  /// Replaces the process and the disk. All clocks lose lost_time, and the rest of the snapshot's age equals a pause.
  void restore_memory_snapshot(const MemorySnapshot& snapshot, Duration lost_time = {});
  /// Declares that the entries numbered 1 to entry_count were applied before this cluster was created.
  void assume_history(std::uint64_t entry_count);
  void pause_node(NodeId id, Duration duration) { get_node(id).resume_time = now_ + duration; }
  void isolate_node(NodeId id);
  /// Unblocks the links among ids, and blocks all others.
  void connect_only(const std::vector<NodeId>& ids);

  void run_for(Duration duration);
  /// Returns false on timeout.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);
  /// Waits until each of ids is caught up and has applied an entry submitted after this call.
  [[nodiscard]] bool wait_for_progress(const std::vector<NodeId>& ids, Duration timeout);
  /// Repeat the request on the leader until its committed membership shows the result.
  [[nodiscard]] bool add_member(const Member& member, Duration timeout);
  [[nodiscard]] bool remove_member(NodeId id, Duration timeout);

  [[nodiscard]] TimePoint get_time() const { return now_; }
  /// Returns the running ready leader with the highest term, or 0.
  [[nodiscard]] NodeId get_leader_id() const;
  [[nodiscard]] bool is_caught_up(NodeId id) const;
  [[nodiscard]] std::string describe_nodes() const;
  [[nodiscard]] std::size_t get_history_size() const { return history_.size(); }
  [[nodiscard]] std::uint64_t get_sent_byte_count() const { return sent_byte_count_; }

  NetworkConditions network;
  LogPosition acknowledged_position;  ///< The latest that any node has applied.
  /// Whether a ResumptionCheck learns acknowledged_position. That would hide a defect of the quorums or the gate.
  bool reports_edge_position = false;
  bool submits_entries = true;
  std::mt19937_64 random;

 private:
  struct HistoryItem {
    std::uint64_t state_hash = 0;
    std::uint64_t entry_number = 0;
  };

  [[nodiscard]] static TimePoint get_next_event_time(const Node& node);
  void run_next_event(TimePoint end_time);
  void run_node_event(Node& node);
  void submit_entries();
  bool repeat_on_leader(const std::function<bool(Consensus&)>& request, Duration timeout);

  ClusterSettings settings_;
  TimePoint now_{1s};
  TimePoint next_tick_time_ = now_;
  std::map<NodeId, Node> nodes_;
  std::vector<HistoryItem> history_;
  std::uint64_t submitted_count_ = 0;
  std::uint64_t sent_byte_count_ = 0;
};

}  // namespace twinrender
