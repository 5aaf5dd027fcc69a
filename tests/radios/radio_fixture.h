// Scenarios and observers that the tests of bad radios and displays share.
#pragma once

#include <gmock/gmock.h>

#include "support/creatures_fixture.h"
#include "support/simulated_street.h"

namespace twinrender {

inline constexpr std::array attempt_phases{HandoverPhase::requested, HandoverPhase::warming, HandoverPhase::matching,
                                           HandoverPhase::switched};

/// Records each player's frames and input latency, for expectations that the report's figures cannot express.
class FrameLog final : public HistorySink {
 public:
  /// site_id is not valid after the run.
  [[nodiscard]] const std::vector<FrameRecord>& get_frames(std::size_t player_index = 0) const {
    return frames_.at(player_index);
  }
  /// Returns the longest time from the creation of an input to its acknowledgement.
  [[nodiscard]] Duration get_latency_max(std::size_t player_index) const { return latencies_.at(player_index); }
  /// Covers the inputs of every kind that were displayed in [start_s, end_s).
  [[nodiscard]] Duration get_mean_tap_latency(double start_s, double end_s) const {
    Duration sum{};
    int count = 0;
    for (const auto& [input, created_us] : created_us_) {
      const std::vector<FrameRecord>& frames = get_frames(input.first);
      const auto frame = std::ranges::lower_bound(frames, input.second, {}, &FrameRecord::input_sequence);
      if (frame != frames.end() && frame->display_us * 1us >= from_seconds(start_s) &&
          frame->display_us * 1us < from_seconds(end_s)) {
        sum += (frame->display_us - created_us) * 1us;
        ++count;
      }
    }
    return sum / count;
  }

  void record_frame(std::size_t player_index, const FrameRecord& frame) override {
    frames_[player_index].push_back(frame);
  }
  void record_input(std::size_t player_index, InputSequence sequence, InputKind /*kind*/, ByteView /*payload*/,
                    std::int64_t created_us) override {
    created_us_[{player_index, sequence}] = created_us;
    frames_.try_emplace(player_index);
  }
  void record_acknowledgement(std::size_t player_index, InputSequence sequence, Tick /*tick*/,
                              std::int64_t ack_us) override {
    Duration& latency = latencies_[player_index];
    latency = std::max<Duration>(latency, (ack_us - created_us_.at({player_index, sequence})) * 1us);
  }
  void record_handover(std::size_t /*player_index*/, const HandoverRecord& /*handover*/) override {}
  void record_join_refusal(std::size_t /*player_index*/, std::int64_t /*time_us*/) override {}
  void record_leave(std::size_t /*player_index*/) override {}

 private:
  std::map<std::size_t, std::vector<FrameRecord>> frames_;
  std::map<std::pair<std::size_t, InputSequence>, std::int64_t> created_us_;
  std::map<std::size_t, Duration> latencies_;
};

/// Returns the longest time between two frames, among those that end in [start_us, end_us].
inline Duration get_longest_gap(const std::vector<FrameRecord>& frames, std::int64_t start_us,
                                std::int64_t end_us = std::numeric_limits<std::int64_t>::max()) {
  std::int64_t gap_us = 0;
  for (std::size_t index = 1; index < frames.size(); ++index) {
    if (frames[index].display_us >= start_us && frames[index].display_us <= end_us) {
      gap_us = std::max(gap_us, frames[index].display_us - frames[index - 1].display_us);
    }
  }
  return gap_us * 1us;
}

/// Returns a street on which each of player_count players rides through handover_count handovers, one every 10 s.
inline Scenario create_riders(std::size_t player_count, std::size_t handover_count = 1) {
  Scenario scenario = create_street(handover_count + 1, 10.0 * static_cast<double>(handover_count));
  scenario.warmup_s = 1;
  for (std::size_t index = 0; index < player_count; ++index) {
    const double start_east_m = 30.0 * static_cast<double>(index) / static_cast<double>(player_count);
    add_player(scenario, start_east_m, start_east_m + street_site_spacing_m * static_cast<double>(handover_count));
  }
  return scenario;
}

inline Evaluation run_scenario(const Scenario& scenario, const Game& game = get_tiny_game(),
                               ClusterOptions options = {}) {
  options.state_check_interval = 10;
  SimulatedCluster cluster(scenario, game, std::move(options));
  cluster.run_to_end();
  return cluster.evaluate_run();
}

inline void expect_handovers_without_freeze(const Evaluation& evaluation, std::size_t handover_count) {
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("handover_count"), handover_count);
  EXPECT_EQ(evaluation.get_figure("handover_cancelled_count"), 0);
  EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0);
  EXPECT_EQ(evaluation.get_figure("freeze_max_ms"), 0);
}

/// For a run whose fault may freeze its only handover, or whose display is off the 60 Hz grid.
inline void expect_order_and_inputs_intact(const Evaluation& evaluation) {
  for (const Promise promise : {Promise::order, Promise::inputs, Promise::recovery, Promise::capacity}) {
    EXPECT_EQ(evaluation.violations.get_entry(promise).count, 0) << format_verdict_text(evaluation.violations);
  }
}

inline std::uint32_t count_instances(const SimulatedCluster& cluster) {
  std::uint32_t instance_count = 0;
  for (const auto& site : cluster.get_sites()) {
    instance_count += site->get_statistics().instance_count;
  }
  return instance_count;
}

/// Returns whether any player displays a frame within timeout.
inline bool run_until_frame(SimulatedCluster& cluster, Duration timeout) {
  const std::uint64_t frame_count = cluster.get_player_counters().frame_count;
  return cluster.run_until([&] { return cluster.get_player_counters().frame_count > frame_count; }, timeout);
}

}  // namespace twinrender
