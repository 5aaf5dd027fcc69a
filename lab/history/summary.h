// What remains of a history after the online checks. Times are microseconds of scenario time.
#pragma once

#include <filesystem>

#include "history/histogram.h"
#include "history/violations.h"
#include "protocol/freeze_cause.h"

namespace twinrender {

/// A maximal series of frames of one stream with consecutive ticks on consecutive refreshes.
/// Gaps, switches, skipped ticks and each site's sessions per tick all follow from a player's runs.
struct FrameRun {
  std::int64_t first_display_us = 0;
  std::int64_t last_display_us = 0;
  Tick first_tick = 0;
  std::uint32_t frame_count = 0;
  std::uint32_t site_index = 0;
  bool starts_epoch = false;
  FreezeCause gap_cause{};  ///< Of the gap after the run, if there is one.

  bool operator==(const FrameRun&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.first_display_us, self.last_display_us, self.first_tick, self.frame_count, self.site_index,
          self.starts_epoch);
  }
};

struct AttemptEntry {
  AttemptKind kind{};
  AttemptOutcome outcome{};
  std::uint32_t source_site_index = 0;
  std::uint32_t destination_site_index = 0;
  std::int64_t start_us = 0;
  std::int64_t end_us = 0;  ///< Of a completed attempt, the switch.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.kind, self.outcome, self.source_site_index, self.destination_site_index, self.start_us, self.end_us);
  }
};

struct SummaryInterval {
  std::int64_t start_us = 0;
  std::int64_t end_us = 0;

  bool operator==(const SummaryInterval&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.start_us, self.end_us); }
};

/// The time between two frames that were decoded before their refreshes, with only late decodes in between.
struct LateDecodeGap {
  SummaryInterval interval;
  std::uint32_t site_index = 0;  ///< Of the first late frame.

  bool operator==(const LateDecodeGap&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.interval, self.site_index); }
};

struct PlayerSummary {
  std::uint32_t player_index = 0;
  std::vector<FrameRun> runs;
  std::vector<AttemptEntry> attempts;
  /// Acknowledgements come in order, so the first such input decides the verdict. Format versions 1 and 2 hold all.
  std::vector<std::int64_t> unacknowledged_created_us;
  std::vector<LateDecodeGap> late_decode_gaps;  ///< At least those in the windows of completed handovers.
  /// The same for the frames that were in time only after FrameRecord::host_stall_us was subtracted.
  std::vector<LateDecodeGap> host_stall_gaps;
  std::vector<SummaryInterval> blackouts;
  std::optional<std::uint64_t> received_byte_count;
  std::string load_generator_name;  ///< The stem of the file that read_summary() has read.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.player_index, self.runs, self.attempts, self.unacknowledged_created_us);
  }
};

/// Totals over the frames displayed in one second.
struct SecondTotals {
  std::uint64_t frame_count = 0;
  std::uint64_t predicted_frame_count = 0;
  std::int64_t pose_age_sum_us = 0;
  std::uint64_t displayed_tap_count = 0;
  std::int64_t tap_latency_sum_us = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.frame_count, self.predicted_frame_count, self.pose_age_sum_us, self.displayed_tap_count,
          self.tap_latency_sum_us);
  }
};

struct ReasonCount {
  AttemptKind kind{};
  AttemptOutcome outcome{};
  std::string reason;
  std::uint64_t count = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.kind, self.outcome, self.reason, self.count); }
};

struct GateFailureCount {
  std::string limit;
  std::string region;
  std::uint64_t count = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.limit, self.region, self.count); }
};

/// Measurements of the load generator itself, which fills them in.
struct LoadGeneratorStatistics {
  static constexpr Duration lag_resolution = 10us;

  /// How late timers ran, in units of lag_resolution.
  Histogram lag;
  /// Datagrams that the kernel dropped because a receive buffer was full.
  std::uint64_t socket_drop_count = 0;

