#pragma once

#include <deque>

#include "gateway/browser_packets.h"
#include "gateway/gateway.h"
#include "protocol/seeded_random.h"

namespace twinrender {

/// A Gateway on an in-memory network, where only ports differ.
struct GatewayFixture : GatewayNetwork {
  struct RecordingPath final : EdgePath {
    explicit RecordingPath(std::vector<Bytes>& output) : datagrams(output) {}
    void send_to_edge(ByteView datagram) override { datagrams.emplace_back(datagram.begin(), datagram.end()); }
    std::vector<Bytes>& datagrams;
  };

  explicit GatewayFixture(std::size_t connection_count_max = 8) : gateway(connection_count_max, *this, random) {
    gateway.set_token_keys({key});
  }

  void send_to_browser(const Address& browser, ByteView datagram) override {
    downlinks[browser.port].emplace_back(datagram.begin(), datagram.end());
  }
  std::unique_ptr<EdgePath> open_path(const Address& browser) override {
    return std::make_unique<RecordingPath>(relayed_datagrams[browser.port]);
  }

  [[nodiscard]] bool is_edge_address(const Address& /*browser*/, const Address& address) const override {
    return address == edge_address;
  }
  [[nodiscard]] std::int64_t get_unix_time_s() const override { return 0; }

  /// Without dialed_address, they are those of a page of 0.6.0.
  IceCredentials issue_ice_credentials(SessionId session_id, const std::optional<Address>& dialed_address = {},
                                       std::int64_t expiry_unix_s = 1) {
    return create_ice_credentials(issue_credentials(key, session_id, expiry_unix_s), dialed_address, random);
  }

  /// Returns whether the gateway answers.
  bool check_connectivity(std::uint16_t port, const IceCredentials& credentials, std::uint32_t transaction_id = 3) {
    gateway.handle_browser_datagram(now, {.port = port}, encode_binding_request(credentials, transaction_id));
    return !std::exchange(downlinks[port], {}).empty();
  }

  static constexpr Address edge_address{.port = 7000};
  TimePoint now{1s};
  SeededRandom random{1};
  TokenKey key{.id = 1, .secret = {1}};
  std::map<std::uint16_t, std::deque<Bytes>> downlinks;
  std::map<std::uint16_t, std::vector<Bytes>> relayed_datagrams;
  Gateway gateway;
};

/// The DTLS and SCTP of a browser whose connectivity check has succeeded.
struct TestBrowser {
  TestBrowser(GatewayFixture& gateway_fixture, std::uint16_t first_port) : fixture(gateway_fixture), port(first_port) {
    dtls.handle_datagram({}, [](ByteView) {});
  }

  void complete_handshake() {
    peer.emplace(receive_packets().at(0));
    dtls.send_record(peer->encode_init_ack());
    dtls.send_record(peer->encode_cookie_ack());
    receive_packets();
  }

  std::vector<Bytes> receive_packets() {
    std::vector<Bytes> packets;
    for (std::deque<Bytes>& downlink = fixture.downlinks[port]; !downlink.empty(); downlink.pop_front()) {
      dtls.handle_datagram(downlink.front(),
                           [&](ByteView packet) { packets.emplace_back(packet.begin(), packet.end()); });
    }
    return packets;
  }

  GatewayFixture& fixture;
  std::uint16_t port;
  std::vector<Bytes> sent_datagrams;
  DtlsContext context{SSL_CTX_new(DTLS_client_method())};
  DtlsSession dtls{*context, [this](ByteView datagram) {
                     sent_datagrams.emplace_back(datagram.begin(), datagram.end());
                     fixture.gateway.handle_browser_datagram(fixture.now, {.port = port}, datagram);
                   }};
  std::optional<SctpPeer> peer;
};

}  // namespace twinrender
