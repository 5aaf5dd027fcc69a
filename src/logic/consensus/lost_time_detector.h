#pragma once

#include <set>

#include "logic/consensus/peer_messages.h"

namespace twinrender {

/// Bounds the monotonic clock of one process of a peer minus this machine's.
struct PeerClockOffset {
  NodeId node_id = 0;
  Duration measurement_time{};
  Duration offset_min{};
  Duration offset_max{};
  std::uint32_t start_id = 0;  ///< See PositionReply.
  /// The process has passed the rejoin gate, so any other one that does gets a later Generation.
  bool has_generation = false;
};

/// Tells which process of a peer has a clock that is ahead of the known offset.
enum class ClockJump : std::uint8_t { none, same_process, new_process };

/// Detects that this machine's monotonic clock has lost time, as when a virtual machine returns to a memory snapshot.
/// The process and its disk then agree with each other, and both lack the promises of the lost time.
///
/// A step of the wall clock raises a suspicion, and so does a voter whose monotonic clock has jumped ahead. A majority
/// of the voters refutes it, if the offsets of their monotonic clocks from this one are unchanged. A voter's new
/// process or duplicate may run on another machine, so it counts toward that majority as soon as another voter has
/// refuted.
class LostTimeDetector {
 public:
  /// Shorter steps and losses are ignored. It exceeds the round trip between voters.
  static constexpr Duration tolerance = 250ms;

  /// A return to a memory snapshot whose clocks are advanced equals a pause as long as the snapshot's age, and no
  /// peer's clock can refute it. After a longer pause than this, a node takes the rejoin gate.
  static constexpr Duration inactivity_max = 2500ms;

  /// wall_clock_offset is the wall clock minus the monotonic clock.
  explicit LostTimeDetector(Duration wall_clock_offset) : wall_clock_offset_(wall_clock_offset) {}

  /// These two tell whether the reading is a reason for start_suspicion().
  [[nodiscard]] bool update_wall_clock(Duration wall_clock_offset);
  [[nodiscard]] ClockJump check_peer_clock(TimePoint now, NodeId sender_id, const PeerMessage& message);
  /// Returns true if message is delayed, or if its sender has rebooted or lost time since its last reply.
  [[nodiscard]] bool is_outdated(TimePoint now, NodeId sender_id, const PeerMessage& message) const;
  /// Only replies to a PositionRequest with nonce can refute the suspicion. jumped_peer_id is 0 for the wall clock.
  void start_suspicion(TimePoint now, Nonce nonce, NodeId jumped_peer_id, ClockJump jump);
  /// Measures the offset of a voter's clock. message holds a PositionReply.
  void handle_reply(TimePoint now, NodeId sender_id, const PeerMessage& message);
  /// Ends the suspicion if node_id and the voters that have refuted it are a majority of members.
  void resolve_suspicion(NodeId node_id, const Membership& members);
  /// Ends a suspicion that was not refuted, after the rejoin gate.
  void accept_lost_time();
  void retain_voters(const Membership& members);
  /// Returns false if id had no offset.
  bool erase_offset(NodeId id);

  [[nodiscard]] bool is_suspect() const { return suspicion_.has_value(); }
  /// These two require is_suspect().
  [[nodiscard]] TimePoint get_suspicion_time() const { return suspicion_.value().start_time; }
  [[nodiscard]] Nonce get_nonce() const { return suspicion_.value().nonce; }
  [[nodiscard]] bool has_offset(NodeId id) const;

 private:
  struct Suspicion {
    TimePoint start_time;
    Nonce nonce = 0;
    NodeId jumped_peer_id = 0;
    ClockJump jump = ClockJump::none;
    std::set<NodeId> refuting_ids;
  };

  Duration wall_clock_offset_;
  std::vector<PeerClockOffset> peer_offsets_;
  std::optional<Suspicion> suspicion_;
};

}  // namespace twinrender
