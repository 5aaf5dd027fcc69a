#include "security/security_fixture.h"
#include "support/session_events.h"

namespace twinrender {
namespace {

using SessionLimits = SecurityFixture;

TEST_F(SessionLimits, only_a_validated_address_claims_the_headroom) {
  const SiteStatus status = exchange_request(credentials, seal_request(credentials)).status;
  Bytes plaintext = encode_message(HandshakeRequest{.overflow = OverflowClaim{status.cookie, AttemptKind::join}});
  plaintext.resize(handshake_plaintext_size);
  const Bytes claim = seal_handshake(DatagramType::handshake_request, credentials, plaintext, cluster.random);
  EXPECT_EQ(exchange_request(credentials, claim, other_address).status.join_spare_count, status.join_spare_count);
  EXPECT_GT(exchange_request(credentials, claim).status.join_spare_count, status.join_spare_count);

  cluster.run_for(4s);
  EXPECT_EQ(exchange_request(credentials, claim).status.join_spare_count, status.join_spare_count);
}

struct EpochPattern {
  const char* name;
  api::StreamEpoch (*get_epoch)(api::StreamEpoch index);
  api::StreamEpoch (*get_source_epoch)(api::StreamEpoch index);
};

class InstanceLimit : public SecurityFixture, public testing::WithParamInterface<EpochPattern> {};

TEST_P(InstanceLimit, one_token_keeps_at_most_two_instances_on_all_edges) {
  cluster.intercept_packet = [&](const Packet&) { EXPECT_LE(cluster.get_logic().get_statistics().instance_count, 2U); };
  std::vector<OpenStream> streams;
  for (api::StreamEpoch index = 0; index < edge_count; ++index) {
    const AttachRequest request =
        create_attach(credentials, GetParam().get_epoch(index), GetParam().get_source_epoch(index), index);
    streams.push_back(open_stream(credentials, request, index));
  }
  EXPECT_GT(count_edge_instances(), 2U);
  // The client renews every lease.
  for (int round = 0; round < 30; ++round) {
    for (OpenStream& stream : streams) {
      send_datagram(stream.seal_message(create_update()), client_address, stream.edge_index);
    }
    cluster.run_for(100ms);
    EXPECT_TRUE(round < 2 || count_edge_instances() <= 2) << "round=" << round;
  }
}

INSTANTIATE_TEST_SUITE_P(Epochs, InstanceLimit,
                         testing::Values(EpochPattern{"chain", [](api::StreamEpoch index) { return index + 1; },
                                                      [](api::StreamEpoch index) { return index; }},
                                         EpochPattern{"one_source", [](api::StreamEpoch index) { return index + 1; },
                                                      [](api::StreamEpoch index) { return std::min(index, 1U); }},
                                         EpochPattern{"equal", [](api::StreamEpoch) { return 1U; },
                                                      [](api::StreamEpoch) { return 0U; }},
                                         EpochPattern{"descending", [](api::StreamEpoch index) { return 9 - index; },
                                                      [](api::StreamEpoch) { return 0U; }}),
                         [](const auto& parameter) { return parameter.param.name; });

TEST_F(SessionLimits, delayed_attach_does_not_reopen_a_closed_session) {
  OpenStream stream = join_session(credentials);
  const Bytes delayed = seal_request(credentials, create_attach(credentials, 2, 1));
  const Bytes delayed_update = stream.seal_message(create_update());
  send_datagram(stream.seal_message(StreamRelease{true}));
  // The first repeats have a valid cookie, and the last ones outlast the tombstone.
  for (const Duration delay : std::initializer_list<Duration>{200ms, 1s, 5s, 60s}) {
    cluster.run_for(delay);
    send_datagram(delayed);
    send_datagram(delayed_update);
    cluster.run_for(200ms);
    EXPECT_EQ(cluster.get_logic().get_statistics().session_count, 0U);
    EXPECT_EQ(count_edge_instances(), 0U);
  }
}

TEST_F(SessionLimits, flood_of_attaches_is_rate_limited) {
  AttachRequest request = create_attach(credentials, 0);
  for (const TimePoint end_time = cluster.now + 1s; cluster.now < end_time; cluster.run_step()) {
    for (int repeat = 0; repeat < 4; ++repeat) {
      request.source_epoch = request.epoch++;
      send_datagram(seal_request(credentials, request));
    }
    EXPECT_LE(count_edge_instances(), 2U);
  }
  EXPECT_LE(cluster.get_edge(0).get_statistics().admitted_count, 21U);
}

TEST_F(SessionLimits, flood_of_attempt_reports_is_rate_limited) {
  OpenStream stream = join_session(credentials);
  for (ReportSequence sequence = 1; sequence <= 1000; ++sequence) {
    send_datagram(stream.seal_message(SessionReports{{{.sequence = sequence, .attempt = AttemptSummary{}}}}));
  }
  cluster.run_step();
  EXPECT_EQ(take_new_events(cluster.get_edge(0)).size(), 16U);
}

TEST_F(SessionLimits, reported_freezes_are_bounded_by_the_elapsed_time) {
  OpenStream stream = join_session(credentials);
  for (ReportSequence sequence = 1; sequence <= 10; ++sequence) {
    send_datagram(stream.seal_message(
        SessionReports{{{.sequence = sequence, .freeze = Freeze{FreezeCause::network, 1'000'000}}}}));
    cluster.run_for(100ms);
  }
  std::uint32_t missed_count = 0;
  for (const SessionEvent& event : take_new_events(cluster.get_edge(0))) {
    missed_count += event.report.freeze.value().missed_refresh_count;
  }
  EXPECT_NEAR(missed_count, 61 * 60, 30);
}

TEST_F(SessionLimits, update_with_an_impossible_tick_is_rejected) {
  OpenStream stream = join_session(credentials);
  StreamUpdate update = create_update();
  update.request.tick = std::numeric_limits<Tick>::max();
  expect_rejection(stream.seal_message(update));
}

}  // namespace
}  // namespace twinrender
