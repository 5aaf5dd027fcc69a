#include <gmock/gmock.h>

#include "history/definitions.h"
#include "history/history_checker.h"
#include "protocol/seeded_random.h"
#include "protocol/wire.h"
#include "support/temporary_directory.h"

namespace twinrender {
namespace {

constexpr std::size_t player_count = 400;
constexpr std::int64_t duration_ms = 120'000;

struct Impairments {
  double stalls_per_s = 0;      ///< Of the whole host, for 10 to 50 ms each.
  double miss_probability = 0;  ///< Of each refresh, independently.
};

/// Returns for each millisecond when the stall that covers it began and ends.
std::vector<SummaryInterval> draw_stalls(double stalls_per_s, SeededRandom& random) {
  std::vector<SummaryInterval> stalls;
  while (std::ssize(stalls) < duration_ms) {
    const bool is_stalled = random.draw_bernoulli(stalls_per_s / 1000);
    const std::int64_t length_ms = is_stalled ? std::llrint(random.draw_uniform(10, 50)) : 1;
    const std::int64_t start_us = 1000 * std::ssize(stalls);
    stalls.insert(stalls.end(), length_ms, {start_us, start_us + 1000 * length_ms});
  }
  return stalls;
}

/// Each player changes its server every 20 s, and none of its inputs is acknowledged.
HistorySummary play_players(const Impairments& impairments) {
  const Scenario scenario{.duration_s = duration_ms / 1000.0,
                          .sites = {{"a"}, {"b"}},
                          .players = std::vector<ScenarioPlayer>(player_count)};
  SeededRandom random(1);
  const std::vector<SummaryInterval> stalls = draw_stalls(impairments.stalls_per_s, random);
  HistoryChecker checker(scenario);
  for (std::size_t player_index = 0; player_index < player_count; ++player_index) {
    const Duration phase = from_seconds(random.draw_uniform(0, 1));
    const double slack_us = random.draw_uniform(15'000, 35'000);
    FrameRecord frame{.site_id = "a"};
    for (std::int64_t index = 0; (phase + index * tick_period) / 1ms < duration_ms; ++index) {
      frame.display_us = frame.pose_us = (phase + index * tick_period) / 1us;
      frame.tick = frame.state_tick = 5000 + index;
      const SummaryInterval& stall = stalls[frame.display_us / 1000];
      frame.decoded_us = stall.end_us - 1000;
      if (index % 30 == 0) {
        checker.record_input(player_index, index / 30 + 1, InputKind::move, {}, frame.display_us);
      }
      if ((index + 2 * player_index) % 1200 == 0) {
        const std::string source_id(std::exchange(frame.site_id, ++frame.stream_epoch % 2 == 0 ? "a" : "b"));
        checker.record_handover(player_index, {AttemptKind::handover, source_id, std::string(frame.site_id),
                                               frame.display_us - std::llrint(random.draw_uniform(3e5, 9e5)),
                                               frame.display_us, frame.display_us, AttemptOutcome::completed, "", 6});
      } else if (frame.display_us - stall.start_us > slack_us || random.draw_bernoulli(impairments.miss_probability)) {
        frame.gap_cause = FreezeCause::client_late;
        continue;
      }
      checker.record_frame(player_index, frame);
      frame.gap_cause.reset();
    }
  }
  return checker.finish();
}

/// Returns the size of the file.
std::uintmax_t check_round_trip(const HistorySummary& summary) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "summary.bin";
  write_summary(path, summary);
  const HistorySummary loaded = read_summary(path);
  EXPECT_EQ(loaded.players.size(), summary.players.size());
  for (const PlayerSummary& player : loaded.players) {
    const PlayerSummary& expected = summary.players.at(player.player_index);
    EXPECT_TRUE(encode_message(player) == encode_message(expected) && player.runs == expected.runs &&
                player.late_decode_gaps == expected.late_decode_gaps)
        << "player_index=" << player.player_index;
  }
  testing::Test::RecordProperty("file_size", std::to_string(file_size(path)));
  return file_size(path);
}

class SummarySize : public testing::TestWithParam<Impairments> {};

TEST_P(SummarySize, stays_below_150_kb_without_any_loss_of_detail) {
  EXPECT_LT(check_round_trip(play_players(GetParam())), 150'000);
}

INSTANTIATE_TEST_SUITE_P(Impaired, SummarySize,
                         testing::Values(Impairments{.stalls_per_s = 10}, Impairments{.miss_probability = 0.05}));

TEST(SummaryFile, keeps_runs_that_are_off_the_grid_or_go_backwards) {
  SeededRandom random(2);
  HistorySummary summary{.players = {{0}, {1}}};
  for (int index = 0; index < 200; ++index) {
    const auto draw_time_us = [&] { return std::llrint(random.draw_uniform(-1e6, 1e7)); };
    summary.players[1].runs.push_back({draw_time_us(), draw_time_us(), random.draw<std::uint16_t>(),
                                       random.draw<std::uint8_t>(), 7, index % 3 == 0, FreezeCause::feed});
    summary.players[1].late_decode_gaps.push_back({{draw_time_us(), draw_time_us()}, 3});
  }
  check_round_trip(summary);
}

}  // namespace
}  // namespace twinrender
