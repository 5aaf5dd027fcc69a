#include "logic/catch_up_pacer.h"

#include <algorithm>

namespace twinrender {

void CatchUpPacer::record_entry(TimePoint now, std::size_t entry_size) {
  pacing_end_time_ = now + entry_timeout;
  burst_size_ = std::max(burst_size_min, burst_entry_count * entry_size);
  std::vector<Peer*> peers;
  peers.reserve(peers_.size());
  std::size_t unused_size = peer_egress_per_entry_max;
  for (auto& [id, peer] : peers_) {
    const std::size_t live_size = std::min(peer.excess_size, entry_size);
    peer.excess_size -= live_size;
    unused_size -= std::min(unused_size, live_size);
    peers.push_back(&peer);
  }
  // The share that a peer does not need goes to those with a larger excess_size.
  std::ranges::stable_sort(peers, {}, &Peer::excess_size);
  std::size_t shared_size = std::clamp(unused_size, shared_size_per_entry / 4, shared_size_per_entry);
  for (std::size_t peer_count = peers.size(); Peer * peer : peers) {
    const std::size_t size = std::min(peer->excess_size, shared_size / peer_count--);
    peer->excess_size -= size;
    shared_size -= size;
  }
  std::erase_if(peers_, [](const auto& entry) { return entry.second.excess_size == 0 && entry.second.queue.empty(); });
}

bool CatchUpPacer::admit_message(TimePoint now, const Member& peer, ByteView message) {
  Peer& state = peers_[peer.id];
  if (state.queue.empty() && try_charge_peer(now, state, message.size())) {
    return true;
  }
  state.queue.emplace_back(peer, Bytes(message.begin(), message.end()));
  ++queued_message_count_;
  return false;
}

std::vector<std::pair<Member, Bytes>> CatchUpPacer::take_due_messages(TimePoint now) {
  std::vector<std::pair<Member, Bytes>> messages;
  for (auto entry = peers_.begin(); queued_message_count_ > 0 && entry != peers_.end(); ++entry) {
    for (Peer& peer = entry->second;
         !peer.queue.empty() && try_charge_peer(now, peer, peer.queue.front().second.size()); peer.queue.pop_front()) {
      messages.push_back(std::move(peer.queue.front()));
      --queued_message_count_;
    }
  }
  return messages;
}

bool CatchUpPacer::try_charge_peer(TimePoint now, Peer& peer, std::size_t size) const {
  if (now >= pacing_end_time_) {
    peer.excess_size = 0;
    return true;
  }
  if (peer.excess_size >= burst_size_) {
    return false;
  }
  peer.excess_size += size;
  return true;
}

}  // namespace twinrender
