#include "logic/consensus/peer_messages.h"

#include "logic/consensus/membership.h"
#include "protocol/overloaded.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

bool is_valid_batch(const EntryBatch& batch, Term sender_term) {
  return batch.is_well_formed() && batch.get_last_position().term <= sender_term;
}

/// The bound keeps the differences of clock readings from overflowing.
bool is_valid_time(Duration time) {
  return time > Duration::min() / 8 && time < Duration::max() / 8;
}

bool is_valid_reply(const PositionReply& reply) {
  return !find_membership_error(reply.members) && reply.known_generations.size() <= member_count_max &&
         is_valid_time(reply.request_time) && are_term_starts_ordered(reply.commits.term_starts);
}

bool is_valid_message(const PeerMessage& message) {
  return is_valid_time(message.send_time) && message.commits.term_starts.size() <= 1 &&
         std::visit(
             Overloaded{
                 [&](const AppendRequest& request) { return is_valid_batch(request.batch, message.term); },
                 [](const RelayRequest& request) { return request.previous_index <= request.last_position.index; },
                 [&](const RelayedAppendRequest& relayed) {
                   return relayed.leader_id != 0 && is_valid_batch(relayed.request.batch, message.term);
                 },
                 [&](const CopyReply& reply) {
                   const auto* batch = std::get_if<EntryBatch>(&reply.content);
                   return batch == nullptr || is_valid_batch(*batch, message.term);
                 },
                 [](const VoteReply& reply) { return reply.tail.is_well_formed(); },
                 [](const PositionRequest& request) {
                   return request.known_generations.size() <= member_count_max &&
                          are_term_starts_ordered(request.commits.term_starts);
                 },
                 [](const PositionReply& reply) { return is_valid_reply(reply); },
                 [](const IdentityRequest& request) { return request.hash_indexes.size() <= member_count_max; },
                 [](const IdentityReply& reply) {
                   return is_valid_reply(reply.position) &&
                          std::ranges::is_sorted(reply.term_ends, {}, &LogPosition::index);
                 },
                 [](const auto&) { return true; }},
             message.body);
}

}  // namespace

std::optional<PeerMessage> decode_peer_message(ByteView message) {
  std::optional<PeerMessage> decoded = decode_message<PeerMessage>(message);
  if (decoded && !is_valid_message(*decoded)) {
    decoded.reset();
  }
  return decoded;
}

}  // namespace twinrender
