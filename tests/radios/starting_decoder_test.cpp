// An asynchronous decoder that starts up with its first keyframe, as hardware decoders do.
#include "support/simulated_street.h"
#include "video/stream_codecs.h"

namespace twinrender {
namespace {

/// Its decoders return a surface for each frame, without decoding it.
class StartingDecoders final : public DecoderFactory {
 public:
  StartingDecoders(Duration creation_time, Duration first_picture_time)
      : DecoderFactory({create_game_codec(get_tiny_game(), "")->get_encoded_size_max(), true, true, 16}),
        creation_time_(creation_time),
        first_picture_time_(first_picture_time) {}

  std::shared_ptr<Decoder> create_decoder() override { return std::make_shared<StartingDecoder>(*this, ++last_id_); }

  void serve_client(Client& client, TimePoint now) {
    for (now_ = now; !reports_.empty() && reports_.begin()->first <= now;) {
      const auto [id, report] = reports_.extract(reports_.begin()).mapped();
      std::ignore = client.handle_decoder_report(now, id, report);
    }
    while (client.has_video_work()) {
      client.run_video_work(now, run_in_place);
    }
  }

 private:
  class StartingDecoder final : public Decoder {
   public:
    StartingDecoder(StartingDecoders& owner, DecoderId id) : Decoder(id), owner_(owner) {}

    bool start() override {
      owner_.reports_.emplace(owner_.now_ + owner_.creation_time_, std::pair(get_id(), DecoderReady{}));
      return false;
    }
    SubmissionResult submit_frame(const FrameLink& link, ByteView /*encoded*/, MutableByteView /*pixels*/) override {
      picture_time_min_ = std::min(picture_time_min_, owner_.now_ + owner_.first_picture_time_);
      owner_.reports_.emplace(std::max(owner_.now_, picture_time_min_),
                              std::pair(get_id(), DecodedSurface{link.tick, ++owner_.last_surface_}));
      return SubmissionResult::pending;
    }
    void release_surface(Surface /*surface*/) override {}

   private:
    StartingDecoders& owner_;
    TimePoint picture_time_min_ = never;
  };

  Duration creation_time_;
  Duration first_picture_time_;
  TimePoint now_;
  DecoderId last_id_ = 0;
  Surface last_surface_ = 0;
  std::multimap<TimePoint, std::pair<DecoderId, DecoderReport>> reports_;
};

TEST(SlowFirstPicture, join_stays_at_the_nearest_edge) {
  const auto find_joined_site = [](Duration creation_time, Duration first_picture_time) {
    Scenario scenario = create_street(6, 10);
    add_player(scenario, 0, 0);
    StartingDecoders decoders(creation_time, first_picture_time);
    SimulatedCluster cluster(scenario, get_tiny_game(), {.configure_player = [&](std::size_t, PlayerOptions& options) {
                               options.decoders = &decoders;
                             }});
    SimulatedDevice& device = cluster.get_player("p1");
    while (cluster.get_player_counters().frame_count == 0 && cluster.get_time() < 8s) {
      cluster.advance_time(1ms);
      decoders.serve_client(device.get_client(), device.read_clock());
    }
    EXPECT_GT(cluster.get_player_counters().frame_count, 0U);
    return std::string(device.get_status().serving_site_id);
  };
  ASSERT_EQ(find_joined_site(700ms, 0ms), "s1");
  EXPECT_EQ(find_joined_site(0ms, 700ms), "s1");
  EXPECT_EQ(find_joined_site(0ms, 1200ms), "s1");
}

}  // namespace
}  // namespace twinrender
