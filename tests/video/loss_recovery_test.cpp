#include <gtest/gtest.h>

#include "lossy_playout.h"

namespace twinrender {
namespace {

const VideoClip& get_clip() {
  static const VideoClip clip = render_clip(1, crowd, 60);
  return clip;
}

class LossRecovery : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(, LossRecovery, testing::Values("inter", "h264"), [](const auto& test) { return test.param; });

TEST_P(LossRecovery, outputs_only_exact_frames_under_random_loss) {
  for (std::uint32_t seed = 0; seed < 60; ++seed) {
    std::mt19937 random(seed);
    const unsigned start_percent = 1 + random() % 30;
    const unsigned continuation_percent = random() % 90;
    bool is_lost = false;
    const PlayoutResult result =
        play_clip(GetParam(), get_clip(),
                  {.tick_count = 240,
                   .round_trip_tick_count = 1 + random() % 8,
                   .slack_tick_count = random() % 5,
                   .should_resend = random() % 2 == 0,
                   .control = {300, static_cast<std::uint32_t>(random() % 12)},
                   .is_lost = [&](Tick tick) {
                     is_lost = tick < 210 && random() % 100 < (is_lost ? continuation_percent : start_percent);
                     return is_lost;
                   }});
    EXPECT_GT(result.lost_frame_count, 0) << seed;
    EXPECT_EQ(result.wrong_frame_count, 0) << seed;
    EXPECT_EQ(result.last_decoded_tick, 240) << seed;
  }
}

TEST_P(LossRecovery, recovers_from_any_single_loss_in_one_round_trip_without_a_keyframe) {
  for (Tick lost_tick = 3; lost_tick < 40; ++lost_tick) {
    const PlayoutResult result = play_clip(
        GetParam(), get_clip(),
        {.tick_count = 50, .round_trip_tick_count = 2, .is_lost = [&](Tick tick) { return tick == lost_tick; }});
    EXPECT_EQ(result.keyframe_count, 1) << lost_tick;
    EXPECT_LE(result.missed_refresh_count, 3) << lost_tick;
  }
}

TEST_P(LossRecovery, a_timely_resend_hides_the_loss) {
  const PlayoutResult result =
      play_clip(GetParam(), get_clip(),
                {.tick_count = 200, .slack_tick_count = 2, .should_resend = true, .is_lost = [](Tick tick) {
                   return tick % 13 == 0;
                 }});
  EXPECT_EQ(result.missed_refresh_count, 0);
}

TEST_P(LossRecovery, resumes_after_a_long_blackout_without_a_keyframe) {
  const PlayoutResult result =
      play_clip(GetParam(), get_clip(), {.tick_count = 200, .is_lost = [](Tick tick) { return tick / 50 == 1; }});
  EXPECT_EQ(result.keyframe_count, 1);
  EXPECT_LE(result.missed_refresh_count, result.lost_frame_count + 1);
}

TEST_P(LossRecovery, a_decoder_failure_yields_one_keyframe) {
  VideoStream stream(GetParam(), get_clip().format);
  for (Tick tick = 1; tick < 20; ++tick) {
    stream.transmit_frame(get_clip().get_input(tick));
  }
  EXPECT_EQ(stream.decode_packet({stream.encode_frame(get_clip().get_input(20)).link, {1}}), DecodeResult::discarded);
  EXPECT_EQ(stream.decode_packet(stream.encode_frame(get_clip().get_input(21))), DecodeResult::discarded);
  stream.encoder->handle_feedback(stream.references.get_feedback());
  EXPECT_EQ(stream.transmit_frame(get_clip().get_input(22)).link.reference_tick, 0);
  EXPECT_EQ(stream.transmit_frame(get_clip().get_input(23)).link.reference_tick, 22);
}

TEST_P(LossRecovery, false_feedback_never_yields_a_wrong_or_undecodable_stream) {
  std::mt19937 random(1);
  VideoStream stream(GetParam(), get_clip().format);
  for (Tick tick = 1; tick < 500; ++tick) {
    const auto draw_tick = [&] { return random() % 8 == 0 ? tick + 2 - random() % 12 : 0; };
    stream.encoder->handle_feedback({draw_tick(), draw_tick(), draw_tick(), draw_tick()});
    ASSERT_EQ(stream.decode_packet(stream.encode_frame(get_clip().get_input(tick))), DecodeResult::decoded) << tick;
  }
}

TEST(AcknowledgedReferences, lose_no_more_refreshes_than_independent_frames) {
  for (const Tick round_trip_tick_count : {1, 2, 4}) {
    const PlayoutResult result = play_clip("inter", get_clip(),
                                           {.tick_count = 590,
                                            .round_trip_tick_count = round_trip_tick_count,
                                            .control = {.unacknowledged_tick_count_max = 0},
                                            .is_lost = [](Tick tick) { return tick % 7 == 6 || tick % 50 > 46; }});
    EXPECT_EQ(result.missed_refresh_count, result.lost_frame_count);
    EXPECT_EQ(result.keyframe_count, round_trip_tick_count);
  }
}

TEST(ReferenceTracker, discards_impossible_links) {
  VideoStream stream("tile", get_clip().format);
  const VideoPacket packet = stream.encode_frame(get_clip().get_input(5));
  for (const FrameLink& link : {FrameLink{0}, {5, 5}, {5, 3, 4}, {5, 0, 0, reference_slot_count}}) {
    EXPECT_EQ(stream.decode_packet({link, packet.encoded}), DecodeResult::discarded);
  }
  EXPECT_EQ(stream.decode_packet(packet), DecodeResult::decoded);
  EXPECT_EQ(stream.picture, get_clip().frames[4]);
  EXPECT_EQ(stream.decode_packet(packet), DecodeResult::discarded);
}

}  // namespace
}  // namespace twinrender
