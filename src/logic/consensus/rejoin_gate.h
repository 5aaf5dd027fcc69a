#pragma once

#include "logic/consensus/consensus_context.h"

namespace twinrender {

/// Asks the voters for their term and last position, because this node's disk may have lost any of its promises.
/// Every entry that the node acknowledged, and every term in which it voted, is known to some other voter.
///
/// A silent voter need not be awaited once a leader has committed an entry that it appended after this gate began.
/// That leader holds every acknowledged entry that can still commit. A candidate with a forgotten vote of this node
/// asked for it before the new entry existed, so the majority that stored the entry rejects that candidate.
///
/// Voters can lose and regain their data in turn, so replies from different times can all lack an entry that always
/// existed. If another voter is recovering, every voter must therefore answer a round of requests that began after all
/// of them had started.
///
/// A node whose disk is intact has forgotten nothing, so Raft alone would be safe. It still needs the replies of a
/// majority of intact voters, one of which holds every committed entry, to know when it has caught up.
///
/// After a long inactivity, a node may have returned to a memory snapshot. Its disk counts as intact again once the
/// edges have reported that they acknowledged nothing beyond the voters' logs that it has found.
///
/// A disk counts as intact only if its record has the latest generation that the voters know. Every other passage
/// therefore ends by telling a majority of the other voters a generation, so that any later majority includes one.
class RejoinGate {
 public:
  struct Result {
    Term term = 0;
    /// The node must hold a log that is at least this up-to-date before it takes part in Raft.
    LogPosition recovery_position;
    NodeId holder_id = 0;
    GatePassage passage = GatePassage::waiting;
    /// Of the record that the node may keep. It is the current one if the disk has proved intact.
    RecordGeneration generation;
    /// Set if the node already has recovery_position, but must compare its data with the holder's up to here.
    std::optional<LogPosition> compared_position;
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
  /// A start of most voters on unconfirmed disks may restore a cold copy. Skipping this many terms ranks its log above
  /// the abandoned one. A node that may have forgotten votes skips as many. A multiple of 256, since clients compare
  /// the low byte of a clock epoch.
  static constexpr Term cold_start_term_step = 1024;

  RejoinGate(TimePoint now, ConsensusContext& context);

  /// Throws InputError if this node should bootstrap and the sender, also empty, has other seed members.
  void handle_reply(TimePoint now, NodeId sender_id, Term term, const PositionReply& reply);
  /// Asks a sender that has not replied, since it may belong to a later membership than this log knows.
  void handle_contact(NodeId sender_id);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const { return next_request_time_; }

  /// A recovery position of 0 means that all voters are empty and that this node should bootstrap.
  /// Throws InputError if a majority with intact disks never had a committed entry of this log.
  [[nodiscard]] std::optional<Result> try_pass(TimePoint now);
  /// Returns the source and the target of a copy that reveals the leases granted during a long inactivity, whose
  /// holders must report too. The copy outdates the replies, so a new gate must follow it.
  [[nodiscard]] std::optional<std::pair<NodeId, LogPosition>> find_preliminary_copy() const;
  /// True if that copy's source has stopped replying. Its last reply blocks this gate, so a new one must follow.
  [[nodiscard]] bool is_preliminary_source_silent(TimePoint now) const;
  [[nodiscard]] std::vector<NodeId> get_awaited_voter_ids() const;
  /// Returns the node whose log keeps this gate closed until the operator decides. See has_restore_conflict().
  [[nodiscard]] std::optional<NodeId> find_restore_conflict() const;
  [[nodiscard]] bool has_found_log() const { return get_best_reply().second.last_position.index != 0; }

 private:
  /// Returns the reply with the most up-to-date log, this node's own included.
  [[nodiscard]] const std::pair<const NodeId, PositionReply>& get_best_reply(bool prefers_intact_disk = false) const;
  /// Returns the eligible voter with the most up-to-date log. is_eligible must be false for one that has not replied.
  [[nodiscard]] std::optional<NodeId> find_best_voter(const std::function<bool(NodeId)>& is_eligible) const;
  /// Returns the voter whose log this node must copy before it may pass on the edges' reports.
  [[nodiscard]] std::optional<NodeId> find_preliminary_source() const;
  [[nodiscard]] GatePassage get_passage(bool awaits_optional_replies) const;
  [[nodiscard]] bool can_bootstrap() const;
  [[nodiscard]] Membership get_other_voters() const;
  [[nodiscard]] std::vector<NodeId> list_silent_voters() const;
  /// Returns the silent configured nodes that an unconfirmed disk must await, since its membership may be old: all of
  /// them for a sole voter, and otherwise the voters, until a majority of them has replied.
  [[nodiscard]] std::vector<NodeId> list_awaited_seeds() const;
  [[nodiscard]] bool is_cold_start() const;
  /// Returns whether the log of id contradicts another voter's. Neither counts as a reply until one has given way.
  [[nodiscard]] bool is_contradicted(NodeId id) const;
  [[nodiscard]] bool is_forked_peer(NodeId id, const CommitSummary& commits) const;
  void choose_comparison(Result& result) const;
  [[nodiscard]] bool has_current_record(NodeId id) const;
  [[nodiscard]] bool is_confirmed_by_edges() const;
  [[nodiscard]] bool is_own_disk_confirmed() const { return context_.is_disk_intact() || is_confirmed_by_edges(); }
  [[nodiscard]] bool has_intact_disk(NodeId id) const;
  [[nodiscard]] bool has_intact_majority() const;
  [[nodiscard]] bool lacks_committed_entries(const PositionReply& reply) const;
  void check_committed_position() const;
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
  /// The latest request time of a reply that showed a new last position.
  TimePoint growth_time_ = distant_past;
  Term term_;
  std::map<NodeId, PositionReply> replies_;
  std::map<NodeId, TimePoint> reply_times_;
  /// From each peer's last reply, also to a request that only checks the clocks.
  std::map<NodeId, LogIndex> commit_indexes_;
  /// The latest leader's term, and its last index in its first reply.
  LogPosition leader_start_;
  bool has_new_commit_ = false;
  RecordGeneration announced_generation_;
};

[[nodiscard]] PositionReply make_position_reply(const ConsensusContext& context, Nonce nonce);
/// Returns the voters that a node must hear if best is the most up-to-date log.
[[nodiscard]] Membership get_required_voters(const Membership& seed_members, const PositionReply& best);
/// Throws InputError if the empty sender is a seed voter and has other seed members.
void check_seed_members(const ConsensusSettings& settings, NodeId sender_id, const PositionReply& reply);

}  // namespace twinrender
