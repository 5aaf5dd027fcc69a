#pragma once

#include "logic/consensus/identity_resolver.h"
#include "logic/consensus/log_copier.h"
#include "logic/consensus/rejoin_gate.h"

namespace twinrender {

/// A node while it stays out of Raft: it finds its cluster id, passes the rejoin gate, copies what it lacks and waits
/// for its disk.
class Recovery {
 public:
  /// Throws InputError if the data belongs to another node, and DiskError if a sole voter has lost entries, since no
  /// peer can restore them.
  Recovery(TimePoint now, ConsensusContext& context, const ReplicatedStateMachine& state_machine);

  /// Discards the replies and the copy so far, since they may date from before lost time.
  void restart_gate(TimePoint now);
  /// Like restart_gate(), but withdraw_suspicion() may end that gate, unless the node has another reason to take it.
  void suspect_lost_time(TimePoint now);
  /// Call it while no suspicion of lost time is open.
  void withdraw_suspicion();
  /// Makes a learner's gate wait longer for the replies that a voter needs.
  void expect_promotion(TimePoint now);
  /// Leaves Raft to copy a peer's log. If the copy fails, the node may return with the log that it has.
  void start_copy(TimePoint now, NodeId source_id, LogPosition target);
  void handle_message(TimePoint now, NodeId sender_id, const PeerMessage& message);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const;

  /// Takes the next steps. Returns true if the node must now take part in Raft.
  bool advance_phase(TimePoint now);

  [[nodiscard]] bool can_vote() const { return can_vote_; }
  [[nodiscard]] GatePassage get_gate_passage() const { return resolver_ || gate_ ? GatePassage::waiting : passage_; }
  /// The node answers no edge before it has applied this position, or an entry of a later term.
  [[nodiscard]] LogPosition get_recovery_position() const { return recovery_position_; }
  [[nodiscard]] std::vector<NodeId> get_awaited_voter_ids() const;
  /// See PositionReply::is_ready.
  [[nodiscard]] bool is_ready() const;
  [[nodiscard]] bool needs_recovery() const { return gate_ && gate_->needs_recovery(); }
  [[nodiscard]] std::vector<NodeId> list_later_log_holders() const {
    return gate_ ? gate_->list_later_log_holders() : std::vector<NodeId>{};
  }

 private:
  void start_first_gate(TimePoint now);
  void adopt_identity(TimePoint now, const IdentityResolver::Result& result);
  void adopt_gate_result(TimePoint now, const RejoinGate::Result& result);
  void bootstrap_log();
  /// Throws InputError if a sole voter has a reason to think that it once held more than best_position.
  void check_sole_voter_log(LogPosition best_position) const;
  [[noreturn]] void refuse_old_log(std::string_view evidence) const;

  ConsensusContext& context_;
  std::optional<IdentityResolver> resolver_;
  std::optional<RejoinGate> gate_;
  GatePassage passage_ = GatePassage::waiting;
  LogCopier::Progress copy_progress_;
  std::optional<LogCopier> copier_;
  /// The copy in progress is the one that the gate demands.
  bool is_copy_required_ = false;
  /// Only that copy has failed, so the last passage still holds, and any holder of recovery_position_ can end gate_.
  bool can_resume_copy_ = false;
  bool is_gate_required_ = true;
  bool can_vote_ = false;
  TimePoint promotion_deadline_ = distant_past;
  bool has_advanced_term_ = false;
  LogPosition recovery_position_;
  LogPosition ready_position_;
  /// From the PositionRecord at this start.
  std::optional<LogPosition> recorded_position_;
};

}  // namespace twinrender
