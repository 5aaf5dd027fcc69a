#include "simulator/invariant_checker.h"

#include <fmt/ranges.h>

#include "protocol/errors.h"

namespace twinrender {
namespace {

/// The log shows longer gaps between frames.
constexpr std::int64_t logged_gap_us_min = 25'000;

}  // namespace

void InvariantChecker::check_state(std::string_view node_name, Tick tick, std::uint64_t state_hash,
                                   const SessionTable& sessions) {
  if (transient_states_.contains({tick, state_hash})) {
    return;
  }
  const std::uint64_t expected_hash = state_hashes_.try_emplace(tick, state_hash).first->second;
  check_invariant(state_hash == expected_hash, "{} has state_hash={:x} at tick={}, but another node had {:x}",
                  node_name, state_hash, tick, expected_hash);
  if (tick <= newest_tick_) {
    return;
  }
  for (std::size_t player_index = 0; player_index < players_.size(); ++player_index) {
    if (const Session* session = sessions.find(get_session_id(player_index))) {
      check_instances(tick, *session);
    }
  }
  newest_tick_ = tick;
}

bool InvariantChecker::record_diverged_state(Tick tick, std::uint64_t state_hash) {
  // A leader applies a tick before the nodes with which it is compared.
  const bool has_converged = !diverged_states_.empty() && state_hashes_.contains(diverged_states_.back().first) &&
                             state_hashes_.at(diverged_states_.back().first) == diverged_states_.back().second;
  if (has_converged) {
    transient_states_.insert(diverged_states_.begin(), diverged_states_.end() - 1);
    diverged_states_.clear();
  } else {
    diverged_states_.emplace_back(tick, state_hash);
  }
  return has_converged;
}

void InvariantChecker::record_restore(Tick restored_tick) {
  state_hashes_.erase(state_hashes_.upper_bound(restored_tick), state_hashes_.end());
  newest_tick_ = restored_tick;
  for (Player& player : players_) {
    player.live_epochs.clear();
    player.highest_epoch = 0;
  }
}

void InvariantChecker::check_instances(Tick tick, const Session& session) {
  Player& player = players_.at(session.id.get_value() - 1);
  std::vector<StreamEpoch> epochs;
  std::ranges::transform(session.instances, std::back_inserter(epochs), &Instance::epoch);
  check_invariant(epochs.size() <= 2, "session_id={} has more than two instances at tick={}: epochs={}", session.id,
                  tick, epochs);
  const bool is_new_process = player.incarnation_ids.insert(session.incarnation_id).second;
  if (std::exchange(player.logged_tick, tick) != newest_tick_) {
    player.live_epochs.clear();
    // Only a new process may open a closed session again.
    player.highest_epoch = is_new_process ? StreamEpoch{0} : player.highest_epoch;
  }
  if (player.live_epochs == epochs) {
    return;
  }
  trace_.log("{}: the log has epochs={} at tick={}", scenario_.players[session.id.get_value() - 1].id, epochs, tick);
  const StreamEpoch highest_epoch = player.highest_epoch;
  for (const StreamEpoch epoch : epochs) {
    check_invariant(epoch > highest_epoch || std::ranges::count(player.live_epochs, epoch) > 0,
                    "session_id={} has revived or stale epoch={} at tick={}, after highest_epoch={}", session.id, epoch,
                    tick, highest_epoch);
    player.highest_epoch = std::max(player.highest_epoch, epoch);
  }
  player.live_epochs = epochs;
}

void InvariantChecker::record_frame(std::size_t player_index, const FrameRecord& frame) {
  const auto previous_us = std::exchange(players_[player_index].last_display_us, frame.display_us);
  if (!previous_us || frame.display_us - *previous_us > logged_gap_us_min) {
    trace_.log("{} displays tick={} state_tick={} of {} epoch={} after gap_ms={}", scenario_.players[player_index].id,
               frame.tick, frame.state_tick, frame.site_id, frame.stream_epoch,
               (frame.display_us - previous_us.value_or(frame.display_us)) / 1000);
  }
}

void InvariantChecker::record_handover(std::size_t player_index, const HandoverRecord& handover) {
  const std::string& player_id = scenario_.players[player_index].id;
  trace_.log("{}: {} from {} to {} at start_us={} is {}: {}", player_id, get_name(handover.kind),
             handover.source_site_id, handover.destination_site_id, handover.start_us, get_name(handover.outcome),
             handover.reason);
  players_[player_index].attempts.push_back(handover);
  const auto is_defective_twin = [&](const ScenarioSite& site) {
    return !site.defect.empty() && (site.id == handover.source_site_id || site.id == handover.destination_site_id);
  };
  check_invariant(handover.reason != get_name(AttemptReason::state_mismatch) ||
                      std::ranges::any_of(scenario_.sites, is_defective_twin),
                  "the twins of {} on {} and {} have unequal state hashes", player_id, handover.source_site_id,
                  handover.destination_site_id);
}

void InvariantChecker::record_join_refusal(std::size_t player_index, std::int64_t /*time_us*/) {
  trace_.log("{}: the join is refused", scenario_.players[player_index].id);
}

}  // namespace twinrender
