#include "logic/consensus/lost_time_detector.h"

#include <algorithm>
#include <utility>

#include "logic/consensus/membership.h"

namespace twinrender {
namespace {

/// NTP slews each of two clocks by at most 500 ppm.
constexpr int drift_divisor = 1000;

Duration get_drift_max(TimePoint now, const PeerClockOffset& offset) {
  return std::chrono::abs(now.time_since_epoch() - offset.measurement_time) / drift_divisor;
}

}  // namespace

bool LostTimeDetector::update_wall_clock(Duration wall_clock_offset) {
  return std::chrono::abs(wall_clock_offset - std::exchange(wall_clock_offset_, wall_clock_offset)) >= tolerance;
}

ClockJump LostTimeDetector::check_peer_clock(TimePoint now, NodeId sender_id, const PeerMessage& message) {
  const auto known = std::ranges::find(peer_offsets_, sender_id, &PeerClockOffset::node_id);
  if (suspicion_ || known == peer_offsets_.end()) {
    return ClockJump::none;
  }
  const bool has_generation = message.generation.number != 0;
  // A message's delay only lowers the apparent offset.
  if (message.send_time - now.time_since_epoch() < known->offset_max + get_drift_max(now, *known) + tolerance) {
    known->has_generation = known->has_generation || has_generation;
    return ClockJump::none;
  }
  const auto* reply = std::get_if<PositionReply>(&message.body);
  // A process announces its generation before it uses it, which erases the offset of the earlier one.
  if ((has_generation && known->has_generation) || (reply != nullptr && reply->start_id == known->start_id)) {
    return ClockJump::same_process;
  }
  // An offset without a generation may be that of a duplicate.
  return known->has_generation ? ClockJump::new_process : ClockJump::none;
}

bool LostTimeDetector::is_outdated(TimePoint now, NodeId sender_id, const PeerMessage& message) const {
  const auto known = std::ranges::find(peer_offsets_, sender_id, &PeerClockOffset::node_id);
  return known != peer_offsets_.end() && message.send_time - now.time_since_epoch() <= known->offset_min - tolerance;
}

void LostTimeDetector::start_suspicion(TimePoint now, Nonce nonce, NodeId jumped_peer_id, ClockJump jump) {
  suspicion_ = Suspicion{suspicion_ ? suspicion_->start_time : now, nonce, jumped_peer_id, jump};
}

void LostTimeDetector::handle_reply(TimePoint now, NodeId sender_id, const PeerMessage& message) {
  const auto& reply = std::get<PositionReply>(message.body);
  const Duration receive_time = now.time_since_epoch();
  const PeerClockOffset sample{sender_id,
                               receive_time,
                               message.send_time - receive_time,
                               message.send_time - reply.request_time,
                               reply.start_id,
                               message.generation.number != 0};
  const auto known = std::ranges::find(peer_offsets_, sender_id, &PeerClockOffset::node_id);
  if (sample.offset_max < sample.offset_min) {
    return;
  }
  if (suspicion_) {
    if (reply.nonce == suspicion_->nonce && known != peer_offsets_.end() &&
        sample.offset_max < known->offset_min + tolerance && sample.offset_min > known->offset_min - tolerance) {
      suspicion_->refuting_ids.insert(sender_id);
    }
  } else if (known != peer_offsets_.end()) {
    // A delayed reply must not widen the interval.
    const Duration drift = get_drift_max(now, *known);
    PeerClockOffset intersection = sample;
    intersection.offset_min = std::max(sample.offset_min, known->offset_min - drift);
    intersection.offset_max = std::min(sample.offset_max, known->offset_max + drift);
    *known = known->start_id == sample.start_id && intersection.offset_min <= intersection.offset_max ? intersection
                                                                                                      : sample;
  } else if (peer_offsets_.size() < member_count_max) {
    peer_offsets_.push_back(sample);
  }
}

void LostTimeDetector::resolve_suspicion(NodeId node_id, const Membership& members) {
  const auto is_counted = [&](NodeId id) {
    const Suspicion& suspicion = suspicion_.value();
    return id == node_id || suspicion.refuting_ids.contains(id) ||
           (id == suspicion.jumped_peer_id && suspicion.jump == ClockJump::new_process &&
            !suspicion.refuting_ids.empty());
  };
  if (suspicion_ && has_voter_majority(members, is_counted)) {
    erase_offset(suspicion_->jumped_peer_id);
    suspicion_.reset();
  }
}

void LostTimeDetector::accept_lost_time() {
  if (std::exchange(suspicion_, std::nullopt)) {
    peer_offsets_.clear();
  }
}

bool LostTimeDetector::has_offset(NodeId id) const {
  return std::ranges::count(peer_offsets_, id, &PeerClockOffset::node_id) > 0;
}

bool LostTimeDetector::erase_offset(NodeId id) {
  return std::erase_if(peer_offsets_, [id](const PeerClockOffset& peer) { return peer.node_id == id; }) > 0;
}

void LostTimeDetector::retain_voters(const Membership& members) {
  std::erase_if(peer_offsets_, [&](const PeerClockOffset& peer) { return !has_voter(members, peer.node_id); });
}

}  // namespace twinrender
