#include "sdk/cluster_fixture.h"
#include "support/creatures_fixture.h"
#include "twinrender/client_stereo.h"

namespace twinrender {
namespace {

using EyeArray = std::array<twinrender_eye, TWINRENDER_EYE_COUNT>;

constexpr twinrender_frame_format eye_format{128, 72, false};
constexpr EyeArray eyes{{{.right_mm = -32, .field_of_view = {-9830, 7282, 8010, -10'012}},
                         {.right_mm = 32, .yaw = 900, .field_of_view = {-7282, 9830, 8010, -10'012}}}};

/// An application of the stand-in game that knows both sites.
struct Application {
  Application(const ClusterConfig& config, SessionId session_id, twinrender_frame_format format, const char* codec) {
    std::vector<twinrender_site> sites;
    for (const EdgeConfig& edge : config.edges) {
      const SiteDescriptor& site = edge.settings.site;
      sites.push_back({site.id.c_str(), site.position.latitude, site.position.longitude, edge.address.c_str()});
    }
    const std::string credentials = format_credentials_line(
        issue_credentials(load_token_keys(config.keys_directory).front(), session_id, std::time(nullptr) + 3600));
    const twinrender_settings settings{credentials.c_str(), sites.data(), sites.size(), 1, format, codec, nullptr,
                                       get_time_ns};
    twinrender_client* handle = nullptr;
    EXPECT_EQ(twinrender_client_connect(&settings, &handle), TWINRENDER_OK);
    client.reset(handle);
    pixels.resize(twinrender_get_frame_size(format));
  }

  /// Displays frames at rate_hz, standing at the site that does not serve, until an event has type and outcome.
  twinrender_event play_until_event(int rate_hz, twinrender_event_type type, std::string_view outcome) {
    EXPECT_EQ(twinrender_client_set_refresh_rate(client.get(), rate_hz), TWINRENDER_OK);
    const Duration interval = Duration(1s) / rate_hz;
    const TimePoint deadline = std::chrono::steady_clock::now() + 240s;
    for (int index = 0; std::chrono::steady_clock::now() < deadline; ++index) {
      const Duration now(get_time_ns(nullptr));
      const Duration wait_time = interval - now % interval;
      std::this_thread::sleep_for(wait_time);
      const twinrender_pose pose{.yaw = static_cast<std::uint16_t>(20 * index), .field_of_view = 16384};
      twinrender_client_set_pose(client.get(), &pose);
      const std::uint64_t previous_tick = frame.tick;
      if (twinrender_client_get_frame(client.get(), (now + wait_time + 1ms).count(), pixels.data(), pixels.size(),
                                      &frame) == TWINRENDER_OK) {
        EXPECT_GT(frame.tick, previous_tick);
      }
      if (index % (rate_hz / 4) == 0) {
        twinrender_client_set_position(client.get(), 0, std::string_view(frame.site_id) == "east" ? 0 : 0.002);
      }
      for (twinrender_event event; twinrender_client_poll_event(client.get(), &event) == TWINRENDER_OK;) {
        if (event.type == type && event.outcome == outcome) {
          return event;
        }
      }
    }
    ADD_FAILURE() << "timed out waiting for type=" << type;
    return {};
  }

  ClientHandle client{nullptr, twinrender_client_destroy};
  Bytes pixels;
  twinrender_frame frame{};
};

class StereoApiTest : public CApiClusterTest {
 protected:
  void start_cluster(const Game& game, const char* codec) {
    nodes.push_back(std::async(std::launch::async, [this, &game] { run_logic_daemon(config, 1, true, game); }));
    for (EdgeConfig& edge : config.edges) {
      edge.settings.codec_name = codec;
    }
    for (const EdgeConfig& edge : config.edges) {
      nodes.push_back(std::async(std::launch::async,
                                 [this, &edge, &game] { run_edge_daemon(config, edge.settings.site.id, game); }));
      wait_until([&] { return AdminClient(edge.admin_address, load_admin_secret(config.keys_directory)).is_ready(); });
    }
  }
};

TEST_F(StereoApiTest, refuses_each_invalid_eye_parameter) {
  const Application application(config, 7, twinrender_get_stereo_format(eye_format), "inter");
  twinrender_client* handle = application.client.get();
  const twinrender_pose pose{};
  std::array<twinrender_eye_view, TWINRENDER_EYE_COUNT> views{};
  const auto expect_refusal = [&](const twinrender_eye& right_eye) {
    const EyeArray invalid{eyes[0], right_eye};
    EXPECT_EQ(twinrender_client_set_eyes(handle, invalid.data()), TWINRENDER_ERROR_INVALID_EYES);
    EXPECT_EQ(twinrender_get_eye_views(invalid.data(), &pose, views.data()), TWINRENDER_ERROR_INVALID_EYES);
  };
  const twinrender_field_of_view valid = eyes[1].field_of_view;
  for (const twinrender_eye& eye : {twinrender_eye{},
                                    {.right_mm = -33, .field_of_view = valid},
                                    {.right_mm = 501, .field_of_view = valid},
                                    {.up_mm = -501, .field_of_view = valid},
                                    {.forward_mm = -32768, .field_of_view = valid},
                                    {.yaw = 8193, .field_of_view = valid},
                                    {.pitch = -8193, .field_of_view = valid},
                                    {.roll = 8193, .field_of_view = valid},
                                    {.field_of_view = {7282, 7282, 8010, -8010}},
                                    {.field_of_view = {-7282, 7282, -8010, 8010}},
                                    {.field_of_view = {-7282, 14'565, 8010, -8010}}}) {
    expect_refusal(eye);
  }
  EXPECT_EQ(twinrender_client_set_eyes(handle, nullptr), TWINRENDER_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(twinrender_client_set_eyes(nullptr, eyes.data()), TWINRENDER_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(twinrender_client_set_eyes(handle, eyes.data()), TWINRENDER_OK);
  EXPECT_EQ(twinrender_client_set_position(handle, 0, 0), TWINRENDER_OK);
  EXPECT_EQ(twinrender_client_set_eyes(handle, eyes.data()), TWINRENDER_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(twinrender_client_set_eyes(Application(config, 8, eye_format, "inter").client.get(), eyes.data()),
            TWINRENDER_ERROR_INVALID_FRAME_FORMAT);
}

TEST_F(StereoApiTest, a_game_without_stereo_refuses_the_join) {
  start_cluster(games[0], "");
  Application application(config, 7, twinrender_get_stereo_format({16, 8, false}), "tile");
  ASSERT_EQ(twinrender_client_set_eyes(application.client.get(), eyes.data()), TWINRENDER_OK);
  EXPECT_STREQ(application.play_until_event(90, TWINRENDER_EVENT_JOIN_REFUSED, "").reason, "stereo_unsupported");
}

TEST_F(StereoApiTest, a_released_mono_session_resumes_in_stereo_on_an_edge_without_room_for_both) {
  config.edges.pop_back();
  config.edges[0].settings.max_sessions = 2;
  start_cluster(get_creatures_game(), "inter");
  Application phone(config, 7, eye_format, "inter");
  phone.play_until_event(60, TWINRENDER_EVENT_JOIN_FINISHED, "completed");
  ASSERT_EQ(twinrender_client_release_session(phone.client.get()), TWINRENDER_OK);
  EXPECT_EQ(twinrender_client_release_session(phone.client.get()), TWINRENDER_OK);
  EXPECT_EQ(twinrender_client_send_input(phone.client.get(), nullptr, 0, nullptr), TWINRENDER_ERROR_SESSION_CLOSED);
  phone.client.reset();
  Application headset(config, 7, twinrender_get_stereo_format(eye_format), "inter");
  ASSERT_EQ(twinrender_client_set_eyes(headset.client.get(), eyes.data()), TWINRENDER_OK);
  EXPECT_STREQ(headset.play_until_event(90, TWINRENDER_EVENT_SESSION_STARTED, "").reason, "session_resumed");
}

class HeadsetApiTest : public StereoApiTest, public testing::WithParamInterface<std::pair<int, std::string>> {};

TEST_P(HeadsetApiTest, hands_over_beside_a_mono_player) {
  const auto& [rate_hz, codec] = GetParam();
  start_cluster(get_creatures_game(), codec.c_str());
  Application phone(config, 8, eye_format, codec.c_str());
  std::future<twinrender_event> phone_handover = std::async(std::launch::async, &Application::play_until_event, &phone,
                                                            60, TWINRENDER_EVENT_HANDOVER_FINISHED, "completed");
  const twinrender_frame_format format = twinrender_get_stereo_format(eye_format);
  Application headset(config, 7, format, codec.c_str());
  twinrender_client* handle = headset.client.get();
  ASSERT_EQ(twinrender_client_set_eyes(handle, eyes.data()), TWINRENDER_OK);
  ASSERT_EQ(twinrender_client_enable_reprojection(handle, TWINRENDER_PROJECTION_PERSPECTIVE), TWINRENDER_OK);
  headset.play_until_event(rate_hz, TWINRENDER_EVENT_HANDOVER_FINISHED, "completed");
  phone_handover.get();

  std::array<twinrender_eye_view, TWINRENDER_EYE_COUNT> views{};
  ASSERT_EQ(twinrender_get_eye_views(eyes.data(), &headset.frame.pose, views.data()), TWINRENDER_OK);
  EXPECT_EQ(static_cast<std::uint16_t>(views[1].pose.yaw - views[0].pose.yaw), eyes[1].yaw);
  EXPECT_LT(views[1].field_of_view.left, eyes[1].field_of_view.left);

  // At the frame's own pose, the display is the frame without its margin.
  twinrender_client_set_pose_prediction(handle, false);
  twinrender_client_set_pose(handle, &headset.frame.pose);
  std::array<twinrender_reprojection, TWINRENDER_EYE_COUNT> reprojections{};
  for (std::uint32_t index = 0; index < TWINRENDER_EYE_COUNT; ++index) {
    ASSERT_EQ(twinrender_client_get_reprojection(handle, get_time_ns(nullptr), index, &reprojections[index]),
              TWINRENDER_OK);
    EXPECT_TRUE(reprojections[index].is_covered);
    EXPECT_EQ(reprojections[index].pose.yaw, views[index].pose.yaw);
  }
  EXPECT_EQ(twinrender_client_get_reprojection(handle, get_time_ns(nullptr), 2, reprojections.data()),
            TWINRENDER_ERROR_INVALID_ARGUMENT);
  Bytes display(headset.pixels.size());
  ASSERT_EQ(twinrender_reproject_stereo_pixels(format, reprojections.data(), headset.pixels.data(), display.data(),
                                               display.size()),
            TWINRENDER_OK);
  // Each eye's U plane starts with the blue sky and ends with the green ground.
  const std::size_t plane_size = eye_format.width * eye_format.height / 4;
  for (const std::size_t offset : {8 * plane_size, 9 * plane_size}) {
    EXPECT_GT(display[offset + 32], 140);
    EXPECT_LT(display[offset + plane_size - 32], 128);
  }
}

INSTANTIATE_TEST_SUITE_P(HertzAndCodec, HeadsetApiTest, testing::Values(std::pair{72, "inter"}, std::pair{90, "h264"}));

}  // namespace
}  // namespace twinrender
