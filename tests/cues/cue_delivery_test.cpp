// Cues from the renderer to the application, in the simulator.
#include "creatures/catch_cues.h"
#include "radios/radio_fixture.h"
#include "simulator/forwarding_game.h"

namespace twinrender {
namespace {

/// The tiny game, with an event at every cue_interval-th committed tick. Its cue's id counts the events.
class CueDelivery : public testing::TestWithParam<bool>, protected ForwardingGame {
 protected:
  CueDelivery() : ForwardingGame(get_tiny_game()) { profile_.has_inline_renderers = GetParam(); }

  void start_cluster(const Scenario& scenario) {
    cluster.emplace(scenario, static_cast<const Game&>(*this), ClusterOptions{.history = &frames_});
  }

  /// Takes the cues after each frame, as an application does.
  void play_for(Duration duration) {
    std::ignore = cluster->run_until(
        [&] {
          SimulatedDevice& player = *cluster->get_players().front();
          while (const auto cue = cluster->get_time() > 1ms ? player.get_client().poll_cue() : std::nullopt) {
            EXPECT_EQ(cue->data, Bytes(cue_size, static_cast<std::uint8_t>(cue->id)));
            const Tick displayed_tick = frames_.get_frames().back().tick;
            EXPECT_LE(cue->tick, displayed_tick);
            late_count += cue->tick < displayed_tick ? 1 : 0;
            ids.push_back(cue->id);
          }
          return false;
        },
        duration);
  }

  void expect_each_id_once(std::size_t count_min) {
    ASSERT_GE(ids.size(), count_min);
    std::vector<std::uint64_t> expected_ids(ids.size());
    std::iota(expected_ids.begin(), expected_ids.end(), ids.front());
    EXPECT_EQ(ids, expected_ids);
  }

  [[nodiscard]] std::int64_t count_completed_attempts(AttemptKind kind) const {
    return std::ranges::count_if(cluster->get_attempts("p1"), [&](const HandoverRecord& attempt) {
      return attempt.kind == kind && attempt.outcome == AttemptOutcome::completed;
    });
  }

  TickCount cue_interval = 2;
  std::size_t cue_size = 8;
  /// For how long every frame emits an event's cue. With 0, only a renderer's first frame after the event does.
  TickCount lifetime = 0;
  std::vector<std::uint64_t> ids;
  std::size_t late_count = 0;

 private:
  class CueRenderer final : public Renderer {
   public:
    explicit CueRenderer(const CueDelivery& test) : test_(test) {}

    void advance(const Scene& scene) override { renderer_->advance(scene); }
    void render(const Scene& scene, MutableByteView frame) override {
      renderer_->render(scene, frame);
      const std::uint64_t end_id = scene.state_tick / test_.cue_interval + 1;
      const std::uint64_t first_id = test_.lifetime > 0 ? end_id - std::min(end_id, test_.lifetime / test_.cue_interval)
                                                        : end_id_.value_or(end_id);
      end_id_ = std::min(end_id, first_id + std::min(cue_count_max, cue_data_size_max / test_.cue_size + excess_));
      data_.clear();
      cues_.clear();
      for (std::uint64_t id = first_id; id < *end_id_; ++id) {
        cues_.push_back({id, data_.emplace_back(test_.cue_size, static_cast<std::uint8_t>(id))});
      }
    }
    std::span<const Cue> get_cues() override { return cues_; }

   private:
    const CueDelivery& test_;
    std::size_t excess_ = test_.cue_size > cue_data_size_max ? 1 : 0;
    std::unique_ptr<Renderer> renderer_ = get_tiny_game().create_renderer({});
    std::optional<std::uint64_t> end_id_;
    std::vector<Bytes> data_;
    std::vector<Cue> cues_;
  };

  [[nodiscard]] const GameProfile& get_profile() const override { return profile_; }
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& /*settings*/) const override {
    return std::make_unique<CueRenderer>(*this);
  }

  GameProfile profile_ = get_tiny_game().get_profile();
  FrameLog frames_;

