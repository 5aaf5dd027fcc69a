// A handle of client_host.h in virtual time. Its one site never answers.
#include <gmock/gmock.h>

#include <filesystem>

#include "protocol/seeded_random.h"
#include "sdk/client_handle.h"
#include "twinrender/client_host.h"

namespace twinrender {
namespace {

struct SentDatagram {
  Duration time{};
  std::uint32_t flow_id = 0;
  Bytes data;

  bool operator==(const SentDatagram&) const = default;
};

std::ptrdiff_t count_entries(const std::filesystem::path& directory) {
  return std::distance(std::filesystem::directory_iterator(directory), {});
}

class HostedClientTest : public testing::Test {
 protected:
  static HostedClientTest& get_test(void* user_data) { return *static_cast<HostedClientTest*>(user_data); }

  static void send_datagram(void* user_data, const twinrender_datagram* datagram) {
    HostedClientTest& test = get_test(user_data);
    EXPECT_THAT(datagram->ip, testing::ElementsAre(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 127, 0, 0, 1));
    EXPECT_EQ(datagram->port, 7101);
    test.datagrams.push_back({test.time, datagram->flow_id, {datagram->data, datagram->data + datagram->size}});
    test.nested_result = twinrender_client_set_position(test.client.get(), 0, 0);
  }

  static bool fill_random(void* user_data, std::uint8_t* bytes, std::size_t size) {
    get_test(user_data).random.fill({bytes, size});
    return get_test(user_data).has_random_bytes;
  }

  twinrender_result connect_client() {
    client.reset();
    time = {};
    random = SeededRandom(1);
    twinrender_client* handle = nullptr;
    const twinrender_result result = twinrender_client_connect_with_host(&settings, &host, nullptr, &handle);
    client.reset(handle);
    return result;
  }

  /// Returns the datagrams of a new handle that is processed only at its deadlines.
  std::vector<SentDatagram> run_client(Duration duration) {
    EXPECT_EQ(connect_client(), TWINRENDER_OK);
    EXPECT_EQ(twinrender_client_set_position(client.get(), 0, 0), TWINRENDER_OK);
    while (time < duration && !HasFailure()) {
      std::int64_t deadline_ns = 0;
      EXPECT_EQ(twinrender_client_process(client.get(), &deadline_ns), TWINRENDER_OK);
      EXPECT_GT(Duration(deadline_ns), std::exchange(time, Duration(deadline_ns)));
    }
    return std::exchange(datagrams, {});
  }

  std::string credentials = format_credentials_line({.token = {.session_id = 7}});
  twinrender_site site{"a", 0, 0, "127.0.0.1:7101"};
  twinrender_settings settings{.credentials = credentials.c_str(),
                               .sites = &site,
                               .site_count = 1,
                               .frame_format = {16, 8, false},
                               .codec = "tile",
                               .get_time_ns = [](void* user_data) { return get_test(user_data).time.count(); },
                               .user_data = this};
  twinrender_host host{send_datagram, fill_random, this};
  Duration time{};
  SeededRandom random{1};
  bool has_random_bytes = true;
  std::vector<SentDatagram> datagrams;
  twinrender_result nested_result = TWINRENDER_OK;
  ClientHandle client{nullptr, twinrender_client_destroy};
};

TEST_F(HostedClientTest, depends_only_on_the_hosts_time_and_random_bytes) {
  const std::array counts{count_entries("/proc/self/task"), count_entries("/proc/self/fd")};
  const std::vector<SentDatagram> first_run = run_client(2s);
  EXPECT_THAT(counts, testing::ElementsAre(count_entries("/proc/self/task"), count_entries("/proc/self/fd")));
  EXPECT_GT(first_run.size(), 10);
  EXPECT_TRUE(run_client(2s) == first_run);
}

TEST_F(HostedClientTest, asks_for_a_new_flow_while_no_datagram_arrives) {
  const std::vector<SentDatagram> sent = run_client(2s);
  ASSERT_EQ(sent.back().flow_id, 2);
  const Duration change_time = std::ranges::find(sent, 1, &SentDatagram::flow_id)->time;
  EXPECT_GE(change_time, 750ms);
  EXPECT_LT(change_time, 900ms);
}

TEST_F(HostedClientTest, counts_malformed_and_oversized_datagrams) {
  const Bytes own_request = run_client(1ms).front().data;
  for (const Bytes& datagram : {Bytes{}, own_request, Bytes(TWINRENDER_DATAGRAM_SIZE_MAX + 1), Bytes(1 << 20)}) {
    EXPECT_EQ(twinrender_client_receive_datagram(client.get(), datagram.data(), datagram.size()), TWINRENDER_OK);
  }
  EXPECT_EQ(twinrender_client_receive_datagram(client.get(), nullptr, 1), TWINRENDER_ERROR_INVALID_ARGUMENT);
  twinrender_status status{};
  ASSERT_EQ(twinrender_client_get_status(client.get(), &status), TWINRENDER_OK);
  EXPECT_EQ(status.rejected_datagram_count, 4);
}

TEST_F(HostedClientTest, refuses_a_call_from_a_callback_and_continues) {
  run_client(100ms);
  EXPECT_EQ(nested_result, TWINRENDER_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(twinrender_client_set_position(client.get(), 0, 0), TWINRENDER_OK);
}

TEST_F(HostedClientTest, ends_without_sending_if_the_host_has_no_random_bytes) {
  ASSERT_EQ(connect_client(), TWINRENDER_OK);
  has_random_bytes = false;
  ASSERT_EQ(twinrender_client_set_position(client.get(), 0, 0), TWINRENDER_OK);
  std::int64_t deadline_ns = 0;
  EXPECT_EQ(twinrender_client_process(client.get(), &deadline_ns), TWINRENDER_ERROR_SYSTEM);
  twinrender_status status{};
  EXPECT_EQ(twinrender_client_get_status(client.get(), &status), TWINRENDER_ERROR_SYSTEM);
  EXPECT_THAT(status.failure, testing::HasSubstr("fill_random"));
  EXPECT_EQ(connect_client(), TWINRENDER_ERROR_SYSTEM);
  EXPECT_THAT(datagrams, testing::IsEmpty());
}

TEST_F(HostedClientTest, needs_both_callbacks) {
  host.fill_random = nullptr;
  EXPECT_EQ(connect_client(), TWINRENDER_ERROR_INVALID_ARGUMENT);
  host = {nullptr, fill_random, this};
  EXPECT_EQ(connect_client(), TWINRENDER_ERROR_INVALID_ARGUMENT);
}

TEST_F(HostedClientTest, a_handle_with_threads_refuses_the_hosts_functions) {
  twinrender_client* handle = nullptr;
  ASSERT_EQ(twinrender_client_connect(&settings, &handle), TWINRENDER_OK);
  client.reset(handle);
  std::int64_t deadline_ns = 0;
  for (twinrender_client* argument : {handle, static_cast<twinrender_client*>(nullptr)}) {
    EXPECT_EQ(twinrender_client_process(argument, &deadline_ns), TWINRENDER_ERROR_INVALID_ARGUMENT);
    EXPECT_EQ(twinrender_client_receive_datagram(argument, nullptr, 0), TWINRENDER_ERROR_INVALID_ARGUMENT);
  }
}

}  // namespace
}  // namespace twinrender
