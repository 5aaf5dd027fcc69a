#pragma once

#include <deque>
#include <list>
#include <map>

#include "logic/consensus/consensus.h"

namespace twinrender {

/// A backlog of inputs or entries raises what a node sends its peers up to this many bytes per entry: 165 Mbit/s.
inline constexpr std::size_t peer_egress_per_entry_max = 336U << 10U;

/// Limits what a node sends to its peers beyond the live log, so that a peer that catches up does not fill the node's
/// link. Consensus awaits replies before it sends more, which bounds the queues.
///
/// The limits below suit a link of 200 Mbit/s. A peer that copies the log acknowledges each chunk, which shows how fast
/// the link is at least. All messages together may take half of that.
class CatchUpPacer {
 public:
  /// What all peers together get per entry beyond the entry itself: 47 Mbit/s, and down to a quarter of that where the
  /// sum would exceed peer_egress_per_entry_max.
  static constexpr std::size_t shared_size_per_entry = 96U << 10U;
  /// A peer may exceed its share by this many bytes, or by burst_entry_count entries if that is more.
  static constexpr std::size_t burst_size_min = 256U << 10U;
  static constexpr std::size_t burst_entry_count = 8;
  /// Pacing ends this long after the last entry, since the next commit may need the peer that catches up.
  static constexpr Duration entry_timeout = 50ms;

  /// Records that an entry of entry_size bytes has committed.
  void record_entry(TimePoint now, std::size_t entry_size);
  /// Both measure the link. The first is for each consensus message that leaves, and the second for each CopyRequest.
  void record_transmission(TimePoint now, NodeId peer_id, std::size_t size);
  void record_copy_request(TimePoint now, NodeId peer_id);
  /// Returns true if message may leave now. Otherwise it queues a copy.
  [[nodiscard]] bool admit_message(TimePoint now, const Member& peer, ByteView message);
  /// Returns the queued messages that may leave now, in each peer's order.
  [[nodiscard]] std::vector<std::pair<Member, Bytes>> take_due_messages(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const { return queued_message_count_ > 0 ? pacing_end_time_ : never; }

 private:
  struct Peer {
    /// The bytes sent beyond the peer's share.
    std::size_t excess_size = 0;
    std::list<std::pair<Member, Bytes>> queue;
  };

  struct Transmission {
    TimePoint time;
    std::size_t size = 0;
  };

  /// Returns the bytes that the link carries in a tick, or 0 if that is unknown.
  [[nodiscard]] std::size_t estimate_link_capacity(TimePoint now) const;
  [[nodiscard]] bool try_charge_peer(TimePoint now, Peer& peer, std::size_t size) const;

  std::map<NodeId, Peer> peers_;
  std::size_t queued_message_count_ = 0;
  std::size_t burst_size_ = burst_size_min;
  TimePoint pacing_end_time_ = distant_past;
  /// Has each peer that has sent a CopyRequest, with the first large message since then.
  std::map<NodeId, Transmission> copied_chunks_;
  std::deque<std::size_t> capacity_samples_;  ///< The latest, in bytes per tick.
  TimePoint sample_time_ = distant_past;
};

}  // namespace twinrender
