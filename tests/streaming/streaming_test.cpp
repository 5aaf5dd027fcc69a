// Video from the edge's renderer to the client's display, in the simulator.
#include "radios/radio_fixture.h"
#include "simulator/forwarding_game.h"
#include "support/creatures_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

Scenario create_video_riders(std::size_t player_count, std::string codec_name) {
  Scenario scenario = create_riders(player_count);
  scenario.codec_name = std::move(codec_name);
  scenario.client.should_verify_frames = true;
  return scenario;
}

/// The creatures, with one wrong bit in every 100th decoded picture.
class MiscodedGame final : public ForwardingGame {
 public:
  MiscodedGame() : ForwardingGame(get_creatures_game()) {}

  [[nodiscard]] std::unique_ptr<FrameCodec> create_codec(const std::string& name) const override {
    return std::make_unique<FaultyCodec>(get_game().create_codec(name));
  }
  [[nodiscard]] std::unique_ptr<StreamCodec> create_stream_codec(const std::string& /*name*/) const override {
    return nullptr;
  }

 private:
  struct FaultyCodec final : FrameCodec {
    explicit FaultyCodec(std::unique_ptr<FrameCodec> codec) : base(std::move(codec)) {}

    [[nodiscard]] std::size_t get_encoded_size_max() const override { return base->get_encoded_size_max(); }
    std::size_t encode(ByteView frame, MutableByteView encoded) override { return base->encode(frame, encoded); }
    bool decode(ByteView encoded, MutableByteView frame) override {
      const bool is_decoded = base->decode(encoded, frame);
      frame.back() ^= ++frame_count % 100 == 0 ? 1 : 0;
      return is_decoded;
    }

    std::unique_ptr<FrameCodec> base;
    int frame_count = 0;
  };
};

TEST(FrameVerification, detects_one_wrong_bit) {
  const Evaluation evaluation = run_scenario(create_video_riders(1, "tile"), MiscodedGame());
  EXPECT_THAT(evaluation.violations.get_violated_promises(), testing::ElementsAre(Promise::frames));
}

TEST(InterStream, hands_over_without_a_freeze_in_two_thirds_of_the_bytes_of_tile) {
  const Evaluation inter = run_scenario(create_video_riders(5, "inter"), get_creatures_game());
  const Evaluation tile = run_scenario(create_video_riders(5, "tile"), get_creatures_game());
  expect_handovers_without_freeze(inter, 5);
  EXPECT_EQ(inter.get_figure("frames_verified"), inter.get_figure("frames_displayed"));
  EXPECT_LT(1.5 * inter.get_figure("bytes_per_frame").value(), tile.get_figure("bytes_per_frame").value());
}

TEST(InterStream, tries_at_most_one_recovery_per_player_while_its_frames_overflow_the_queue_of_the_radio) {
  Scenario scenario = create_street(4, 16);
  scenario.codec_name = "inter";
  scenario.frame_scale = 3;
  constexpr std::size_t player_count = 3;
  add_players(scenario, player_count, 0, 0);
  scenario.link_events.push_back(
      {.start_s = 3,
       .end_s = 15,
       .overrides = {{&LinkParameters::bandwidth_kbit_per_s, 500}, {&LinkParameters::queue_packets, 10}},
       .direction = LinkDirection::downlink});
  SimulatedCluster cluster(scenario, get_creatures_game(), {});
  cluster.advance_time(16s);
  std::uint64_t admitted_count = 0;
  for (const char* site_id : {"s2", "s3", "s4"}) {
    admitted_count += cluster.get_site(site_id).get_statistics().admitted_count;
  }
  EXPECT_LE(admitted_count, player_count);
}

TEST(TileStream, frames_that_overflow_the_queue_of_the_radio_move_nobody) {
  Scenario scenario = create_street(4, 18);
  scenario.codec_name = "tile";
  scenario.frame_scale = 3;
  add_players(scenario, 3, 0, 0);
  scenario.link_events.push_back(
      {.start_s = 3,
       .end_s = 15,
       .overrides = {{&LinkParameters::bandwidth_kbit_per_s, 500}, {&LinkParameters::queue_packets, 3}},
       .direction = LinkDirection::downlink});
  for (scenario.seed = 14'200'001; scenario.seed <= 14'200'002; ++scenario.seed) {
    EXPECT_EQ(run_scenario(scenario, get_creatures_game()).get_figure("ungated_switch_count"), 0);
  }
}

