#include "radio_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

/// The edge's core is this much of a real one, so that few players load it.
constexpr double cpu_share = 1.0 / 16;
constexpr std::size_t resident_count = 42;
constexpr double trigger_start_s = 5;
constexpr double trigger_end_s = 7;

struct EdgeLoad {
  double frames_per_s = 0;
  double missed_percent = 0;
  double bytes_per_frame = 0;
  double utilization = 0;
  Duration mean_tap_latency{};
};

/// Players stand at s1, which admits all of them, so only the streams' controllers answer an overload.
class Stability : public testing::Test {
 protected:
  Stability() { scenario.link = {}; }

  void add_visitors(std::size_t count, double east_m, double join_s, double leave_s, double join_spread_s) {
    for (std::size_t index = 0; index < count; ++index) {
      ScenarioPlayer& player = add_player(scenario, east_m, east_m);
      player.waypoints.front().time_s =
          join_s + join_spread_s * static_cast<double>(index) / static_cast<double>(count);
      player.waypoints.back().time_s = leave_s;
    }
  }

  void start_cluster() {
    const auto configure_edge = [this](std::size_t /*index*/, EdgeSettings& settings) {
      settings.is_admission_enabled = is_admission_enabled;
    };
    cluster.emplace(scenario, get_creatures_game(),
                    ClusterOptions{.state_check_interval = 60, .configure_edge = configure_edge, .history = &log});
    get_edge().set_cpu_share(cpu_share);
  }

  SimulatedEdge& get_edge() { return cluster->get_site("s1"); }
  void advance_to(double time_s) { cluster->advance_time(from_seconds(time_s) - cluster->get_time()); }

  EdgeLoad measure_load(double start_s, double end_s) {
    advance_to(start_s);
    const PlayerCounters start = cluster->get_player_counters();
    const EdgeStatistics start_statistics = get_edge().get_statistics();
    const std::size_t first_load_index = cluster->get_site_loads().size();
    advance_to(end_s);
    const PlayerCounters& end = cluster->get_player_counters();
    const auto frame_count = static_cast<double>(end.frame_count - start.frame_count);
    const auto missed_count = static_cast<double>(end.missed_refresh_count - start.missed_refresh_count);
    const EdgeStatistics statistics = get_edge().get_statistics();
    double utilization_sum = 0;
    int sample_count = 0;
    for (const SiteLoadRecord& record : cluster->get_site_loads().subspan(first_load_index)) {
      if (record.site_id == "s1") {
        utilization_sum += record.utilization;
        ++sample_count;
      }
    }
    return {frame_count / (end_s - start_s), 100 * missed_count / (missed_count + frame_count),
            static_cast<double>(statistics.sent_byte_count - start_statistics.sent_byte_count) /
                static_cast<double>(statistics.rendered_frame_count - start_statistics.rendered_frame_count),
            utilization_sum / sample_count, log.get_mean_tap_latency(start_s, end_s)};
  }

  /// trigger runs at trigger_start_s.
  void expect_recovery(const std::function<void()>& trigger = [] {}) {
    EXPECT_LE(check_service_recovery(trigger), 1.1);
  }

  /// Returns the ratio of the bytes per frame after the recovery to those before the trigger.
  double check_service_recovery(const std::function<void()>& trigger = [] {}) {
    add_visitors(resident_count, 30, 0, scenario.duration_s, 1);
    start_cluster();
    const EdgeLoad before = measure_load(2, trigger_start_s);
    EXPECT_NEAR(before.utilization, 0.8, 0.05);
    trigger();
    EXPECT_LE(measure_load(trigger_end_s + 3, trigger_end_s + 15).missed_percent, 0.05);
    const EdgeLoad after = measure_load(trigger_end_s + 15, scenario.duration_s - 0.1);
    EXPECT_LE(after.utilization, 1.1 * before.utilization);
    EXPECT_LE(to_seconds(after.mean_tap_latency), 1.1 * to_seconds(before.mean_tap_latency));
    return after.bytes_per_frame / before.bytes_per_frame;
  }

  Scenario scenario = create_street(1, trigger_end_s + 18);
  bool is_admission_enabled = false;
  FrameLog log;
  std::optional<SimulatedCluster> cluster;
};

TEST_F(Stability, recovers_from_stolen_cpu_time) {
  expect_recovery([&] {
    get_edge().set_cpu_share(cpu_share / 3);
    advance_to(trigger_end_s);
    get_edge().set_cpu_share(cpu_share);
  });
}

TEST_F(Stability, recovers_from_burst_loss) {
  scenario.link_events = {
      {.start_s = trigger_start_s,
       .end_s = trigger_end_s,
       .overrides = {{&LinkParameters::loss_percent, 20}, {&LinkParameters::loss_burst_packets, 4}}}};
  expect_recovery();
}

TEST_F(Stability, recovers_from_a_join_herd) {
  add_visitors(resident_count, 30, trigger_start_s, trigger_end_s, 0);
  expect_recovery();
}

TEST_F(Stability, recovers_from_a_pause) {
  expect_recovery([&] { get_edge().stall(300ms); });
}

TEST_F(Stability, recovers_from_a_killed_neighbour) {
  scenario.sites = create_street(2, 0).sites;
  add_visitors(resident_count / 2, street_site_spacing_m, 0, trigger_end_s, 1);
  expect_recovery([&] { cluster->get_site("s2").crash(); });
}

TEST_F(Stability, recovers_from_stalled_clients) {
  expect_recovery([&] {
    for (const auto& player : cluster->get_players()) {
      player->stall(300ms);
    }
  });
}

TEST_F(Stability, twice_the_capacity_keeps_the_goodput) {
  const auto measure_overload = [&](std::size_t player_count) {
    scenario = create_street(1, 10);
    scenario.link = {};
    add_visitors(player_count, 30, 0, scenario.duration_s, 1);
    cluster.reset();
    log = {};
    start_cluster();
    return measure_load(5, scenario.duration_s - 0.1);
  };
  is_admission_enabled = true;
  const EdgeLoad peak = measure_overload(resident_count * 5 / 4);
  const EdgeLoad overload = measure_overload(resident_count * 5 / 2);
  EXPECT_GE(overload.frames_per_s, 0.95 * peak.frames_per_s);
  EXPECT_LE(overload.bytes_per_frame, 1.05 * peak.bytes_per_frame);
  // Without admission, the inputs of the excess sessions take CPU time, and sparse frames are larger.
  is_admission_enabled = false;
  const EdgeLoad unlimited = measure_overload(resident_count * 5 / 2);
  RecordProperty("peak_frames_per_s", std::to_string(peak.frames_per_s));
  RecordProperty("frame_ratio", std::to_string(unlimited.frames_per_s / peak.frames_per_s));
  RecordProperty("byte_ratio", std::to_string(unlimited.bytes_per_frame / peak.bytes_per_frame));
  EXPECT_GE(unlimited.frames_per_s, 0.8 * peak.frames_per_s);
}

}  // namespace
}  // namespace twinrender
