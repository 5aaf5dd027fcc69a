#include <set>

#include "security/security_fixture.h"
#include "support/scripted_player.h"

namespace twinrender {
namespace {

using Authentication = SecurityFixture;

TEST_F(Authentication, token_is_rejected_from_its_expiry_on) {
  const SessionCredentials brief = ScriptedCluster::create_credentials(1, 2);
  const AttachRequest request = create_attach(brief, 1);
  cluster.run_for(2s);
  const HandshakeReply reply = exchange_request(brief, seal_request(brief, request));
  EXPECT_EQ(encode_message(reply),
            encode_message(HandshakeReply{.status = {.unavailability = AttemptReason::token_expired}}));
  EXPECT_EQ(cluster.get_edge(0).get_statistics().rejected_datagram_count, 1);
  expect_rejection(seal_request({brief.token, other_credentials.session_key, brief.mask_key, brief.ticket}));
  expect_rejection(seal_request(brief, std::nullopt, handshake_plaintext_size - 1));
  EXPECT_EQ(count_edge_instances(), 0U);
}

TEST_F(Authentication, forged_tokens_and_other_sessions_keys_are_rejected) {
  SessionCredentials extended = credentials;
  ++extended.token.expiry_unix_s;
  extended.ticket = encrypt_token(ScriptedCluster::token_key, extended.token, extended.ticket.salt);
  expect_rejection(seal_request(extended));
  expect_rejection(
      seal_request({other_credentials.token, credentials.session_key, credentials.mask_key, other_credentials.ticket}));
  const std::int64_t expiry_unix_s = credentials.token.expiry_unix_s;
  expect_rejection(seal_request(issue_credentials({ScriptedCluster::token_key.id, {9}}, 1, expiry_unix_s)));
  expect_rejection(seal_request(issue_credentials({99, ScriptedCluster::token_key.secret}, 1, expiry_unix_s)));
}

TEST_F(Authentication, account_cannot_be_changed_omitted_or_taken_from_another_token) {
  const auto issue = [&](SessionId session_id, AccountId account_id) {
    return issue_credentials(ScriptedCluster::token_key, session_id, credentials.token.expiry_unix_s, account_id);
  };
  const SessionCredentials own = issue(5, 7);
  AttachRequest request = create_attach(own, 1);
  for (const std::optional<AccountProof>& account :
       {std::optional<AccountProof>(), std::optional(AccountProof{8, own.account->tag}), issue(6, 8).account}) {
    request.account = account;
    expect_rejection(seal_request(own, request));
  }
  request.account = own.account;
  std::ignore = open_stream(own, request);
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_logic().get_state().get_backend().logins.get_account(5), 7);
}

TEST_F(Authentication, reflected_reply_and_retired_key_are_rejected) {
  expect_rejection(exchange_datagram(seal_request(credentials)).at(0).data);
  cluster.get_edge(0).set_token_keys({{8, {4}}});
  expect_rejection(seal_request(credentials));
}

TEST_F(Authentication, retired_key_authenticates_only_tokens_up_to_its_expiry_limit) {
  TokenKey key = ScriptedCluster::token_key;
  key.token_expiry_max_unix_s = credentials.token.expiry_unix_s;
  cluster.get_edge(0).set_token_keys({{8, {4}}, key});
  EXPECT_EQ(exchange_datagram(seal_request(credentials)).size(), 1U);
  expect_rejection(seal_request(issue_credentials(key, 1, credentials.token.expiry_unix_s + 1)));
}

TEST_F(Authentication, cookie_is_valid_only_for_its_address_session_edge_and_lifetime) {
  const AttachRequest request = create_attach(credentials, 1);
  const Bytes datagram = seal_request(credentials, request);
  EXPECT_FALSE(exchange_request(credentials, datagram, other_address).attach);
  EXPECT_FALSE(exchange_request(credentials, datagram, client_address, 1).attach);
  EXPECT_FALSE(exchange_request(other_credentials, seal_request(other_credentials, request)).attach);
  cluster.run_for(3s);
  EXPECT_FALSE(exchange_request(credentials, datagram).attach);
  EXPECT_EQ(count_edge_instances(), 0U);
}

TEST_F(Authentication, replayed_attach_starts_no_second_instance) {
  const Bytes datagram = seal_request(credentials, create_attach(credentials, 1));
  for (int repeat = 0; repeat < 20; ++repeat) {
    EXPECT_TRUE(exchange_request(credentials, datagram).attach);
  }
  EXPECT_EQ(cluster.get_edge(0).get_statistics().admitted_count, 1U);
}

TEST_F(Authentication, replayed_forged_and_misdirected_packets_apply_no_input) {
  OpenStream stream = join_session(credentials);
  const Bytes other_datagram = join_session(other_credentials).seal_message(StreamRelease{});
  const Bytes payload{1};
  const Bytes datagram = stream.seal_message(InputBatch{0, {payload}});

  Bytes forged = datagram;
  forged.back() ^= 1U;
  expect_rejection(forged);
  Bytes misdirected = datagram;
  std::ranges::copy(encode_message(parse_datagram_header(other_datagram).value()), misdirected.begin());
  expect_rejection(misdirected);
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_logic().get_statistics().applied_input_count, 0U);

  exchange_datagram(datagram);
  expect_rejection(datagram);
  expect_rejection(datagram, other_address);
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_logic().get_statistics().applied_input_count, 1U);
}

// A restarted application begins again at epoch 1 and packet number 0, while the edge still holds that epoch.
TEST_F(Authentication, second_client_of_one_token_never_reuses_the_first_ones_nonces) {
  // The routing id is a part of the random bytes from which a stream's keys derive.
  std::set<std::pair<RoutingId, std::uint64_t>> nonces;
  cluster.intercept_packet = [&](const Packet& packet) {
    const auto header = packet.channel == Channel::uplink ? parse_datagram_header(packet.data) : std::nullopt;
    if (header && header->type == DatagramType::uplink) {
      Bytes datagram = packet.data;
      toggle_header_mask(derive_mask_key(ScriptedCluster::token_key), datagram);
      const auto packet_number = decode_message<std::uint64_t>(ByteView(datagram).subspan(10));
      EXPECT_TRUE(nonces.emplace(parse_datagram_header(datagram).value().routing_id, packet_number.value()).second);
    }
  };
  for (int start_count = 0; start_count < 2; ++start_count) {
    ScriptedPlayer player(cluster, 1);
    cluster.handle_downlink = [&](Packet& packet) { player.handle_packet(packet); };
    for (int step = 0; step < 250; ++step) {
      cluster.run_step();
      player.run_step();
    }
    EXPECT_LT(cluster.now - player.frame_time, 50ms);
  }
}

}  // namespace
}  // namespace twinrender
