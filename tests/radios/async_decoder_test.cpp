// One player with an asynchronous decoder, whose creation and pictures take virtual time.
#include <deque>
#include <set>

#include "radio_fixture.h"
#include "video/stream_codecs.h"

namespace twinrender {
namespace {

struct DecoderBehavior {
  Duration creation_time = 60ms;
  /// A picture is reported after both this time and this many later frames.
  Duration latency{};
  std::size_t held_frame_count = 0;
  bool has_surfaces = false;
  std::size_t frame_count_max = 16;
};

/// Decodes with the game's codec, and checks the contract of the client's calls.
class LateDecoders final : public DecoderFactory {
 public:
  LateDecoders(std::unique_ptr<StreamCodec> codec, const DecoderBehavior& behavior)
      : DecoderFactory(
            {codec->get_encoded_size_max(), codec->is_lossless(), behavior.has_surfaces, behavior.frame_count_max}),
        codec_(std::move(codec)),
        behavior_(behavior) {}

  std::shared_ptr<Decoder> create_decoder() override {
    EXPECT_LT(decoders_.size(), 2);
    return std::make_shared<LateDecoder>(*this, ++created_count);
  }

  void send_reports(Client& client, TimePoint now) {
    now_ = now;
    // A report may destroy its decoder.
    for (DecoderId id = 1; id <= created_count; ++id) {
      while (decoders_.contains(id) && decoders_.at(id)->try_report(client)) {
      }
    }
  }

  DecoderId created_count = 0;
  /// The surfaces that the client has accepted and not released. Each was displayed, or is still to be.
  std::set<Surface> surfaces;
  DecoderId failed_decoder_id = 0;
  DecoderId hung_decoder_id = 0;
  DecoderId unready_decoder_id = 0;

 private:
  class LateDecoder final : public Decoder {
   public:
    LateDecoder(LateDecoders& owner, DecoderId id) : Decoder(id), owner_(owner) { owner_.decoders_[id] = this; }
    ~LateDecoder() override { owner_.decoders_.erase(get_id()); }

    bool start() override {
      ready_time_ = get_id() != owner_.unready_decoder_id ? owner_.now_ + owner_.behavior_.creation_time : never;
      return false;
    }

    SubmissionResult submit_frame(const FrameLink& link, ByteView encoded, MutableByteView /*pixels*/) override {
      EXPECT_TRUE(is_ready_);
      EXPECT_LT(pictures_.size(), owner_.behavior_.frame_count_max);
      Bytes pixels(get_tiny_game().get_profile().frame_format.get_frame_size());
      EXPECT_TRUE(decoder_->decode(link, encoded, pixels));
      pictures_.push_back({link.tick, owner_.now_ + owner_.behavior_.latency, std::move(pixels)});
      return SubmissionResult::pending;
    }

    void release_surface(Surface surface) override { EXPECT_EQ(owner_.surfaces.erase(surface), 1); }

    bool try_report(Client& client) {
      const TimePoint now = owner_.now_;
      if (get_id() == owner_.failed_decoder_id) {
        return client.handle_decoder_report(now, get_id(), DecoderFailed{});
      }
      if (!is_ready_) {
        is_ready_ = now >= ready_time_;
        return is_ready_ && client.handle_decoder_report(now, get_id(), DecoderReady{});
      }
      if (get_id() == owner_.hung_decoder_id || pictures_.size() <= owner_.behavior_.held_frame_count ||
          now < pictures_.front().report_time) {
        return false;
      }
      const Picture picture = std::move(pictures_.front());
      pictures_.pop_front();
      if (!owner_.behavior_.has_surfaces) {
        return client.handle_decoder_report(now, get_id(), DecodedPixels{picture.tick, picture.pixels});
      }
      const Surface surface = ++owner_.last_surface_;
      owner_.surfaces.insert(surface);
      return client.handle_decoder_report(now, get_id(), DecodedSurface{picture.tick, surface}) ||
             owner_.surfaces.erase(surface) == 0;
    }

   private:
    struct Picture {
      Tick tick = 0;
      TimePoint report_time;
      Bytes pixels;
    };

    LateDecoders& owner_;
    std::unique_ptr<StreamDecoder> decoder_ = owner_.codec_->create_decoder();
    TimePoint ready_time_ = never;
    bool is_ready_ = false;
    std::deque<Picture> pictures_;
  };

  std::unique_ptr<StreamCodec> codec_;
  DecoderBehavior behavior_;
  std::map<DecoderId, LateDecoder*> decoders_;
  Surface last_surface_ = 0;
  TimePoint now_;
};

/// Rides through two handovers, at about 5 and 15 s.
class DecoderRide {
 public:
  explicit DecoderRide(const DecoderBehavior& behavior, std::uint64_t seed = 1,
                       const std::function<void(Scenario&)>& configure_scenario = {})
      : decoders(create_game_codec(get_tiny_game(), ""), behavior) {
    scenario_.seed = seed;
    scenario_.warmup_s = 3;
    if (configure_scenario) {
      configure_scenario(scenario_);
    }
    const auto configure_player = [&](std::size_t /*player_index*/, PlayerOptions& options) {
      options.decoders = &decoders;
      options.event_observer = [&](const ClientEvent& event) {
        if (const auto* stop = std::get_if<FramesStopped>(&event)) {
          outage_reasons.emplace_back(get_name(stop->reason));
        }
      };
    };
    cluster.emplace(scenario_, get_tiny_game(), ClusterOptions{.configure_player = configure_player, .history = &log});
  }

