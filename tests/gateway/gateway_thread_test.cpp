#include "gateway/gateway_thread.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "engine_process/owned_descriptor.h"
#include "gateway/gateway_fixture.h"
#include "runtime/address_text.h"
#include "support/wait_until.h"

namespace twinrender {
namespace {

int find_lowest_free_descriptor() {
  const int descriptor = dup(STDERR_FILENO);
  close(descriptor);
  return descriptor;
}

TEST(GatewayThread, leaks_no_descriptor_if_its_start_fails) {
  const Address address = parse_numeric_address("127.0.0.1:0");
  // UBSan needs two free descriptors for its first check of each polymorphic type.
  std::ignore = GatewayThread(std::make_unique<UdpSocket>(address), 1, {}).get_statistics();
  std::ignore = std::system_error(EMFILE, std::generic_category(), "poll").code();
  auto socket = std::make_unique<UdpSocket>(address);
  const int free_descriptor = find_lowest_free_descriptor();
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  // The first of the two descriptors for polling fits.
  const rlimit limit{static_cast<rlim_t>(free_descriptor) + 1, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_THROW(GatewayThread(std::move(socket), 1, {}), std::system_error);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  EXPECT_EQ(fcntl(free_descriptor, F_GETFD), -1);
}

/// Returns the number of descriptors in all epoll instances of this process.
int count_polled_descriptors() {
  int count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fdinfo")) {
    std::ifstream file(entry.path());
    count += static_cast<int>(std::count(std::istream_iterator<std::string>(file), {}, "tfd:"));
  }
  return count;
}

TEST(GatewayThread, stops_polling_a_closed_path_of_which_another_descriptor_table_has_a_copy) {
  GatewayFixture fixture;
  auto sockets = UdpSocket::open_group(parse_numeric_address("127.0.0.1:0"), 1, {}, true);
  const Address edge = sockets[0]->get_local_address();
  const GatewayThread gateway(std::move(sockets.back()), 1, {fixture.key});
  UdpSocket browser(parse_numeric_address("127.0.0.1:0"));
  const auto send_datagram = [&](ByteView datagram) {
    browser.send_datagram(edge, datagram);
    browser.flush();
  };
  const DtlsContext context(SSL_CTX_new(DTLS_client_method()));
  DtlsSession dtls(*context, send_datagram);
  send_datagram(encode_binding_request(fixture.issue_ice_credentials(1)));
  wait_until([&] { return browser.receive([](const Address&, ByteView) {}) > 0; });
  dtls.handle_datagram({}, [](ByteView) {});
  std::optional<SctpPeer> peer;
  wait_until([&] {
    browser.receive([&](const Address&, ByteView datagram) {
      dtls.handle_datagram(datagram, [&](ByteView packet) { peer.emplace(packet); });
    });
    return peer.has_value();
  });
  dtls.send_record(peer->encode_init_ack());
  dtls.send_record(peer->encode_cookie_ack());
  const int initial_count = count_polled_descriptors();
  const int path_descriptor = find_lowest_free_descriptor();
  dtls.send_record(peer->encode_data(100, Bytes{3, 0}));
  Address path;
  wait_until([&] { return sockets[0]->receive([&](const Address& source, ByteView) { path = source; }) > 0; });
  EXPECT_TRUE(gateway.has_path(path));
  EXPECT_FALSE(gateway.has_path(browser.get_local_address()));
  ASSERT_EQ(count_polled_descriptors(), initial_count + 1);
  const OwnedDescriptor copy(check_system_call(dup(path_descriptor), "dup"));
  dtls.send_record(peer->encode_packet(6, 0, {}));
  wait_until([&] { return gateway.get_statistics().connection_count == 0; });
  EXPECT_EQ(count_polled_descriptors(), initial_count);
  EXPECT_FALSE(gateway.has_path(path));
}

TEST(GatewayThread, answers_requests_for_its_advertised_address_and_the_local_one_that_they_reach) {
  GatewayFixture fixture;
  auto sockets = UdpSocket::open_group(parse_numeric_address("0.0.0.0:0"), 1, {}, true);
  const auto get_address = [&](const std::string& ip) {
    return find_numeric_address({ip, sockets[0]->get_local_address().port}).value();
  };
  const GatewayThread gateway(std::move(sockets.back()), 8, {fixture.key}, get_address("192.0.2.1"));
  std::deque<UdpSocket> browsers;
  for (const char* ip : {"192.0.2.1", "127.0.0.2", "127.0.0.3", "192.0.2.2"}) {
    UdpSocket& browser = browsers.emplace_back(parse_numeric_address("127.0.0.1:0"));
    browser.send_datagram(get_address("127.0.0.2"),
                          encode_binding_request(fixture.issue_ice_credentials(1, get_address(ip))));
    browser.flush();
    wait_until([&] {
      const GatewayStatistics statistics = gateway.get_statistics();
      return statistics.opened_count + statistics.rejected_datagram_count == browsers.size();
    });
    EXPECT_EQ(gateway.get_statistics().opened_count, std::min<std::size_t>(browsers.size(), 2)) << ip;
  }
}

}  // namespace
}  // namespace twinrender
