#include "history/freeze_breakdown.h"

namespace twinrender {

void FreezeTotals::add_counts(const FreezeTotals& other) {
  frame_count += other.frame_count;
  handover_count += other.handover_count;
  std::ranges::transform(missed_refreshes, other.missed_refreshes, missed_refreshes.begin(), std::plus{});
  std::ranges::transform(frozen_handovers, other.frozen_handovers, frozen_handovers.begin(), std::plus{});
}

void FreezeBreakdown::add_counts(const PlayerSummary& player, const ScenarioSite& server, const FreezeTotals& counts) {
  total.add_counts(counts);
  by_player[player.player_index].add_counts(counts);
  by_server[server.id].add_counts(counts);
  if (!player.load_generator_name.empty()) {
    by_load_generator[player.load_generator_name].add_counts(counts);
  }
}

void FreezeBreakdown::add_freeze(HandoverFreeze freeze) {
  const auto position =
      std::ranges::upper_bound(worst_freezes, freeze.freeze_ms, std::greater{}, &HandoverFreeze::freeze_ms);
  worst_freezes.insert(position, std::move(freeze));
  worst_freezes.resize(std::min(worst_freezes.size(), worst_freeze_count_max));
}

}  // namespace twinrender
