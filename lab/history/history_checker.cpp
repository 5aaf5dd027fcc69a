#include "history/history_checker.h"

#include "history/definitions.h"
#include "history/input_verifier.h"
#include "history/pose_age_log.h"
#include "history/time_interval.h"

namespace twinrender {
namespace {

constexpr double grid_tolerance_us = 50;
constexpr std::uint32_t matched_frame_count_min = 6;
/// Keeps an infinite flicker countable.
constexpr double flicker_max = 1e6;

bool is_on_grid(double interval_us, std::int64_t refresh_count) {
  return std::abs(interval_us - static_cast<double>(refresh_count) * refresh_interval_us) <= grid_tolerance_us;
}

}  // namespace

struct HistoryChecker::Player {
  /// Ends with the latest frame. It is empty before the first.
  FrameRun run;
  Tick state_tick = 0;
  StreamEpoch stream_epoch = 0;
  std::string_view site_id;
  InputVerifier inputs;
  std::string_view id;
  PlayerSummary summary;
  /// The display_us of the latest frame, and whether it was decoded after that time.
  std::optional<std::int64_t> last_display_us;
  bool was_decoded_late = false;
  bool was_delayed_by_host = false;  ///< See PlayerSummary::host_stall_gaps.
  PoseAgeLog pose_ages;

