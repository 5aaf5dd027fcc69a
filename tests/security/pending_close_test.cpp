#include "protocol/incarnation_order.h"
#include "security_fixture.h"

namespace twinrender {
namespace {

/// A second handle closes its session while its attach request is pending.
class PendingClose : public SecurityFixture {
 protected:
  std::size_t count_sessions_after_close(AttachRequest attach) {
    const Tick state_tick = exchange_request(credentials, seal_request(credentials)).status.state_tick;
    attach.incarnation_id = create_incarnation_id(state_tick, 7);
    Bytes plaintext =
        encode_message(HandshakeRequest{.attach = attach, .close = CloseRequest{attach.incarnation_id, attach.epoch}});
    plaintext.resize(attach_plaintext_size);
    send_datagram(seal_handshake(DatagramType::handshake_request, credentials, plaintext, cluster.random));
    cluster.run_for(4s);
    return cluster.get_logic().get_statistics().session_count;
  }
};

TEST_F(PendingClose, ends_the_session_of_a_predecessor) {
  join_session(credentials);
  EXPECT_EQ(count_sessions_after_close(create_attach(credentials, 1)), 0U);
}

TEST_F(PendingClose, of_an_incompatible_client_ends_no_session) {
  join_session(credentials);
  AttachRequest attach = create_attach(credentials, 1);
  ++attach.compatibility_id;
  EXPECT_EQ(count_sessions_after_close(attach), 1U);
}

TEST_F(PendingClose, ends_no_session_that_started_after_its_cookie) {
  const AttachRequest attach = create_attach(credentials, 1);
  join_session(credentials);
  EXPECT_EQ(count_sessions_after_close(attach), 1U);
}

/// Account 2 holds a session whose id the backend has also given to account 1.
class SessionOfAnAccount : public SecurityFixture {
 protected:
  SessionOfAnAccount() {
    open_stream(holder_credentials, create_account_attach(holder_credentials, 0));
    cluster.run_for(200ms);
  }

  AttachRequest create_account_attach(const SessionCredentials& sender, IncarnationId incarnation_id) {
    AttachRequest attach = create_attach(sender, 1);
    attach.account = sender.account;
    attach.incarnation_id = incarnation_id;
    return attach;
  }

  /// Closes a handle that would have replaced the holder, as a client does after its admission.
  std::size_t count_sessions_after_close(const SessionCredentials& sender, std::optional<AttachRequest> attach) {
    const Tick state_tick = cluster.get_edge(0).get_statistics().state_tick;
    Bytes plaintext = encode_message(HandshakeRequest{
        .attach = std::move(attach), .close = CloseRequest{create_incarnation_id(state_tick, 7), 1, state_tick}});
    plaintext.resize(attach_plaintext_size);
    send_datagram(seal_handshake(DatagramType::handshake_request, sender, plaintext, cluster.random));
    cluster.run_for(4s);
    return cluster.get_logic().get_statistics().session_count;
  }

  const SessionCredentials former_credentials =
      issue_credentials(ScriptedCluster::token_key, 1, credentials.token.expiry_unix_s, 1);
  const SessionCredentials holder_credentials =
      issue_credentials(ScriptedCluster::token_key, 1, credentials.token.expiry_unix_s, 2);
};

TEST_F(SessionOfAnAccount, ends_by_the_close_of_its_own_account) {
  EXPECT_EQ(count_sessions_after_close(holder_credentials, AttachRequest{.account = holder_credentials.account}), 0U);
}

TEST_F(SessionOfAnAccount, outlasts_the_close_of_another_account) {
  EXPECT_EQ(count_sessions_after_close(former_credentials, AttachRequest{.account = former_credentials.account}), 1U);
}

TEST_F(SessionOfAnAccount, outlasts_a_close_that_omits_its_account) {
  EXPECT_EQ(count_sessions_after_close(former_credentials, std::nullopt), 1U);
}

TEST_F(SessionOfAnAccount, outlasts_the_close_of_a_token_without_an_account) {
  EXPECT_EQ(count_sessions_after_close(credentials, std::nullopt), 1U);
}

TEST_F(SessionOfAnAccount, is_not_named_to_another_account) {
  const auto has_resume_hint = [&](const SessionCredentials& sender) {
    const HandshakeReply reply = exchange_request(sender, seal_request(sender, create_account_attach(sender, 7)));
    const auto* refusal = std::get_if<Refusal>(&reply.attach.value().decision);
    return refusal != nullptr && refusal->resume_hint;
  };
  EXPECT_TRUE(has_resume_hint(holder_credentials));
  EXPECT_FALSE(has_resume_hint(former_credentials));
}

}  // namespace
}  // namespace twinrender
