// Runs one player's video work as the C API's video thread does, with steps that take virtual time.
#include "radio_fixture.h"
#include "support/known_issue.h"
#include "video/stream_codecs.h"

namespace twinrender {
namespace {

struct DecoderTimes {
  Duration creation_time{};
  Duration decode_time{};
  Duration destruction_time{};
};

/// Adds the time of each call to the codec's busy time. As in the C API, a creation waits for the destructions.
class TimedCodec final : public StreamCodec {
 public:
  TimedCodec(std::unique_ptr<StreamCodec> codec, const DecoderTimes& times) : codec_(std::move(codec)), times_(times) {}

  [[nodiscard]] std::size_t get_encoded_size_max() const override { return codec_->get_encoded_size_max(); }
  std::unique_ptr<StreamEncoder> create_encoder() override { return codec_->create_encoder(); }
  std::unique_ptr<StreamDecoder> create_decoder() override {
    busy_time_ += std::max(destruction_end_time_ - now_, Duration{}) + times_.creation_time;
    return std::make_unique<TimedDecoder>(*this);
  }
  [[nodiscard]] bool can_create_decoder() const override { return now_ >= destruction_end_time_; }
  void set_time(Duration now) { now_ = now; }
  [[nodiscard]] Duration take_busy_time() { return std::exchange(busy_time_, {}); }

 private:
  class TimedDecoder final : public StreamDecoder {
   public:
    explicit TimedDecoder(TimedCodec& codec) : codec_(codec), decoder_(codec.codec_->create_decoder()) {}
    ~TimedDecoder() override {
      codec_.destruction_end_time_ =
          std::max(codec_.destruction_end_time_, codec_.now_) + codec_.times_.destruction_time;
    }

    bool decode(const FrameLink& link, ByteView encoded, MutableByteView frame) override {
      codec_.busy_time_ += codec_.times_.decode_time;
      return decoder_->decode(link, encoded, frame);
    }

   private:
    TimedCodec& codec_;
    std::unique_ptr<StreamDecoder> decoder_;
  };

  std::unique_ptr<StreamCodec> codec_;
  DecoderTimes times_;
  Duration busy_time_{};
  Duration now_{};
  Duration destruction_end_time_{};
};

/// Rides through two handovers. With should_crash, the first destination crashes at its switch.
Evaluation run_with_decoder(const DecoderTimes& times, std::uint64_t seed, bool should_crash = false) {
  constexpr Duration poll_interval = 200us;
  Scenario scenario = create_riders(1, 2);
  scenario.seed = seed;
  scenario.warmup_s = 3;
  const auto codec = std::make_shared<TimedCodec>(create_game_codec(get_tiny_game(), ""), times);
  SimulatedCluster cluster(scenario, get_tiny_game(),
                           {.configure_player = [&](std::size_t, PlayerOptions& options) { options.codec = codec; }});
  cluster.advance_time(poll_interval);
  SimulatedDevice& device = cluster.get_player("p1");
  Client& client = device.get_client();
  client.defer_video_work();
  while (cluster.get_time() < from_seconds(scenario.duration_s)) {
    codec->set_time(cluster.get_time());
    if (should_crash && device.get_status().serving_site_id == "s2") {
      should_crash = false;
      cluster.get_site("s2").crash();
    }
    if (!client.has_video_work()) {
      cluster.advance_time(poll_interval);
      continue;
    }
    const TimePoint start_time = device.read_clock();
    const VideoStep step = client.run_video_work(start_time, [&](const std::function<void()>& work) {
      work();
      cluster.advance_time(poll_interval + codec->take_busy_time());
    });
    client.record_video_work_time(step, device.read_clock() - start_time);
  }
  cluster.run_to_end();
  return cluster.evaluate_run();
}

class SlowDecoder : public testing::TestWithParam<DecoderTimes> {};

TEST_P(SlowDecoder, hands_over_without_a_freeze) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    expect_handovers_without_freeze(run_with_decoder(GetParam(), seed), 2);
  }
}

INSTANTIATE_TEST_SUITE_P(CreationAndDecodeTimes, SlowDecoder,
                         testing::Values(DecoderTimes{0ms, 9ms}, DecoderTimes{0ms, 11ms}, DecoderTimes{30ms, 0ms},
                                         DecoderTimes{60ms, 1ms}, DecoderTimes{100ms, 2ms}, DecoderTimes{60ms, 9ms}),
                         [](const testing::TestParamInfo<DecoderTimes>& times) {
                           return fmt::format("{}_ms_{}_ms", times.param.creation_time / 1ms,
                                              times.param.decode_time / 1ms);
                         });

TEST(SlowDecoderLimit, a_twin_that_falls_behind_its_refreshes_continues_at_a_keyframe) {
  // With these seeds, the gate takes longer than the slack that the decoder's creation leaves.
  for (const std::uint64_t seed : {37, 201, 224, 225, 246, 272}) {
    SCOPED_TRACE(seed);
    expect_handovers_without_freeze(run_with_decoder({60ms, 9ms}, seed), 2);
  }
}

TEST(SlowDecoderLimit, a_twin_without_decoder_time_does_not_freeze_the_source) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_EQ(run_with_decoder({20ms, 15ms}, seed).get_figure("missed_refresh_count"), 0) << "seed=" << seed;
  }
}

TEST(SlowDecoderLimit, a_join_and_a_recovery_await_a_slow_creation) {
  const Evaluation evaluation = run_with_decoder({.creation_time = 900ms}, 1, true);
  EXPECT_GE(evaluation.get_figure("recovery_count"), 1);
  // Such a creation freezes each handover, as the manual says.
  const std::string verdict = format_verdict_text(evaluation.violations);
  EXPECT_EQ(verdict.find("VIOLATED: recovery"), std::string::npos) << verdict;
}

TEST(SlowDecoderLimit, a_recovery_does_not_wait_for_a_destruction) {
  for (const Duration destruction_time : {1500ms, 3000ms, 60'000ms}) {
    const Evaluation evaluation = run_with_decoder({.destruction_time = destruction_time}, 1, true);
    EXPECT_EQ(evaluation.get_figure("recovery_count"), 1);
    EXPECT_LT(evaluation.get_figure("recovery_max_ms"), 500);
    EXPECT_TRUE(have_promises_held(evaluation));
  }
}

TEST(KnownIssue, handovers_complete_with_a_decoder_that_takes_most_of_a_tick) {
  const Evaluation evaluation = run_with_decoder({20ms, 15ms}, 1);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(evaluation.get_figure("handover_count"), 2));
}

}  // namespace
}  // namespace twinrender