  [[nodiscard]] Tick get_tick() const { return run.first_tick + run.frame_count - 1; }
};

HistoryChecker::HistoryChecker(const Scenario& scenario)
    : scenario_(scenario), warmup_us_(scenario.warmup_s * second_us), players_(scenario.players.size()) {
  for (std::uint32_t site_index = 0; site_index < scenario.sites.size(); ++site_index) {
    site_indexes_.emplace(scenario.sites[site_index].id, site_index);
  }
  summary_.seconds.resize(count_seconds(scenario));
}

HistoryChecker::~HistoryChecker() = default;

HistoryChecker::Player& HistoryChecker::get_player(std::size_t player_index) {
  std::unique_ptr<Player>& player = players_.at(player_index);
  if (!player) [[unlikely]] {
    const std::string& id = scenario_.players[player_index].id;
    player = std::make_unique<Player>(Player{.inputs = {id, warmup_us_, summary_},
                                             .id = id,
                                             .summary = {.player_index = static_cast<std::uint32_t>(player_index)}});
  }
  return *player;
}

std::uint32_t HistoryChecker::get_site_index(std::string_view site_id) {
  if (const auto site = site_indexes_.find(site_id); site != site_indexes_.end()) {
    return site->second;
  }
  summary_.violations.add(Promise::history, "site_id=\"{}\" is not in the scenario", site_id);
  return 0;
}

void HistoryChecker::record_input(std::size_t player_index, InputSequence sequence, InputKind kind, ByteView payload,
                                  std::int64_t created_us) {
  get_player(player_index).inputs.record_input(sequence, kind, payload, created_us);
}

void HistoryChecker::record_acknowledgement(std::size_t player_index, InputSequence sequence, Tick tick,
                                            std::int64_t ack_us) {
  get_player(player_index).inputs.record_acknowledgement(sequence, tick, ack_us);
}

void HistoryChecker::record_frame(std::size_t player_index, const FrameRecord& frame) {
  Player& player = get_player(player_index);
  if (frame.received_us > frame.display_us) {
    summary_.violations.add(Promise::frames, "{}: tick={} has received_us={} after display_us={}", player.id,
                            frame.tick, frame.received_us, frame.display_us);
  } else if (frame.state_tick > frame.tick || frame.tick - frame.state_tick > prediction_tick_count_max) {
    summary_.violations.add(Promise::frames, "{}: tick={} has state_tick={}, expected 0 to {} below it", player.id,
                            frame.tick, frame.state_tick, prediction_tick_count_max);
  }
  if (frame.is_corrupt) {
    summary_.violations.add(Promise::frames, "{}: tick={} differs from the rendered frame", player.id, frame.tick);
  }
  summary_.verified_frame_count += frame.is_verified ? 1 : 0;
  append_frame(player, frame);
  player.inputs.record_frame(frame);
  measure_frame(player, frame);
  measure_decode(player, frame);
}

void HistoryChecker::check_succession(const Player& player, const FrameRecord& frame) {
  const auto interval_us = static_cast<double>(frame.display_us - player.run.last_display_us);
  if (!is_on_grid(interval_us, std::max<std::int64_t>(1, count_refreshes(interval_us)))) {
    summary_.violations.add(Promise::frames, "{}: display_us={} is off the 60 Hz grid of display_us={}", player.id,
                            frame.display_us, player.run.last_display_us);
  }
  if (frame.tick <= player.get_tick() || frame.state_tick < player.state_tick) {
    summary_.violations.add(Promise::order, "{}: tick={} state_tick={} at display_us={} follows tick={} state_tick={}",
                            player.id, frame.tick, frame.state_tick, frame.display_us, player.get_tick(),
                            player.state_tick);
  }
  if (frame.stream_epoch < player.stream_epoch ||
      (frame.stream_epoch == player.stream_epoch && frame.site_id != player.site_id)) {
    summary_.violations.add(Promise::order, "{}: tick={} from {} with stream_epoch={} follows {} with stream_epoch={}",
                            player.id, frame.tick, frame.site_id, frame.stream_epoch, player.site_id,
                            player.stream_epoch);
  }
}

void HistoryChecker::append_frame(Player& player, const FrameRecord& frame) {
  FrameRun& run = player.run;
  const bool is_first = run.frame_count == 0;
  const bool continues_run = !is_first && frame.tick == player.get_tick() + 1 &&
                             frame.state_tick >= player.state_tick && frame.stream_epoch == player.stream_epoch &&
                             frame.site_id == player.site_id &&
                             is_on_grid(static_cast<double>(frame.display_us - run.last_display_us), 1);
  if (!continues_run) [[unlikely]] {
    if (!is_first) {
      check_succession(player, frame);
      run.gap_cause = frame.gap_cause.value_or(FreezeCause::unknown);
      player.summary.runs.push_back(run);
    }
    run = {.first_display_us = frame.display_us,
           .first_tick = frame.tick,
           .site_index = get_site_index(frame.site_id),
           .starts_epoch = is_first || frame.stream_epoch > player.stream_epoch};
    player.stream_epoch = frame.stream_epoch;
    player.site_id = scenario_.sites[run.site_index].id;
  }
  run.last_display_us = frame.display_us;
  ++run.frame_count;
  player.state_tick = frame.state_tick;
}

void HistoryChecker::measure_frame(Player& player, const FrameRecord& frame) {
  const std::chrono::microseconds pose_age(frame.display_us - frame.pose_us);
  const int predicted_count = frame.state_tick < frame.tick ? 1 : 0;
  SecondTotals& totals = get_timeline_entry(summary_.seconds, frame.display_us);
  const std::int64_t pose_age_ms = ceil<std::chrono::milliseconds>(pose_age).count();
  player.pose_ages.add_frame(frame.display_us, pose_age_ms, player.summary.attempts, warmup_us_,
                             summary_.handover_pose_age_ms);
  ++summary_.frame_count;
  ++totals.frame_count;
  totals.predicted_frame_count += predicted_count;
  totals.pose_age_sum_us += pose_age.count();
  if (static_cast<double>(frame.display_us) >= warmup_us_) {
    summary_.measured_predicted_frame_count += predicted_count;
    summary_.pose_age_ms.add(pose_age_ms);
    if (frame.view_error_deg) {
      summary_.view_error_hundredths.add(std::llrint(std::ceil(*frame.view_error_deg * 100)));
    }
    if (frame.displayed_view_error_deg) {
      summary_.displayed_view_error_hundredths.add(std::llrint(std::ceil(*frame.displayed_view_error_deg * 100)));
      summary_.uncovered_frame_count += frame.is_uncovered ? 1 : 0;
    }
  }
}

void HistoryChecker::measure_decode(Player& player, const FrameRecord& frame) {
  const bool is_late = frame.decoded_us > frame.display_us;
  const std::int64_t refresh_us = std::llrint(refresh_interval_us);
  const auto extend_gaps = [&](std::vector<LateDecodeGap>& gaps, bool& was_missed, bool is_missed) {
    if (is_missed && !was_missed) {
      gaps.push_back({{player.last_display_us.value_or(frame.display_us - refresh_us)}, player.run.site_index});
    }
    if (std::exchange(was_missed, is_missed) || is_missed) {
      gaps.back().interval.end_us = frame.display_us + (is_missed ? refresh_us : 0);
    }
  };
  const bool is_delayed_by_host =
      frame.host_stall_us > 0 && frame.received_us + frame.host_stall_us > frame.display_us - device_latch_time / 1us;
  extend_gaps(player.summary.late_decode_gaps, player.was_decoded_late, is_late);
  extend_gaps(player.summary.host_stall_gaps, player.was_delayed_by_host, is_delayed_by_host);
  player.last_display_us = frame.display_us;
  if (is_delayed_by_host && static_cast<double>(frame.display_us) >= warmup_us_) {
    ++summary_.measured_host_stall_frame_count;
  }
  if (frame.decoded_us && static_cast<double>(frame.display_us) >= warmup_us_) {
    ++summary_.measured_decode_count;
    summary_.measured_late_decode_count += is_late ? 1 : 0;
  }
}

void HistoryChecker::record_handover(std::size_t player_index, const HandoverRecord& handover) {
  Player& player = get_player(player_index);
  const bool is_completed = handover.outcome == AttemptOutcome::completed;
  const bool is_gated_switch = is_completed && handover.kind == AttemptKind::handover;
  const std::int64_t end_us = is_completed ? handover.switch_us.value_or(handover.end_us) : handover.end_us;
  player.summary.attempts.push_back({handover.kind, handover.outcome, get_site_index(handover.source_site_id),
                                     get_site_index(handover.destination_site_id), handover.start_us, end_us});
  if (is_gated_switch && handover.matched_frames < matched_frame_count_min) {
    summary_.violations.add(Promise::gate, "{}: switch_us={} has matched_frames={}, expected at least {}", player.id,
                            end_us, handover.matched_frames, matched_frame_count_min);
  }
  if (static_cast<double>(handover.start_us) < warmup_us_ && handover.reason != resumption_reason) {
    return;
  }
  summary_.add_reason_count({handover.kind, handover.outcome, handover.reason, 1});
  if (is_gated_switch) {
    summary_.extra_frames.add(handover.extra_frames);
  }
  for (const auto& [flicker, histogram] : {std::pair{handover.flicker, &summary_.flicker_thousandths},
                                           {handover.frame_flicker, &summary_.frame_flicker_thousandths}}) {
    if (is_gated_switch && flicker) {
      histogram->add(std::llround(round_decimal(std::fmin(*flicker, flicker_max), 3) * 1000));
    }
  }
  if (!handover.gate_limit.empty()) {
    summary_.add_gate_failure_count({handover.gate_limit, handover.gate_region, 1});
  }
}

void HistoryChecker::record_join_refusal(std::size_t /*player_index*/, std::int64_t /*time_us*/) {
  ++summary_.join_refusal_count;
}

void HistoryChecker::record_traffic(std::size_t player_index, std::uint64_t byte_count) {
  std::optional<std::uint64_t>& total_count = get_player(player_index).summary.received_byte_count;
  total_count = total_count.value_or(0) + byte_count;
}

void HistoryChecker::record_blackout(std::size_t player_index, std::int64_t start_us, std::int64_t end_us) {
  get_player(player_index).summary.blackouts.push_back({start_us, end_us});
}

void HistoryChecker::record_final_gap(std::size_t player_index, FreezeCause cause) {
  get_player(player_index).run.gap_cause = cause;
}

void HistoryChecker::record_leave(std::size_t player_index) {
  Player& player = get_player(player_index);
  if (player.run.frame_count > 0) {
    player.summary.runs.push_back(player.run);
  }
  if (const std::optional<std::int64_t> created_us = player.inputs.finish()) {
    player.summary.unacknowledged_created_us = {*created_us};
  }
  const auto is_outside_handovers = [&](const LateDecodeGap& gap) {
    return std::ranges::none_of(player.summary.attempts, [&](const AttemptEntry& attempt) {
      return attempt.kind == AttemptKind::handover && attempt.outcome == AttemptOutcome::completed &&
             get_freeze_window(attempt).overlaps(to_time_interval(gap.interval));
    });
  };
  std::erase_if(player.summary.late_decode_gaps, is_outside_handovers);
  std::erase_if(player.summary.host_stall_gaps, is_outside_handovers);
  player.pose_ages.flush_runs(player.summary.attempts, warmup_us_, summary_.handover_pose_age_ms);
  std::ranges::sort(player.summary.attempts, {}, &AttemptEntry::start_us);
  summary_.players.push_back(std::move(player.summary));
  players_[player_index].reset();
}

HistorySummary HistoryChecker::finish() {
  for (std::size_t player_index = 0; player_index < players_.size(); ++player_index) {
    if (players_[player_index]) {
      record_leave(player_index);
    }
  }
  return std::move(summary_);
}

}  // namespace twinrender
