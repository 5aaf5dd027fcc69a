#include "client/attempts/attempt_state_machine.h"

#include <gmock/gmock.h>

#include "client/decoding/synchronous_decoder.h"
#include "protocol/incarnation_order.h"
#include "protocol/seeded_random.h"
#include "simulator/tiny_game.h"
#include "video/stream_codecs.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Answers handshakes, and sends its instance's status in place of frames.
struct FakeServer {
  SiteStatus status{.join_spare_count = 10, .recovery_spare_count = 10};
  StreamStatus stream_status;
  std::optional<Refusal> refusal;
  bool is_silent = false;
  int request_count = 0;
  Duration commit_delay{};
  TimePoint drain_deadline;
  TimePoint admission_time;
  StreamEpoch stream_epoch = 0;
  std::unique_ptr<StreamCipher> cipher;
};

/// The player has joined a. Its sibling is a2, b is a close neighbour, and c a distant one.
class AttemptStateMachineTest : public testing::Test, public DatagramSender {
 protected:
  explicit AttemptStateMachineTest(Refusal join_refusal) {
    for (const SiteDescriptor& site : sites) {
      servers[site.id].refusal = join_refusal;
    }
  }

  AttemptStateMachineTest() {
    servers["a2"].status.lateness_ms = lateness_max_ms;
    run_for(3s);
    servers["a2"].status.lateness_ms = 0;
    EXPECT_THAT(take_results(), ElementsAre("join a completed first_instance"));
  }

  void send_segments(const Address& destination, ByteView data, std::size_t /*segment_size*/) override {
    if (parse_datagram_header(data)->type == DatagramType::handshake_request) {
      requests.emplace_back(sites[destination.port].id,
                            *decode_message<HandshakeRequest>(open_handshake(credentials, data)->plaintext));
    }
  }

  void answer_request(FakeServer& server, const HandshakeRequest& request) {
    ++server.request_count;
    HandshakeReply reply{request.prefix, server.status};
    reply.status.clock = {1, now.time_since_epoch()};
    reply.status.state_tick = get_sealing_tick(reply.status.clock);
    if (request.attach && server.refusal) {
      reply.attach = {request.attach->epoch, *server.refusal};
    } else if (request.attach) {
      server.admission_time = now;
      server.stream_epoch = request.attach->epoch;
      server.cipher = std::make_unique<StreamCipher>(credentials.session_key,
                                                     StreamIdentity{.session_id = credentials.token.session_id,
                                                                    .epoch = server.stream_epoch,
                                                                    .mask_key = credentials.mask_key},
                                                     DatagramType::downlink);
      reply.attach = {server.stream_epoch, Admission{.attempt_id = request.attach->attempt_id}};
    }
    attempts.handle_reply(now, reply);
  }

  void send_stream_status(FakeServer& server) {
    StreamStatus status = server.stream_status;
    status.echoed_time = now.time_since_epoch() - step_duration;
    status.drain_remaining_ms = static_cast<std::uint32_t>(std::max(server.drain_deadline - now, Duration{}) / 1ms);
    status.clock = {1, now.time_since_epoch()};
    status.state_tick = get_sealing_tick(status.clock);
    Bytes datagram;
    server.cipher->seal(encode_message(DownlinkMessage{status}), datagram);
    attempts.handle_stream_datagram(now, server.stream_epoch, datagram);
  }

  [[nodiscard]] bool has_twin_frame() const {
    if (attempts.get_twin() == nullptr) {
      return false;
    }
    const FakeServer& server = servers.at(attempts.get_twin()->get_site().id);
    return now >= server.admission_time + server.commit_delay;
  }

