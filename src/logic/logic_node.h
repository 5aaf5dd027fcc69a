#pragma once

#include "logic/backend/backend_requests.h"
#include "logic/consensus/consensus.h"
#include "logic/operator_requests.h"
#include "logic/replica_status.h"
#include "protocol/commands.h"
#include "protocol/environment.h"
#include "twinrender/game.h"

namespace twinrender {

class StageProfile;
class TaskPool;

struct LogicSettings {
  ConsensusSettings consensus;
  /// The tick of a new cluster's first entry.
  Tick first_tick = 1;
  /// The least size limit of an entry, in bytes. The limit starts at four times this. The default holds 180,000 inputs
  /// per second of the bundled game, and takes 31 Mbit/s for each follower.
  std::uint32_t entry_size_limit_min = 64U << 10U;
  /// Measures the time that entries take to apply. In virtual time they take none.
  std::function<TimePoint()> read_processing_clock = [] { return TimePoint{}; };
  /// Runs the inputs of thread-safe rules and builds the feed. It calls read_processing_clock. Null for one thread.
  TaskPool* apply_pool = nullptr;
  /// A thread of apply_pool calls it, and must cause a call of LogicNode::handle_pool_progress(). If it is empty, the
  /// node blocks until an entry's inputs have run and its updates are built.
  std::function<void()> report_pool_progress;
  /// Receives the time of each stage of each entry. It may be null.
  StageProfile* stage_profile = nullptr;
};

struct LogicStatistics {
  Tick applied_tick = 0;
  std::size_t session_count = 0;
  std::size_t instance_count = 0;
  std::size_t entity_count = 0;
  std::size_t timer_count = 0;
  std::size_t subscribed_edge_count = 0;
  std::uint64_t applied_input_count = 0;
  /// See ApplyStatistics.
  std::uint64_t speculated_input_count = 0;
  std::uint64_t repeated_input_count = 0;
  double input_apply_seconds = 0;
  std::uint64_t dropped_command_count = 0;
  std::uint64_t malformed_message_count = 0;
  std::uint64_t feed_byte_count = 0;
  std::uint64_t feed_snapshot_count = 0;
  std::uint64_t peer_byte_count = 0;  ///< Sent to other logic nodes.
  /// The LoadLimits of the last applied entry. The share is from 0 to 1.
  std::size_t entry_size_limit = 0;
  double deferred_share = 0;
  std::size_t record_count = 0;
  std::uint64_t backend_command_count = 0;
  std::uint64_t event_count = 0;
  std::uint64_t refused_event_count = 0;
  double outbox_fill_ratio = 0;
  std::string edge_incompatibility;  ///< See FeedServerStatistics.
};

/// One logic node, without I/O. As leader it seals one entry per tick. In every role it applies the log, feeds the
/// edges that subscribe to it and forwards their commands.
class LogicNode {
 public:
  LogicNode(TimePoint now, const LogicSettings& settings, const Game& game, Disk& disk, PeerSender& peers,
            MessageSender& edges);
  ~LogicNode();

  void handle_peer_message(TimePoint now, NodeId sender_id, ByteView message);
  /// A connection exists from its first message until handle_edge_disconnect(). Its id is never reused.
  void handle_edge_message(TimePoint now, ConnectionId connection_id, ByteView message);
  void handle_edge_disconnect(ConnectionId connection_id);
  /// The request must be within the limits of protocol/backend_commands.h.
  void handle_backend_request(TimePoint now, BackendRequest request);
  void handle_disk_completion(TimePoint now, const DiskCompletion& completion);
  void handle_pool_progress(TimePoint now);
  void handle_timeout(TimePoint now);
  /// May change with every other call.
  [[nodiscard]] TimePoint get_deadline() const;

  /// Returns null unless this node leads. The result is valid until the next event.
  [[nodiscard]] OperatorRequests* find_operator_requests();
  /// Returns the rules under which a restore that is staged now would apply. They are undecided before the first tick
  /// and while an activation is uncommitted.
  [[nodiscard]] std::optional<RulesVersion> find_settled_rules_version() const;
  /// Starts a backup of the state after the next entry. take_backup() returns it once the log has verified that state,
  /// which takes about 2 s plus 1 s per 60 MB, and as long again while the node writes a snapshot.
  void request_backup();
  [[nodiscard]] std::optional<Backup> take_backup();
  /// Returns the world that a restore has replaced, from when it is serialized and verified until RestoreStep::release.
  [[nodiscard]] std::optional<Backup> get_replaced_world() const;

  /// A halted node serves no edge and takes no part in Raft. It still answers its peers' rejoin gates.
  [[nodiscard]] ReplicaStatus get_replica_status() const;
  [[nodiscard]] Consensus& get_consensus();
  /// It may be ahead of the confirmed state.
  [[nodiscard]] const LogicState& get_state() const;
  [[nodiscard]] const SiteList& get_sites() const;
  [[nodiscard]] std::vector<RegisterSiteCommand> list_lease_owners() const;
  [[nodiscard]] const SessionTable& get_sessions() const;
  [[nodiscard]] LogicStatistics get_statistics() const;
  /// Returns the times from sealing to commit of the entries that this node sealed since the last call. It retains a
  /// bounded number.
  [[nodiscard]] std::vector<Duration> take_commit_latencies();
  /// Hashes the whole replicated state. Nodes with equal applied_tick return equal values.
  [[nodiscard]] std::uint64_t compute_state_hash() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinrender
