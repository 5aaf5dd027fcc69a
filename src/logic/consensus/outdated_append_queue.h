#pragma once

#include <utility>

#include "logic/consensus/peer_messages.h"
#include "protocol/wire.h"

namespace twinrender {

/// Holds the requests of a leader that resumes after a silence with an outdated clock. Either they were delayed, or the
/// leader has lost time and reuses log positions. It notices the latter when it receives this node's clock.
class OutdatedAppendQueue {
 public:
  [[nodiscard]] bool has_messages_from(NodeId sender_id) const { return sender_id == sender_id_; }

  void add_message(TimePoint now, NodeId sender_id, const PeerMessage& message) {
    if (!has_messages_from(sender_id)) {
      *this = {};
      sender_id_ = sender_id;
      start_time_ = now;
    }
    if (size_ < size_max) {
      size_ += messages_.emplace_back(encode_message(message)).size();
    }
  }

  /// Returns the messages if reply shows that their sender still leads.
  [[nodiscard]] std::vector<Bytes> take_messages(NodeId sender_id, const PositionReply& reply) {
    if (!has_messages_from(sender_id) || TimePoint(reply.request_time) < start_time_) {
      return {};
    }
    OutdatedAppendQueue taken = std::exchange(*this, {});
    return reply.is_leader ? std::move(taken.messages_) : std::vector<Bytes>{};
  }

 private:
  static constexpr std::size_t size_max = std::size_t{64} << 20U;

  NodeId sender_id_ = 0;
  TimePoint start_time_;
  std::vector<Bytes> messages_;
  std::size_t size_ = 0;
};

}  // namespace twinrender