 protected:
  std::optional<SimulatedCluster> cluster;
};

TEST_P(CueDelivery, each_cue_arrives_once_with_its_frame_across_handovers) {
  start_cluster(create_riders(1, 2));
  play_for(2s);
  late_count = 0;
  play_for(17900ms);
  EXPECT_EQ(count_completed_attempts(AttemptKind::handover), 2);
  expect_each_id_once(560);
  EXPECT_EQ(late_count, 0);
}

TEST_P(CueDelivery, a_missed_frame_delays_its_cues_and_drops_none) {
  Scenario scenario = create_riders(1, 2);
  scenario.link.loss_percent = 5;
  start_cluster(scenario);
  cluster->set_datagram_filter([&](const RadioDatagram& datagram) {
    return datagram.direction == LinkDirection::uplink || cluster->get_time() % 3s < 2850ms;
  });
  play_for(19900ms);
  EXPECT_GE(count_completed_attempts(AttemptKind::handover), 1);
  expect_each_id_once(540);
  EXPECT_GT(late_count, 0);
}

TEST_P(CueDelivery, a_recovery_neither_repeats_nor_drops_the_cues_of_recent_state) {
  cue_interval = 6;
  lifetime = 3 * ticks_per_second;
  Scenario scenario = create_street(2, 10);
  add_player(scenario, 0, 0);
  start_cluster(scenario);
  play_for(4s);
  cluster->get_site("s1").crash();
  play_for(4s);
  EXPECT_EQ(count_completed_attempts(AttemptKind::recovery), 1);
  expect_each_id_once(75);
}

TEST_P(CueDelivery, every_frame_may_have_the_largest_cue) {
  cue_interval = 1;
  cue_size = cue_data_size_max;
  start_cluster(create_riders(1));
  play_for(9900ms);
  EXPECT_EQ(count_completed_attempts(AttemptKind::handover), 1);
  expect_each_id_once(540);
}

TEST_P(CueDelivery, a_larger_cue_fails_the_renderer_with_its_size) {
  cue_size = cue_data_size_max + 1;
  start_cluster(create_riders(1));
  play_for(2s);
  EXPECT_THAT(ids, testing::IsEmpty());
  EXPECT_THAT(cluster->get_site("s1").get_node().take_renderer_failures().at(0).message,
              testing::HasSubstr("1025 bytes"));
}

INSTANTIATE_TEST_SUITE_P(Renderers, CueDelivery, testing::Bool(),
                         [](const auto& test) { return test.param ? "inline" : "pooled"; });

/// The creatures, with a record of the last rendered score.
class ScoreRecordingGame final : public ForwardingGame {
 public:
  ScoreRecordingGame() : ForwardingGame(get_creatures_game()) {}

  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    return std::make_unique<RecordingRenderer>(get_game().create_renderer(settings), score);
  }

  mutable std::uint32_t score = 0;

 private:
  struct RecordingRenderer final : Renderer {
    RecordingRenderer(std::unique_ptr<Renderer> renderer, std::uint32_t& last_score)
        : target(std::move(renderer)), score(last_score) {}

    void advance(const Scene& scene) override { target->advance(scene); }
    void render(const Scene& scene, MutableByteView frame) override {
      target->render(scene, frame);
      score = creatures::get_player_data(*scene.avatar).score;
    }
    std::span<const Cue> get_cues() override { return target->get_cues(); }

    std::unique_ptr<Renderer> target;
    std::uint32_t& score;
  };
};

TEST(CatchCues, the_application_gets_one_for_each_point_of_the_score) {
  Scenario scenario = create_riders(1, 2);
  scenario.players.front().taps = {{0, 18, 8}};
  const ScoreRecordingGame game;
  SimulatedCluster cluster(scenario, game, {});
  cluster.advance_time(19500ms);
  SimulatedDevice& player = cluster.get_player("p1");
  std::uint32_t cue_count = 0;
  for (; const std::optional<FrameCue> cue = player.get_client().poll_cue(); ++cue_count) {
    EXPECT_THAT(cue->data, testing::ElementsAre(creatures::catch_cue_type, testing::_));
  }
  EXPECT_GT(cue_count, 0);
  EXPECT_EQ(cue_count, game.score);
}

}  // namespace
}  // namespace twinrender
