#pragma once

#include "logic/consensus/consensus_context.h"

namespace twinrender {

/// Asks the voters for their term and last position, because this node may have forgotten any of its promises. It
/// opens once the replies cover every commit and every vote, which is the case if one of these holds:
///
/// - All voters have replied.
/// - A leader has committed an entry that it appended after this gate began. That leader holds every acknowledged entry
///   that can still commit. A candidate with a forgotten vote of this node asked for it before the new entry existed,
///   so the quorum that stored the entry rejects that candidate.
/// - Of four or more voters, every quorum includes a ready one that has replied, or all but one have replied and
/// include
///   three of every quorum, of which two may have old disks. A quorum had stored the term before each forgotten vote,
///   so the node abstains up to the highest term plus one. In a second round, those voters store that term before they
///   reply. No leader can then complete a quorum with a forgotten acknowledgement of this node.
///
/// Voters can lose and regain their data in turn, so replies from different times can all lack an entry that always
/// existed. If another voter is recovering, only a round of requests that began after all had started therefore counts.
///
/// A passage ends by telling a new Generation to a member of every quorum.
class RejoinGate {
 public:
  struct Result {
    Term term = 0;
    /// The node must hold a log that is at least this up-to-date before it takes part in Raft.
    LogPosition recovery_position;
    NodeId holder_id = 0;
    GatePassage passage = GatePassage::waiting;
    /// Every committed entry after this position was created after the gate began.
    LogPosition ready_position;
    Generation generation;
    bool is_sole_voter = false;  ///< In the log of holder_id.

    [[nodiscard]] bool permits_voting() const {
      return passage != GatePassage::waiting && passage != GatePassage::learner_majority;
    }
  };

  static constexpr Duration request_interval = 50ms;
  /// The wait for replies that help but are not required.
  static constexpr Duration optional_reply_timeout = 2 * request_interval;
  /// A running leader reconnects to each member and sends it a message within this time.
  static constexpr Duration contact_timeout = 500ms;
  /// The wait for the last voter if too few are ready. With its reply, the cluster tolerates one more old disk.
  static constexpr Duration last_voter_timeout = 1s;

  RejoinGate(TimePoint now, ConsensusContext& context);

  /// Throws InputError if this node should bootstrap and the sender, also empty, has other seed members.
  void handle_reply(NodeId sender_id, Term term, const PositionReply& reply);
  /// Asks a sender that has not replied, since it may belong to a later membership than this log knows.
  void handle_contact(NodeId sender_id);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const { return next_request_time_; }

  /// A recovery position of 0 means that all voters are empty and that this node should bootstrap.
  [[nodiscard]] std::optional<Result> try_pass(TimePoint now);
  [[nodiscard]] std::vector<NodeId> get_awaited_voter_ids() const;
  /// See ConsensusDiagnostics::needs_recovery.
  [[nodiscard]] bool needs_recovery() const;
  /// See ConsensusDiagnostics::later_log_holder_ids.
  [[nodiscard]] std::vector<NodeId> list_later_log_holders() const;
  /// Returns a peer whose log is at least as up-to-date as position, or 0. With four or more voters it returns 0, since
  /// the gate then opens beside a dead one, and each further source of a snapshot discards what another has sent.
  [[nodiscard]] NodeId find_holder(LogPosition position) const;
  [[nodiscard]] bool has_announced_generation() const { return announced_generation_.number != 0; }
  [[nodiscard]] bool has_found_log() const { return get_best_reply().second.last_position.index != 0; }

 private:
  /// Returns the reply with the most up-to-date log, this node's own included.
  [[nodiscard]] const std::pair<const NodeId, PositionReply>& get_best_reply() const;
  [[nodiscard]] GatePassage choose_passage(TimePoint now);
  /// Returns the voters of the best log, before and after its uncommitted change. Each count must hold in both.
  [[nodiscard]] std::array<Membership, 2> list_voter_sets() const;
  /// Returns whether a release before 0.6.0 may have committed entries after the best log.
  [[nodiscard]] bool is_legacy_log() const;
  [[nodiscard]] bool has_stored_fence_term(NodeId id) const;
  [[nodiscard]] bool are_enough_ready(const Membership& voters) const;
  [[nodiscard]] bool have_enough_replied(const Membership& voters) const;
  /// Returns how long a passage that needs an election or tolerates fewer faults waits for a better one, if there is
  /// such a passage.
  [[nodiscard]] std::optional<Duration> find_quorum_delay() const;
  [[nodiscard]] bool can_bootstrap() const;
  [[nodiscard]] Membership get_other_voters() const;
  [[nodiscard]] std::vector<NodeId> list_silent_voters() const;
  /// Returns the silent configured nodes that a new process must await, since its membership may be old: all of
  /// them for a sole voter, and otherwise the voters, until a majority of them has replied.
  [[nodiscard]] std::vector<NodeId> list_awaited_seeds() const;
  /// Returns whether the log of id contradicts another voter's. Neither counts as a reply until one has given way.
  [[nodiscard]] bool is_contradicted(NodeId id) const;
  [[nodiscard]] bool is_forked_peer(NodeId id, const CommitSummary& commits) const;
  [[nodiscard]] bool lacks_committed_entries(const PositionReply& reply) const;
  void announce_generation(LogIndex recovery_index);
  [[nodiscard]] bool knows_generation(NodeId id) const;
  [[nodiscard]] bool is_generation_established() const;
  void record_leader_reply(Term term, const PositionReply& reply);
  void send_requests();
  /// Returns the round that reply answers. It exceeds round_ for a reply to another gate.
  [[nodiscard]] std::uint64_t get_round(const PositionReply& reply) const { return reply.nonce - first_nonce_; }

  ConsensusContext& context_;
  Membership seed_members_;
  Nonce first_nonce_;
  /// Increases with each first reply from a start of a node.
  std::uint64_t round_ = 0;
  TimePoint start_time_;
  TimePoint next_request_time_;
  /// Since when find_quorum_delay() has had a result.
  TimePoint quorum_time_ = never;
  Term term_;
  /// 0 until the second round. It never changes, so that concurrent gates do not raise each other's terms without end.
  Term fence_term_ = 0;
  std::map<NodeId, PositionReply> replies_;
  /// The latest leader's term, and its last index in its first reply.
  LogPosition leader_start_;
  bool has_new_commit_ = false;
  Generation announced_generation_;
};

[[nodiscard]] PositionReply make_position_reply(const ConsensusContext& context, Nonce nonce);
/// Returns the voters that a node must hear if best is the most up-to-date log.
[[nodiscard]] Membership get_required_voters(const Membership& seed_members, const PositionReply& best);
/// Throws InputError if the empty sender is a seed voter and has other seed members.
void check_seed_members(const ConsensusSettings& settings, NodeId sender_id, const PositionReply& reply);

}  // namespace twinrender
