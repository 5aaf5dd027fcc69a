// Plays through the shared library against node programs that run as threads, so that ThreadSanitizer sees both sides.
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

namespace twinrender {
namespace {

/// Stands for the application's clock, which is unrelated to CLOCK_MONOTONIC. should_throw may be null.
std::int64_t get_time_ns(void* should_throw) {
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
    const std::string text = format_credentials(credentials);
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
    } else {
      ASSERT_EQ(twinrender_client_connect(&settings, &handle), TWINRENDER_OK);
    }
    client.reset(handle);
  }

  /// Displays frames, standing at the site that does not serve, until is_done.
  void play_until(const std::function<bool()>& is_done) {
    const TimePoint deadline = std::chrono::steady_clock::now() + 240s;
    for (int index = 0; !is_done() && !HasFailure(); ++index) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      const Duration wait = tick_period - Duration(get_time_ns(nullptr)) % tick_period;
      const std::int64_t display_time_ns = get_time_ns(nullptr) + (wait + 1ms).count();
      std::this_thread::sleep_for(wait);
      const std::uint64_t previous_tick = frame.tick;
      if (twinrender_client_get_frame(client.get(), display_time_ns, pixels.data(), pixels.size(), &frame) ==
          TWINRENDER_OK) {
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
  std::atomic<bool> should_clock_throw = false;
  ClientHandle client{nullptr, twinrender_client_destroy};
  std::array<std::uint8_t, 192> pixels{};
  twinrender_frame frame{};
  std::vector<twinrender_event> events;
};

TEST_F(CApiClusterTest, a_restart_with_the_same_token_resumes_the_session) {
  expect_resumption(1);
}

TEST_F(CApiClusterTest, a_restart_after_many_inputs_numbers_its_own_from_one) {
  expect_resumption(100);
}

TEST_F(CApiClusterTest, destroying_a_failed_handle_leaves_its_session_resumable) {
  start_session(0);
  expect_taps_applied(1);
  should_clock_throw = true;
  EXPECT_EQ(twinrender_client_set_position(client.get(), 0, 0), TWINRENDER_ERROR_INTERNAL);
  client.reset();
  should_clock_throw = false;
  connect_client(0);
  play_until_event(TWINRENDER_EVENT_SESSION_STARTED, "", "session_resumed");
}

/// Returns the UDP sockets of this process that are bound to IPv6's wildcard address, as only a client's are.
std::vector<int> find_client_sockets() {
  std::vector<int> descriptors;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(path.filename());
    SocketAddress address{};
    socklen_t size = sizeof address;
    if (getsockname(descriptor, &address.generic, &size) == 0 && address.generic.sa_family == AF_INET6 &&
        from_socket_address(address).ip == Address{}.ip) {
      descriptors.push_back(descriptor);
    }
  }
  return descriptors;
}

TEST_F(CApiClusterTest, a_socket_that_has_been_shut_down_is_replaced) {
  start_session(0);
  expect_taps_applied(1);
  const std::vector<int> descriptors = find_client_sockets();
  if (descriptors.empty()) {
    GTEST_SKIP() << "the host has no IPv6";
  }
  for (const int descriptor : descriptors) {
    shutdown(descriptor, SHUT_RDWR);
  }
  const std::uint8_t tap = 1;
  ASSERT_EQ(twinrender_client_send_input(client.get(), &tap, 1, nullptr), TWINRENDER_OK);
  play_until([&] { return frame.input_sequence == 2; });
  // A socket that is still polled would keep the network thread busy, and count as empty datagrams.
  twinrender_status status{};
  ASSERT_EQ(twinrender_client_get_status(client.get(), &status), TWINRENDER_OK);
  EXPECT_LT(status.rejected_datagram_count, 1000);
}

TEST_F(CApiClusterTest, hands_over_between_ipv4_and_ipv6) {
  try {
    config.edges[1].address = format_address(UdpSocket(resolve_address("[::1]:0")).get_local_address());
  } catch (const std::system_error& error) {
    GTEST_SKIP() << "the host has no IPv6 loopback: " << error.what();
  }
  start_session(0);
  play_until_event(TWINRENDER_EVENT_HANDOVER_FINISHED, "completed", "closer_site");
  EXPECT_GT(rendered_frame_counts[1], 0);
}

TEST_F(CApiClusterTest, an_application_decoder_has_one_state_per_stream_and_runs_on_another_thread) {
  struct Counts {
    std::thread::id application_thread_id = std::this_thread::get_id();
    std::atomic<int> created_count = 0;
    std::atomic<int> destroyed_count = 0;
  };
  struct StreamState {
    Counts& counts;
    std::uint64_t tick = 0;
  };
  Counts counts;
  const auto create = [](void* user_data) -> void* {
    auto* state = new StreamState{*static_cast<Counts*>(user_data)};
    ++state->counts.created_count;
    return state;
  };
  const auto decode = [](void* stream, std::uint64_t tick, std::uint64_t /*reference_tick*/,
                         std::uint8_t /*slot_index*/, const std::uint8_t* encoded, std::size_t size,
                         std::uint8_t* output, std::size_t output_size) {
    auto& state = *static_cast<StreamState*>(stream);
    EXPECT_LT(std::exchange(state.tick, tick), tick);
    EXPECT_NE(std::this_thread::get_id(), state.counts.application_thread_id);
    return size == output_size && std::copy_n(encoded, size, output);
  };
  const auto destroy = [](void* stream) {
    const std::unique_ptr<StreamState> state(static_cast<StreamState*>(stream));
    ++state->counts.destroyed_count;
  };
  // A lossless stream has no signatures, so the gate opens only if is_lossless is honored.
  decoder = {create, decode, destroy, true, &counts};
  start_session(0);
  play_until_event(TWINRENDER_EVENT_HANDOVER_FINISHED, "completed", "closer_site");
  EXPECT_EQ(pixels.back(), 128);
  client.reset();
  EXPECT_GE(counts.created_count, 2);
  EXPECT_EQ(counts.destroyed_count, counts.created_count);
}

TEST_F(CApiClusterTest, frames_continue_while_a_decoder_is_destroyed) {
  struct State {
    std::promise<void> release;
    std::shared_future<void> released = release.get_future();
    std::atomic<int> destroying_count = 0;
    std::atomic<int> destroyed_count = 0;
  };
  State state;
  const auto decode = [](void* /*stream*/, std::uint64_t /*tick*/, std::uint64_t /*reference_tick*/,
                         std::uint8_t /*slot_index*/, const std::uint8_t* encoded, std::size_t size,
                         std::uint8_t* output,
                         std::size_t output_size) { return size == output_size && std::copy_n(encoded, size, output); };
  const auto destroy = [](void* stream) {
    State& shared_state = *static_cast<State*>(stream);
    ++shared_state.destroying_count;
    shared_state.released.wait_for(30s);
    ++shared_state.destroyed_count;
  };
  decoder = {[](void* user_data) { return user_data; }, decode, destroy, true, &state};
  start_session(0);
  play_until([&] { return state.destroying_count > 0; });
  play_until([&, tick = frame.tick] { return frame.tick > tick + 3 || state.destroyed_count > 0; });
  // The drain asks for a third decoder, whose creation would block the video thread.
  const EdgeConfig& source = config.edges[std::string_view(frame.site_id) == "west" ? 0 : 1];
  AdminClient(source.admin_address, load_admin_secret(config.keys_directory)).start_drain(100);
  play_until([&, tick = frame.tick] { return frame.tick > tick + 300 || state.destroyed_count > 0; });
  EXPECT_EQ(state.destroyed_count, 0);
  state.release.set_value();
  client.reset();
  EXPECT_GE(state.destroyed_count, 2);
  EXPECT_EQ(state.destroyed_count, state.destroying_count);
}

TEST_F(CApiClusterTest, the_gate_applies_the_application_thresholds) {
  games[1].frame_hook = [](const Scene&, ByteView, MutableByteView image) { image.back() = 0; };
  start_session(0);
  play_until_event(TWINRENDER_EVENT_HANDOVER_FINISHED, "cancelled", "similarity_below_threshold");
  twinrender_gate_failure failure{};
  ASSERT_EQ(twinrender_client_get_gate_failure(client.get(), &failure), TWINRENDER_OK);
  EXPECT_STREQ(failure.limit, "block_chroma_difference_max");
  EXPECT_GT(failure.value, failure.threshold);
  EXPECT_EQ(failure.left + failure.width, games[1].profile.frame_format.width);
  EXPECT_EQ(failure.top + failure.height, games[1].profile.frame_format.height);
  twinrender_gate_thresholds thresholds = twinrender_get_default_gate_thresholds();
  thresholds.block_chroma_difference_max = 256;
  EXPECT_EQ(twinrender_client_set_gate_thresholds(client.get(), &thresholds), TWINRENDER_ERROR_INVALID_ARGUMENT);
  thresholds.block_chroma_difference_max = 255;
  ASSERT_EQ(twinrender_client_set_gate_thresholds(client.get(), &thresholds), TWINRENDER_OK);
  play_until_event(TWINRENDER_EVENT_HANDOVER_FINISHED, "completed", "closer_site");
  EXPECT_EQ(twinrender_client_get_gate_failure(client.get(), &failure), TWINRENDER_EMPTY);
}

TEST_F(CApiClusterTest, hands_over_and_shows_pose_and_input) {
  start_session(0);
  play_until_event(TWINRENDER_EVENT_HANDOVER_FINISHED, "completed", "closer_site");
  EXPECT_GT(rendered_frame_counts[0], 0);
  EXPECT_GT(rendered_frame_counts[1], 0);

  const twinrender_pose pose{1, 2, 3, 4, 5, 6, 7};
  const std::uint8_t tap = 1;
  const std::int64_t pose_time_ns = get_time_ns(nullptr);
  const std::jthread input_thread([&] {
    EXPECT_EQ(twinrender_client_set_pose(client.get(), &pose), TWINRENDER_OK);
    EXPECT_EQ(twinrender_client_send_input(client.get(), &tap, 1, nullptr), TWINRENDER_OK);
  });
  play_until([&] { return frame.input_sequence == 1 && std::memcmp(&frame.pose, &pose, sizeof pose) == 0; });
  EXPECT_GE(frame.pose_time_ns, pose_time_ns);
  EXPECT_EQ(pixels.back(), 128);
  play_until_event(TWINRENDER_EVENT_INPUT_ACKNOWLEDGED, "", "");
}

TEST_F(CApiClusterTest, a_join_with_another_compatibility_id_is_refused) {
  games[1].profile.compatibility_id = 2;
  start_session(1);
  play_until_event(TWINRENDER_EVENT_JOIN_REFUSED, "", "incompatible");
  EXPECT_EQ(rendered_frame_counts[1], 0);
}

TEST_F(CApiClusterTest, a_twin_with_another_compatibility_id_is_refused_before_it_renders) {
  games[1].profile.compatibility_id = 2;
  start_session(0);
  play_until_event(TWINRENDER_EVENT_HANDOVER_FINISHED, "refused", "incompatible");
  play_until([&, tick = frame.tick] { return frame.tick > tick; });
  EXPECT_STREQ(frame.site_id, "west");
  EXPECT_EQ(rendered_frame_counts[1], 0);
}

TEST_F(CApiClusterTest, a_join_with_another_protocol_version_is_refused) {
  change_east_protocol_version();
  start_session(1);
  play_until_event(TWINRENDER_EVENT_JOIN_REFUSED, "", "incompatible");
  play_until_event(TWINRENDER_EVENT_FRAMES_STOPPED, "", "wrong_protocol");
  EXPECT_EQ(rendered_frame_counts[1], 0);
}

TEST_F(CApiClusterTest, an_expired_token_is_reported_and_frames_resume_with_new_credentials) {
  const std::string valid_credentials = format_credentials(credentials);
  credentials = issue_credentials(load_token_keys(config.keys_directory).front(), 7, std::time(nullptr) - 3600);
  start_session(0);
  play_until_event(TWINRENDER_EVENT_FRAMES_STOPPED, "", "token_expired");
  ASSERT_EQ(twinrender_client_set_credentials(client.get(), valid_credentials.c_str()), TWINRENDER_OK);
  play_until_event(TWINRENDER_EVENT_FRAMES_RESUMED, "", "");
  EXPECT_GT(frame.tick, 0);
}

TEST_F(CApiClusterTest, renders_the_pose_that_the_application_has_predicted_with_a_view_margin) {
  start_session(0);
  ASSERT_EQ(twinrender_client_set_latency_budget(client.get(), 0), TWINRENDER_OK);
  ASSERT_EQ(twinrender_client_set_pose_prediction(client.get(), false), TWINRENDER_OK);
  ASSERT_EQ(twinrender_client_set_view_margin(client.get(), 100), TWINRENDER_OK);
  std::map<std::int64_t, std::uint16_t> yaws;
  play_until([&] {
    const twinrender_pose pose{.yaw = static_cast<std::uint16_t>(100 * yaws.size()), .field_of_view = 16384};
    const std::int64_t sample_time_ns = get_time_ns(nullptr) - 1000;
    if (twinrender_client_set_pose_sample(client.get(), &pose, sample_time_ns) == TWINRENDER_OK) {
      yaws[sample_time_ns] = pose.yaw;
    }
    return frame.pose.yaw > 1000 && frame.pose.field_of_view > 16384;
  });
  EXPECT_EQ(frame.pose.yaw, yaws.at(frame.pose_time_ns));
}

TEST_F(CApiClusterTest, a_missing_position_is_reported) {
  connect_client(0);
  twinrender_event event{};
  wait_until([&] { return twinrender_client_poll_event(client.get(), &event) == TWINRENDER_OK; });
  EXPECT_EQ(event.type, TWINRENDER_EVENT_FRAMES_STOPPED);
  EXPECT_STREQ(event.reason, "no_position");
}

TEST_F(CApiClusterTest, a_twin_with_another_protocol_version_is_refused_before_it_renders) {
  change_east_protocol_version();
  start_session(0);
  play_until([&] { return relay->reply_count > 0; });
  play_until([&, tick = frame.tick] { return frame.tick > tick + ticks_per_second; });
  EXPECT_STREQ(frame.site_id, "west");
  EXPECT_EQ(rendered_frame_counts[1], 0);
}

}  // namespace
}  // namespace twinrender
