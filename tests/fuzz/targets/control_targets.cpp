// Targets for the setup of connections and for the admin API. None resolves a name or opens a network socket.
#include <asio/local/connect_pair.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/write.hpp>

#include "daemon/admin_requests.h"
#include "daemon/keys.h"
#include "daemon/status_json.h"
#include "dashboard/cluster_view.h"
#include "dashboard/dashboard_requests.h"
#include "fuzz/fuzz_target.h"
#include "logic/logic_node.h"
#include "protocol/errors.h"
#include "protocol/wire.h"
#include "runtime/tls/connection.h"
#include "simulator/simulated_disk.h"
#include "simulator/tiny_game.h"
#include "support/temporary_directory.h"

namespace twinrender {
namespace {

// Connection: the plaintext that an authenticated peer sends to a logic node, over a socket pair.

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
    logic.emplace(get_tls_files(directory.get_path(), logic_role), 1, true);
    edge_tls.emplace(get_tls_files(directory.get_path(), edge_role));
    logic->idle_timeout = 1h;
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
  const auto connection = std::make_shared<Connection>(
      *nodes.logic, asio::ip::tcp::socket(io_context, asio::ip::tcp::v4(), node_socket.release()),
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
    const Bytes hello = encode_frame(FrameType::hello, connection_protocol_version, node_id);
    for (const LinkEmulation& conditions : std::initializer_list<LinkEmulation>{
             {0s, 1000}, {1ns, Limits::denorm_min()}, {Duration::max(), Limits::max()}, {Duration::min(), -1}}) {
      const Bytes emulation = encode_frame(FrameType::link_emulation, conditions);
      seeds.push_back(encode_message(
          ConnectionInput{node_id != 0, node_id != 0, {hello, message, emulation, message, heartbeat, message}}));
    }
  }
  return seeds;
}

// Requests: each input is the body of every admin command and of a tap, and the dashboard's query value.

/// Discards what the node sends, so that no address from a request reaches the network.
struct NullNetwork final : PeerSender, MessageSender {
  void send_to_peer(const Member& /*peer*/, Bytes /*message*/) override {}
  void send_message(ConnectionId /*connection_id*/, Bytes /*message*/) override {}
};

/// Runs command on a new sole voter. As in the daemon, an exception from the node is the node's failure.
void run_on_leader(const std::function<void(LogicNode&, TimePoint)>& command) {
  TimePoint now{1000s};
  SimulatedDisk disk([&] { return now; }, 1);
  NullNetwork network;
  LogicNode node(now, {.consensus = {.node_id = 1, .seed_members = {{1, "logic-1:1"}}, .should_bootstrap = true}},
                 get_tiny_game(), disk, network, network);
  for (int step = 0; step < 12; ++step) {
    now += 20ms;
    node.handle_timeout(now);
    while (const std::optional<DiskCompletion> completion = disk.take_completion()) {
      node.handle_disk_completion(now, *completion);
    }
    if (step >= 8) {
      check_invariant(node.get_consensus().get_status().is_ready_leader, "the node is no leader at step={}", step);
      command(node, now);
    }
  }
  std::ignore = format_json(LogicStatus{.members = node.get_consensus().get_members()});
}

/// Returns nothing if parse throws an error that the server answers with status 400.
auto try_parse_request(const auto& parse, const auto&... arguments) {
  std::optional<decltype(parse(arguments...))> result;
  try_parse<InputError>([&] { try_parse<nlohmann::json::exception>([&] { result = parse(arguments...); }); });
  return result;
}

bool run_requests_input(ByteView input) {
  const std::string text(input.begin(), input.end());
  std::ignore = parse_known_pair_tick(text);
  const double x = try_parse_request(parse_tap_position, text).value_or(0);
  check_invariant(x >= 0 && x <= 1, "a tap with x={} was accepted", x);
  const std::optional<nlohmann::json> body = try_parse_request(parse_request_body, text);
  if (!body) {
    return false;
  }
  try_parse_request(parse_drain_rate, *body, 1);
  try_parse_request(parse_feed_rate, *body);
  try_parse_request(parse_flag, *body, "is_paused");
  const std::optional<Member> member = try_parse_request(parse_member, *body);
  const std::optional<NodeId> id = try_parse_request(parse_member_id, *body);
  const std::optional<std::string> site_id = try_parse_request(parse_site_id, *body);
  if (member) {
    run_on_leader([&](LogicNode& node, TimePoint now) { std::ignore = node.get_consensus().add_member(now, *member); });
  }
  if (id) {
    check_invariant(std::to_string(*id) == body->at("id").dump(), "id={} differs from the body's", *id);
    run_on_leader([&](LogicNode& node, TimePoint now) { std::ignore = node.get_consensus().remove_member(now, *id); });
  }
  if (site_id) {
    run_on_leader([&](LogicNode& node, TimePoint now) { node.submit_command(now, RemoveSiteCommand{*site_id}); });
  }
  return member.has_value();
}

std::vector<Bytes> create_requests_seeds() {
  std::vector<Bytes> seeds;
  for (const std::string_view text :
       {R"({"id": 2, "address": "[::1]:7002", "is_voter": true})", R"({"id": 1})", R"({"id": 1.5})", R"({"id": -1})",
        R"({"id": 1e300, "address": "a:1"})", R"({"site_id": "s\u00e91"})",
        R"({"sessions_per_s": 2.5e1, "kbit_per_s": 100, "is_paused": false})", R"({"x": 0.5})", "123"}) {
    seeds.emplace_back(text.begin(), text.end());
  }
  return seeds;
}

// Status: a node's reply to the command line and the dashboard.

bool run_status_input(ByteView input) {
  const std::string text(input.begin(), input.end());
  const auto logic = try_parse_request([&] { return nlohmann::json::parse(text).get<LogicStatus>(); });
  const auto edge = try_parse_request([&] { return nlohmann::json::parse(text).get<EdgeStatus>(); });
  if (logic || edge) {
    const ClusterConfig config{.logic_nodes = {{}}, .edges = {{}}};
    ClusterView view;
    std::ignore = view.update_view(1, config, {{}}, {{EdgeStatus{}}});
    std::ignore = format_json(view.update_view(2, config, {{logic}}, {{edge}}));
  }
  return edge.has_value();
}

std::vector<Bytes> create_status_seeds() {
  EdgeStatus edge;
  edge.connected_feed_node_ids = {1};
  edge.token_key_ids = {1};
  edge.recent_attempts.emplace_back().summary.switched_after = 5ms;
  const LogicStatus logic{.consensus = {.is_ready_leader = true}, .members = {{1, "a:1"}}, .sites = {{"s1"}}};
  std::vector<Bytes> seeds;
  for (const std::string& text :
       {format_json(edge), format_json(logic), std::string(R"({"id": 1e300, "token_key_ids": [1e300]})")}) {
    seeds.emplace_back(text.begin(), text.end());
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> list_control_targets() {
  return {{"connection", run_connection_input, create_connection_seeds},
          {"requests", run_requests_input, create_requests_seeds},
          {"status", run_status_input, create_status_seeds}};
}

}  // namespace twinrender