/// s1 begins to lose most shards on radios with a varying delay, and s2 loses all for neighbor_fault_duration. Returns
/// the number of players that s2 does not serve at timeout after that.
std::ptrdiff_t count_players_left_on_lossy_edge(Duration neighbor_fault_duration, Duration timeout = 2s,
                                                std::optional<std::uint64_t> seed = std::nullopt) {
  Scenario scenario = create_street(2, 16);
  scenario.seed = seed.value_or(scenario.seed);
  scenario.codec_name = "tile";
  scenario.link.jitter_ms = 40;
  scenario.frame_scale = 3;
  constexpr std::size_t player_count = 12;
  add_players(scenario, player_count, 0, 0);
  SimulatedCluster cluster(scenario, get_creatures_game(), {});
  cluster.advance_time(5s);
  cluster.set_datagram_filter([&, random = SeededRandom(1)](const RadioDatagram& datagram) mutable {
    return parse_datagram_header(datagram.data).value().type != DatagramType::downlink ||
           (datagram.site_index == 0 ? random.draw_bernoulli(0.2) : cluster.get_time() >= 5s + neighbor_fault_duration);
  });
  cluster.advance_time(neighbor_fault_duration + timeout);
  return std::ranges::count_if(cluster.get_players(),
                               [](const auto& player) { return player->get_status().serving_site_id != "s2"; });
}

TEST(TileStream, leaves_an_edge_that_loses_most_shards_on_a_radio_with_a_varying_delay) {
  EXPECT_EQ(count_players_left_on_lossy_edge(0s), 0);
}

TEST(TileStream, leaves_such_an_edge_within_7_s_after_a_failed_attempt) {
  EXPECT_EQ(count_players_left_on_lossy_edge(3s, 7s), 0);
}

TEST(TileStream, known_issue_leaves_such_an_edge_after_a_failed_attempt) {
  std::ptrdiff_t player_count = 0;
  for (std::uint64_t seed = 1; seed <= 12 && player_count == 0; ++seed) {
    player_count = count_players_left_on_lossy_edge(3s, 2s, seed);
  }
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(player_count, 0));
}

TEST(InterStream, takes_at_most_1000_bytes_per_frame_on_a_round_trip_of_9_ms) {
  Scenario scenario = create_street(1, 6);
  scenario.link = {.base_delay_ms = 4.5};
  add_players(scenario, 8, 0, 0);
  EXPECT_LE(run_scenario(scenario, get_creatures_game()).get_figure("bytes_per_frame").value(), 1000);
}

TEST(InterStream, displays_only_exact_frames_and_resumes_under_heavy_loss) {
  for (const bool is_retransmission_enabled : {true, false}) {
    Scenario scenario = create_video_riders(5, "inter");
    scenario.client.is_retransmission_enabled = is_retransmission_enabled;
    scenario.link.loss_percent = 20;
    scenario.link.loss_burst_packets = 6;
    scenario.link.jitter_ms = 5;
    const Evaluation evaluation = run_scenario(scenario, get_creatures_game());
    EXPECT_THAT(evaluation.violations.get_violated_promises(), testing::IsSubsetOf({Promise::freeze, Promise::gate}));
    EXPECT_EQ(evaluation.get_figure("frames_verified"), evaluation.get_figure("frames_displayed"));
    EXPECT_GT(evaluation.get_figure("frames_displayed"), 5 * 600 / 2);
  }
}

TEST(InterStream, a_blackout_misses_as_few_refreshes_as_with_independent_frames) {
  const auto count_missed_refreshes = [](std::string codec_name) {
    Scenario scenario = create_video_riders(20, std::move(codec_name));
    scenario.link_events = {{.start_s = 2, .end_s = 2.06, .overrides = {{&LinkParameters::loss_percent, 100}}}};
    SimulatedCluster cluster(scenario, get_creatures_game());
    cluster.advance_time(3s);
    return cluster.get_player_counters().missed_refresh_count;
  };
  const std::uint64_t tile_count = count_missed_refreshes("tile");
  EXPECT_GE(tile_count, 40U);
  // Waiting for the client's report of the loss would add at least one refresh for each of the 20 players.
  EXPECT_LT(count_missed_refreshes("inter"), tile_count + 10);
}

