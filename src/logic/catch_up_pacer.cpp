#include "logic/catch_up_pacer.h"

#include <algorithm>
#include <array>
#include <utility>

namespace twinrender {
namespace {

/// The time of a smaller message is mostly latency.
constexpr std::size_t measured_size_min = 128U << 10U;
constexpr std::size_t sample_count_max = 16;
/// A busy thread lowers a sample. A repeated request that crosses its reply raises one, so this many are discarded.
constexpr std::size_t outlier_count = 2;
/// Outlasts the loading of a large snapshot, after which the peer needs the entries that it has missed.
constexpr Duration sample_lifetime = 60s;

}  // namespace

void CatchUpPacer::record_transmission(TimePoint now, NodeId peer_id, std::size_t size) {
  const auto chunk = copied_chunks_.find(peer_id);
  if (chunk != copied_chunks_.end() && chunk->second.size == 0 && size >= measured_size_min) {
    chunk->second = {now, size};
  }
}

void CatchUpPacer::record_copy_request(TimePoint now, NodeId peer_id) {
  const Transmission chunk = std::exchange(copied_chunks_[peer_id], {});
  if (chunk.size == 0 || now <= chunk.time) {
    return;
  }
  if (std::exchange(sample_time_, now) + sample_lifetime < now) {
    capacity_samples_.clear();
  }
  capacity_samples_.push_back(static_cast<std::int64_t>(chunk.size) * Duration(tick_period) / (now - chunk.time));
  if (capacity_samples_.size() > sample_count_max) {
    capacity_samples_.pop_front();
  }
}

std::size_t CatchUpPacer::estimate_link_capacity(TimePoint now) const {
  if (capacity_samples_.size() <= outlier_count || now > sample_time_ + sample_lifetime) {
    return 0;
  }
  std::array<std::size_t, outlier_count + 1> highest_samples{};
  std::ranges::partial_sort_copy(capacity_samples_, highest_samples, std::greater{});
  return highest_samples.back();
}

void CatchUpPacer::record_entry(TimePoint now, std::size_t entry_size) {
  pacing_end_time_ = now + entry_timeout;
  std::vector<Peer*> peers;
  peers.reserve(peers_.size());
  std::size_t total_live_size = 0;
  for (auto& [id, peer] : peers_) {
    const std::size_t live_size = std::min(peer.excess_size, entry_size);
    peer.excess_size -= live_size;
    total_live_size += live_size;
    peers.push_back(&peer);
  }
  // The share that a peer does not need goes to those with a larger excess_size.
  std::ranges::stable_sort(peers, {}, &Peer::excess_size);
  const auto subtract_live_size = [&](std::size_t size) { return size - std::min(size, total_live_size); };
  std::size_t shared_size = std::max(
      std::clamp(subtract_live_size(peer_egress_per_entry_max), shared_size_per_entry / 4, shared_size_per_entry),
      subtract_live_size(estimate_link_capacity(now) / 2));
  burst_size_ = std::max({burst_size_min, burst_entry_count * entry_size, shared_size});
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
