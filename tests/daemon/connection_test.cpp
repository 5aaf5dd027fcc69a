#include <gmock/gmock.h>

#include <future>
#include <numeric>

#include "config/input_file.h"
#include "daemon/edge_connections.h"
#include "daemon/keys.h"
#include "emulation/emulated_connection.h"
#include "fake_name_service.h"
#include "runtime/tls/dialer.h"
#include "runtime/tls/listener.h"
#include "support/temporary_directory.h"

namespace twinrender {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using Clock = std::chrono::steady_clock;

constexpr std::uint64_t server_id = 1;

/// Records one side's events.
struct Recorder final : ConnectionHandler {
  void handle_open(Connection& opened) override {
    connection = &opened;
    ++open_count;
    if (adopter != nullptr) {
      adopter->adopt_connection(opened);
    }
  }
  void handle_message(Connection& /*connection*/, ByteView message) override {
    messages.emplace_back(message.begin(), message.end());
  }
  void handle_close(Connection& closed, const std::string& reason) override {
    connection = connection == &closed ? nullptr : connection;
    reasons.push_back(reason);
  }

  Connection* connection = nullptr;
  EdgeConnections* adopter = nullptr;
  int open_count = 0;
  int partial_frame_count = 0;
  std::vector<Bytes> messages;
  std::vector<std::string> reasons;
};

class ConnectionTest : public testing::Test {
 protected:
  ConnectionTest() {
    generate_keys(directory.get_path());
    server_node.emplace(get_files(logic_role), server_id, "city");
    server_node->idle_timeout = 1h;
    listener.emplace(*server_node, resolve_address("127.0.0.1:0"), server);
  }

  [[nodiscard]] TlsFiles get_files(std::string_view role) const { return get_tls_files(directory.get_path(), role); }

  void start_client(const TlsFiles& files, std::uint64_t node_id, std::uint64_t expected_id = server_id) {
    client_node.emplace(files, node_id, client_cluster_name);
    client_network = EmulatedNetwork::attach_node(*client_node);
    client_node->idle_timeout = 1h;
    const Dialer::Callbacks callbacks{
        [this](Connection& connection) { client.handle_open(connection); },
        [this](ByteView message) { client.handle_message(*client.connection, message); },
        [this](Connection&) { client.connection = nullptr; },
        [this](const std::string& reason) { client.reasons.push_back(reason); },
        [](ByteView) {},
        [this](double ratio) { client.partial_frame_count += ratio > 0 && ratio < 1 ? 1 : 0; }};
    for (const std::string& host : hosts) {
      std::make_shared<Dialer>(*client_node, expected_id, fmt::format("{}:{}", host, listener->get_port()), callbacks)
          ->start();
    }
  }

  void connect_edge() {
    start_client(get_files(edge_role), 0);
    run_until_open();
  }

  void run_until_open() {
    run_until([&] { return client.connection != nullptr && server->connection != nullptr; });
  }

  void run_until(const std::function<bool()>& condition) {
    const TimePoint deadline = Clock::now() + 60s;
    while (!condition()) {
      check_invariant(Clock::now() < deadline, "the condition did not hold within 60 s");
      if (server_node->io_context.poll() == 0) {
        client_node->io_context.run_one_for(1ms);
      }
      client_node->io_context.poll();
    }
  }

  void run_for(Duration duration) {
    run_until([deadline = Clock::now() + duration] { return Clock::now() >= deadline; });
  }

