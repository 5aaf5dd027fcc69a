#include "client/transport/decode_queue.h"

#include <gtest/gtest.h>

#include "client/decoding/synchronous_decoder.h"
#include "twinrender/codecs.h"

namespace twinrender {
namespace {

class DecodeQueueTest : public testing::Test {
 protected:
  DecodeQueueTest() { encode_frames(1, 3); }

  /// Each frame but the first references the one before. Every sample of a frame equals its tick.
  void encode_frames(api::Tick first_tick, api::Tick last_tick) {
    const std::unique_ptr<StreamEncoder> encoder = codec->create_encoder();
    for (api::Tick tick = first_tick; tick <= last_tick; ++tick) {
      Bytes payload(codec->get_encoded_size_max());
      const auto [link, size] = encoder->encode({tick, {}, Bytes(format.get_frame_size(), tick), {}}, payload);
      payload.resize(size);
      frames[tick] = {.header = {.tick = tick,
                                 .previous_tick = link.previous_tick,
                                 .reference_tick = link.reference_tick,
                                 .slot_index = link.slot_index},
                      .payload = std::move(payload)};
    }
  }

  void receive_frame(Tick tick, const UnlockedRunner& runner = run_in_place) {
    queue.add_frame(frames.at(tick));
    while (queue.has_work()) {
      queue.decode_next_frame({}, runner);
    }
  }

  /// Returns a sample of the newest picture, or 0.
  [[nodiscard]] int get_newest_sample() const {
    const DecodedFramePointer frame = queue.find_frame(1, frames.rbegin()->first);
    return frame ? frame->pixels.back() : 0;
  }

  static constexpr FrameFormat format{16, 8};
  std::unique_ptr<StreamCodec> codec = create_stream_codec("inter", format);
  SynchronousDecoderFactory decoders{*codec};
  DecodeQueue queue{decoders, format.get_frame_size()};
  std::map<Tick, ReceivedFrame> frames;
};

TEST_F(DecodeQueueTest, withholds_a_frame_until_its_reference_arrives_even_after_that_has_expired) {
  receive_frame(1);
  queue.expire_through(2);
  queue.discard_through(2);
  receive_frame(3);
  EXPECT_EQ(get_newest_sample(), 0);
  EXPECT_EQ(queue.get_feedback().blocked_tick, 3U);
  receive_frame(2);
  EXPECT_EQ(get_newest_sample(), 3);
  EXPECT_EQ(queue.find_frame(2, 2), nullptr);
}

TEST_F(DecodeQueueTest, decodes_a_reference_that_arrives_while_the_lock_is_released) {
  receive_frame(3);
  bool has_arrived = false;
  receive_frame(1, [&](const std::function<void()>& work) {
    work();
    if (!std::exchange(has_arrived, true)) {
      queue.add_frame(frames.at(2));
    }
  });
  EXPECT_EQ(get_newest_sample(), 3);
}

TEST_F(DecodeQueueTest, acknowledges_a_frame_at_once_and_decodes_it_when_it_is_due) {
  queue.decode_through({}, 1);
  for (const Tick tick : {1, 2, 3}) {
    receive_frame(tick);
  }
  EXPECT_EQ(queue.get_feedback().decoded_tick, 3U);
  EXPECT_EQ(get_newest_sample(), 1);
  queue.decode_through({}, 3);
  EXPECT_EQ(get_newest_sample(), 3);
}

TEST_F(DecodeQueueTest, fails_the_acknowledged_frames_behind_a_malformed_one) {
  frames.at(2).payload.pop_back();
  queue.decode_through({}, 1);
  for (const Tick tick : {1, 2, 3}) {
    receive_frame(tick);
  }
  queue.decode_through({}, 3);
  EXPECT_EQ(get_newest_sample(), 1);
  EXPECT_EQ(queue.get_feedback().decoded_tick, 1U);
  EXPECT_EQ(queue.get_feedback().failed_tick, 3U);
}

TEST_F(DecodeQueueTest, a_shared_decoder_changes_streams_only_at_a_later_keyframe) {
  receive_frame(1);
  auto borrower = std::make_shared<DecodeQueue>(decoders, format.get_frame_size());
  queue.lend_decoder(borrower);
  encode_frames(4, 5);
  for (const Tick tick : {1, 4, 5}) {
    borrower->add_frame(frames.at(tick));
    borrower->decode_through({}, tick);
  }
  EXPECT_EQ(borrower->get_feedback().failed_tick, 1U);
  ASSERT_EQ(borrower->get_frames().size(), 2U);
  EXPECT_EQ(borrower->get_frames().back()->pixels.back(), 5);

  frames.at(2).header.tick = 6;
  receive_frame(2);
  EXPECT_EQ(queue.get_feedback().failed_tick, 0U);
  borrower.reset();
  queue.decode_through({}, 8);
  EXPECT_EQ(queue.get_feedback().failed_tick, 6U);
  EXPECT_EQ(get_newest_sample(), 1);
  encode_frames(7, 8);
  receive_frame(7);
  queue.expire_through(6);
  receive_frame(8);
  EXPECT_EQ(get_newest_sample(), 8);
}

}  // namespace
}  // namespace twinrender
