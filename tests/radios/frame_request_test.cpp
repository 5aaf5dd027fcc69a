// GapMeter and ResendRequester, on one stream whose edge the test plays.
#include <gmock/gmock.h>

#include "client/decoding/synchronous_decoder.h"
#include "client/requests/resend_requester.h"
#include "protocol/seeded_random.h"
#include "simulator/tiny_game.h"
#include "video/stream_codecs.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration round_trip = 10ms;
constexpr Duration overdue_time = 8ms;
constexpr Duration lead = 120ms;
constexpr Tick first_tick = 6000;

/// Ten ticks have been requested, and the frame of the first has arrived.
class FrameRequestTest : public testing::Test, public DatagramSender {
 protected:
  FrameRequestTest() {
    context.timeline.add_clock_reading(start_time, {1, start_time.time_since_epoch()}, {});
    context.requested_tick = first_tick;
    std::ignore = meter.measure_gap(start_time, context, stream, requests);
    for (int index = 0; index < 10; ++index) {
      context.requested_tick = first_tick + index;
      requests.add_request({{.tick = first_tick + index, .state_lag = 8}, get_time(index, -round_trip), round_trip});
    }
    deliver_frame(0, 0ms);
  }

  /// Returns the earliest arrival of the frame at index, plus delay.
  [[nodiscard]] TimePoint get_time(int index, Duration delay) const {
    return context.timeline.get_arrival_deadline(first_tick + index) - lead + round_trip + delay;
  }

  void deliver_frame(int index, Duration delay, bool is_edge_late = false) {
    const Tick tick = first_tick + index;
    const TimePoint time = get_time(index, delay);
    Bytes payload;
    WireWriter{payload}(
        FrameHeader{.tick = tick, .state_tick = tick - 8, .edge_delay_ms = to_saturated_ms(is_edge_late ? delay : 0ms)},
        StreamStatus{.echoed_time = time.time_since_epoch() - round_trip, .is_edge_late = is_edge_late}, Bytes{});
    const auto payload_size = static_cast<std::uint32_t>(payload.size());
    payload.resize(get_shard_layout(payload_size, shard_size_max).get_padded_size());
    Bytes datagram;
    edge_cipher.seal(encode_message(DownlinkMessage{FrameShard{tick, payload_size, 0, 1, payload}}), datagram);
    ReceivedFrame frame = stream.handle_datagram(time, datagram, {}).value().frame.value();
    frame.header.previous_tick = frame.header.reference_tick = index == 0 ? Tick{} : tick - 1;
    stream.accept_frame(std::move(frame));
  }

  void send_segments(const Address& /*destination*/, ByteView data, std::size_t /*segment_size*/) override {
    Bytes datagram(data.begin(), data.end());
    const UplinkMessage message = decode_message<UplinkMessage>(edge_cipher.open(datagram).value().plaintext).value();
    for (const RepeatedRequest& repeated : std::get<ResendRequest>(message).requests) {
      repeated_indexes.push_back(repeated.request.tick - first_tick);
    }
  }

  std::vector<TickCount> request_resends(TimePoint now) {
    resends.request_resends(now, std::array{&stream}, lead, overdue_time);
    return std::exchange(repeated_indexes, {});
  }
  std::optional<Gap> measure_gap(TimePoint now) { return meter.measure_gap(now, context, stream, requests); }

  const TimePoint start_time{99'500ms};
  SeededRandom random{1};
  SynchronousDecoderFactory decoders{create_game_codec(get_tiny_game(), "")};
  ClientContext context{{.sites = std::make_shared<SiteList>(SiteList{{"s1"}}),
                         .frame_format = get_tiny_game().get_profile().frame_format},
                        decoders,
                        *this,
                        random};
  StreamCipher edge_cipher{context.settings.credentials.session_key, {}, DatagramType::downlink};
  Stream stream{start_time, context.settings, decoders, *this, {}, {}, round_trip};
  RequestLog requests;
  GapMeter meter;
  ResendRequester resends{context, requests};
  std::vector<TickCount> repeated_indexes;
};

using GapMeterTest = FrameRequestTest;
using ResendRequesterTest = FrameRequestTest;

TEST_F(GapMeterTest, a_run_of_late_frames_is_one_gap_of_their_largest_delay) {
  deliver_frame(1, 50ms);
  deliver_frame(2, 34ms);
  EXPECT_FALSE(measure_gap(get_time(2, 34ms)));
  deliver_frame(3, 18ms);
  const Gap gap = measure_gap(get_time(3, 18ms)).value();
  EXPECT_EQ(gap.length, 50ms);
  EXPECT_FALSE(gap.is_edge_pause);
}

TEST_F(GapMeterTest, each_pause_of_a_late_edge_is_a_gap) {
  for (const int index : {1, 4}) {
    deliver_frame(index, 30ms, true);
    deliver_frame(index + 1, 14ms, true);
    deliver_frame(index + 2, 0ms, true);
  }
  EXPECT_TRUE(measure_gap(get_time(6, 0ms)).value().is_edge_pause);
  EXPECT_TRUE(measure_gap(get_time(6, 0ms)).value().is_edge_pause);
  EXPECT_FALSE(measure_gap(get_time(6, 0ms)));
}

TEST_F(ResendRequesterTest, repeats_an_overdue_request_at_intervals_until_its_frame_arrives) {
  EXPECT_THAT(request_resends(get_time(1, overdue_time - 1ms)), IsEmpty());
  EXPECT_THAT(request_resends(get_time(1, overdue_time)), ElementsAre(1));
  EXPECT_THAT(request_resends(get_time(1, overdue_time + 1ms)), IsEmpty());
  EXPECT_THAT(request_resends(get_time(2, overdue_time)), ElementsAre(1, 2));
  deliver_frame(2, overdue_time);
  EXPECT_THAT(request_resends(get_time(2, overdue_time + resend_interval)), ElementsAre(1));
}

TEST_F(ResendRequesterTest, asks_a_late_edge_only_after_a_later_frame) {
  deliver_frame(1, 20ms, true);
  EXPECT_THAT(request_resends(get_time(2, 30ms)), IsEmpty());
  deliver_frame(3, 20ms, true);
  EXPECT_THAT(request_resends(get_time(3, 20ms)), ElementsAre(2));
}

TEST_F(ResendRequesterTest, stops_once_the_link_has_been_silent_for_longer_than_the_slack) {
  EXPECT_THAT(request_resends(get_time(1, lead)), IsEmpty());
}

}  // namespace
}  // namespace twinrender
