#include "runtime/tcp_acceptor.h"

#include <gtest/gtest.h>

#include <thread>

#include "protocol/time.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

TEST(TcpAcceptor, slow_event_loop_accepts_several_connections_per_turn) {
  constexpr std::size_t connection_count = 12;
  asio::io_context io_context;
  std::size_t accepted_count = 0;
  Address address = resolve_address("127.0.0.1:1");
  address.port = 0;
  TcpAcceptor acceptor(io_context, "address", address, [&](const asio::ip::tcp::socket&) { ++accepted_count; });
  std::vector<asio::ip::tcp::socket> clients;
  clients.reserve(connection_count);
  for (std::size_t index = 0; index < connection_count; ++index) {
    clients.emplace_back(io_context).connect({asio::ip::address_v4::loopback(), acceptor.get_port()});
  }
  std::this_thread::sleep_for(50ms);
  io_context.run_one();
  EXPECT_GT(accepted_count, connection_count / 2);
  EXPECT_LT(accepted_count, connection_count);
}

}  // namespace
}  // namespace twinrender
