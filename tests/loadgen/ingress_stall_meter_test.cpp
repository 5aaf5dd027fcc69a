#include "loadgen/ingress_stall_meter.h"

#include <gtest/gtest.h>

#include <functional>

namespace twinrender {
namespace {

/// Three references, and two edge hosts that send every 2 ms. Each host has its own clock and path.
class IngressStall : public testing::Test {
 protected:
  static constexpr std::uint8_t edge_index = 3;
  static constexpr TimePoint stall_time{100s + 500ms};
  /// Returns when a bundle of a host arrives that is due at due_time, or never if it is lost.
  using Path = std::function<TimePoint(std::uint8_t host_index, TimePoint due_time)>;

  struct Bundle {
    std::uint8_t host_index = 0;
    TimePoint due_time;
    TimePoint receive_time;
  };

  struct Result {
    /// Of the first edge host's bundles.
    Duration correction_max{};
    Duration remaining_delay_max{};
    Duration hold_time_max{};  ///< The most by which the complete time has trailed.
    /// The most by which a bundle's corrected time precedes a complete time that was stated before its arrival.
    Duration overrun_max{};
  };

  /// Holds what is due in the length after stall_time until its end.
  static TimePoint pass_stall(TimePoint time, Duration length) {
    return time >= stall_time ? std::max(time, stall_time + length) : time;
  }

  [[nodiscard]] static Result play_bundles(const Path& path, const std::function<bool(TimePoint)>& is_core_stalled) {
    std::vector<Bundle> bundles;
    for (std::uint8_t index = 0; index < edge_index + 2; ++index) {
      for (TimePoint time = stall_time - 500ms + index * 1ms; time < stall_time + 1s;
           time += index < edge_index ? heartbeat_interval : 2ms) {
        bundles.push_back({index, time, path(index, time)});
      }
    }
    std::ranges::stable_sort(bundles, {},
                             [](const Bundle& bundle) { return std::pair(bundle.receive_time, bundle.due_time); });
    CoreStallLog core(stall_time - 500ms);
    IngressStallMeter meter({{{0}}, {{1}}, {{2}}}, std::bind_front(&CoreStallLog::find_longest_stall, &core));
    Result result;
    TimePoint complete_time = distant_past;
    auto bundle = bundles.begin();
    for (TimePoint now = stall_time - 500ms; now < stall_time + 900ms; now += 1ms) {
      if (!is_core_stalled(now)) {
        core.record_run(now);
      }
      for (; bundle != bundles.end() && bundle->receive_time <= now; ++bundle) {
        const Duration send_time = bundle->due_time.time_since_epoch() + bundle->host_index * 1h;
        const Duration correction = meter.record_bundle({{bundle->host_index}}, send_time, bundle->receive_time);
        const TimePoint corrected_time = bundle->receive_time - correction;
        EXPECT_GE(corrected_time, bundle->due_time);
        if (bundle->host_index == edge_index) {
          result.correction_max = std::max(result.correction_max, correction);
          result.remaining_delay_max = std::max(result.remaining_delay_max, corrected_time - bundle->due_time);
          result.overrun_max = std::max(result.overrun_max, complete_time - corrected_time);
        }
      }
      complete_time = std::max(complete_time, meter.get_complete_time(now));
      result.hold_time_max = std::max(result.hold_time_max, now - complete_time);
    }
    EXPECT_EQ(complete_time, stall_time + 899ms);
    return result;
  }

  /// One core stalls for length after stall_time.
  [[nodiscard]] static Result play_bundles(Duration length, const Path& path) {
    return play_bundles(path, [&](TimePoint time) { return pass_stall(time, length) != time; });
  }
};

TEST_F(IngressStall, is_subtracted_from_the_arrival_times_while_the_clients_wait) {
  for (const Duration length : {20ms, 100ms, 200ms}) {
    const Result result = play_bundles(length, [&](std::uint8_t, TimePoint time) { return pass_stall(time, length); });
    EXPECT_EQ(result.remaining_delay_max, 0ms);
    EXPECT_LE(result.overrun_max, IngressStallMeter::silence_min);
    EXPECT_LE(result.hold_time_max, length);
  }
}

TEST_F(IngressStall, holds_the_clients_until_its_backlog_has_arrived) {
  const Result result = play_bundles(100ms, [](std::uint8_t, TimePoint time) {
    return time < stall_time ? time : std::max(time, stall_time + 100ms + (time - stall_time) / 10);
  });
  EXPECT_LE(result.remaining_delay_max, 12ms);
  EXPECT_LE(result.overrun_max, IngressStallMeter::silence_min);
}

TEST_F(IngressStall, is_not_seen_in_a_pause_of_the_edges_network) {
  const Result result = play_bundles(
      100ms, [](std::uint8_t index, TimePoint time) { return index >= edge_index ? pass_stall(time, 100ms) : time; });
  EXPECT_EQ(result.correction_max, 0ms);
  EXPECT_EQ(result.hold_time_max, 0ms);
}

TEST_F(IngressStall, does_not_credit_a_bundle_that_an_edges_path_holds_beyond_it) {
  const Result result = play_bundles(
      50ms, [](std::uint8_t index, TimePoint time) { return pass_stall(time, index == edge_index ? 150ms : 50ms); });
  EXPECT_EQ(result.correction_max, 0ms);
}

TEST_F(IngressStall, does_not_credit_a_bundle_that_was_sent_late) {
  const Result result = play_bundles(100ms, [](std::uint8_t index, TimePoint time) {
    const TimePoint receive_time = pass_stall(time, 100ms);
    return index == edge_index && receive_time != time ? never : receive_time;
  });
  EXPECT_EQ(result.correction_max, 0ms);
}

TEST_F(IngressStall, needs_a_cpu_stall_of_the_host) {
  EXPECT_EQ(play_bundles(0ms, [](std::uint8_t, TimePoint time) { return pass_stall(time, 100ms); }).correction_max,
            0ms);
}

TEST_F(IngressStall, covers_only_one_slice_of_a_pause_of_the_whole_network) {
  const Result result = play_bundles([](std::uint8_t, TimePoint time) { return pass_stall(time, 150ms); },
                                     [](TimePoint time) { return time.time_since_epoch() % 12ms < 9ms; });
  EXPECT_LE(result.correction_max, 10ms);
}

TEST_F(IngressStall, needs_two_live_references) {
  const Result result = play_bundles(100ms, [](std::uint8_t index, TimePoint time) {
    return index < 2 && time > stall_time - 300ms ? never : pass_stall(time, 100ms);
  });
  EXPECT_EQ(result.correction_max, 0ms);
}

TEST_F(IngressStall, does_not_cover_an_outage_or_a_lasting_delay) {
  EXPECT_EQ(play_bundles(400ms, [](std::uint8_t, TimePoint time) { return pass_stall(time, 400ms); }).correction_max,
            0ms);
  EXPECT_EQ(play_bundles(80ms, [](std::uint8_t, TimePoint time) { return time < stall_time ? time : time + 80ms; })
                .remaining_delay_max,
            80ms);
}

}  // namespace
}  // namespace twinrender
