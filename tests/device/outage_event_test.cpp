// Each reason for which no frame comes, through the real client in virtual time.
#include "radios/radio_fixture.h"
#include "video/stream_codecs.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// One player stands at the first of three sites.
class OutageEventTest : public testing::Test {
 protected:
  OutageEventTest() { add_player(scenario, 0, 0); }

  void start_cluster(const std::function<void(ClientSettings&)>& configure_client = {}) {
    options.configure_player = [&, configure_client](std::size_t, PlayerOptions& player) {
      player.configure_client = configure_client;
      player.event_observer = [&](const ClientEvent& event) { record_event(event); };
    };
    cluster.emplace(scenario, get_creatures_game(), options);
  }

  void record_event(const ClientEvent& event) {
    if (const auto* stop = std::get_if<FramesStopped>(&event)) {
      events.emplace_back(get_name(stop->reason));
    } else if (std::holds_alternative<FramesResumed>(event)) {
      events.emplace_back("resumed");
    } else if (const auto* refusal = std::get_if<JoinRefused>(&event)) {
      join_refusal = refusal->reason;
    }
  }

  /// Expects reason within 2 s, and no further event in the 3 s after those.
  void expect_outage(const std::string& reason) {
    cluster->advance_time(2s);
    EXPECT_THAT(std::exchange(events, {}), ElementsAre(reason));
    cluster->advance_time(3s);
    EXPECT_THAT(events, IsEmpty());
  }

  void expect_resumption() {
    EXPECT_TRUE(run_until_frame(*cluster, 5s));
    EXPECT_EQ(events.empty() ? "" : events.back(), "resumed");
  }

  /// Starts the cluster, and plays until the start of the scenario's faults.
  void play_until_fault() {
    start_cluster();
    cluster->advance_time(from_seconds(fault_start_s));
    EXPECT_THAT(events, IsEmpty());
  }

  void override_link(double LinkParameters::* parameter, double value, double start_s = fault_start_s) {
    scenario.link_events.push_back({.start_s = start_s, .end_s = start_s + 5, .overrides = {{parameter, value}}});
  }

  static constexpr double fault_start_s = 3;
  Scenario scenario = create_street(3, 20);
  ClusterOptions options;
  std::vector<std::string> events;
  std::optional<AttemptReason> join_refusal;
  std::optional<SimulatedCluster> cluster;
};

