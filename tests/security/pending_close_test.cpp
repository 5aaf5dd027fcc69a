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

}  // namespace
}  // namespace twinrender