TEST(InterStream, a_worker_that_reads_its_socket_late_still_resends_a_lost_reference) {
  Scenario scenario = create_street(1, 10);
  scenario.warmup_s = 2;
  scenario.link = {.base_delay_ms = 12, .loss_percent = 10};
  scenario.client.is_adaptive_parity_enabled = false;
  // Like the encoding of a large frame.
  scenario.node_stalls.push_back({FaultTarget::edge_site, 0, 0, 10, 0.024, 0.022});
  add_players(scenario, 8, 0, 0);
  SimulatedCluster cluster(scenario, get_creatures_game());
  cluster.run_to_end();
  // Parity leaves about 1% of the frames lost.
  const EdgeStatistics statistics = cluster.get_site("s1").get_statistics();
  EXPECT_GT(statistics.retransmitted_frame_count, statistics.rendered_frame_count / 100);
}

/// In bytes.
struct BurstSizes {
  std::size_t largest_burst = 0;
  std::size_t mean_frame = 0;
  std::size_t first_frame = 0;
};

constexpr std::size_t large_frame_size = 2 * block_data_shard_count_max * shard_size_max;

/// Streams frames of several erasure blocks. The scenes of some seeds also have many smaller ones.
BurstSizes measure_bursts(std::uint64_t seed) {
  Scenario scenario = create_video_riders(1, "inter");
  scenario.seed = seed;
  scenario.frame_scale = 10;
  scenario.link.loss_percent = 0.2;
  SimulatedCluster cluster(scenario, get_creatures_game());
  std::map<Duration, std::size_t> sizes_by_time;
  std::size_t total_size = 0;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    const std::size_t size = datagram.direction == LinkDirection::downlink ? datagram.data.size() : 0;
    sizes_by_time[cluster.get_time()] += size;
    total_size += size;
    return true;
  });
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_player_counters().frame_count == 30; }, 2s));
  BurstSizes sizes{std::ranges::max(std::views::values(sizes_by_time)),
                   total_size / cluster.get_site("s1").get_statistics().rendered_frame_count};
  const auto first_burst =
      std::ranges::find_if(sizes_by_time, [](const auto& burst) { return burst.second > 10 * datagram_size_max; });
  // The pacer sends a frame within three quarters of a tick.
  for (auto burst = first_burst;
       burst != sizes_by_time.end() && burst->first < first_burst->first + tick_period * 3 / 4; ++burst) {
    sizes.first_frame += burst->second;
  }
  EXPECT_EQ(cluster.evaluate_run().violations.get_entry(Promise::frames).count, 0);
  return sizes;
}

TEST(InterStream, paces_frames_of_several_erasure_blocks) {
  const BurstSizes sizes = measure_bursts(1);
  EXPECT_GT(sizes.mean_frame, large_frame_size);
  EXPECT_LT(sizes.largest_burst, sizes.mean_frame);
}

TEST(InterStream, sends_no_burst_of_the_size_of_the_first_frame_with_any_seed) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const BurstSizes sizes = measure_bursts(seed);
    EXPECT_GT(sizes.first_frame, large_frame_size) << "seed=" << seed;
    EXPECT_LT(sizes.largest_burst, sizes.first_frame) << "seed=" << seed;
  }
}

TEST(InterStream, paces_frames_of_several_erasure_blocks_with_any_seed) {
  for (std::uint64_t seed = 2; seed <= 10; ++seed) {
    if (const BurstSizes sizes = measure_bursts(seed); sizes.mean_frame > large_frame_size) {
      EXPECT_LT(sizes.largest_burst, sizes.mean_frame) << "seed=" << seed;
    }
  }
}

TEST(InterStream, known_issue_sends_no_burst_of_the_mean_size_among_smaller_frames) {
  BurstSizes sizes = measure_bursts(1);
  for (std::uint64_t seed = 2; seed <= 40 && sizes.largest_burst < sizes.mean_frame; ++seed) {
    sizes = measure_bursts(seed);
  }
  EXPECT_KNOWN_FAILURE(EXPECT_LT(sizes.largest_burst, sizes.mean_frame));
}

