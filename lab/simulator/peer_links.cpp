#include "simulator/peer_links.h"

#include "logic/consensus/peer_messages.h"
#include "logic/peer_envelope.h"
#include "simulator/forged_replies.h"
#include "simulator/simulated_logic_node.h"

namespace twinrender {
namespace {

bool is_snapshot_chunk(ByteView message) {
  const PeerEnvelope envelope = decode_message<PeerEnvelope>(message).value();
  const auto decoded = envelope.kind == EnvelopeKind::consensus ? decode_peer_message(envelope.body) : std::nullopt;
  const auto* reply = decoded ? std::get_if<CopyReply>(&decoded->body) : nullptr;
  return reply != nullptr && std::holds_alternative<SnapshotChunk>(reply->content);
}

void deliver_after(SimulationContext& context, Duration delay, NodeId sender_id, SimulatedLogicNode& destination,
                   Bytes message) {
  context.scheduler.schedule_after(delay, [&context, &destination, sender_id, restore_count = context.restore_count,
                                           data = std::move(message)]() mutable {
    if (context.restore_count == restore_count) {
      destination.handle_peer_message(sender_id, std::move(data));
    }
  });
}

}  // namespace

void PeerLinks::send_message(SimulatedLogicNode& destination, Bytes message) {
  context_.trace.record_message(message);
  ServerNetwork& network = context_.network;
  const bool has_path = network.can_send(source_.get_endpoint(), destination.get_endpoint());
  if (try_forge_reply(destination, message, has_path) || !has_path || network.draw_loss()) {
    return;
  }
  const Duration delay =
      context_.get_peer_delay(source_.get_id(), destination.get_id()) + enqueue_message(destination, message);
  if (network.draw_duplicate()) {
    deliver_after(context_, delay + network.draw_jitter(), source_.get_id(), destination, message);
  }
  deliver_after(context_, delay + network.draw_jitter(), source_.get_id(), destination, std::move(message));
}

bool PeerLinks::try_forge_reply(SimulatedLogicNode& destination, ByteView message, bool has_path) {
  const bool forges_append = context_.planted_bug == PlantedBug::acknowledge_before_commit && !has_path;
  const bool forges_position = context_.planted_bug == PlantedBug::no_rejoin_gate && source_.has_stored_log();
  if (!forges_append && !forges_position) {
    return false;
  }
  PeerEnvelope envelope = decode_message<PeerEnvelope>(message).value();
  if (envelope.kind != EnvelopeKind::consensus) {
    return false;
  }
  const TimePoint reply_time = destination.read_clock();
  const std::optional<Bytes> reply = forges_append
                                         ? forge_append_reply(envelope.body, reply_time)
                                         : forge_position_reply(envelope.body, reply_time, source_.get_seed_members());
  if (reply) {
    envelope.body = *reply;
    deliver_after(context_, context_.get_peer_delay(destination.get_id(), source_.get_id()), destination.get_id(),
                  source_, encode_message(envelope));
  }
  return reply.has_value();
}

Duration PeerLinks::enqueue_message(const SimulatedLogicNode& destination, ByteView message) {
  const Duration chunk_time = destination.get_snapshot_chunk_time();
  if (chunk_time == Duration{}) {
    return {};
  }
  const Duration now = context_.scheduler.get_time();
  Duration& idle_time = idle_times_[destination.get_id()];
  idle_time = std::max(idle_time, now);
  if (is_snapshot_chunk(message)) {
    context_.trace.count_event("slow snapshot chunks");
    idle_time += chunk_time;
  }
  return idle_time - now;
}

}  // namespace twinrender
