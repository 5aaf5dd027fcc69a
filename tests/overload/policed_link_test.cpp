// Players keep joining an edge whose link drops datagrams beyond its socket.
#include "overload_support.h"
#include "radios/radio_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

constexpr std::size_t resident_count = 30;
constexpr std::size_t arrival_count = 90;
constexpr Duration onset_time = 4s;
constexpr Duration ramp_duration = 10s;
constexpr Duration end_time = 18s;

class TokenBucket {
 public:
  TokenBucket(double bytes_per_s, Duration depth) : bytes_per_s_(bytes_per_s), depth_(depth) {}

  bool try_take_tokens(Duration now, std::size_t size) {
    const Duration empty_time =
        std::max(empty_time_, now - depth_) + from_seconds(static_cast<double>(size) / bytes_per_s_);
    empty_time_ = empty_time <= now ? empty_time : empty_time_;
    return empty_time <= now;
  }

 private:
  double bytes_per_s_;
  Duration depth_;
  Duration empty_time_{};
};

/// The parameter is the depth of the policer's bucket in milliseconds. That of nftables is 1 s.
class PolicedRamp : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Buckets, PolicedRamp, testing::Values(5, 50, 1000));

TEST_P(PolicedRamp, known_issue_does_not_affect_the_residents) {
  Scenario scenario = create_street(1, to_seconds(end_time));
  scenario.seed = 1;
  add_players(scenario, resident_count, 0, 0);
  for (std::size_t index = 0; index < arrival_count; ++index) {
    ScenarioPlayer& player = add_player(scenario, 0, 0);
    player.waypoints.front().time_s = player.taps.front().start_s =
        to_seconds(onset_time + ramp_duration * static_cast<int>(index) / static_cast<int>(arrival_count));
  }
  FrameLog log;
  SimulatedCluster cluster(scenario, get_creatures_game(), {.state_check_interval = 60, .history = &log});
  const SimulatedEdge& server = cluster.get_site("s1");
  cluster.advance_time(onset_time - 1s);
  const std::uint64_t initial_byte_count = server.get_statistics().sent_byte_count;
  cluster.advance_time(1s);
  const auto resident_bytes_per_s = static_cast<double>(server.get_statistics().sent_byte_count - initial_byte_count);
  TokenBucket bucket(2.5 * resident_bytes_per_s, GetParam() * 1ms);
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    return datagram.direction == LinkDirection::uplink ||
           bucket.try_take_tokens(cluster.get_time(), datagram.data.size());
  });
  cluster.advance_time(end_time - onset_time);

  const Duration measured_time = end_time - 1s - onset_time;
  double frame_count = 0;
  for (std::size_t index = 0; index < resident_count; ++index) {
    frame_count += static_cast<double>(std::ranges::count_if(log.get_frames(index), [&](const FrameRecord& frame) {
      return frame.display_us * 1us >= onset_time && frame.display_us * 1us < onset_time + measured_time;
    }));
  }
  const double missed_percent =
      100 * (1 - frame_count / (resident_count * to_seconds(measured_time) * ticks_per_second));
  RecordProperty("missed_percent", std::to_string(missed_percent));
  // Each of up to three overflows lasts until the feedback has arrived, which takes under 200 ms.
  EXPECT_LE(missed_percent, 100 * to_seconds(3 * 200ms) / to_seconds(measured_time));
  EXPECT_KNOWN_FAILURE(EXPECT_LE(missed_percent, 0.05));
}

}  // namespace
}  // namespace twinrender
