// The C API's asynchronous decoders. They report from inside their callbacks, and each picture two frames late.
#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "sdk/cluster_fixture.h"

namespace twinrender {
namespace {

class AsyncDecoderTest : public CApiClusterTest {
 protected:
  struct Picture {
    std::uint64_t tick = 0;
    Bytes pixels;
  };

  static AsyncDecoderTest& get_test(void* user_data) { return *static_cast<AsyncDecoderTest*>(user_data); }

  void start_decoding(bool has_surfaces) {
    async_decoder = {
        .create = [](void* user_data, std::uint32_t id) { get_test(user_data).create_decoder(id); },
        .submit = [](void* user_data, std::uint32_t id,
                     const twinrender_encoded_frame* encoded) { get_test(user_data).submit_frame(id, *encoded); },
        .destroy = [](void* user_data, std::uint32_t id) { get_test(user_data).destroy_decoder(id); },
        .is_lossless = true,
        .user_data = this};
    if (has_surfaces) {
      async_decoder->release_surface = [](void* user_data, std::uint32_t id, std::uint64_t surface) {
        get_test(user_data).take_surface(id, surface);
      };
    }
    start_session(0);
    handle = client.get();
  }

  void TearDown() override {
    CApiClusterTest::TearDown();
    EXPECT_THAT(pictures, testing::IsEmpty()) << "a decoder was not destroyed";
    EXPECT_THAT(lent_surfaces, testing::IsEmpty());
  }

  void create_decoder(std::uint32_t id) {
    EXPECT_LT(pictures.size(), 2);
    EXPECT_TRUE(pictures.try_emplace(id).second);
    EXPECT_GE(twinrender_client_report_decoder_ready(handle, id), TWINRENDER_OK);
  }

  void submit_frame(std::uint32_t id, const twinrender_encoded_frame& encoded) {
    std::deque<Picture>& queue = pictures.at(id);
    queue.push_back({encoded.tick, {encoded.data, encoded.data + encoded.size}});
    if (should_fail.exchange(false)) {
      EXPECT_GE(twinrender_client_report_decoder_failure(handle, id), TWINRENDER_OK);
      EXPECT_EQ(report_picture(id, queue.front()), TWINRENDER_EMPTY);
    } else if (queue.size() > 2) {
      EXPECT_GE(report_picture(id, queue.front()), TWINRENDER_OK);
      queue.pop_front();
    }
  }

  twinrender_result report_picture(std::uint32_t id, const Picture& picture) {
    if (async_decoder->release_surface == nullptr) {
      return twinrender_client_report_pixels(handle, id, picture.tick, picture.pixels.data(), picture.pixels.size());
    }
    const std::scoped_lock lock(surface_mutex);
    const twinrender_result result = twinrender_client_report_surface(handle, id, picture.tick, picture.tick);
    if (result == TWINRENDER_OK) {
      lent_surfaces.emplace(id, picture.tick);
    }
    return result;
  }

  void take_surface(std::uint32_t id, std::uint64_t surface) {
    const std::scoped_lock lock(surface_mutex);
    EXPECT_EQ(lent_surfaces.erase({id, surface}), 1);
  }

  void destroy_decoder(std::uint32_t id) {
    EXPECT_EQ(pictures.erase(id), 1);
    EXPECT_NE(twinrender_client_report_decoder_ready(handle, id), TWINRENDER_OK);
  }

  twinrender_result get_frame(std::int64_t display_time_ns) override {
    if (async_decoder->release_surface == nullptr) {
      return CApiClusterTest::get_frame(display_time_ns);
    }
    twinrender_surface surface{};
    const twinrender_result result = twinrender_client_get_surface(handle, display_time_ns, &surface, &frame);
    if (result == TWINRENDER_OK) {
      EXPECT_EQ(surface.surface, frame.tick);
      take_surface(surface.decoder_id, surface.surface);
      displayed_surfaces.push_back(surface);
    }
    return result;
  }