TEST(H264Stream, hands_over_through_the_signature_gate) {
  Scenario scenario = create_video_riders(2, "h264");
  scenario.frame_scale = 2;
  scenario.bitrate_kbit_per_s = 1000;
  const Evaluation evaluation = run_scenario(scenario, get_creatures_game());
  expect_handovers_without_freeze(evaluation, 2);
  EXPECT_LE(evaluation.get_figure("flicker_p99").value(), 1);
  // The bitrate is 2,083 bytes per frame, without parity and twins.
  EXPECT_THAT(evaluation.get_figure("bytes_per_frame").value(), testing::AllOf(testing::Gt(2000), testing::Lt(4200)));
}

TEST(H264Stream, hands_over_with_a_signature_of_several_datagrams) {
  Scenario scenario = create_video_riders(1, "h264");
  scenario.frame_scale = 10;
  scenario.bitrate_kbit_per_s = 8000;
  expect_handovers_without_freeze(run_scenario(scenario, get_creatures_game()), 1);
}

TEST(H264Stream, a_gap_during_the_blend_causes_no_flicker) {
  Scenario scenario = create_video_riders(1, "h264");
  scenario.frame_scale = 3;
  scenario.bitrate_kbit_per_s = 200;
  SimulatedCluster cluster(scenario, get_creatures_game());
  cluster.advance_time(2s);
  SimulatedDevice& player = cluster.get_player("p1");
  ASSERT_TRUE(cluster.run_until([&] { return player.get_status().serving_site_id == "s2"; }, 7s));
  cluster.advance_time(3 * tick_period);
  player.suspend(300ms);
  cluster.run_to_end();
  EXPECT_LE(cluster.evaluate_run().get_figure("flicker_p99").value(), 1);
}

TEST(H264Stream, a_blend_ends_within_40_ticks_despite_a_gap_or_a_slow_display) {
  for (const auto& [gap, refresh_tick_count] : {std::pair(0ms, 1), {500ms, 1}, {2000ms, 1}, {0ms, 6}}) {
    SCOPED_TRACE(fmt::format("gap_ms={} refresh_tick_count={}", gap.count(), refresh_tick_count));
    Scenario scenario = create_video_riders(1, "h264");
    scenario.frame_scale = 3;
    scenario.bitrate_kbit_per_s = 200;
    std::vector<Tick> blended_ticks;
    SimulatedCluster cluster(scenario, get_creatures_game());
    cluster.advance_time(2s);
    SimulatedDevice& player = cluster.get_player("p1");
    player.get_client().set_overlap_observer([&](const OverlapSnapshot& snapshot) {
      if (snapshot.has_switched && !std::ranges::equal(snapshot.displayed, snapshot.twin)) {
        blended_ticks.push_back(snapshot.tick);
      }
    });
    ASSERT_TRUE(cluster.run_until([&] { return !blended_ticks.empty(); }, 7s));
    player.set_refresh_interval(get_tick_duration(refresh_tick_count));
    player.suspend(gap);
    cluster.advance_time(gap + 1s);
    ASSERT_TRUE(run_until_frame(cluster, 500ms));
    EXPECT_LT(blended_ticks.back() - blended_ticks.front(), 40);
  }
}

TEST(H264Stream, hands_over_on_a_link_of_half_its_bitrate) {
  Scenario scenario = create_video_riders(8, "h264");
  scenario.link = {.bandwidth_kbit_per_s = 1500, .queue_packets = 8};
  expect_handovers_without_freeze(run_scenario(scenario, get_creatures_game()), 8);
}

TEST(H264Stream, rejects_a_defective_twin_and_accepts_one_with_other_noise) {
  for (const auto& [defect, handover_count] : {std::pair("pixel_noise", 1), {"half_resolution", 0}}) {
    Scenario scenario = create_video_riders(1, "h264");
    scenario.frame_scale = 2;
    scenario.bitrate_kbit_per_s = 1000;
    scenario.sites[1].defect = defect;
    const Evaluation evaluation = run_scenario(scenario, get_creatures_game());
    EXPECT_EQ(evaluation.get_figure("handover_count"), handover_count) << defect;
    EXPECT_EQ(evaluation.get_figure("handover_cancelled_count") > 0, handover_count == 0) << defect;
  }
}

}  // namespace
}  // namespace twinrender
