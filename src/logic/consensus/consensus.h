#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "logic/consensus/disk.h"
#include "logic/consensus/position_record.h"
#include "protocol/identifiers.h"
#include "protocol/log_position.h"
#include "protocol/time.h"

namespace twinrender {

/// Nonzero.
using NodeId = std::uint64_t;
/// Random, nonzero and equal on all members. 0 means that it is not known yet.
using ClusterId = std::uint64_t;

struct Member {
  NodeId id = 0;
  std::string address;  ///< host:port. Opaque to the state machines.
  bool is_voter = true;

  bool operator==(const Member&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.id, self.address, self.is_voter); }
};

class PeerSender {
 public:
  virtual ~PeerSender() = default;
  /// May lose, duplicate or reorder messages. It never blocks and never calls back.
  virtual void send_to_peer(const Member& peer, Bytes message) = 0;
};

class ReplicatedStateMachine {
 public:
  virtual ~ReplicatedStateMachine() = default;
  /// Receives each committed entry once, in log order.
  virtual void apply_entry(TimePoint now, ByteView entry) = 0;
  /// Announces the entry that will be applied next if it commits. Another may replace it.
  virtual void prepare_entry(ByteView /*entry*/) {}
  /// Reports that the next entry has committed, and returns whether it must wait for the end of its preparation.
  /// Consensus::handle_timeout() must then follow at that end.
  [[nodiscard]] virtual bool should_postpone_entry(TimePoint /*now*/) { return false; }
  /// Takes the entry with which `recover` has continued the log of predecessor_id. See FoundingEntry.
  virtual void apply_recovery(ClusterId /*predecessor_id*/, ClusterId /*abandoned_id*/) {}
  /// Appends the next part of a snapshot, and returns true after the last. Entries are applied between the parts, and
  /// the snapshot holds the state at its first part. restore_snapshot() abandons it. A call may append nothing.
  virtual bool append_snapshot_part(Bytes& output) = 0;
  virtual void restore_snapshot(ByteView snapshot) = 0;
  /// Follows the last part. If it returns false, the snapshot is discarded.
  [[nodiscard]] virtual bool is_snapshot_verified() const { return true; }
  /// It may be false for a bounded number of entries.
  [[nodiscard]] virtual bool can_start_snapshot() const { return true; }
  /// The interval between snapshots grows with it.
  [[nodiscard]] virtual std::size_t estimate_snapshot_size() const { return 0; }
  /// True while the state holds much temporary data. Only the log's size and replay time then make a snapshot due.
  [[nodiscard]] virtual bool should_postpone_snapshot() const { return false; }
  /// Returns the processing time that this process has spent on entries, as far as a replay would spend it again.
  [[nodiscard]] virtual Duration get_total_apply_time() const { return {}; }
  /// Returns the hash of a separate state that starts from snapshot, which may be empty, and applies entries.
  [[nodiscard]] virtual std::uint64_t compute_replay_hash(ByteView snapshot,
                                                          std::span<const ByteView> entries) const = 0;
  /// Returns the latest position that any edge has reported while ConsensusStatus::needs_edge_positions was set.
  [[nodiscard]] virtual LogPosition get_latest_edge_position() const = 0;
};

/// The rules of docs/storage.md, and their parts.
enum class SafetyRule : std::uint8_t {
  none,
  quorum_overlap,    ///< Without it, a majority is a quorum.
  joint_quorum,      ///< Without it, an uncommitted membership change needs no quorum of the old voters.
  append_hash,       ///< Without it, a follower compares only terms and indexes.
  reply_hash,        ///< Without it, acknowledgements and votes count whichever log they concern.
  branches,          ///< Without it, the longer of two branches wins an election.
  gate,              ///< Without it, a node with a log votes as soon as it starts.
  gate_ready_count,  ///< Without it, the replies of any quorum open the gate.
  gate_term,         ///< Without it, a node may vote again in the term after the highest that the gate found.
  pre_vote_term,     ///< Without it, a pre-vote stores no term.
  confirmation,      ///< Without it, edges get a state as soon as this node has applied it.
};

struct ConsensusSettings {
  NodeId node_id = 0;
  /// The members in the configuration file. A node with an empty disk asks them for the current membership.
  std::vector<Member> seed_members;
  /// The operator's statement that the cluster is new, with seed_members as its first membership. It has no effect on
  /// a disk that holds a log.
  bool should_bootstrap = false;
  /// The only cluster that the node joins, or 0 for any that `recover` has not created.
  ClusterId cluster_id = 0;
  std::uint64_t snapshot_interval_entry_count = 450;
  std::uint32_t random_seed = 0;
  /// Must outlive the node. It may be null.
  PositionRecord* position_record = nullptr;
  /// Returns the wall clock minus the monotonic clock.
  std::function<Duration()> read_wall_clock_offset = [] { return Duration{}; };
  /// Returns the longest time since its argument in which no thread of the process ran. The default counts any time
  /// between two calls as such.
  std::function<Duration(TimePoint)> get_longest_pause = [](TimePoint) { return Duration::max(); };
  /// Only for tests, which show that acknowledged entries are lost without the rule. No configuration sets it, since it
  /// gains nothing. See journal/quorums.md.
  SafetyRule disabled_rule = SafetyRule::none;
};

