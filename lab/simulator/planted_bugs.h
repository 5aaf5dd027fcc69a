// Faults that no correct system has, injected from outside the product to show that the simulator detects them.
#pragma once

#include "edge/edge_settings.h"
#include "history/records.h"
#include "logic/logic_node.h"

namespace twinrender {

enum class PlantedBug : std::uint8_t {
  none,
  no_input_deduplication,
  acknowledge_before_commit,  ///< PeerLinks plants it with forge_append_reply().
  no_rejoin_gate,             ///< PeerLinks plants it with forge_position_reply().
  /// Each of these disables a SafetyRule.
  old_disk_skips_gate,
  majority_quorum,
  no_append_hash,
  no_reply_hash,
  longest_branch_wins,
  no_confirmation,
  switch_to_older_tick,
  no_lease_expiry,
};

inline constexpr auto planted_bug_names = std::to_array<std::pair<std::string_view, PlantedBug>>({
    {"no_input_deduplication", PlantedBug::no_input_deduplication},
    {"acknowledge_before_commit", PlantedBug::acknowledge_before_commit},
    {"no_rejoin_gate", PlantedBug::no_rejoin_gate},
    {"old_disk_skips_gate", PlantedBug::old_disk_skips_gate},
    {"majority_quorum", PlantedBug::majority_quorum},
    {"no_append_hash", PlantedBug::no_append_hash},
    {"no_reply_hash", PlantedBug::no_reply_hash},
    {"longest_branch_wins", PlantedBug::longest_branch_wins},
    {"no_confirmation", PlantedBug::no_confirmation},
    {"switch_to_older_tick", PlantedBug::switch_to_older_tick},
    {"no_lease_expiry", PlantedBug::no_lease_expiry},
});

[[nodiscard]] SafetyRule get_disabled_rule(PlantedBug bug);
/// Changes settings if that is how bug is planted.
void plant_bug(PlantedBug bug, EdgeSettings& settings);

/// Plants no_input_deduplication: each input of a FeedRequest that sessions already hold gets the next sequence.
[[nodiscard]] Bytes renumber_applied_inputs(ByteView feed_request, const SessionTable& sessions);

/// Plants switch_to_older_tick: the first frame of each new stream repeats the tick of the frame before it.
class TickRepeatingSink final : public HistorySink {
 public:
  explicit TickRepeatingSink(HistorySink& sink) : sink_(sink) {}

  void record_input(std::size_t player_index, InputSequence sequence, InputKind kind, ByteView payload,
                    std::int64_t created_us) override {
    sink_.record_input(player_index, sequence, kind, payload, created_us);
  }
  void record_acknowledgement(std::size_t player_index, InputSequence sequence, Tick tick,
                              std::int64_t ack_us) override {
    sink_.record_acknowledgement(player_index, sequence, tick, ack_us);
  }
  void record_frame(std::size_t player_index, const FrameRecord& frame) override;
  void record_handover(std::size_t player_index, const HandoverRecord& handover) override {
    sink_.record_handover(player_index, handover);
  }
  void record_join_refusal(std::size_t player_index, std::int64_t time_us) override {
    sink_.record_join_refusal(player_index, time_us);
  }
  void record_leave(std::size_t player_index) override { sink_.record_leave(player_index); }

 private:
  HistorySink& sink_;
  std::map<std::size_t, FrameRecord> last_frames_;  ///< By player_index.
};

}  // namespace twinrender
