// The link, position, head and stall keys of a scenario, from the file to their effect.
#include <gmock/gmock.h>

#include <fstream>

#include "loadgen/emulated_link.h"
#include "loadgen/head_motion.h"
#include "loadgen/view_error.h"
#include "protocol/errors.h"
#include "support/temporary_directory.h"

namespace twinrender {
namespace {

using enum LinkDirection;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::size_t player_count = 50;

/// Every player moves from site a to site b, 1.1 km north, in 10 s.
class LinkScenario : public testing::Test {
 protected:
  void write_file(std::string_view name, std::string_view text) const {
    std::ofstream(directory.get_path() / name) << text;
  }

  /// The link has a delay of 3 ms and nothing else, apart from link_text.
  void load(std::string_view link_text, std::string_view root_text = "") {
    std::string waypoints = "player_id,time_s,latitude,longitude\n";
    for (std::size_t index = 0; index < player_count; ++index) {
      waypoints += fmt::format("p{0},0,10,0\np{0},10,10.01,0\n", index);
    }
    write_file("waypoints.csv", waypoints);
    write_file("sites.csv", "site_id,latitude,longitude,max_sessions,backhaul_ms\na,10,0,9,1\nb,10.01,0,9,1\n");
    write_file("taps.csv", "player_id,start_s,end_s,taps_per_s\n");
    write_file("scenario.toml",
               fmt::format("name = 'test'\nseed = 1\nduration_s = 10\nwarmup_s = 0\nsites_file = 'sites.csv'\n"
                           "waypoints_file = 'waypoints.csv'\ntaps_file = 'taps.csv'\n{}\n"
                           "[link]\ndelay_per_km_ms = 0\njitter_ms = 0\nposition_noise_m = 0\n{}{}",
                           root_text, link_text.find("loss_percent") == 0 ? "" : "loss_percent = 0\n", link_text));
    scenario = load_scenario(directory.get_path() / "scenario.toml");
    select_player(0);
  }

  void select_player(std::size_t player_index) { link.emplace(scenario, player_index, SeededRandom(1)); }

  EmulatedLink::Arrivals transmit(Duration time, LinkDirection direction = downlink, std::size_t size = 972) {
    return link->transmit(time, direction, {{}, 0}, size);
  }

  /// Sends one datagram per millisecond, and returns how many were lost.
  int count_losses() {
    int loss_count = 0;
    for (Duration time{}; time < 10s; time += 1ms) {
      loss_count += transmit(time).empty() ? 1 : 0;
    }
    return loss_count;
  }

  void expect_error(std::string_view link_text, std::string_view root_text, const std::string& message) {
    EXPECT_THAT([&] { load(link_text, root_text); }, testing::ThrowsMessage<InputError>(HasSubstr(message)));
  }

