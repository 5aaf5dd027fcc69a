// Handovers of a game with cosmetic particles, in the simulator.
#include "radios/radio_fixture.h"
#include "simulator/forwarding_game.h"
#include "support/cosmetic_particles.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

/// The creatures, with particles whose positions depend on the site.
class ParticleGame final : public ForwardingGame {
 public:
  enum class Masking : std::uint8_t { none, particles, whole_frame };

  ParticleGame(std::uint32_t frame_scale, Masking masking)
      : ParticleGame(get_creatures_game().create_scaled_game(frame_scale), masking) {}

  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    return std::make_unique<ParticleRenderer>(*this, settings);
  }

  mutable std::size_t frame_count = 0;
  mutable std::size_t mask_count = 0;

 private:
  struct ParticleRenderer final : Renderer {
    ParticleRenderer(const ParticleGame& owner, const RendererSettings& settings)
        : game(owner),
          base(owner.get_game().create_renderer(settings)),
          particles(owner.get_profile().frame_format, settings.site_id.back(), 8) {}

    void advance(const Scene& scene) override { base->advance(scene); }
    void render(const Scene& scene, MutableByteView frame) override {
      base->render(scene, frame);
      const MutableByteView chroma = frame.subspan(game.get_profile().frame_format.get_luma_size());
      const Bytes base_chroma(chroma.begin(), chroma.end());
      particle_mask = particles.draw_particles(scene.tick, frame);
      // Unmasked particles differ only in luma, so that one limit explains every cancellation.
      if (game.masking_ == Masking::none) {
        std::ranges::copy(base_chroma, chroma.begin());
      }
      ++game.frame_count;
    }
    bool write_cosmetic_mask(MutableByteView mask) override {
      std::ranges::transform(particle_mask, mask.begin(),
                             [&](std::uint8_t value) { return game.masking_ == Masking::whole_frame ? 1 : value; });
      ++game.mask_count;
      return game.masking_ != Masking::none;
    }

    const ParticleGame& game;
    std::unique_ptr<Renderer> base;
    CosmeticParticles particles;
    Bytes particle_mask;
  };

  ParticleGame(std::unique_ptr<Game> game, Masking masking)
      : ForwardingGame(*game), scaled_game_(std::move(game)), masking_(masking) {}

  std::unique_ptr<Game> scaled_game_;
  Masking masking_;
};

class ParticleHandoverTest : public testing::TestWithParam<const char*> {
 protected:
  ParticleHandoverTest() {
    scenario.codec_name = GetParam();
    scenario.bitrate_kbit_per_s = 1500;
  }

  /// Returns the failed limit of the report.
  std::string run_cancelled_handovers(ParticleGame::Masking masking) {
    const Evaluation evaluation = run_scenario(scenario, ParticleGame(2, masking));
    EXPECT_EQ(evaluation.get_figure("handover_count"), 0);
    EXPECT_EQ(evaluation.gate_failure_counts.size(), 1);
    const GateFailureCount& entry = evaluation.gate_failure_counts.at(0);
    EXPECT_EQ(entry.count, evaluation.get_figure("handover_cancelled_count"));
    EXPECT_THAT(format_figures_text(evaluation), testing::HasSubstr("most often in region " + entry.region));
    return entry.limit;
  }

  Scenario scenario = create_riders(2);
};

TEST_P(ParticleHandoverTest, completes_with_a_mask_that_only_overlaps_request) {
  const ParticleGame game(2, ParticleGame::Masking::particles);
  const Evaluation evaluation = run_scenario(scenario, game);
  expect_handovers_without_freeze(evaluation, 2);
  EXPECT_LE(evaluation.get_figure("flicker_p99").value(), 1);
  EXPECT_GT(evaluation.get_figure("frame_flicker_p99").value(), 10);
  // Both streams of both players write masks, only for frames that both render and for a lossy blend.
  const double blend_mask_count =
      static_cast<double>(game.mask_count) - 4 * evaluation.get_figure("extra_frames_p99").value();
  EXPECT_LE(blend_mask_count, 2 * transition_tick_count_max);
  EXPECT_EQ(blend_mask_count > 0, scenario.codec_name == "h264");
  EXPECT_LT(game.mask_count, game.frame_count / 4);
}

TEST_P(ParticleHandoverTest, is_cancelled_without_a_mask) {
  EXPECT_THAT(run_cancelled_handovers(ParticleGame::Masking::none), testing::EndsWith("_luma_difference_max"));
}

TEST_P(ParticleHandoverTest, is_cancelled_if_the_mask_covers_the_frame) {
  EXPECT_EQ(run_cancelled_handovers(ParticleGame::Masking::whole_frame), "masked_ratio_max");
}

TEST_P(ParticleHandoverTest, is_cancelled_by_a_defect_outside_the_mask) {
  scenario.sites[1].defect = "chroma";
  EXPECT_THAT(run_cancelled_handovers(ParticleGame::Masking::particles), testing::EndsWith("_chroma_difference_max"));
}

INSTANTIATE_TEST_SUITE_P(Codecs, ParticleHandoverTest, testing::Values("inter", "h264"));

TEST(ParticleHandoverKnownIssue, large_white_particles_cancel_no_handover_of_a_coarse_h264_stream) {
  Scenario scenario = create_riders(6);
  scenario.codec_name = "h264";
  scenario.link.bandwidth_kbit_per_s = 1500;
  const ParticleGame game(5, ParticleGame::Masking::particles);
  bool has_flicker_failure = false;
  for (scenario.seed = 1; scenario.seed <= 4 && !has_flicker_failure; ++scenario.seed) {
    has_flicker_failure = std::ranges::count(run_scenario(scenario, game).gate_failure_counts, "flicker_max",
                                             &GateFailureCount::limit) > 0;
  }
  EXPECT_KNOWN_FAILURE(EXPECT_FALSE(has_flicker_failure));
}

}  // namespace
}  // namespace twinrender