  void send_throttled_message() {
    client_network->request_emulation({.feed_kbit_per_s = 1});
    client.connection->send_message({1});
    run_until([&] { return !server->messages.empty(); });
    server->connection->send_message(Bytes(100'000));  // 800 s at that rate.
  }

  void expect_rejection(const Recorder& side, const std::string& reason) {
    run_until([&] { return !side.reasons.empty(); });
    EXPECT_THAT(side.reasons, Contains(HasSubstr(reason)));
    EXPECT_EQ(side.open_count, 0);
  }

  TemporaryDirectory directory;
  std::shared_ptr<Recorder> server = std::make_shared<Recorder>();
  Recorder client;
  std::optional<LocalNode> server_node;
  std::optional<LocalNode> client_node;
  std::optional<Listener> listener;
  std::vector<std::string> hosts{"127.0.0.1"};  ///< The client has one dialer for each.
  std::string client_cluster_name = "city";
  std::shared_ptr<EmulatedNetwork> client_network;
};

class EmulatedConnectionTest : public ConnectionTest {
 protected:
  std::shared_ptr<EmulatedNetwork> server_network = EmulatedNetwork::attach_node(*server_node);
};

/// The server passes its connections to an EdgeConnections, and echoes their messages.
class EdgeConnectionsTest : public EmulatedConnectionTest {
 protected:
  EdgeConnectionsTest() { server->adopter = &edges; }

  EventLog log{nlohmann::json::object()};
  std::vector<ConnectionId> closed_ids;
  EdgeConnections edges{
      server_node->io_context,
      log,
      0,
      {[this](ConnectionId id, ByteView message) { edges.send_message(id, {message.begin(), message.end()}); },
       [this](ConnectionId id) { closed_ids.push_back(id); }}};
};

/// Lowers RLIMIT_NOFILE before the later base classes read it.
struct LowDescriptorLimit {
  LowDescriptorLimit() {
    getrlimit(RLIMIT_NOFILE, &original_limit);
    const rlimit limit{64, original_limit.rlim_max};
    setrlimit(RLIMIT_NOFILE, &limit);
  }

  rlimit original_limit{};
};

class EdgeConnectionLimitTest : private LowDescriptorLimit, public EdgeConnectionsTest {
 protected:
  EdgeConnectionLimitTest() { setrlimit(RLIMIT_NOFILE, &original_limit); }
};

TEST_F(EdgeConnectionLimitTest, edges_cannot_occupy_half_of_a_few_descriptors) {
  hosts.resize(32, "127.0.0.1");
  start_client(get_files(edge_role), 0);
  EXPECT_NO_THROW(run_until([&] { return !closed_ids.empty(); }));
}

TEST_F(EdgeConnectionsTest, messages_keep_their_order_from_the_hello_on_and_beyond_the_queue_limit) {
  start_client(get_files(edge_role), 0);
  run_until([&] { return client.connection != nullptr; });
  std::vector<Bytes> messages{{}};
  for (std::uint8_t index = 0; index < 6; ++index) {
    messages.emplace_back(index % 2 == 0 ? 2'000'000 : 10, index);
  }
  for (const Bytes& message : messages) {
    client.connection->send_message(message);
  }
  run_until([&] { return client.messages.size() == messages.size(); });
  EXPECT_EQ(client.messages, messages);
  EXPECT_EQ(client.open_count, 1);
  EXPECT_TRUE(server->messages.empty());
}

TEST_F(EdgeConnectionsTest, each_closed_connection_is_reported_with_its_own_id) {
  start_client(get_files(edge_role), 0);
  for (int count = 1; count <= 2; ++count) {
    run_until([&] { return client.open_count == count && server->open_count == count; });
    client.connection->close("test");
    run_until([&] { return std::ssize(closed_ids) == count; });
    edges.send_message(closed_ids.back(), {1});
  }
  EXPECT_NE(closed_ids[0], closed_ids[1]);
  EXPECT_TRUE(client.messages.empty());
  EXPECT_TRUE(server->reasons.empty());
}

TEST_F(ConnectionTest, peers_exchange_a_snapshot_and_small_messages_in_order) {
  start_client(get_files(logic_role), 2);
  run_until_open();
  EXPECT_EQ(server->connection->get_peer_node_id(), 2);
  Bytes snapshot(20'000'000);
  std::iota(snapshot.begin(), snapshot.end(), 0);
  const std::vector<Bytes> messages{{1}, snapshot, {}, {2, 3}};
  for (const Bytes& message : messages) {
    client.connection->send_message(message);
    server->connection->send_message_now(message);
  }
  run_until([&] { return server->messages.size() == 4 && client.messages.size() == 4; });
  EXPECT_TRUE(server->messages == messages);
  EXPECT_TRUE(client.messages == messages);
}

TEST_F(ConnectionTest, a_server_rejects_a_certificate_of_another_authority) {
  generate_keys(directory.get_path() / "other");
  const TlsFiles files = get_tls_files(directory.get_path() / "other", edge_role);
  std::ofstream(files.authority_certificate, std::ios::app)
      << read_input_file(get_files(edge_role).authority_certificate, 4096);
  start_client(files, 0);
  expect_rejection(*server, "TLS failed: the peer's certificate chain is invalid");
}

TEST_F(ConnectionTest, a_client_rejects_a_certificate_of_another_authority) {
  generate_keys(directory.get_path() / "other");
  start_client(get_tls_files(directory.get_path() / "other", edge_role), 0);
  expect_rejection(client, "both nodes need certificates of the same authority.pem");
}

TEST_F(ConnectionTest, a_node_refuses_its_own_certificate_if_another_authority_issued_it) {
  generate_keys(directory.get_path() / "other");
  TlsFiles files = get_tls_files(directory.get_path() / "other", edge_role);
  files.authority_certificate = get_files(edge_role).authority_certificate;
  EXPECT_THAT([&] { return TlsContext(files); },
              testing::ThrowsMessage<InputError>(HasSubstr("edge.pem was not issued by the authority in")));
}

TEST_F(ConnectionTest, an_expired_certificate_is_named_and_a_renewed_one_needs_no_change_at_its_peer) {
  renew_certificate_files(directory.get_path(), directory.get_path() / "authority.key", -1);
  start_client(get_files(edge_role), 0);
  expect_rejection(client, "certificate has expired");
  renew_certificate_files(directory.get_path(), directory.get_path() / "authority.key", 10);
  client_node->tls = TlsContext(get_files(edge_role));
  run_until_open();
}

TEST_F(ConnectionTest, a_slow_name_delays_no_other_connection) {
  const FakeNameService name_service;
  FakeNameService::is_blocked = true;
  hosts = {"slow.test", "fast.test", "127.0.0.1"};
  start_client(get_files(edge_role), 0);
  run_until([&] { return client.open_count == 2; });
  FakeNameService::is_blocked = false;
  run_until([&] { return client.open_count == 3; });
}

TEST_F(ConnectionTest, a_reconnect_does_not_wait_for_the_name_service) {
  const FakeNameService name_service;
  hosts = {"slow.test"};
  connect_edge();
  FakeNameService::is_blocked = true;
  for (const int open_count : {2, 3}) {
    client.connection->close("test");
    run_until([&] { return client.open_count == open_count; });
  }
}

TEST_F(ConnectionTest, a_failed_lookup_is_reported) {
  hosts = {"failing.test"};
  start_client(get_files(edge_role), 0);
  expect_rejection(client, "cannot resolve the host of address \"failing.test:");
}

TEST(ResolveAddress, a_temporary_failure_is_no_invalid_input) {
  EXPECT_THROW(std::ignore = resolve_address("missing.test:1"), InputError);
  EXPECT_THAT(
      [] { return resolve_address("failing.test:1"); },
      testing::Throws<std::runtime_error>(testing::ResultOf(
          [](const std::runtime_error& error) { return dynamic_cast<const InputError*>(&error); }, testing::IsNull())));
}

TEST_F(ConnectionTest, an_edge_certificate_cannot_act_as_a_peer) {
  start_client(get_files(edge_role), 2);
  expect_rejection(*server, "role=edge cannot claim node_id=2");
}

TEST_F(ConnectionTest, an_edge_certificate_cannot_act_as_a_feed_node) {
  server_node->tls = TlsContext(get_files(edge_role));
  start_client(get_files(edge_role), 0);
  expect_rejection(client, "role=edge cannot claim node_id=1");
}

TEST_F(ConnectionTest, a_client_rejects_another_node_at_the_address) {
  start_client(get_files(edge_role), 0, 3);
  expect_rejection(client, "node_id=1, expected 3");
}

TEST_F(ConnectionTest, both_sides_reject_another_cluster_with_the_same_keys) {
  client_cluster_name = "staging";
  start_client(get_files(logic_role), 2);
  expect_rejection(
      *server, R"((logic node 2) has cluster_name="staging", and this node (logic node 1) has cluster_name="city")");
  expect_rejection(
      client, R"((logic node 1) has cluster_name="city", and this node (logic node 2) has cluster_name="staging")");
}

TEST_F(ConnectionTest, another_protocol_version_is_rejected) {
  server_node->protocol_versions = {connection_protocol_versions.max + 1, connection_protocol_versions.max + 2};
  start_client(get_files(edge_role), 0);
  expect_rejection(client, "protocol_version");
}

TEST_F(ConnectionTest, overlapping_protocol_versions_are_accepted) {
  server_node->protocol_versions = {connection_protocol_versions.max, connection_protocol_versions.max + 2};
  connect_edge();
  EXPECT_THAT(server->reasons, testing::IsEmpty());
}

TEST_F(ConnectionTest, a_logic_nodes_event_loop_computes_no_handshake) {
  std::promise<void> release;
  asio::post(server_node->handshake_pool.emplace(1), [released = release.get_future()] { released.wait(); });
  start_client(get_files(edge_role), 0);
  run_for(300ms);
  EXPECT_EQ(server->open_count, 0);
  release.set_value();
  run_until_open();
}

TEST_F(ConnectionTest, a_handshake_thread_has_a_lower_priority_than_the_event_loop) {
  server_node->handshake_pool.emplace(1);
  connect_edge();
  std::promise<int> niceness;
  asio::post(*server_node->handshake_pool, [&] { niceness.set_value(nice(0)); });
  EXPECT_EQ(niceness.get_future().get(), std::min(nice(0) + 10, 19));
}

/// A step takes one unit of time. Each client has a timeout of 200 units, and then connects again.
TEST(HandshakeQueue, completes_all_handshakes_of_a_burst_that_outlasts_their_timeout) {
  constexpr int timeout = 200;
  constexpr int client_count = 1000;
  HandshakeQueue queue;
  std::vector<int> start_times(client_count);
  std::vector<bool> are_open(client_count);
  int time = 0;
  int step_count = 0;
  bool has_worked = false;
  const std::function<void(int, bool)> add_step = [&](int index, bool is_first) {
    ++step_count;
    const auto step = [&, index, is_first, start_time = start_times[index]] {
      has_worked = start_time == start_times[index];
      if (has_worked && is_first) {
        add_step(index, false);
      } else if (has_worked) {
        are_open[index] = true;
      }
    };
    queue.add_step(step, is_first);
  };
  for (; time < 2 * client_count + timeout; ++time) {
    for (int index = time % timeout; index < client_count; index += timeout) {
      if (!are_open[index]) {
        start_times[index] = time;
        add_step(index, true);
      }
    }
    for (has_worked = false; !has_worked && step_count > 0; --step_count) {
      queue.take_step()();
    }
  }
  EXPECT_EQ(std::ranges::count(are_open, true), client_count);
}

TEST_F(ConnectionTest, an_oversized_message_closes_the_connection_and_the_dialer_reconnects) {
  connect_edge();
  client.connection->send_message(Bytes(edge_message_size_max + 1));
  run_until([&] { return server->open_count == 2; });
  EXPECT_THAT(server->reasons, ElementsAre(HasSubstr("exceeds the limit")));
  EXPECT_TRUE(server->messages.empty());
}

TEST_F(ConnectionTest, a_full_send_queue_closes_the_connection) {
  connect_edge();
  for (int index = 0; index < 66; ++index) {
    server->connection->send_message(Bytes(1U << 20U));
  }
  run_until([&] { return !server->reasons.empty(); });
  EXPECT_THAT(server->reasons.front(), HasSubstr("send queue is full"));
}

TEST_F(ConnectionTest, snapshots_above_the_queue_limit_arrive_with_the_messages_behind_them) {
  connect_edge();
  for (const std::size_t size :
       {feed_queue_size_max + 1, std::size_t{15U << 20U}, feed_queue_size_max, std::size_t{1}}) {
    server->connection->send_message(Bytes(size));
  }
  run_until([&] { return client.messages.size() == 4 || !server->reasons.empty(); });
  EXPECT_THAT(server->reasons, testing::IsEmpty());
  EXPECT_GT(client.partial_frame_count, 0);
}

TEST_F(ConnectionTest, unread_snapshots_fill_the_send_queue) {
  connect_edge();
  for (int index = 0; index < 5; ++index) {
    server->connection->send_message(Bytes(feed_queue_size_max / 2));
  }
  run_until([&] { return !server->reasons.empty(); });
  EXPECT_THAT(server->reasons.front(), HasSubstr("send queue is full"));
}

TEST_F(EmulatedConnectionTest, isolation_stalls_both_directions_and_loses_nothing) {
  connect_edge();
  server_network->is_isolated = true;
  for (std::uint8_t value = 1; value <= 2; ++value) {
    client.connection->send_message({value});
    server->connection->send_message({value});
    run_for(30ms);
  }
  EXPECT_TRUE(client.messages.empty() && server->messages.empty());
  server_network->is_isolated = false;
  run_until([&] { return server->messages.size() == 2 && client.messages.size() == 2; });
  EXPECT_THAT(server->messages, ElementsAre(Bytes{1}, Bytes{2}));
  EXPECT_EQ(client.messages, server->messages);
  EXPECT_EQ(client.open_count, 1);
}

TEST_F(EmulatedConnectionTest, a_new_connection_waits_for_the_end_of_an_isolation) {
  server_network->is_isolated = true;
  start_client(get_files(edge_role), 0);
  run_for(100ms);
  EXPECT_EQ(client.open_count + server->open_count, 0);
  server_network->is_isolated = false;
  run_until_open();
}

TEST_F(EmulatedConnectionTest, a_silent_peer_times_out_during_and_after_the_handshake) {
  server_network->is_isolated = true;
  start_client(get_files(edge_role), 0);
  client_node->idle_timeout = 100ms;
  expect_rejection(client, "handshake timeout");

  client_node->idle_timeout = 10s;
  server_network->is_isolated = false;
  run_until_open();
  client_node->idle_timeout = 1s;
  server_network->is_isolated = true;
  run_until([&] { return client.connection == nullptr; });
  EXPECT_EQ(client.reasons.back(), "idle timeout");
}

TEST_F(EmulatedConnectionTest, emulated_delay_applies_in_each_direction) {
  connect_edge();
  client_network->request_emulation({.delay = 50ms});
  const TimePoint start_time = Clock::now();
  client.connection->send_message({1});
  run_until([&] { return !server->messages.empty(); });
  EXPECT_GE(Clock::now() - start_time, 50ms);
  server->connection->send_message({2});
  run_until([&] { return !client.messages.empty(); });
  EXPECT_GE(Clock::now() - start_time, 100ms);
}

TEST_F(ConnectionTest, a_server_without_emulation_ignores_the_request) {
  connect_edge();
  send_throttled_message();
  run_until([&] { return client.messages.size() == 1; });
}

TEST_F(EmulatedConnectionTest, throttling_postpones_a_message_until_its_removal) {
  connect_edge();
  send_throttled_message();
  run_for(100ms);
  EXPECT_TRUE(client.messages.empty());
  client_network->request_emulation({});
  run_until([&] { return client.messages.size() == 1; });
}

}  // namespace
}  // namespace twinrender
