#include "sdk/cluster_fixture.h"
#include "twinrender/client_reprojection.h"

namespace twinrender {
namespace {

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

TEST_F(CApiClusterTest, destroying_a_restarted_handle_at_once_ends_the_session) {
  start_session(0);
  expect_taps_applied(1);
  const ClientHandle predecessor = std::move(client);
  // A reply can take longer than the close waits on a busy machine, so the restart repeats. An edge holds each close
  // for 1 s, and a later one replaces it.
  TimePoint restart_time = distant_past;
  wait_until([&] {
    if (const TimePoint now = std::chrono::steady_clock::now(); now >= restart_time) {
      restart_time = now + 10s;
      connect_client(0);
      EXPECT_EQ(twinrender_client_set_position(client.get(), 0, 0), TWINRENDER_OK);
      client.reset();
    }
    for (twinrender_event event; twinrender_client_poll_event(predecessor.get(), &event) == TWINRENDER_OK;) {
      if (event.type == TWINRENDER_EVENT_SESSION_EXPIRED) {
        return true;
      }
    }
    return false;
  });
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
  const std::string valid_credentials = format_credentials_line(credentials);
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

TEST_F(CApiClusterTest, reprojects_a_wider_frame_to_the_latest_pose) {
  start_session(0);
  ASSERT_EQ(twinrender_client_enable_reprojection(client.get(), TWINRENDER_PROJECTION_EQUIRECTANGULAR), TWINRENDER_OK);
  ASSERT_EQ(twinrender_client_set_pose_prediction(client.get(), false), TWINRENDER_OK);
  twinrender_pose pose{.yaw = 1000, .field_of_view = 16384};
  play_until([&] {
    EXPECT_EQ(twinrender_client_set_pose(client.get(), &pose), TWINRENDER_OK);
    return frame.pose.yaw == pose.yaw && frame.pose.field_of_view > pose.field_of_view;
  });
  pose.yaw += 128;
  ASSERT_EQ(twinrender_client_set_pose(client.get(), &pose), TWINRENDER_OK);
  twinrender_reprojection reprojection;
  ASSERT_EQ(twinrender_client_get_reprojection(client.get(), get_time_ns(nullptr), 0, &reprojection), TWINRENDER_OK);
  EXPECT_EQ(reprojection.pose.yaw, pose.yaw);
  EXPECT_TRUE(reprojection.is_covered);
  // The display's center lies 128 angle units right of the frame's.
  EXPECT_NEAR(reprojection.matrix[0] / 2 + reprojection.matrix[2], 0.5 + 128.0 / frame.pose.field_of_view, 1e-5);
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