  /// In the presenter's place, it switches to every twin that has sent its status.
  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time && !attempts.is_closed(); now += step_duration) {
      context.selector.add_position(now, position);
      for (const auto& [server_id, request] : std::exchange(requests, {})) {
        if (!servers[server_id].is_silent) {
          answer_request(servers[server_id], request);
        }
      }
      for (auto& [server_id, server] : servers) {
        if (server.cipher && !server.is_silent) {
          send_stream_status(server);
        }
      }
      attempts.advance_state(now);
      if (is_display_running) {
        attempts.record_refresh(now);
        if (has_twin_frame() && (do_frames_match || attempts.is_replacing_source())) {
          attempts.switch_to_twin(now, now, !attempts.is_replacing_source());
        }
      }
    }
  }

  /// Returns the kind, destination, outcome and reason of each attempt that has finished since the last call.
  std::vector<std::string> take_results() {
    std::vector<std::string> results;
    while (const std::optional<ClientEvent> event = context.events.pop()) {
      if (const auto* finished = std::get_if<AttemptFinished>(&*event)) {
        const AttemptSummary& summary = finished->summary;
        results.push_back(fmt::format("{} {} {} {}", get_name(summary.kind), summary.destination_site_id,
                                      get_name(summary.outcome), get_name(summary.reason)));
      }
    }
    return results;
  }

  void set_slow(const std::string& server_id, bool is_slow) {
    FakeServer& server = servers[server_id];
    server.status.lateness_ms = server.stream_status.lateness_ms = is_slow ? lateness_max_ms : 0;
    server.stream_status.should_evacuate = is_slow;
  }

  /// Returns how long it takes until server_id serves the player.
  Duration run_until_served_by(const std::string& server_id) {
    const TimePoint start_time = now;
    while (attempts.get_source()->get_site().id != server_id && now < start_time + 2 * penalty_max) {
      run_for(step_duration);
    }
    return now - start_time;
  }

  static constexpr Duration step_duration = 5ms;
  TimePoint now{100s};
  const SiteList sites{
      {"a", {}, {.port = 0}}, {"a2", {}, {.port = 1}}, {"b", {0, 0.003}, {.port = 2}}, {"c", {0, 0.02}, {.port = 3}}};
  const SessionCredentials credentials = issue_credentials({7, {1}}, 1, 1);
  GeoPosition position;
  bool is_display_running = true;
  bool do_frames_match = true;
  std::map<std::string, FakeServer> servers;
  std::vector<std::pair<std::string, HandshakeRequest>> requests;
  SeededRandom random{1};
  SynchronousDecoderFactory decoders{create_game_codec(get_tiny_game(), "")};
  ClientContext context{{.credentials = credentials,
                         .sites = std::make_shared<SiteList>(sites),
                         .frame_format = get_tiny_game().get_profile().frame_format},
                        decoders,
                        *this,
                        random};
  AttemptStateMachine attempts{context};
};

class IncompatibleHandle : public AttemptStateMachineTest {
 protected:
  IncompatibleHandle() : AttemptStateMachineTest(Refusal{AttemptReason::incompatible}) {}
};

TEST_F(IncompatibleHandle, closes_no_other_handles_session) {
  run_for(1s);
  requests.clear();
  attempts.close_session(now);
  ASSERT_FALSE(requests.empty());
  for (const auto& [server_id, request] : requests) {
    EXPECT_EQ(request.close.value_or(CloseRequest{}).predecessor_tick_max, 0U);
  }
}

class UnansweredHandle : public AttemptStateMachineTest {
 protected:
  UnansweredHandle() : AttemptStateMachineTest(Refusal{AttemptReason::no_capacity}) {}
};

TEST_F(UnansweredHandle, closes_only_a_holder_from_before_its_connect_also_at_an_edge_of_an_earlier_release) {
  const auto connect_tick = static_cast<double>(count_ticks(now.time_since_epoch()));
  for (const bool is_silent : {true, false}) {
    for (auto& [server_id, server] : servers) {
      server.is_silent = is_silent;
    }
    run_for(is_silent ? 2s : 300ms);
    attempts.start_close(now);
  }
  ASSERT_TRUE(attempts.is_close_ready(now));
  requests.clear();
  attempts.close_session(now);
  ASSERT_FALSE(requests.empty());
  const CloseRequest close = requests.front().second.close.value();
  EXPECT_NEAR(static_cast<double>(close.predecessor_tick_max.get_value()), connect_tick, 3);
  EXPECT_NEAR(static_cast<double>(get_request_tick(close.incarnation_id).get_value()), connect_tick, 3);
}

TEST_F(AttemptStateMachineTest, announces_a_handover_half_a_second_before_its_request) {
  position = sites[2].position;
  do_frames_match = false;
  Duration announced_time{};
  for (int step = 0; step < 1000 && attempts.get_phase() == HandoverPhase::idle; ++step) {
    announced_time += attempts.is_near_handover() ? step_duration : Duration{};
    run_for(step_duration);
  }
  EXPECT_EQ(attempts.get_destination_site_id(), "b");
  EXPECT_GE(announced_time, 500ms);
}

