#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>

#include "runtime/address_text.h"
#include "runtime/udp_socket.h"
#include "sdk/client_handle.h"
#include "support/wait_until.h"
#include "twinrender/client_decoder.h"
#include "twinrender/client_reprojection.h"

namespace twinrender {
namespace {

/// Its one site never answers.
class CApiArgumentsTest : public testing::Test {
 protected:
  twinrender_result connect_client() {
    twinrender_client* handle = nullptr;
    const twinrender_result result = twinrender_client_connect(&settings, &handle);
    EXPECT_EQ(handle != nullptr, result == TWINRENDER_OK);
    client.reset(handle);
    return result;
  }

  /// Returns the result of connecting while field has value.
  template <typename Value>
  twinrender_result connect_with(Value& field, std::type_identity_t<Value> value) {
    std::swap(field, value);
    const twinrender_result result = connect_client();
    field = value;
    return result;
  }

  UdpSocket socket{resolve_address("127.0.0.1:0")};
  std::string address = format_address(socket.get_local_address());
  std::string credentials = format_credentials_line({.token = {.session_id = 7}});
  std::array<twinrender_site, 2> sites{{{"a", 0, 0, address.c_str()}, {"a", 0, 0, address.c_str()}}};
  twinrender_settings settings{credentials.c_str(), sites.data(), 1, 1, {16, 8, true}, "tile"};
  ClientHandle client{nullptr, twinrender_client_destroy};
  std::array<std::uint8_t, 320> buffer{};
};

TEST_F(CApiArgumentsTest, a_handle_sends_handshakes_during_an_exit_handler) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  static std::function<void()> exit_handler;
  exit_handler = [&] {
    twinrender_client_set_position(client.get(), 0, 0);
    int datagram_count = 0;
    const auto count_datagram = [&](const Address&, MutableByteView) { ++datagram_count; };
    socket.receive(count_datagram);
    datagram_count = 0;
    wait_until([&] {
      socket.receive(count_datagram);
      return datagram_count > 1;
    });
  };
  const auto run_application = [&] {
    // It runs after the handlers that the library's first handshake registers.
    ASSERT_EQ(std::atexit([] { exit_handler(); }), 0);
    ASSERT_EQ(connect_client(), TWINRENDER_OK);
    exit_handler();
    std::exit(0);  // NOLINT(concurrency-mt-unsafe): the library's threads must tolerate it.
  };
  EXPECT_EXIT(run_application(), testing::ExitedWithCode(0), "");
}

TEST_F(CApiArgumentsTest, connect_names_the_invalid_setting) {
  ASSERT_EQ(connect_client(), TWINRENDER_OK);
  const std::string negative_digit = "-1" + credentials.substr(2);
  for (const char* text : {static_cast<const char*>(nullptr), "", "abc", negative_digit.c_str()}) {
    EXPECT_EQ(connect_with(settings.credentials, text), TWINRENDER_ERROR_INVALID_CREDENTIALS);
  }
  for (const char* text : {static_cast<const char*>(nullptr), "localhost:1", "127.0.0.1", "127.0.0.1:0", "::1:1"}) {
    EXPECT_EQ(connect_with(sites[0].address, text), TWINRENDER_ERROR_INVALID_SITE);
  }
  EXPECT_EQ(connect_with(sites[0].id, std::string(129, 'x').c_str()), TWINRENDER_ERROR_INVALID_SITE);
  EXPECT_EQ(connect_with(sites[0].latitude, NAN), TWINRENDER_ERROR_INVALID_SITE);
  EXPECT_EQ(connect_with(settings.site_count, 0), TWINRENDER_ERROR_INVALID_SITE);
  EXPECT_EQ(connect_with(settings.site_count, 2), TWINRENDER_ERROR_INVALID_SITE);
  for (const std::uint32_t width : {0U, 12U, 4104U}) {
    EXPECT_EQ(connect_with(settings.frame_format.width, width), TWINRENDER_ERROR_INVALID_FRAME_FORMAT);
  }
  EXPECT_EQ(connect_with(settings.codec, "h264"), TWINRENDER_ERROR_INVALID_CODEC);
  EXPECT_EQ(connect_with(settings.codec, nullptr), TWINRENDER_ERROR_INVALID_CODEC);
  EXPECT_EQ(connect_with(settings.join_payload_size, 1), TWINRENDER_ERROR_INVALID_ARGUMENT);
  settings.join_payload = buffer.data();
  EXPECT_EQ(connect_with(settings.join_payload_size, 129), TWINRENDER_ERROR_PAYLOAD_TOO_LARGE);
}

TEST_F(CApiArgumentsTest, reprojection_rejects_invalid_arguments) {
  settings.get_time_ns = [](void*) { return std::int64_t{5}; };
  ASSERT_EQ(connect_client(), TWINRENDER_OK);
  twinrender_client* handle = client.get();
  twinrender_reprojection reprojection{};
  EXPECT_EQ(twinrender_client_get_reprojection(handle, 5, 0, &reprojection), TWINRENDER_ERROR_INVALID_ARGUMENT);
  ASSERT_EQ(twinrender_client_enable_reprojection(handle, TWINRENDER_PROJECTION_PERSPECTIVE), TWINRENDER_OK);
  EXPECT_EQ(twinrender_client_get_reprojection(handle, INT64_MIN, 0, &reprojection), TWINRENDER_EMPTY);
  auto display = buffer;
  const twinrender_frame_format format = settings.frame_format;
  for (const twinrender_result result : {
           twinrender_client_enable_reprojection(handle, twinrender_projection{}),
           twinrender_client_get_reprojection(handle, 5, 1, &reprojection),
           twinrender_client_get_reprojection(handle, 5, 0, nullptr),
           twinrender_client_get_reprojection(handle, INT64_MAX, 0, &reprojection),
           twinrender_reproject_pixels(format, nullptr, buffer.data(), display.data(), buffer.size()),
           twinrender_reproject_pixels(format, &reprojection, buffer.data(), buffer.data(), buffer.size()),
           twinrender_reproject_pixels({8, 8, false}, &reprojection, buffer.data(), &buffer[95], 96),
           twinrender_reproject_pixels(format, &reprojection, buffer.data(), display.data(), buffer.size() - 1),
       }) {
    EXPECT_EQ(result, TWINRENDER_ERROR_INVALID_ARGUMENT);
  }
  EXPECT_EQ(twinrender_reproject_pixels({}, &reprojection, buffer.data(), display.data(), buffer.size()),
            TWINRENDER_ERROR_INVALID_FRAME_FORMAT);
}

TEST_F(CApiArgumentsTest, the_decoder_count_is_at_least_2_and_is_set_before_the_join) {
  ASSERT_EQ(connect_client(), TWINRENDER_OK);
  EXPECT_EQ(twinrender_client_set_decoder_count_max(client.get(), 1), TWINRENDER_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(twinrender_client_set_decoder_count_max(client.get(), UINT32_MAX), TWINRENDER_OK);
  ASSERT_EQ(twinrender_client_set_position(client.get(), 0, 0), TWINRENDER_OK);
  EXPECT_EQ(twinrender_client_set_decoder_count_max(client.get(), 2), TWINRENDER_ERROR_INVALID_ARGUMENT);
}

TEST_F(CApiArgumentsTest, invalid_calls_fail_and_leave_the_handle_usable) {
  settings.get_time_ns = [](void*) { return std::int64_t{5}; };
  ASSERT_EQ(connect_client(), TWINRENDER_OK);
  twinrender_client* handle = client.get();
  twinrender_status status;
  const twinrender_pose pose{};
  ASSERT_EQ(twinrender_get_frame_size(settings.frame_format), buffer.size());
  for (const twinrender_result result : {
           twinrender_client_connect(&settings, nullptr),
           twinrender_client_get_status(nullptr, &status),
           twinrender_client_get_status(handle, nullptr),
           twinrender_client_poll_event(handle, nullptr),
           twinrender_client_set_pose(handle, nullptr),
           twinrender_client_set_pose_sample(handle, &pose, INT64_MAX),
           twinrender_client_set_pose_sample(handle, &pose, INT64_MIN),
           twinrender_client_get_pose_lead(handle, nullptr),
           twinrender_client_set_view_margin(handle, -1),
           twinrender_client_set_view_margin(handle, NAN),
           twinrender_client_set_latency_budget(handle, -1),
           twinrender_client_set_latency_budget(handle, 200'000'001),
           twinrender_client_send_input(handle, nullptr, 1, nullptr),
           twinrender_client_set_position(handle, 91, 0),
           twinrender_client_set_position(handle, 0, NAN),
           twinrender_client_set_refresh_rate(handle, 0),
           twinrender_client_set_refresh_rate(handle, NAN),
           twinrender_client_get_frame(handle, 5, buffer.data(), buffer.size() - 1, nullptr),
           twinrender_client_get_frame(handle, INT64_MAX, buffer.data(), buffer.size(), nullptr),
       }) {
    EXPECT_EQ(result, TWINRENDER_ERROR_INVALID_ARGUMENT);
  }
  EXPECT_EQ(twinrender_client_get_frame(handle, INT64_MIN, buffer.data(), buffer.size(), nullptr), TWINRENDER_EMPTY);
  EXPECT_EQ(twinrender_client_get_frame(handle, 5, buffer.data(), buffer.size(), nullptr), TWINRENDER_EMPTY);
  EXPECT_EQ(twinrender_client_set_credentials(handle, format_credentials_line({.token = {.session_id = 8}}).c_str()),
            TWINRENDER_ERROR_INVALID_CREDENTIALS);
  EXPECT_EQ(twinrender_client_set_credentials(handle, credentials.c_str()), TWINRENDER_OK);
  EXPECT_EQ(twinrender_client_send_input(handle, buffer.data(), 129, nullptr), TWINRENDER_ERROR_PAYLOAD_TOO_LARGE);
  for (int index = 0; index < 256; ++index) {
    ASSERT_EQ(twinrender_client_send_input(handle, buffer.data(), 128, nullptr), TWINRENDER_OK);
  }
  EXPECT_EQ(twinrender_client_send_input(handle, buffer.data(), 1, nullptr), TWINRENDER_ERROR_QUEUE_FULL);
  ASSERT_EQ(twinrender_client_get_status(handle, &status), TWINRENDER_OK);
  EXPECT_EQ(status.pending_input_count, 256);
}

TEST_F(CApiArgumentsTest, an_exception_from_a_callback_becomes_an_error_code) {
  settings.get_time_ns = [](void*) -> std::int64_t { throw std::runtime_error("no clock"); };
  ASSERT_EQ(connect_client(), TWINRENDER_OK);
  EXPECT_EQ(twinrender_client_set_position(client.get(), 0, 0), TWINRENDER_ERROR_INTERNAL);
  twinrender_status status;
  EXPECT_EQ(twinrender_client_get_status(client.get(), &status), TWINRENDER_ERROR_INTERNAL);
  EXPECT_STREQ(status.failure, "no clock");
  EXPECT_STRNE(twinrender_describe_result(TWINRENDER_ERROR_INTERNAL), twinrender_describe_result(-99));
}

TEST_F(CApiArgumentsTest, an_asynchronous_decoder_needs_its_callbacks_and_a_valid_frame_count) {
  const auto connect_with_decoder = [&](const twinrender_async_decoder& decoder) {
    twinrender_client* handle = nullptr;
    const twinrender_result result = twinrender_client_connect_with_async_decoder(&settings, &decoder, &handle);
    client.reset(handle);
    return result;
  };
  const auto ignore = [](void* /*user_data*/, std::uint32_t /*decoder_id*/, auto... /*arguments*/) {};
  EXPECT_EQ(connect_with_decoder({nullptr, ignore, ignore}), TWINRENDER_ERROR_INVALID_CODEC);
  EXPECT_EQ(connect_with_decoder({ignore, nullptr, ignore}), TWINRENDER_ERROR_INVALID_CODEC);
  EXPECT_EQ(connect_with_decoder({ignore, ignore, nullptr}), TWINRENDER_ERROR_INVALID_CODEC);
  EXPECT_EQ(connect_with_decoder({ignore, ignore, ignore, nullptr, 1}), TWINRENDER_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(connect_with_decoder({ignore, ignore, ignore, nullptr, 33}), TWINRENDER_ERROR_INVALID_ARGUMENT);
  ASSERT_EQ(connect_with_decoder({ignore, ignore, ignore, ignore, 32}), TWINRENDER_OK);
  EXPECT_EQ(twinrender_client_get_frame(client.get(), 0, buffer.data(), buffer.size(), nullptr),
            TWINRENDER_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(twinrender_client_report_pixels(client.get(), 1, 1, buffer.data(), buffer.size()),
            TWINRENDER_ERROR_INVALID_ARGUMENT);
}

}  // namespace
}  // namespace twinrender