  twinrender_client* handle = nullptr;                    ///< Unlike client, it stays set during its destruction.
  std::map<std::uint32_t, std::deque<Picture>> pictures;  ///< By decoder.
  std::atomic<bool> should_fail = false;
  std::mutex surface_mutex;
  std::set<std::pair<std::uint32_t, std::uint64_t>> lent_surfaces;
  std::vector<twinrender_surface> displayed_surfaces;
};

TEST_F(AsyncDecoderTest, hands_over_with_pixels) {
  start_decoding(false);
  play_until_event(TWINRENDER_EVENT_HANDOVER_FINISHED, "completed", "closer_site");
  EXPECT_EQ(pixels.back(), 128);
}

TEST_F(AsyncDecoderTest, hands_over_with_surfaces_and_decays_their_luma_difference) {
  games[1].frame_hook = [](const Scene&, ByteView, MutableByteView image) {
    // The stand-in for an exposure that has not converged.
    for (std::uint8_t& luma : image.first(16 * 8)) {
      luma = static_cast<std::uint8_t>(luma < 255 ? luma + 1 : luma);
    }
  };
  start_decoding(true);
  play_until_event(TWINRENDER_EVENT_HANDOVER_FINISHED, "completed", "closer_site");
  auto blended = std::ranges::find_if(displayed_surfaces, &twinrender_surface::luma_offset);
  ASSERT_NE(blended, displayed_surfaces.end());
  EXPECT_NE(blended->decoder_id, std::prev(blended)->decoder_id);
  EXPECT_NEAR(std::abs(blended->luma_offset), 0.9, 0.25);
  for (; std::next(blended) != displayed_surfaces.end() && blended->luma_offset != 0; ++blended) {
    EXPECT_EQ(blended->luma_gain, 1);
    EXPECT_LT(std::abs(std::next(blended)->luma_offset), std::abs(blended->luma_offset));
  }
}

TEST_F(AsyncDecoderTest, the_gate_rejects_a_surface_that_differs) {
  games[1].frame_hook = [](const Scene&, ByteView, MutableByteView image) { image.back() = 0; };
  start_decoding(true);
  play_until_event(TWINRENDER_EVENT_HANDOVER_FINISHED, "cancelled", "similarity_below_threshold");
}

TEST_F(AsyncDecoderTest, a_decoder_that_has_failed_is_replaced) {
  games[1].profile.compatibility_id = 2;
  start_decoding(true);
  play_until([&] { return frame.tick > 0; });
  const std::uint32_t decoder_id = displayed_surfaces.back().decoder_id;
  should_fail = true;
  play_until([&] { return displayed_surfaces.back().decoder_id != decoder_id; });
}

TEST_F(AsyncDecoderTest, rejects_reports_and_requests_of_the_wrong_kind) {
  start_decoding(false);
  constexpr twinrender_result invalid = TWINRENDER_ERROR_INVALID_ARGUMENT;
  twinrender_surface surface{};
  EXPECT_EQ(twinrender_client_report_pixels(handle, 1, 1, pixels.data(), pixels.size()), TWINRENDER_EMPTY);
  EXPECT_EQ(twinrender_client_report_pixels(handle, 1, 1, pixels.data(), pixels.size() - 1), invalid);
  EXPECT_EQ(twinrender_client_report_pixels(handle, 1, 1, nullptr, pixels.size()), invalid);
  EXPECT_EQ(twinrender_client_report_surface(handle, 1, 1, 1), invalid);
  EXPECT_EQ(twinrender_client_report_decoder_failure(handle, 0), invalid);
  EXPECT_EQ(twinrender_client_report_decoder_ready(nullptr, 1), invalid);
  EXPECT_EQ(twinrender_client_get_surface(handle, get_time_ns(nullptr), &surface, nullptr), invalid);
}

/// A browser's combination: one thread runs the handle and its decoders.
class HostedAsyncDecoderTest : public AsyncDecoderTest {
 protected:
  HostedAsyncDecoderTest() {
    const auto send_datagram = [](void* user_data, const twinrender_datagram* datagram) {
      UdpSocket& udp_socket = *static_cast<UdpSocket*>(user_data);
      udp_socket.send_datagram({std::to_array(datagram->ip), datagram->port}, {datagram->data, datagram->size});
      udp_socket.flush();
    };
    const auto fill_random = [](void* /*user_data*/, std::uint8_t* bytes, std::size_t size) {
      SystemRandom().fill({bytes, size});
      return true;
    };
    host = {send_datagram, fill_random, &socket};
  }

  void wait_for_refresh(Duration duration) override {
    const TimePoint end_time = std::chrono::steady_clock::now() + duration;
    do {
      std::this_thread::sleep_for(200us);
      socket.receive([&](const Address& /*source*/, MutableByteView datagram) {
        EXPECT_EQ(twinrender_client_receive_datagram(handle, datagram.data(), datagram.size()), TWINRENDER_OK);
      });
      for (std::int64_t deadline_ns = 0, now_ns = get_time_ns(nullptr); deadline_ns <= now_ns;) {
        ASSERT_EQ(twinrender_client_process(handle, &deadline_ns), TWINRENDER_OK);
      }
    } while (std::chrono::steady_clock::now() < end_time);
  }

  UdpSocket socket{resolve_address("127.0.0.1:0")};
};

TEST_F(HostedAsyncDecoderTest, hands_over_with_surfaces_and_replaces_a_failed_decoder) {
  start_decoding(true);
  play_until_event(TWINRENDER_EVENT_HANDOVER_FINISHED, "completed", "closer_site");
  should_fail = true;
  play_until([&] { return !should_fail; });
  play_until([&, tick = frame.tick] { return frame.tick > tick + ticks_per_second; });
}

}  // namespace
}  // namespace twinrender