  /// Rounds a long lag up to whole milliseconds, which bounds the number of bins.
  void record_lag(Duration lateness) {
    lag.add((lateness < 40ms ? lateness : std::chrono::ceil<std::chrono::milliseconds>(lateness)) / lag_resolution);
  }
  static void visit_fields(auto& self, auto& visit) { visit(self.lag, self.socket_drop_count); }
};

/// The histograms and reason_counts start at the scenario's warmup_s, except for ack_latency_ms and resumptions.
struct HistorySummary {
  std::vector<PlayerSummary> players;
  Violations violations;
  std::uint64_t frame_count = 0;
  std::uint64_t measured_predicted_frame_count = 0;
  std::uint64_t tap_count = 0;
  std::uint64_t join_refusal_count = 0;
  Histogram pose_age_ms;
  Histogram tap_latency_ms;
  Histogram ack_latency_ms;
  Histogram flicker_thousandths;
  Histogram extra_frames;
  std::vector<ReasonCount> reason_counts;  ///< Sorted by kind, outcome and reason.
  std::vector<SecondTotals> seconds;
  LoadGeneratorStatistics load_generator;
  Histogram view_error_hundredths;  ///< Of a degree, rounded up.
  /// The frames with a decoded_us, and those of them that were decoded after their refresh.
  std::uint64_t measured_decode_count = 0;
  std::uint64_t measured_late_decode_count = 0;
  std::uint64_t verified_frame_count = 0;
  Histogram frame_flicker_thousandths;
  std::vector<GateFailureCount> gate_failure_counts;  ///< Sorted by limit and region.
  Histogram handover_pose_age_ms;                     ///< Of the frames in the windows of completed handovers.
  /// Both count only reprojected frames.
  Histogram displayed_view_error_hundredths;
  std::uint64_t uncovered_frame_count = 0;
  /// The frames that were in time only after FrameRecord::host_stall_us was subtracted.
  std::uint64_t measured_host_stall_frame_count = 0;

  void add_reason_count(const ReasonCount& addition);
  void add_gate_failure_count(const GateFailureCount& addition);
  /// Adds the summary of other players of the same scenario.
  void merge(HistorySummary other);
  [[nodiscard]] auto get_histograms() {
    return std::array{&pose_age_ms,  &tap_latency_ms,        &ack_latency_ms,    &flicker_thousandths,
                      &extra_frames, &view_error_hundredths, &load_generator.lag};
  }

  /// The fields of format version 1.
  static void visit_fields(auto& self, auto& visit) {
    visit(self.players, self.violations, self.frame_count, self.measured_predicted_frame_count, self.tap_count,
          self.join_refusal_count, self.pose_age_ms, self.tap_latency_ms, self.ack_latency_ms, self.flicker_thousandths,
          self.extra_frames, self.reason_counts, self.seconds, self.load_generator);
  }
  /// The fields that follow those of visit_fields() in a file of format version 2.
  static void visit_version_2_fields(auto& self, auto& visit) {
    visit(self.view_error_hundredths, self.measured_decode_count, self.measured_late_decode_count,
          self.verified_frame_count);
    for (auto& player : self.players) {
      visit(player.late_decode_gaps, player.blackouts, player.received_byte_count);
    }
  }
  /// The fields that end a file of format version 4.
  static void visit_version_4_fields(auto& self, auto& visit) {
    visit(self.frame_flicker_thousandths, self.gate_failure_counts, self.handover_pose_age_ms,
          self.displayed_view_error_hundredths, self.uncovered_frame_count);
  }
};

/// Writes a compressed, checksummed file, and creates its directory. The order of the players is not kept.
void write_summary(const std::filesystem::path& path, HistorySummary summary);
/// Throws InputError if the file is missing, corrupt or of an unknown version.
[[nodiscard]] HistorySummary read_summary(const std::filesystem::path& path);

}  // namespace twinrender
