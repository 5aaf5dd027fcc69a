#include <gmock/gmock.h>

#include <httplib.h>

#include <asio/io_context.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <atomic>
#include <future>

#include "daemon/admin_client.h"
#include "daemon/admin_paths.h"
#include "daemon/admin_server.h"
#include "daemon/http_header_reader.h"
#include "daemon/metrics.h"
#include "daemon/status_json.h"
#include "protocol/errors.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::ThrowsMessage;

class AdminApiTest : public testing::Test {
 protected:
  AdminRoutes make_routes() {
    return {[this] { return is_ready.load(); },
            [] { return "metrics"; },
            [this] { return json(status); },
            {{admin_paths::start_drain, [this](const json& body) { drain_rate = body.at("sessions_per_s"); }},
             {admin_paths::migrations, [](const json&) { throw InputError("not in this cluster"); }}}};
  }

  [[nodiscard]] std::string get_address() const { return fmt::format("127.0.0.1:{}", server.get_port()); }
  [[nodiscard]] AdminClient make_client(const std::string& secret) const { return {get_address(), secret, 60s}; }

  asio::ip::tcp::socket send_text(const std::string& text) {
    asio::ip::tcp::socket socket(io_context);
    socket.connect({asio::ip::address_v4::loopback(), static_cast<std::uint16_t>(server.get_port())});
    std::error_code ignored;
    asio::write(socket, asio::buffer(text), ignored);
    return socket;
  }

  static std::string read_until_closed(asio::ip::tcp::socket& socket) {
    std::string text;
    std::error_code ignored;
    asio::read(socket, asio::dynamic_buffer(text), ignored);
    return text;
  }

  static void forward_bytes(asio::ip::tcp::socket& source, asio::ip::tcp::socket& destination) {
    std::array<char, 4096> buffer{};
    std::error_code error;
    while (const std::size_t size = source.read_some(asio::buffer(buffer), error)) {
      asio::write(destination, asio::buffer(buffer, size), error);
    }
    std::ignore = destination.shutdown(asio::socket_base::shutdown_send, error);
  }

  asio::io_context io_context;
  const EdgeStatus status{.site = {"<script>", {-37.8, 145}, resolve_address("[::1]:7000")},
                          .statistics = {.feed_lag = 12ms, .outgoing_overlap_count = 3}};
  std::atomic<bool> is_ready = true;
  std::atomic<double> drain_rate = 0;
  AdminServer server{resolve_address("127.0.0.1:0"), "secret", make_routes()};
};

TEST_F(AdminApiTest, commands_and_status_require_the_secret) {
  for (const char* secret : {"", "secre", "secreT", "secret2"}) {
    const AdminClient client = make_client(secret);
    EXPECT_THAT([&] { client.start_drain(5); }, ThrowsMessage<AdminError>(HasSubstr("401")));
    EXPECT_THAT([&] { return client.get_edge_status(); }, ThrowsMessage<AdminError>(HasSubstr("401")));
  }
  EXPECT_EQ(drain_rate, 0);
  make_client("secret").start_drain(5);
  EXPECT_EQ(drain_rate, 5);
}

TEST_F(AdminApiTest, a_request_that_has_waited_has_no_effect) {
  httplib::Client client("127.0.0.1", server.get_port());
  client.set_read_timeout(60s);
  client.set_bearer_token_auth("secret");
  const std::int64_t time_ns = std::stoll(client.Get(admin_paths::request_time)->body);
  const json body{{"sessions_per_s", 5}, {"request_time_ns", time_ns - 1s / 1ns}};
  EXPECT_THAT(client.Post(admin_paths::start_drain, body.dump(), "application/json")->body, HasSubstr("no effect"));
  EXPECT_EQ(drain_rate, 0);
}

TEST_F(AdminApiTest, a_command_needs_no_connection_after_its_request_time) {
  // The relay accepts one connection, as if a second one took longer than the request's lifetime.
  asio::ip::tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
  const AdminClient client(fmt::format("127.0.0.1:{}", acceptor.local_endpoint().port()), "secret", 60s);
  const std::jthread relay([&] {
    asio::ip::tcp::socket downstream = acceptor.accept();
    acceptor.close();
    asio::ip::tcp::socket upstream = send_text("");
    const std::jthread replies([&] { forward_bytes(upstream, downstream); });
    forward_bytes(downstream, upstream);
  });
  EXPECT_NO_THROW(client.start_drain(5));
  EXPECT_EQ(drain_rate, 5);
}

TEST_F(AdminApiTest, the_secret_is_checked_before_the_body_and_the_limit_applies_after_decompression) {
  httplib::Client client("127.0.0.1", server.get_port());
  client.set_read_timeout(60s);
  // The announced body never arrives, so a server that reads it first replies with 400.
  EXPECT_EQ(client.Post(admin_paths::start_drain, {{"Content-Length", "1000"}}, "", "")->status, 401);
  client.set_bearer_token_auth("secret");
  client.set_compress(true);
  const std::string body = R"({"sessions_per_s": 5})" + std::string(request_body_size_max, ' ');
  EXPECT_EQ(client.Post(admin_paths::start_drain, body, "application/json")->status, 413);
  EXPECT_EQ(drain_rate, 0);
}

