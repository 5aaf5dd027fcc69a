// The plaintext that an authenticated peer sends to a logic node. It travels over a socket pair, not the network.
#include <asio/local/connect_pair.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/write.hpp>

#include "daemon/keys.h"
#include "emulation/emulated_connection.h"
#include "fuzz/fuzz_target.h"
#include "protocol/errors.h"
#include "protocol/wire.h"
#include "runtime/tls/connection.h"
#include "runtime/tls/hello.h"
#include "support/temporary_directory.h"

namespace twinrender {
namespace {

struct ConnectionInput {
  bool has_logic_certificate = false;
  bool is_peer_dialed = false;
  std::vector<ByteView> writes;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.has_logic_certificate, self.is_peer_dialed, self.writes);
  }
};

constexpr std::uint64_t dialed_node_id = 2;

struct ConnectionNodes {
  ConnectionNodes() {
    generate_keys(directory.get_path());
    logic.emplace(get_tls_files(directory.get_path(), logic_role), 1, "");
    EmulatedNetwork::attach_node(*logic);
    edge_tls.emplace(get_tls_files(directory.get_path(), edge_role));
    logic->idle_timeout = 1h;
    // An input must run on one thread to be reproducible.
    logic->handshake_pool.reset();
  }

  TemporaryDirectory directory;
  std::optional<LocalNode> logic;
  std::optional<TlsContext> edge_tls;
};

/// Echoes each message, so that it passes the emulated link in both directions.
struct EchoHandler final : ConnectionHandler {
  void handle_open(Connection& /*connection*/) override {}
  void handle_message(Connection& connection, ByteView message) override {
    connection.send_message({message.begin(), message.end()});
  }
  void handle_close(Connection& /*connection*/, const std::string& /*reason*/) override { is_closed = true; }

  bool is_closed = false;
};

/// Sends plaintext, runs the node's handlers that are ready, and reads the node's reply.
void exchange_records(asio::io_context& io_context, asio::local::stream_protocol::socket& socket, TlsSession& tls,
                      ByteView plaintext) {
  std::error_code ignored;
  Bytes buffer;
  std::ignore = tls.encrypt(plaintext);
  tls.take_ciphertext(buffer);
  asio::write(socket, asio::buffer(buffer), ignored);
  io_context.poll();
  buffer.resize(socket.available(ignored));
  buffer.resize(socket.read_some(asio::buffer(buffer), ignored));
  Bytes reply;
  tls.decrypt(buffer, reply);
}

bool run_connection_input(ByteView encoding) {
  const std::optional<ConnectionInput> input = decode_message<ConnectionInput>(encoding);
  if (!input) {
    return false;
  }
  static ConnectionNodes nodes;
  asio::io_context& io_context = nodes.logic->io_context;
  io_context.restart();
  asio::local::stream_protocol::socket node_socket(io_context);
  asio::local::stream_protocol::socket peer_socket(io_context);
  asio::local::connect_pair(node_socket, peer_socket);
  const auto handler = std::make_shared<EchoHandler>();
  const auto connection =
      nodes.logic->create_connection(asio::ip::tcp::socket(io_context, asio::ip::tcp::v4(), node_socket.release()),
                                     input->is_peer_dialed ? dialed_node_id : 0, handler);
  connection->start();
  TlsSession tls(input->has_logic_certificate ? nodes.logic->tls : *nodes.edge_tls, !input->is_peer_dialed);
  while (!tls.is_established()) {
    exchange_records(io_context, peer_socket, tls, {});
  }
  for (const ByteView plaintext : input->writes) {
    exchange_records(io_context, peer_socket, tls, plaintext);
  }
  const bool is_open = connection->has_opened() && !handler->is_closed;
  const std::uint64_t node_id = connection->get_peer_node_id();
  check_invariant(!connection->has_opened() || (input->has_logic_certificate == (node_id != 0) &&
                                                (!input->is_peer_dialed || node_id == dialed_node_id)),
                  "a connection opened with the wrong node_id={}", node_id);
  peer_socket.close();
  io_context.run();
  return is_open;
}

Bytes encode_frame(FrameType type, const auto&... fields) {
  Bytes payload;
  WireWriter{payload}(fields...);
  Bytes frame;
  WireWriter writer(frame);
  writer(static_cast<std::uint32_t>(payload.size()), type);
  writer.write_raw(payload.data(), payload.size());
  return frame;
}

std::vector<Bytes> create_connection_seeds() {
  using Limits = std::numeric_limits<double>;
  const Bytes message = encode_frame(FrameType::message, std::uint64_t{7});
  const Bytes heartbeat = encode_frame(FrameType::heartbeat, true);
  std::vector<Bytes> seeds;
  for (const std::uint64_t node_id : {std::uint64_t{0}, dialed_node_id}) {
    const Bytes hello = encode_frame(
        FrameType::hello, Hello{connection_protocol_versions.max, connection_protocol_versions.min, node_id, {}, 1});
    for (const LinkEmulation& conditions : std::initializer_list<LinkEmulation>{
             {0s, 1000}, {1ns, Limits::denorm_min()}, {Duration::max(), Limits::max()}, {Duration::min(), -1}}) {
      const Bytes emulation = encode_frame(FrameType::extension, conditions);
      seeds.push_back(encode_message(
          ConnectionInput{node_id != 0, node_id != 0, {hello, message, emulation, message, heartbeat, message}}));
    }
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> list_connection_targets() {
  return {{"connection", run_connection_input, create_connection_seeds}};
}

}  // namespace twinrender