  void run_until(Duration end_time) {
    while (cluster->get_time() < end_time) {
      cluster->advance_time(500us);
      SimulatedDevice& device = cluster->get_player("p1");
      decoders.send_reports(device.get_client(), device.read_clock());
      while (device.get_client().has_video_work()) {
        device.get_client().run_video_work(device.read_clock(), run_in_place);
      }
    }
  }

  Evaluation run_to_end() {
    run_until(from_seconds(scenario_.duration_s));
    cluster->run_to_end();
    return cluster->evaluate_run();
  }

 private:
  Scenario scenario_ = create_riders(1, 2);

 public:
  LateDecoders decoders;
  FrameLog log;
  std::vector<std::string> outage_reasons;
  std::optional<SimulatedCluster> cluster;
};

class AsyncDecoder : public testing::TestWithParam<DecoderBehavior> {};

TEST_P(AsyncDecoder, hands_over_without_a_missed_refresh) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    DecoderRide ride(GetParam(), seed);
    const Evaluation evaluation = ride.run_to_end();
    expect_handovers_without_freeze(evaluation, 2);
    EXPECT_LT(get_longest_gap(ride.log.get_frames(), 2'000'000), tick_period + 1ms);
    EXPECT_LT(evaluation.get_figure("tap_latency_p99_ms"), 160);
    EXPECT_EQ(ride.decoders.created_count, 3);
    ride.cluster.reset();
    EXPECT_EQ(ride.decoders.surfaces.size(), GetParam().has_surfaces ? ride.log.get_frames().size() : 0);
  }
}

TEST_P(AsyncDecoder, recovers_from_a_dead_edge) {
  DecoderRide ride(GetParam(), 1,
                   [](Scenario& scenario) { scenario.faults = {{9, FaultAction::kill, FaultTarget::edge_site, 1}}; });
  const Evaluation evaluation = ride.run_to_end();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("recovery_count"), 1);
  EXPECT_LT(evaluation.get_figure("recovery_max_ms"), (GetParam().creation_time + 500ms) / 1ms);
}

TEST_P(AsyncDecoder, is_replaced_after_a_failure_or_a_hang) {
  DecoderRide ride(GetParam());
  ride.run_until(8s);
  ride.decoders.failed_decoder_id = ride.decoders.created_count;
  ride.run_until(10s);
  EXPECT_LT(get_longest_gap(ride.log.get_frames(), 8'000'000), GetParam().creation_time + 300ms);
  EXPECT_THAT(ride.outage_reasons, testing::IsEmpty());
  ride.decoders.hung_decoder_id = ride.decoders.created_count;
  const Evaluation evaluation = ride.run_to_end();
  EXPECT_LT(get_longest_gap(ride.log.get_frames(), 10'000'000), GetParam().creation_time + 1700ms);
  EXPECT_THAT(ride.outage_reasons, testing::ElementsAre("undecodable_frames"));
  EXPECT_EQ(evaluation.get_figure("handover_count"), 2);
  EXPECT_EQ(evaluation.get_figure("recovery_count"), 0);
  EXPECT_EQ(ride.decoders.created_count, 5);
}

INSTANTIATE_TEST_SUITE_P(Behaviors, AsyncDecoder,
                         testing::Values(DecoderBehavior{.latency = 1ms}, DecoderBehavior{.latency = 34ms},
                                         DecoderBehavior{.held_frame_count = 2},
                                         DecoderBehavior{.held_frame_count = 2, .has_surfaces = true},
                                         DecoderBehavior{.latency = 34ms, .has_surfaces = true, .frame_count_max = 5},
                                         DecoderBehavior{
                                             .held_frame_count = 2, .has_surfaces = true, .frame_count_max = 4},
                                         DecoderBehavior{.creation_time = 400ms, .latency = 50ms}));

TEST(AsyncDecoderLimit, hands_over_on_a_lossy_link) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    DecoderRide ride({.held_frame_count = 2, .has_surfaces = true}, seed, [](Scenario& scenario) {
      scenario.link.base_delay_ms = 12;
      scenario.link.loss_percent = 1;
    });
    expect_handovers_without_freeze(ride.run_to_end(), 2);
  }
}

TEST(AsyncDecoderLimit, a_decoder_that_never_becomes_ready_is_reported) {
  DecoderRide ride({.creation_time = 1h});
  ride.run_until(15s);
  EXPECT_EQ(ride.outage_reasons.front(), "undecodable_frames");
  EXPECT_EQ(ride.decoders.created_count, 2);
}

TEST(AsyncDecoderLimit, the_sources_decoder_is_replaced_if_it_never_becomes_ready) {
  DecoderRide ride({}, 1, [](Scenario& scenario) { scenario.sites.resize(1); });
  ride.run_until(3s);
  ride.decoders.failed_decoder_id = 1;
  ride.decoders.unready_decoder_id = 2;
  ride.run_until(16s);
  EXPECT_GT(ride.log.get_frames().back().display_us, 15'900'000);
  EXPECT_EQ(ride.decoders.created_count, 3);
}

}  // namespace
}  // namespace twinrender
