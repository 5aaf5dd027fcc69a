#pragma once

#include <set>

#include "logic/consensus/peer_messages.h"

namespace twinrender {

/// Detects that this machine's monotonic clock has lost time, as when a virtual machine returns to a memory snapshot.
/// The process, its disk and its record then agree with each other, and all lack the promises of the lost time.
///
/// A step of the wall clock raises a suspicion, and so does a voter whose monotonic clock has jumped ahead. A majority
/// of the voters refutes it, if the offsets of their monotonic clocks from this one are unchanged.
class LostTimeDetector {
 public:
  /// Shorter steps and losses are ignored. It exceeds the round trip between voters.
  static constexpr Duration tolerance = 250ms;

  /// A return to a memory snapshot whose clocks are advanced equals a pause or a stop as long as the snapshot's age,
  /// and no peer's clock can refute it. This bound leaves time for a service manager to restart a crashed process.
  static constexpr Duration inactivity_max = 2500ms;

  LostTimeDetector(TimePoint now, Duration wall_clock_offset)
      : offsets_{.wall_clock_offset = wall_clock_offset, .activity_time = now.time_since_epoch()},
        activity_time_(now) {}

  /// Continues from the offsets of an earlier process. The next update_wall_clock() reports a step since then.
  void resume_from_record(const ClockOffsets& recorded);
  /// Returns true if the previous call was more than inactivity_max ago.
  [[nodiscard]] bool update_activity_time(TimePoint now);
  /// Call it once the log holds whatever the node may have promised while it seemed inactive.
  void accept_inactivity();
  /// These two return true if the reading is a reason for start_suspicion().
  [[nodiscard]] bool update_wall_clock(Duration wall_clock_offset);
  [[nodiscard]] bool has_peer_clock_jumped(TimePoint now, NodeId sender_id, const PeerMessage& message) const;
  /// Returns true if message is delayed, or if its sender has rebooted or lost time since its last reply.
  [[nodiscard]] bool is_outdated(TimePoint now, NodeId sender_id, const PeerMessage& message) const;
  /// Only replies to a PositionRequest with nonce can refute the suspicion. jumped_peer_id is 0 for the wall clock.
  void start_suspicion(TimePoint now, Nonce nonce, NodeId jumped_peer_id);
  /// Measures the offset of a voter's clock. send_time is that of the message with reply.
  void handle_reply(TimePoint now, NodeId sender_id, Duration send_time, const PositionReply& reply);
  /// Ends the suspicion if node_id and the voters that have refuted it are a majority of members.
  void resolve_suspicion(NodeId node_id, const Membership& members);
  /// Ends a suspicion that was not refuted, after the full rejoin gate.
  void accept_lost_time();
  void retain_voters(const Membership& members);
  /// Returns false if id had no offset.
  bool erase_offset(NodeId id);

  [[nodiscard]] bool is_suspect() const { return suspicion_.has_value(); }
  /// These two require is_suspect().
  [[nodiscard]] TimePoint get_suspicion_time() const { return suspicion_.value().start_time; }
  [[nodiscard]] Nonce get_nonce() const { return suspicion_.value().nonce; }
  [[nodiscard]] bool has_offset(NodeId id) const;
  /// Returns when an inactivity of more than inactivity_max ended, until accept_inactivity().
  [[nodiscard]] std::optional<TimePoint> get_inactivity_end_time() const { return inactivity_end_time_; }
  [[nodiscard]] const ClockOffsets& get_offsets() const { return offsets_; }

 private:
  struct Suspicion {
    TimePoint start_time;
    Nonce nonce = 0;
    NodeId jumped_peer_id = 0;
    std::set<NodeId> refuting_ids;
  };

  /// Its activity_time does not advance while inactivity_end_time_ is set, so that a restart finds the same gap.
  ClockOffsets offsets_;
  TimePoint activity_time_;
  std::optional<TimePoint> inactivity_end_time_;
  std::optional<Suspicion> suspicion_;
};

}  // namespace twinrender