  TemporaryDirectory directory;
  Scenario scenario;
  std::optional<EmulatedLink> link;
};

TEST_F(LinkScenario, each_direction_has_its_own_values_and_events) {
  load(
      "[link.uplink]\nbase_delay_ms = 20\n[[link_events]]\nstart_s = 2\nend_s = 3\ndirection = "
      "'downlink'\nloss_percent = 100");
  EXPECT_THAT(transmit(1s, uplink), ElementsAre(1020ms));
  EXPECT_THAT(transmit(1s, downlink), ElementsAre(1003ms));
  EXPECT_THAT(transmit(2s, downlink), IsEmpty());
  EXPECT_THAT(transmit(2s, uplink), ElementsAre(2020ms));
  EXPECT_THAT(transmit(3s, downlink), ElementsAre(3003ms));
}

TEST_F(LinkScenario, loss_bursts_have_their_length_in_time_at_any_packet_rate) {
  for (const Duration interval : {100us, 500us}) {
    load("loss_percent = 10\nloss_burst_ms = 20");
    Duration loss_time{};
    int burst_count = 0;
    bool was_lost = false;
    for (Duration time{}; time < 200s; time += interval) {
      const bool is_lost = transmit(time).empty();
      loss_time += is_lost ? interval : 0s;
      burst_count += is_lost && !std::exchange(was_lost, true) ? 1 : 0;
      was_lost = is_lost;
    }
    EXPECT_NEAR(to_seconds(loss_time), 20, 2);
    EXPECT_NEAR(to_seconds(loss_time) / burst_count, 0.020, 0.002);
  }
}

TEST_F(LinkScenario, cell_blackouts_differ_by_player_and_are_recorded) {
  load("handover_blackout_ms = 26\nhandover_blackout_max_ms = 88");
  std::vector<int> loss_counts;
  for (std::size_t index = 0; index < player_count; ++index) {
    select_player(index);
    loss_counts.push_back(count_losses());
    ASSERT_EQ(link->get_blackouts().size(), 1);
    EXPECT_EQ(ceil<std::chrono::milliseconds>(link->get_blackouts()[0].end_time - link->get_blackouts()[0].start_time)
                  .count(),
              loss_counts.back());
  }
  EXPECT_NEAR(std::ranges::min(loss_counts), 30, 4);
  EXPECT_NEAR(std::ranges::max(loss_counts), 84, 4);
}

TEST_F(LinkScenario, blackouts_recur_in_time_or_at_a_place) {
  load("blackout_ms = 30\nblackout_period_s = 2");
  EXPECT_EQ(count_losses(), 150);
  load("[[blackout_zones]]\nlatitude = 10.003\nlongitude = 0\nradius_m = 111\nblackout_ms = 60");
  EXPECT_EQ(count_losses(), 60);
  EXPECT_NEAR(to_seconds(link->get_blackouts().at(0).start_time), 2, 0.06);
}

TEST_F(LinkScenario, stall_holds_datagrams_until_its_end) {
  load("[[link_events]]\nstart_s = 1\nend_s = 1.5\nstall = true");
  EXPECT_THAT(transmit(999ms), ElementsAre(1002ms));
  EXPECT_THAT(transmit(1s), ElementsAre(1503ms));
  EXPECT_THAT(transmit(1400ms, uplink), ElementsAre(1503ms));

  load("stall_ms = 80\nstall_period_s = 1");
  int held_count = 0;
  for (Duration time{}; time < 10s; time += 1ms) {
    const Duration held_time = transmit(time).at(0) - time - 3ms;
    EXPECT_LE(held_time, 80ms);
    held_count += held_time > 0ms ? 1 : 0;
  }
  EXPECT_EQ(held_count, 800);
}

TEST_F(LinkScenario, round_trip_trace_replaces_the_delay_and_repeats) {
  write_file("drive.csv", "time_ms,round_trip_ms,cell_id\n500,20,A\n600,300,A\n");
  load("round_trip_file = 'drive.csv'\ntrace_stagger_s = 0.1");
  EXPECT_THAT(transmit(99ms), ElementsAre(109ms));
  EXPECT_THAT(transmit(100ms, uplink), ElementsAre(250ms));
  EXPECT_THAT(transmit(200ms), ElementsAre(210ms));
  select_player(1);
  EXPECT_THAT(transmit(0ms), ElementsAre(150ms));
}

TEST_F(LinkScenario, mahimahi_trace_delivers_1500_bytes_per_line_and_repeats) {
  write_file("drive.down", "10\n10\n50\n");
  load("[link.downlink]\nmahimahi_file = 'drive.down'\nqueue_packets = 5");
  // Each is 1,000 bytes with its headers.
  for (const Duration expected_time : {13ms, 13ms, 13ms, 53ms, 63ms}) {
    EXPECT_THAT(transmit(0ms), ElementsAre(expected_time));
  }
  EXPECT_THAT(transmit(0ms), IsEmpty());
  EXPECT_THAT(transmit(0ms, uplink), ElementsAre(3ms));
  EXPECT_THAT(transmit(70ms), ElementsAre(103ms));
}

TEST_F(LinkScenario, round_trip_trace_of_one_direction_keeps_an_explicit_loss) {
  write_file("drive.csv", "time_ms,round_trip_ms\n0,20\n1000,20\n");
  load("loss_percent = 50\n[link.downlink]\nround_trip_file = 'drive.csv'");
  EXPECT_NEAR(count_losses(), 5000, 300);
}

TEST_F(LinkScenario, bandwidth_event_replaces_a_mahimahi_trace) {
  write_file("drive.down", "1\n");
  load(
      "[link.downlink]\nmahimahi_file = 'drive.down'\n[[link_events]]\nstart_s = 1\nend_s = 2\nbandwidth_kbit_per_s = "
      "80");
  EXPECT_THAT(transmit(1s), ElementsAre(1103ms));
}

TEST_F(LinkScenario, position_key_for_one_site_is_refused) {
  expect_error("[[link_events]]\nstart_s = 0\nend_s = 1\nsites = ['a']\nposition_noise_m = 1", "",
               "position_noise_m cannot be set");
}

TEST_F(LinkScenario, stall_of_one_site_does_not_block_the_shared_queue) {
  load("bandwidth_kbit_per_s = 8000\n[[link_events]]\nstart_s = 0\nend_s = 5\nsites = ['b']\nstall = true");
  EXPECT_THAT(link->transmit(0ms, downlink, {{}, 1}, 972), ElementsAre(5003ms));
  EXPECT_THAT(transmit(10ms), ElementsAre(14ms));
}

TEST_F(LinkScenario, reported_position_is_wild_stale_late_or_missing) {
  const auto format_event = [](int start_s, std::string_view keys) {
    return fmt::format("[[link_events]]\nstart_s = {}\nend_s = {}\n{}\n", start_s, start_s + 1, keys);
  };
  load(format_event(0, "reported_latitude = 0\nreported_longitude = 0") +
       format_event(2, "position_stale_percent = 100") + format_event(3, "position_delay_s = 1") +
       format_event(4, "position_missing_percent = 100"));
  const auto get_latitude = [&](Duration time) {
    return scenario.get_projection().unproject(link->measure_position(time).value()).latitude;
  };
  EXPECT_NEAR(get_latitude(0s), 0, 1e-9);
  EXPECT_THAT(transmit(0s), ElementsAre(3ms));
  EXPECT_NEAR(get_latitude(1s), 10.001, 1e-9);
  EXPECT_NEAR(get_latitude(2s), 10.001, 1e-9);
  EXPECT_NEAR(get_latitude(3s), 10.002, 1e-9);
  EXPECT_FALSE(link->measure_position(4s));
  EXPECT_NEAR(get_latitude(5s), 10.005, 1e-9);
}

TEST_F(LinkScenario, head_trace_turns_the_shorter_way_and_plays_backwards_at_its_end) {
  write_file("head.csv", "time_s,yaw_rad,pitch_rad\n5,6.2,0\n6,0.2,0\n");
  load("", "head_motion_file = 'head.csv'");
  EXPECT_NEAR(scenario.head_trace->get_pose(0.5).yaw, 609, 1);
  EXPECT_EQ(scenario.head_trace->get_pose(1.25), scenario.head_trace->get_pose(0.75));
  HeadMotion head({}, SeededRandom(1), scenario.head_trace.get());
  double path_deg = 0;
  for (TimePoint time; time < TimePoint(2s); time += 10ms) {
    path_deg += compute_view_error_deg(head.get_pose(time), head.get_pose(time + 10ms));
  }
  EXPECT_NEAR(path_deg, 32.4, 0.5);
}

TEST_F(LinkScenario, node_stalls_of_all_edges_have_evenly_spread_phases) {
  load("[[node_stalls]]\ntarget = 'edge:all'\nstall_ms = 40\nperiod_s = 2");
  EXPECT_THAT(scenario.node_stalls, ElementsAre(testing::FieldsAre(FaultTarget::edge_site, 0, 0, 10, 2, 0.04),
                                                testing::FieldsAre(FaultTarget::edge_site, 1, 1, 10, 2, 0.04)));
}

TEST_F(LinkScenario, a_host_slowdown_names_each_of_its_nodes_once) {
  load("[[host_slowdowns]]\ntargets = ['edge:all', 'logic:2']\nstolen_percent = 40\nstart_s = 2");
  EXPECT_THAT(scenario.host_slowdowns,
              ElementsAre(testing::FieldsAre(ElementsAre(0, 1), ElementsAre(1), 2, 10, 40, 1, 10)));
  expect_error("[[host_slowdowns]]\ntargets = ['logic:all', 'logic:2']\nstolen_percent = 40", "", "repeats a node");
  expect_error("[[host_slowdowns]]\nstolen_percent = 40", "", "at least one node");
}

TEST_F(LinkScenario, bad_input_names_the_file_line_and_cause) {
  expect_error("round_trip_file = 'bad'", "", "scenario.toml:14: cannot read round_trip_file");
  write_file("bad", "time_ms,round_trip_ms\n5,1\n4,1\n");
  expect_error("round_trip_file = 'bad'", "", "bad:3: the time 4 follows 5");
  expect_error("mahimahi_file = 'bad'", "", "bad:1: expected a whole number of milliseconds");
  expect_error("", "head_motion_file = 'bad'", "time_s");
  write_file("bad", "time_s,yaw_rad,pitch_rad\n0,0,0\n");
  expect_error("", "head_motion_file = 'bad'", "at least two rows");
  write_file("bad", "0\n0\n");
  expect_error("mahimahi_file = 'bad'", "", "at least one delivery time above 0");
  expect_error("[link.uplink]\nposition_noise_m = 1", "", "cannot be set for one direction");
  expect_error("[[link_events]]\nstart_s = 0\nend_s = 1\nreported_latitude = 0", "", "reported_longitude");
  expect_error("[[node_stalls]]\ntarget = 'logic:leader'\nstall_ms = 40\nperiod_s = 2", "", "expected edge:SITE_ID");
}

TEST(ViewError, is_the_angle_of_the_rotation_between_two_poses) {
  constexpr std::int16_t quarter_turn = 16384;
  EXPECT_EQ(compute_view_error_deg({.yaw = 123, .pitch = 456}, {.yaw = 123, .pitch = 456}), 0);
  EXPECT_NEAR(compute_view_error_deg({.yaw = 65'536 - 91}, {.yaw = 91}), 1, 0.001);
  EXPECT_EQ(compute_view_error_deg({}, {.roll = quarter_turn}), 90);
  EXPECT_EQ(compute_view_error_deg({}, {.yaw = quarter_turn, .pitch = quarter_turn}), 120);
}

}  // namespace
}  // namespace twinrender
