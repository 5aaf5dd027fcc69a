// Targets for what browsers send to an edge. Each input is a sequence of packets with 16-bit big-endian sizes.
#include "fuzz/fuzz_target.h"
#include "gateway/gateway_fixture.h"
#include "gateway/sctp_association.h"
#include "protocol/datagram.h"

namespace twinrender {
namespace {

Bytes join_packets(const std::vector<Bytes>& packets) {
  Bytes input;
  for (const Bytes& packet : packets) {
    append_big_endian(input, static_cast<std::uint16_t>(packet.size()));
    input.insert(input.end(), packet.begin(), packet.end());
  }
  return input;
}

/// Each packet has an allocation of its own, so that the sanitizer sees a read beyond it.
std::vector<Bytes> split_packets(ByteView input) {
  std::vector<Bytes> packets;
  while (input.size() >= 2) {
    const ByteView packet =
        input.subspan(2, std::min<std::size_t>(load_big_endian<std::uint16_t>(input, 0), input.size() - 2));
    packets.emplace_back(packet.begin(), packet.end());
    input = input.subspan(2 + packet.size());
  }
  return packets;
}

// STUN and the DTLS handshake. The gateway's random bytes are the same for each input.

bool run_gateway_input(ByteView input) {
  GatewayFixture fixture;
  for (const Bytes& datagram : split_packets(input)) {
    fixture.gateway.handle_browser_datagram(fixture.now, {.port = 1}, datagram);
    fixture.gateway.handle_timeout(fixture.now += 100ms);
  }
  return fixture.gateway.get_statistics().rejected_datagram_count == 0;
}

std::vector<Bytes> create_gateway_seeds() {
  GatewayFixture fixture;
  const IceCredentials credentials = fixture.issue_ice_credentials(1, GatewayFixture::edge_address);
  fixture.check_connectivity(1, credentials);
  TestBrowser browser(fixture, 1);
  browser.complete_handshake();
  const Bytes request = encode_binding_request(credentials);
  browser.sent_datagrams.insert(browser.sent_datagrams.begin(), request);
  return {join_packets({request, browser.sent_datagrams[1]}), join_packets(browser.sent_datagrams)};
}

// Datagrams without the key, from the address of an open connection, which none may affect.

bool run_forged_records(ByteView input) {
  GatewayFixture fixture;
  fixture.check_connectivity(1, fixture.issue_ice_credentials(1));
  TestBrowser browser(fixture, 1);
  browser.complete_handshake();
  for (const Bytes& datagram : split_packets(input)) {
    fixture.gateway.handle_browser_datagram(fixture.now, {.port = 1}, datagram);
  }
  browser.dtls.send_record(browser.peer->encode_data(100, Bytes{1}));
  check_invariant(fixture.relayed_datagrams[1].size() == 1, "relayed_count={}", fixture.relayed_datagrams[1].size());
  return !input.empty();
}

// SCTP, behind DTLS's authentication.

bool run_sctp_input(ByteView input) {
  SeededRandom random(1);
  SctpAssociation association(
      random, [](ByteView packet) { check_invariant(packet.size() <= 1252, "packet_size={}", packet.size()); });
  TimePoint now{1s};
  bool is_valid = true;
  for (const Bytes& packet : split_packets(input)) {
    association.handle_timeout(now += 15ms);
    is_valid &= association.handle_packet(now, packet, [&](ByteView message) {
      check_invariant(message.size() <= datagram_size_max, "message_size={}", message.size());
      association.send_message(message);
    });
  }
  return is_valid && association.is_established();
}

std::vector<Bytes> create_sctp_seeds() {
  SeededRandom random(1);
  std::optional<SctpPeer> peer;
  SctpAssociation(random, [&](ByteView packet) { peer.emplace(packet); }).handle_timeout({});
  return {join_packets({peer->encode_init_ack(), peer->encode_cookie_ack(), peer->encode_data(100, Bytes(40)),
                        peer->encode_data(102, Bytes(40), 1), peer->encode_sack(1, 40),
                        peer->encode_data(101, Bytes(1160), 2), peer->encode_packet(4, 0, Bytes(8)),
                        peer->encode_packet(192, 0, {}, 110U)})};
}

}  // namespace

std::vector<FuzzTarget> list_gateway_targets() {
  return {{"gateway", run_gateway_input, create_gateway_seeds},
          {"dtls", run_forged_records, create_gateway_seeds},
          {"sctp", run_sctp_input, create_sctp_seeds}};
}

}  // namespace twinrender