TEST_F(AdminApiTest, the_body_of_a_request_without_a_route_is_not_read) {
  httplib::Client client("127.0.0.1", server.get_port());
  client.set_read_timeout(60s);
  client.set_bearer_token_auth("secret");
  // The announced body never arrives, so a server that reads it replies with 400.
  const httplib::Headers headers{{"Content-Length", "1000"}};
  EXPECT_EQ(client.Post("/unknown", headers, "", "")->status, 404);
  EXPECT_EQ(client.Put(admin_paths::start_drain, headers, "", "")->status, 404);
  EXPECT_EQ(client.Patch(admin_paths::start_drain, headers, "", "")->status, 404);
  EXPECT_EQ(client.Delete(admin_paths::start_drain, headers)->status, 404);
}

TEST_F(AdminApiTest, stalled_connections_occupy_no_thread) {
  std::vector<asio::ip::tcp::socket> sockets;
  while (sockets.size() < 2 * waiting_connection_count_max) {
    sockets.push_back(send_text("GET /healthz HTTP/1.1\r\nX: "));
  }
  // A server that gives each connection one of its threads needs 128 s for these, beyond the client's timeout.
  EXPECT_TRUE(make_client("").is_ready());
  EXPECT_EQ(read_until_closed(sockets.back()), "");
}

TEST_F(AdminApiTest, a_chunk_size_line_is_not_read_beyond_the_header_limit) {
  const auto post_chunk = [this](std::size_t zero_count) {
    asio::ip::tcp::socket socket =
        send_text(fmt::format("POST {} HTTP/1.1\r\nAuthorization: Bearer secret\r\nTransfer-Encoding: chunked\r\n\r\n"
                              "{}15\r\n{{\"sessions_per_s\": 5}}\r\n0\r\n\r\n",
                              admin_paths::start_drain, std::string(zero_count, '0')));
    return read_until_closed(socket);
  };
  post_chunk(request_header_size_max);
  EXPECT_EQ(drain_rate, 0);
  EXPECT_THAT(post_chunk(100), HasSubstr("200 OK"));
  EXPECT_EQ(drain_rate, 5);
}

TEST_F(AdminApiTest, a_header_is_not_read_beyond_its_limit) {
  std::string header = "GET /healthz HTTP/1.1\r\n";
  while (header.size() < request_header_size_max - 100) {
    header += "X: y\r\n";
  }
  asio::ip::tcp::socket socket = send_text(header + "\r\n");
  EXPECT_THAT(read_until_closed(socket), HasSubstr("200 OK"));
  socket = send_text(header + "X: " + std::string(200, 'y') + "\r\n\r\n");
  EXPECT_EQ(read_until_closed(socket), "");
}

TEST_F(AdminApiTest, range_fields_are_ignored) {
  for (const std::string& field : {std::string("Range: bytes=0-1,0-1"), std::string("X\nrAnGe:bytes=0-1"),
                                   "Range: bytes=" + std::string(8000, '1')}) {
    asio::ip::tcp::socket socket = send_text(fmt::format("GET /metrics HTTP/1.1\r\n{0}\r\n{0}\r\n\r\n", field));
    EXPECT_THAT(read_until_closed(socket), testing::AllOf(HasSubstr("200 OK"), testing::EndsWith("\r\n\r\nmetrics")));
  }
}

TEST_F(AdminApiTest, replies_are_never_compressed_with_brotli) {
  asio::ip::tcp::socket socket = send_text("GET /metrics HTTP/1.1\r\nAccept-Encoding: br, gzip\r\n\r\n");
  EXPECT_THAT(read_until_closed(socket), HasSubstr("Content-Encoding: gzip"));
}

TEST_F(AdminApiTest, a_post_without_content_length_has_an_empty_body) {
  asio::ip::tcp::socket socket = send_text("POST /migrations HTTP/1.1\r\nAuthorization: Bearer secret\r\n\r\n");
  EXPECT_THAT(read_until_closed(socket), HasSubstr("not in this cluster"));
}

TEST_F(AdminApiTest, a_large_reply_reaches_a_slow_reader) {
  constexpr std::size_t reply_size = 32U << 20U;
  const HttpServer file_server({"address", resolve_address("127.0.0.1:0"), 1, "secret"}, [](httplib::Server& routes) {
    routes.Get("/", [](const auto&, auto& response) { set_reply(response, 200, std::string(reply_size, 'x')); });
  });
  asio::ip::tcp::socket socket(io_context);
  socket.connect({asio::ip::address_v4::loopback(), static_cast<std::uint16_t>(file_server.get_port())});
  asio::write(socket, asio::buffer(std::string_view("GET / HTTP/1.1\r\nAuthorization: Bearer secret\r\n\r\n")));
  std::size_t received_size = 0;
  for (Bytes buffer(10'000); received_size < 400'000; std::this_thread::sleep_for(100ms)) {
    received_size += asio::read(socket, asio::buffer(buffer));
  }
  EXPECT_GT(received_size + read_until_closed(socket).size(), reply_size);
}

TEST_F(AdminApiTest, a_download_does_not_delay_the_servers_end) {
  constexpr std::size_t reply_size = 32U << 20U;
  std::optional<HttpServer> file_server;
  file_server.emplace(
      HttpSettings{"address", resolve_address("127.0.0.1:0"), 1, "secret"}, [](httplib::Server& routes) {
        routes.Get("/", [](const auto&, auto& response) { set_reply(response, 200, std::string(reply_size, 'x')); });
      });
  asio::ip::tcp::socket socket(io_context);
  socket.connect({asio::ip::address_v4::loopback(), static_cast<std::uint16_t>(file_server->get_port())});
  asio::write(socket, asio::buffer(std::string_view("GET / HTTP/1.1\r\nAuthorization: Bearer secret\r\n\r\n")));
  Bytes buffer(10'000);
  std::size_t received_size = asio::read(socket, asio::buffer(buffer));
  const std::future<void> destruction = std::async(std::launch::async, [&] { file_server.reset(); });
  for (std::error_code error; destruction.wait_for(10ms) != std::future_status::ready;) {
    received_size += asio::read(socket, asio::buffer(buffer), error);
  }
  EXPECT_LT(received_size + read_until_closed(socket).size(), reply_size);
}

TEST_F(AdminApiTest, a_request_that_ends_the_server_gets_its_reply) {
  std::promise<void> handler_start;
  const auto handle_request = [&](const httplib::Request&, httplib::Response& response) {
    handler_start.set_value();
    std::this_thread::sleep_for(200ms);
    set_reply(response, 200, "finished");
  };
  asio::ip::tcp::socket socket(io_context);
  {
    const HttpServer ending_server({"address", resolve_address("127.0.0.1:0"), 1, "secret"},
                                   [&](httplib::Server& routes) { routes.Get("/", handle_request); });
    socket.connect({asio::ip::address_v4::loopback(), static_cast<std::uint16_t>(ending_server.get_port())});
    asio::write(socket, asio::buffer(std::string_view("GET / HTTP/1.1\r\nAuthorization: Bearer secret\r\n\r\n")));
    handler_start.get_future().wait();
  }
  EXPECT_THAT(read_until_closed(socket), HasSubstr("finished"));
}

TEST_F(AdminApiTest, probes_and_metrics_need_no_secret) {
  EXPECT_EQ(make_client("").get_metrics(), "metrics");
  EXPECT_TRUE(make_client("").is_ready());
  is_ready = false;
  EXPECT_FALSE(make_client("").is_ready());
}

TEST_F(AdminApiTest, errors_name_the_cause) {
  const AdminClient client = make_client("secret");
  EXPECT_THAT([&] { client.set_migrations_paused(true); },
              ThrowsMessage<AdminError>(HasSubstr("400: not in this cluster")));
  EXPECT_THAT([&] { client.start_drain(std::nan("")); }, ThrowsMessage<AdminError>(HasSubstr("400")));
  EXPECT_THAT([&] { return client.get_logic_status(); }, ThrowsMessage<AdminError>(HasSubstr("another kind of node")));
  EXPECT_THROW(AdminServer(resolve_address(get_address()), "secret", make_routes()), std::system_error);
}

TEST_F(AdminApiTest, status_keeps_its_values) {
  const EdgeStatus received = make_client("secret").get_edge_status();
  EXPECT_EQ(received.site, status.site);
  EXPECT_EQ(received.statistics.feed_lag, 12ms);
  EXPECT_EQ(received.statistics.outgoing_overlap_count, 3);
}

TEST(EdgeMetrics, the_freeze_bucket_separates_missed_refreshes_and_labels_are_bounded) {
  EdgeMetrics metrics;
  metrics.record_attempt({.freeze = 0ms});
  metrics.record_attempt({.freeze = tick_period});
  metrics.record_attempt({.outcome = AttemptOutcome::refused, .reason = AttemptReason{200}});
  metrics.record_attempt({.outcome = AttemptOutcome::refused, .reason = AttemptReason{201}});
  const std::string text = metrics.format_metrics({});
  EXPECT_THAT(text, HasSubstr("twinrender_edge_handover_freeze_seconds_bucket{le=\"0.015\"} 1\n"));
  EXPECT_THAT(text, HasSubstr("twinrender_edge_handover_freeze_seconds_count 2\n"));
  EXPECT_THAT(text, HasSubstr("{kind=\"handover\",outcome=\"refused\",reason=\"unknown\"} 2\n"));
}

}  // namespace
}  // namespace twinrender