TEST_F(AttemptStateMachineTest, keeps_the_source_after_a_refusal_and_after_a_twin_that_never_matches) {
  position = sites[2].position;
  servers["b"].refusal = {AttemptReason::no_capacity, 2s};
  run_for(3s);
  EXPECT_THAT(take_results(), ElementsAre("handover b refused no_capacity"));
  servers["b"].refusal.reset();
  do_frames_match = false;
  run_for(6s);
  EXPECT_THAT(take_results(), ElementsAre("handover b cancelled twin_late"));
  EXPECT_EQ(attempts.get_source()->get_site().id, "a");
}

TEST_F(AttemptStateMachineTest, recovers_on_a_sibling_but_not_while_every_server_is_silent) {
  for (const SiteDescriptor& site : sites) {
    servers[site.id].is_silent = true;
  }
  run_for(3s);
  EXPECT_EQ(attempts.get_phase(), HandoverPhase::idle);
  servers["a2"].is_silent = servers["b"].is_silent = false;
  run_for(2s);
  EXPECT_THAT(take_results(), ElementsAre("recovery a2 completed source_silent"));
}

TEST_F(AttemptStateMachineTest, recovers_if_every_attach_commits_late) {
  for (const SiteDescriptor& site : sites) {
    servers[site.id].commit_delay = 700ms;
  }
  servers["a"].is_silent = true;
  run_for(2500ms);
  EXPECT_NE(attempts.get_source()->get_site().id, "a");
}

TEST_F(AttemptStateMachineTest, recovers_within_2_s_if_every_attach_takes_1_s) {
  for (const SiteDescriptor& site : sites) {
    servers[site.id].commit_delay = 1s;
    servers[site.id].status.commit_tick_count = ticks_per_second;
  }
  servers["a"].is_silent = true;
  run_for(2s);
  EXPECT_NE(attempts.get_source()->get_site().id, "a");
}

TEST_F(AttemptStateMachineTest, recovers_on_a_configured_site_that_the_last_site_update_lacked) {
  Bytes datagram;
  servers["a"].cipher->seal(encode_message(DownlinkMessage{SiteUpdate{.radius_m = 1e6, .sites = {sites[0]}}}),
                            datagram);
  ASSERT_TRUE(attempts.handle_stream_datagram(now, servers["a"].stream_epoch, datagram));
  ASSERT_EQ(context.selector.get_server_count(), 1);
  servers["a"].is_silent = true;
  EXPECT_LT(run_until_served_by("a2"), 1s);
}

TEST_F(AttemptStateMachineTest, a_twin_that_contradicts_the_inputs_is_cancelled_and_such_a_source_ends_the_client) {
  context.inputs.record_frame({.state_tick = 10, .input_sequence = 1});
  const auto contradict_inputs = [&](const std::string& server_id) {
    servers[server_id].stream_status.first_acknowledged_sequence = 1;
    servers[server_id].stream_status.acknowledged_ticks = {11};
  };
  contradict_inputs("b");
  do_frames_match = false;
  position = sites[2].position;
  run_for(5s);
  EXPECT_THAT(take_results(), testing::Contains("handover b cancelled twin_ended"));
  EXPECT_FALSE(attempts.is_closed());
  contradict_inputs("a");
  run_for(100ms);
  EXPECT_TRUE(attempts.is_rolled_back());
}

TEST_F(AttemptStateMachineTest, evacuates_to_a_sibling_and_stays_there) {
  set_slow("a", true);
  EXPECT_LT(run_until_served_by("a2"), freeze_window_lead + 200ms);
  set_slow("a", false);
  run_for(60s);
  EXPECT_THAT(take_results(), ElementsAre("handover a2 completed source_slow"));
}

TEST_F(AttemptStateMachineTest, announces_an_evacuation_and_omits_it_if_the_server_recovers_meanwhile) {
  set_slow("a", true);
  run_for(freeze_window_lead - selection_interval);
  EXPECT_TRUE(attempts.is_near_handover());
  set_slow("a", false);
  run_for(5s);
  EXPECT_THAT(take_results(), IsEmpty());
}

TEST_F(AttemptStateMachineTest, does_not_evacuate_while_its_own_device_stalls) {
  set_slow("a", true);
  for (int index = 0; index < 20; ++index) {
    now += 60ms;
    run_for(200ms);
  }
  EXPECT_THAT(take_results(), IsEmpty());
  EXPECT_LT(run_until_served_by("a2"), 2s);
}

