#include "simulator/planted_bugs.h"

#include "logic/state/session_table.h"
#include "protocol/errors.h"
#include "protocol/feed_messages.h"

namespace twinrender {

SafetyRule get_disabled_rule(PlantedBug bug) {
  switch (bug) {
    case PlantedBug::old_disk_skips_gate:
      return SafetyRule::gate;
    case PlantedBug::majority_quorum:
      return SafetyRule::quorum_overlap;
    case PlantedBug::no_append_hash:
      return SafetyRule::append_hash;
    case PlantedBug::no_reply_hash:
      return SafetyRule::reply_hash;
    case PlantedBug::longest_branch_wins:
      return SafetyRule::branches;
    case PlantedBug::no_confirmation:
      return SafetyRule::confirmation;
    default:
      return SafetyRule::none;
  }
}

void plant_bug(PlantedBug bug, EdgeSettings& settings) {
  if (bug == PlantedBug::no_lease_expiry) {
    settings.lease_durations = {24h, 24h};
  }
}

Bytes renumber_applied_inputs(ByteView feed_request, const SessionTable& sessions) {
  FeedRequest request = decode_message<FeedRequest>(feed_request).value();
  Bytes commands;
  const bool is_valid = visit_records<Command>(request.commands, [&](Command& command, ByteView /*encoding*/) {
    auto* input = std::get_if<InputCommand>(&command);
    if (const Session* session = input != nullptr ? sessions.find(input->session_id) : nullptr) {
      input->sequence = std::max(input->sequence, session->inputs.input_sequence + 1);
    }
    WireWriter{commands}(command);
  });
  check_invariant(is_valid, "an edge sent a malformed command");
  request.commands = commands;
  return encode_message(request);
}

void TickRepeatingSink::record_frame(std::size_t player_index, const FrameRecord& frame) {
  FrameRecord& last_frame = last_frames_.try_emplace(player_index, frame).first->second;
  FrameRecord displayed = frame;
  if (frame.stream_epoch != last_frame.stream_epoch) {
    displayed.tick = last_frame.tick;
    displayed.state_tick = last_frame.state_tick;
  }
  last_frame = frame;
  sink_.record_frame(player_index, displayed);
}

}  // namespace twinrender