TEST_F(OutageEventTest, a_join_a_handover_and_a_recovery_are_no_outage) {
  scenario.players[0].waypoints.back().position.east_m = 400;
  scenario.faults = {{15, FaultAction::kill, FaultTarget::edge_site, 1}};
  start_cluster();
  cluster->run_to_end();
  EXPECT_EQ(cluster->get_player("p1").get_status().serving_site_id, "s3");
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(OutageEventTest, an_uplink_outage_beyond_the_lease_is_no_logic_outage) {
  play_until_fault();
  cluster->set_datagram_filter(
      [](const RadioDatagram& datagram) { return datagram.direction == LinkDirection::downlink; });
  cluster->advance_time(8s);
  EXPECT_THAT(events, ElementsAre("no_reply"));
}

TEST_F(OutageEventTest, no_position) {
  override_link(&LinkParameters::position_missing_percent, 100, 0);
  start_cluster();
  expect_outage("no_position");
  expect_resumption();
}

TEST_F(OutageEventTest, no_sites) {
  start_cluster([](ClientSettings& settings) { settings.sites = std::make_shared<SiteList>(); });
  expect_outage("no_sites");
}

TEST_F(OutageEventTest, a_token_of_an_unknown_key_gets_no_reply) {
  start_cluster([](ClientSettings& settings) { ++settings.credentials.token.key_id; });
  expect_outage("no_reply");
}

TEST_F(OutageEventTest, wrong_compatibility_id) {
  start_cluster([](ClientSettings& settings) { ++settings.compatibility_id; });
  expect_outage("wrong_compatibility_id");
  EXPECT_EQ(join_refusal, AttemptReason::incompatible);
}

TEST_F(OutageEventTest, wrong_frame_format) {
  start_cluster([](ClientSettings& settings) { settings.frame_format.height -= 8; });
  expect_outage("wrong_frame_format");
  EXPECT_EQ(join_refusal, AttemptReason::incompatible);
  EXPECT_EQ(count_instances(*cluster), 0);
}

TEST_F(OutageEventTest, wrong_codec) {
  start_cluster([](ClientSettings& settings) { settings.codec_name = "lz4"; });
  expect_outage("wrong_codec");
  EXPECT_EQ(join_refusal, AttemptReason::incompatible);
}

TEST_F(OutageEventTest, the_right_codec_name_is_accepted) {
  start_cluster(
      [](ClientSettings& settings) { settings.codec_name = get_creatures_game().get_profile().default_codec_name; });
  EXPECT_TRUE(run_until_frame(*cluster, 1s));
}

TEST_F(OutageEventTest, undecodable_frames) {
  scenario.codec_name = "lz4";
  options.configure_edge = [](std::size_t, EdgeSettings& settings) { settings.codec_name = "tile"; };
  start_cluster();
  expect_outage("undecodable_frames");
}

TEST_F(OutageEventTest, no_capacity_for_a_recovery) {
  scenario = create_street(2, 20);
  scenario.sites[1].max_sessions = 1;
  add_player(scenario, 0, 0);
  add_player(scenario, 300, 300);
  scenario.faults = {{fault_start_s, FaultAction::kill, FaultTarget::edge_site, 0, 5}};
  play_until_fault();
  expect_outage("no_capacity");
  cluster->advance_time(3s);
  EXPECT_EQ(events.empty() ? "" : events.back(), "resumed");
}

TEST_F(OutageEventTest, no_capacity_for_a_join) {
  scenario = create_street(1, 20);
  scenario.sites[0].max_sessions = 1;
  add_player(scenario, 0, 0);
  add_player(scenario, 0, 0).waypoints.front().time_s = fault_start_s;
  play_until_fault();
  expect_outage("no_capacity");
}

TEST_F(OutageEventTest, draining) {
  scenario.sites.resize(1);
  scenario.players[0].waypoints.front().time_s = fault_start_s;
  scenario.faults = {{1, FaultAction::drain, FaultTarget::edge_site, 0}};
  play_until_fault();
  expect_outage("draining");
}

TEST_F(OutageEventTest, logic_outage_in_a_session) {
  scenario.faults = {{fault_start_s, FaultAction::kill, FaultTarget::logic_all, 0, 5}};
  play_until_fault();
  expect_outage("logic_outage");
  expect_resumption();
}

TEST_F(OutageEventTest, logic_outage_at_the_join) {
  scenario.players[0].waypoints.front().time_s = fault_start_s;
  scenario.faults = {{fault_start_s, FaultAction::pause, FaultTarget::logic_all, 0, 5}};
  play_until_fault();
  expect_outage("logic_outage");
  expect_resumption();
}

// The edge still sends a resume hint, which is a refusal with the reason stale_request.
TEST_F(OutageEventTest, logic_outage_at_an_application_restart) {
  scenario = create_street(2, 20);
  add_player(scenario, 0, 0);
  scenario.link.base_delay_ms = 40;
  scenario.faults = {{fault_start_s, FaultAction::kill, FaultTarget::logic_all, 0, 3}};
  options.player_restart_count_max = 1;
  play_until_fault();
  cluster->advance_time(100ms);
  SimulatedDevice& player = cluster->get_player("p1");
  player.suspend(1h);
  cluster->restart_player(player);
  cluster->advance_time(2500ms);
  ASSERT_THAT(events, testing::Contains("logic_outage"));
  EXPECT_THAT(events, testing::Each(testing::Eq("logic_outage")));
  EXPECT_TRUE(cluster->run_until([&] { return events.back() == "resumed"; }, 3s));
}

TEST_F(OutageEventTest, radio_outage) {
  override_link(&LinkParameters::loss_percent, 100);
  play_until_fault();
  expect_outage("no_reply");
  expect_resumption();
}

TEST_F(OutageEventTest, a_path_that_drops_large_datagrams) {
  scenario.codec_name = "tile";
  override_link(&LinkParameters::payload_bytes_max, 400);
  play_until_fault();
  expect_outage("frames_lost");
  expect_resumption();
}

TEST_F(OutageEventTest, a_long_round_trip_delays_the_join) {
  override_link(&LinkParameters::base_delay_ms, 300, 0);
  start_cluster();
  cluster->advance_time(2s);
  EXPECT_THAT(events, ElementsAre("round_trip_too_long"));
  EXPECT_EQ(join_refusal, AttemptReason::round_trip_too_long);
  expect_resumption();
  EXPECT_LT(cluster->get_time(), 5s);
}

TEST_F(OutageEventTest, a_round_trip_that_is_too_long_for_any_frame) {
  scenario.link.base_delay_ms = 750;
  start_cluster();
  cluster->advance_time(2s);
  EXPECT_THAT(std::exchange(events, {}), ElementsAre("no_reply", "round_trip_too_long"));
  cluster->advance_time(15s);
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(OutageEventTest, an_expired_token_at_the_join) {
  SessionCredentials valid_credentials;
  start_cluster([&](ClientSettings& settings) {
    valid_credentials = std::exchange(
        settings.credentials, issue_credentials(cluster->get_token_key(), settings.credentials.token.session_id, 1));
  });
  expect_outage("token_expired");
  EXPECT_EQ(join_refusal, AttemptReason::token_expired);
  SimulatedDevice& player = cluster->get_player("p1");
  EXPECT_TRUE(player.get_client().set_credentials(valid_credentials));
  expect_resumption();
}

TEST_F(OutageEventTest, an_expired_token_at_a_recovery) {
  scenario.faults = {{fault_start_s, FaultAction::kill, FaultTarget::edge_site, 0}};
  play_until_fault();
  SimulatedDevice& player = cluster->get_player("p1");
  const SessionId session_id = player.get_session_id();
  EXPECT_TRUE(player.get_client().set_credentials(issue_credentials(cluster->get_token_key(), session_id, 1)));
  expect_outage("token_expired");
}

TEST_F(OutageEventTest, an_application_that_asks_for_no_frame) {
  struct NullSender final : DatagramSender {
    void send_segments(const Address& /*destination*/, ByteView /*data*/, std::size_t /*segment_size*/) override {}
  } sender;
  SeededRandom random(1);
  const std::unique_ptr<StreamCodec> codec = create_game_codec(get_creatures_game(), "");
  Client client(
      {.sites = std::make_shared<SiteList>(1), .frame_format = get_creatures_game().get_profile().frame_format}, *codec,
      sender, random);
  client.set_position(TimePoint(1s), {});
  for (TimePoint now(1s); now < TimePoint(3s); now = client.get_deadline()) {
    client.handle_timeout(now);
  }
  record_event(client.poll_event().value());
  EXPECT_THAT(events, ElementsAre("no_refresh"));

  // A display that resumes has time for its first frame, as after a hidden tab.
  Bytes pixels(get_creatures_game().get_profile().frame_format.get_frame_size());
  for (TimePoint now(3s); now < TimePoint(4s); now += tick_period) {
    std::ignore = client.get_frame(now, now, pixels);
    client.handle_timeout(now);
    if (const std::optional<ClientEvent> event = client.poll_event()) {
      EXPECT_GT(now, TimePoint(3500ms));
      record_event(*event);
    }
  }
  EXPECT_THAT(events, ElementsAre("no_refresh", "no_reply"));
}

}  // namespace
}  // namespace twinrender