TEST_F(AttemptStateMachineTest, evacuates_to_a_neighbor_and_returns_later_after_each_repetition) {
  set_slow("a2", true);
  std::vector<Duration> absences;
  for (int repetition = 0; repetition < 4; ++repetition) {
    set_slow("a", true);
    EXPECT_LT(run_until_served_by("b"), 2s);
    set_slow("a", false);
    absences.push_back(run_until_served_by("a"));
  }
  EXPECT_THAT(absences.front(), testing::AllOf(testing::Ge(10s), testing::Le(12s)));
  EXPECT_THAT(absences.back(), testing::AllOf(testing::Ge(25s), testing::Le(penalty_max)));
}

TEST_F(AttemptStateMachineTest, stays_with_few_probes_if_only_a_distant_site_is_healthy) {
  for (const char* server_id : {"a", "a2", "b"}) {
    set_slow(server_id, true);
  }
  run_for(20s);
  EXPECT_THAT(take_results(), IsEmpty());
  EXPECT_THAT(servers["b"].request_count, testing::AllOf(testing::Gt(2), testing::Le(12)));
}

TEST_F(AttemptStateMachineTest, enters_a_slow_site_only_if_the_source_is_distant_or_drains) {
  servers["b"].status.lateness_ms = servers["c"].status.lateness_ms = lateness_max_ms;
  position = sites[2].position;
  run_for(10s);
  EXPECT_THAT(take_results(), IsEmpty());
  position = sites[3].position;
  EXPECT_LT(run_until_served_by("c"), 20s);
  servers["a"].status.lateness_ms = servers["a2"].status.lateness_ms = lateness_max_ms;
  servers["c"].stream_status.should_leave = true;
  EXPECT_LT(run_until_served_by("b"), 2s);
}

TEST_F(AttemptStateMachineTest, old_penalties_end_halfway_to_the_deadline_of_a_drain) {
  for (const char* server_id : {"a2", "b", "c"}) {
    context.selector.record_failure(now, server_id, penalty_max);
  }
  servers["a"].stream_status.should_leave = true;
  servers["a"].drain_deadline = now + 24s;
  run_for(12s);
  EXPECT_THAT(take_results(), IsEmpty());
  run_for(1s);
  EXPECT_NE(attempts.get_source()->get_site().id, "a");
}

TEST_F(AttemptStateMachineTest, a_player_whose_handovers_keep_failing_tries_again_shortly_before_the_deadline) {
  servers["a"].stream_status.should_leave = true;
  servers["a"].drain_deadline = now + 60s;
  do_frames_match = false;
  run_for(30s);
  EXPECT_EQ(take_results().size(), 3U);
  run_for(28s);
  EXPECT_LE(take_results().size(), 9U);
  do_frames_match = true;
  run_for(2s);
  EXPECT_NE(attempts.get_source()->get_site().id, "a");
}

TEST_F(AttemptStateMachineTest, a_drain_starts_at_most_three_failing_handovers_in_30_s) {
  servers["a"].stream_status.should_leave = true;
  servers["a"].status.unavailability = AttemptReason::draining;
  do_frames_match = false;
  run_for(30s);
  EXPECT_EQ(take_results().size(), 3U);
  do_frames_match = true;
  run_for(6s);
  EXPECT_NE(attempts.get_source()->get_site().id, "a");
}

TEST_F(AttemptStateMachineTest, follows_the_nearest_site_if_every_server_is_slow) {
  for (const SiteDescriptor& site : sites) {
    set_slow(site.id, true);
    servers[site.id].stream_status.should_evacuate = site.id == "b";
  }
  position = sites[2].position;
  EXPECT_LT(run_until_served_by("b"), 5s);
  position = sites[3].position;
  EXPECT_LT(run_until_served_by("c"), 5s);
}

TEST_F(AttemptStateMachineTest, a_paused_display_starts_no_handover_and_penalizes_no_site) {
  position = sites[2].position;
  do_frames_match = false;
  run_for(3s);
  ASSERT_NE(attempts.get_twin(), nullptr);
  is_display_running = false;
  run_for(20s);
  EXPECT_THAT(take_results(), ElementsAre("handover b cancelled twin_late"));
  EXPECT_EQ(context.selector.get_penalty_end_time("b"), distant_past);
  is_display_running = do_frames_match = true;
  EXPECT_LT(run_until_served_by("b"), 1s);
}

TEST_F(AttemptStateMachineTest, a_refusal_for_a_closed_session_ends_the_client) {
  position = sites[2].position;
  servers["b"].refusal = {AttemptReason::session_closed};
  run_for(3s);
  EXPECT_TRUE(attempts.is_closed());
}

}  // namespace
}  // namespace twinrender