struct ConsensusStatus {
  std::uint64_t term = 0;
  NodeId leader_id = 0;  ///< 0 if unknown.
  /// This node leads and has applied every entry of earlier terms, so it accepts submit_entry().
  bool is_ready_leader = false;
  /// The rejoin gate has opened and the recovery position is applied. Until then the node answers no edge.
  bool is_caught_up = false;
  std::uint64_t applied_index = 0;
  std::uint64_t last_index = 0;
  std::uint64_t malformed_message_count = 0;
  ClusterId cluster_id = 0;  ///< Never changes once it is nonzero.
  bool is_halted = false;
  /// This node leads, no change is uncommitted, and a quorum has durably stored that get_members() has committed.
  /// Until then a restart of all nodes may wait for a voter that has just been removed.
  bool is_membership_settled = false;
  /// The monotonic clock may have lost time. See LostTimeDetector.
  bool is_clock_suspect = false;
  /// The node accepts no entry until it has ruled out a return to a memory snapshot.
  bool is_suspended = false;
  bool needs_edge_positions = false;
  /// Only on the leader of four voters: one that has not stored the latest membership, or 0. After a growth from three,
  /// it may still complete a quorum of those.
  NodeId outdated_voter_id = 0;
  /// The last gate found no entry after the bootstrap's, so the cluster's history has begun since this process started.
  bool has_seen_bootstrap = false;
};

/// What let a node through the rejoin gate.
enum class GatePassage : std::uint8_t {
  waiting,
  all_voters,        ///< All other voters replied.
  new_commit,        ///< A leader committed a new entry without this node.
  quorum,            ///< Enough voters replied to include a holder of every commit.
  learner_majority,  ///< A majority replied, which suffices for a learner.
};

/// What an operator needs to know about a node that does not work normally.
struct ConsensusDiagnostics {
  GatePassage gate_passage = GatePassage::waiting;
  /// The voters whose reply the rejoin gate still needs.
  std::vector<NodeId> awaited_voter_ids;
  /// The files that failed their checksum at this start. A torn last write counts.
  std::vector<std::string> damaged_files;
  /// The cluster of each peer whose last message came from another cluster than ConsensusStatus::cluster_id.
  std::map<NodeId, ClusterId> foreign_peers;
  /// A write to the log has been pending for much longer than this disk usually takes.
  bool is_disk_blocked = false;
  /// The peers whose committed entries contradict this node's.
  std::vector<NodeId> forked_peer_ids;
  /// The rejoin gate stays closed, because a quorum of the voters is empty and may have held commits that no other has.
  bool needs_recovery = false;
  /// The rejoin gate stays closed, because most voters run on a cold copy, and these nodes hold later commits.
  std::vector<NodeId> later_log_holder_ids;
  /// If nonzero, the rejoin gate stays closed, because `recover` has replaced this node's cluster by that one.
  ClusterId successor_id = 0;
};

/// One member of the Raft group, without I/O: the log, snapshots, the rejoin gate and membership changes.
/// Any call may throw DiskError, after which the node must stop. Invalid seed_members throw InputError, and so
/// does the constructor or any later call if the data belongs to another node, cluster or history, or is a sole
/// voter's and may be old.
class Consensus {
 public:
  /// Loads disk, and may call state_machine before it returns. random_seed must differ between starts.
  Consensus(TimePoint now, ConsensusSettings settings, Disk& disk, PeerSender& peers,
            ReplicatedStateMachine& state_machine);
  ~Consensus();

  /// Returns true if message answers a recent request of this process, which proves that it is not outdated.
  bool handle_message(TimePoint now, NodeId sender_id, ByteView message);
  /// Returns whether message, which may be empty, or an earlier one shows that its sender has committed other entries.
  [[nodiscard]] bool is_from_forked_peer(TimePoint now, NodeId sender_id, ByteView message);
  void handle_disk_completion(TimePoint now, const DiskCompletion& completion);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const;

  /// Returns false if this node cannot append now. An appended entry may still be lost before it commits.
  bool submit_entry(TimePoint now, Bytes entry);
  /// Moves the membership one step towards including member: a new voter first catches up as a learner. Repeat the
  /// call on the leader until get_members() shows the result. Returns the reason if the change is not permitted.
  std::optional<std::string> add_member(TimePoint now, const Member& member);
  std::optional<std::string> remove_member(TimePoint now, NodeId id);
  /// Passes leadership to another voter, before a planned stop.
  /// Without a transferee_id, which must be another voter's, the leader chooses.
  void transfer_leadership(TimePoint now, NodeId transferee_id = 0);
  /// Leaves Raft for good, and calls the state machine no more. The node still serves its log to recovering peers.
  /// The state machine may call it.
  void halt(TimePoint now);

  /// Returns false if the log ends before the entry, or has another one in its place.
  [[nodiscard]] bool has_entry(TaggedPosition entry) const;
  [[nodiscard]] TaggedPosition get_applied_entry() const;
  [[nodiscard]] ConsensusStatus get_status() const;
  [[nodiscard]] ConsensusDiagnostics get_diagnostics(TimePoint now) const;
  [[nodiscard]] LogPosition get_applied_position() const;
  /// Returns those of the logs of format version 1 from which the cluster descends. Migrating them again gives one as
  /// its id.
  [[nodiscard]] const std::vector<std::uint64_t>& get_migrated_fingerprints() const;
  /// Returns the committed membership.
  [[nodiscard]] const std::vector<Member>& get_members() const;
  /// Returns get_members() with the addresses at which to dial them. Those that must not be dialed are empty.
  [[nodiscard]] std::vector<Member> resolve_members() const;
  /// Like resolve_members(), but with the address that each running member has announced.
  [[nodiscard]] std::vector<Member> list_announced_members() const;
  /// Returns the voters whose reply the rejoin gate still needs.
  [[nodiscard]] std::vector<NodeId> get_awaited_voter_ids() const;
  /// Returns the files that failed their checksum at this start. A torn last write counts.
  [[nodiscard]] const std::vector<std::string>& get_damaged_files() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinrender
