// Plays through the shared library against node programs that run as threads, so that ThreadSanitizer sees both sides.
#pragma once

#include <gtest/gtest.h>

#include <csignal>
#include <future>

#include "daemon/cluster_admin.h"
#include "daemon/daemons.h"
#include "daemon/keys.h"
#include "protocol/datagram.h"
#include "protocol/handshake_messages.h"
#include "runtime/address_text.h"
#include "runtime/system_random.h"
#include "sdk/client_handle.h"
#include "sdk/modified_game.h"
#include "support/loopback_nodes.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"
#include "twinrender/client_host.h"

namespace twinrender {

/// Stands for the application's clock, which is unrelated to CLOCK_MONOTONIC. should_throw may be null.
inline std::int64_t get_time_ns(void* should_throw) {
  if (should_throw != nullptr && *static_cast<std::atomic<bool>*>(should_throw)) {
    throw std::runtime_error("no clock");
  }
  return (std::chrono::steady_clock::now().time_since_epoch() + 1000h).count();
}

/// Relays handshakes between one client and an edge, each of which then sees the other with an earlier protocol
/// version.
class VersionRelay {
 public:
  VersionRelay(const EdgeConfig& edge, const SessionCredentials& credentials)
      : socket_(resolve_address(edge.address)), edge_(resolve_address(edge.bind_address)), credentials_(credentials) {}

  void relay_datagrams() {
    socket_.receive([&](const Address& source, MutableByteView datagram) {
      std::optional<OpenedHandshake> opened = open_handshake(credentials_, datagram);
      ASSERT_TRUE(opened) << "a stream has started";
      HandshakePrefix prefix = *decode_message<HandshakePrefix>(opened->plaintext);
      --prefix.version;
      std::ranges::copy(encode_message(prefix), opened->plaintext.begin());
      reply_count += source == edge_ ? 1 : 0;
      client_ = source == edge_ ? client_ : source;
      socket_.send_datagram(
          source == edge_ ? client_ : edge_,
          seal_handshake(parse_datagram_header(datagram)->type, credentials_, opened->plaintext, random_));
    });
    socket_.flush();
  }

  int reply_count = 0;

 private:
  UdpSocket socket_;
  Address edge_;
  Address client_;
  SessionCredentials credentials_;
  SystemRandom random_;
};

class CApiClusterTest : public testing::Test {
 protected:
  void SetUp() override {
    config.keys_directory = directory.get_path() / "keys";
    generate_keys(config.keys_directory);
    credentials = issue_credentials(load_token_keys(config.keys_directory).front(), 7, std::time(nullptr) + 3600);
    config.logic_nodes.push_back({make_node_config(7001), 1, true, directory.get_path() / "data"});
    for (std::size_t index = 0; index < games.size(); ++index) {
      EdgeConfig& edge = config.edges.emplace_back(EdgeConfig{make_node_config(7010 + index)});
      edge.settings.site.id = index == 0 ? "west" : "east";
      edge.settings.site.position.longitude = 0.002 * index;
      edge.feed_node_ids = {1};
      edge.drain_timeout_s = 0;
      games[index].frame_hook = [this, index](auto&&...) { ++rendered_frame_counts[index]; };
    }
  }

  void TearDown() override {
    client.reset();
    if (!nodes.empty()) {
      std::raise(SIGTERM);
    }
    for (std::future<void>& node : nodes) {
      node.get();
    }
  }

  /// Starts the cluster, and a client that knows only the site at site_index.
  void start_session(std::size_t site_index) {
    nodes.push_back(std::async(std::launch::async, [this] { run_logic_daemon(config, 1, true, games[0]); }));
    for (std::size_t index = 0; index < games.size(); ++index) {
      const EdgeConfig& edge = config.edges[index];
      nodes.push_back(std::async(
          std::launch::async, [this, &edge, index] { run_edge_daemon(config, edge.settings.site.id, games[index]); }));
      wait_until([&] { return AdminClient(edge.admin_address, load_admin_secret(config.keys_directory)).is_ready(); });
    }
    connect_client(site_index);
  }

  void connect_client(std::size_t site_index) {
    const EdgeConfig& edge = config.edges[site_index];
    const auto& [id, position, unused_address] = edge.settings.site;
    const twinrender_site site{id.c_str(), position.latitude, position.longitude, edge.address.c_str()};
    const std::string text = format_credentials_line(credentials);
    const auto copy_frame = [](void*, const std::uint8_t* encoded, std::size_t size, std::uint8_t* output,
                               std::size_t output_size) {
      return size == output_size && std::copy_n(encoded, size, output);
    };
    twinrender_settings settings{text.c_str(), &site, 1, 1, {16, 8, false}, nullptr, copy_frame, get_time_ns};
    settings.user_data = &should_clock_throw;
    twinrender_client* handle = nullptr;
    if (decoder) {
      settings.decode_frame = nullptr;
      ASSERT_EQ(twinrender_client_connect_with_decoder(&settings, &*decoder, &handle), TWINRENDER_OK);
    } else if (host) {
      settings.decode_frame = nullptr;
      ASSERT_EQ(twinrender_client_connect_with_host(&settings, &*host, &async_decoder.value(), &handle), TWINRENDER_OK);
    } else if (async_decoder) {
      settings.decode_frame = nullptr;
      ASSERT_EQ(twinrender_client_connect_with_async_decoder(&settings, &*async_decoder, &handle), TWINRENDER_OK);
    } else {
      ASSERT_EQ(twinrender_client_connect(&settings, &handle), TWINRENDER_OK);
    }
    client.reset(handle);
  }

  virtual void wait_for_refresh(Duration duration) { std::this_thread::sleep_for(duration); }

  virtual twinrender_result get_frame(std::int64_t display_time_ns) {
    return twinrender_client_get_frame(client.get(), display_time_ns, pixels.data(), pixels.size(), &frame);
  }

  /// Displays frames, standing at the site that does not serve, until is_done.
  void play_until(const std::function<bool()>& is_done) {
    const TimePoint deadline = std::chrono::steady_clock::now() + 240s;
    for (int index = 0; !is_done() && !HasFailure(); ++index) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      const Duration wait = tick_period - Duration(get_time_ns(nullptr)) % tick_period;
      const std::int64_t display_time_ns = get_time_ns(nullptr) + (wait + 1ms).count();
      wait_for_refresh(wait);
      const std::uint64_t previous_tick = frame.tick;
      if (get_frame(display_time_ns) == TWINRENDER_OK) {
        EXPECT_GT(frame.tick, previous_tick);
      }
      if (index % 15 == 0) {
        const double longitude = std::string_view(frame.site_id) == "east" ? 0 : 0.002;
        EXPECT_EQ(twinrender_client_set_position(client.get(), 0, longitude), TWINRENDER_OK);
      }
      for (twinrender_event event; twinrender_client_poll_event(client.get(), &event) == TWINRENDER_OK;) {
        events.push_back(event);
      }
      if (relay) {
        relay->relay_datagrams();
      }
    }
  }

  void play_until_event(twinrender_event_type type, std::string_view outcome, std::string_view reason) {
    play_until([&] {
      return std::ranges::any_of(events, [&](const twinrender_event& event) {
        return event.type == type && event.outcome == outcome && event.reason == reason;
      });
    });
  }

  /// Sends input_count taps, and expects each to be applied once, after the state that was displayed before it.
  void expect_taps_applied(std::uint64_t input_count) {
    play_until([&] { return frame.tick > 0; });
    EXPECT_EQ(frame.input_sequence, 0);
    const std::uint64_t state_tick = frame.state_tick;
    const std::uint8_t tap = 1;
    for (std::uint64_t count = 0; count < input_count; ++count) {
      ASSERT_EQ(twinrender_client_send_input(client.get(), &tap, 1, nullptr), TWINRENDER_OK);
    }
    const auto is_acknowledgement = [](const twinrender_event& event) {
      return event.type == TWINRENDER_EVENT_INPUT_ACKNOWLEDGED;
    };
    play_until([&] {
      return frame.input_sequence >= input_count &&
             std::cmp_greater_equal(std::ranges::count_if(events, is_acknowledgement), input_count);
    });
    EXPECT_EQ(frame.input_sequence, input_count);
    std::uint64_t sequence = 0;
    for (const twinrender_event& event : events) {
      if (is_acknowledgement(event)) {
        EXPECT_EQ(event.input_sequence, ++sequence);
        EXPECT_GT(event.tick, state_tick);
      }
    }
  }

  /// Connects a second handle with the same credentials, while the first has released nothing, as after a crash.
  void expect_resumption(std::uint64_t first_input_count) {
    start_session(0);
    expect_taps_applied(first_input_count);
    play_until_event(TWINRENDER_EVENT_SESSION_STARTED, "", "session_opened");
    ClientHandle first_client = std::move(client);
    connect_client(0);
    events.clear();
    frame = {};
    expect_taps_applied(1);
    play_until_event(TWINRENDER_EVENT_SESSION_STARTED, "", "session_resumed");

    twinrender_event event{};
    wait_until([&] {
      while (event.type != TWINRENDER_EVENT_SESSION_EXPIRED &&
             twinrender_client_poll_event(first_client.get(), &event) == TWINRENDER_OK) {
      }
      return event.type == TWINRENDER_EVENT_SESSION_EXPIRED;
    });
    EXPECT_STREQ(event.reason, "session_replaced");
    // Destroying the replaced handle must not close the session.
    first_client.reset();
    const std::uint8_t tap = 1;
    ASSERT_EQ(twinrender_client_send_input(client.get(), &tap, 1, nullptr), TWINRENDER_OK);
    play_until([&] { return frame.input_sequence == 2; });
  }

  void change_east_protocol_version() {
    config.edges[1].bind_address = make_node_config(7012).address;
    relay.emplace(config.edges[1], credentials);
  }

  TemporaryDirectory directory;
  ClusterConfig config;
  SessionCredentials credentials;
  std::array<ModifiedGame, 2> games;
  std::array<std::atomic<int>, 2> rendered_frame_counts{};
  std::vector<std::future<void>> nodes;
  std::optional<VersionRelay> relay;
  std::optional<twinrender_decoder> decoder;
  std::optional<twinrender_async_decoder> async_decoder;
  std::optional<twinrender_host> host;  ///< Requires async_decoder.
  std::atomic<bool> should_clock_throw = false;
  ClientHandle client{nullptr, twinrender_client_destroy};
  std::array<std::uint8_t, 192> pixels{};
  twinrender_frame frame{};
  std::vector<twinrender_event> events;
};

}  // namespace twinrender
