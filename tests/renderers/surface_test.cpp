#include "renderers/engine_fixture.h"
#include "video/stream_codecs.h"

namespace twinrender {
namespace {

using testing::Contains;
using testing::Field;

/// Its encoder accepts surfaces, and counts the frames of each form.
class SurfaceFrames : public EngineFixture {
 protected:
  struct Texture final : FrameSurface {
    Bytes pixels = Bytes(get_tiny_game().get_profile().frame_format.get_frame_size(), 77);
  };

  Texture texture;
  mutable int surface_count = 0;
  mutable int pixel_count = 0;

 private:
  struct Encoder final : StreamEncoder {
    Encoder(const SurfaceFrames& owner, std::unique_ptr<StreamEncoder> encoder)
        : test(owner), target(std::move(encoder)) {}
    EncodedFrame encode(const EncoderInput& input, MutableByteView encoded) override {
      ++(input.frame.empty() ? test.surface_count : test.pixel_count);
      return target->encode({input.tick, input.pose, dynamic_cast<const Texture&>(*input.surface).pixels}, encoded);
    }
    const SurfaceFrames& test;
    std::unique_ptr<StreamEncoder> target;
  };

  struct Codec final : StreamCodec {
    explicit Codec(const SurfaceFrames& owner) : test(owner) {}
    [[nodiscard]] std::size_t get_encoded_size_max() const override { return target->get_encoded_size_max(); }
    [[nodiscard]] bool can_encode_surfaces() const override { return true; }
    [[nodiscard]] std::unique_ptr<StreamEncoder> create_encoder() override {
      return std::make_unique<Encoder>(test, target->create_encoder());
    }
    [[nodiscard]] std::unique_ptr<StreamDecoder> create_decoder() override { return target->create_decoder(); }
    const SurfaceFrames& test;
    std::unique_ptr<StreamCodec> target = create_game_codec(get_tiny_game(), "");
  };

  [[nodiscard]] std::unique_ptr<StreamCodec> create_stream_codec(const std::string& /*name*/) const override {
    return std::make_unique<Codec>(*this);
  }
};

TEST_F(SurfaceFrames, reach_the_encoder_and_need_pixels_only_in_an_overlap) {
  frame_hook = [&](const RenderRequest&, RendererListener&, RenderResult& result) {
    result.surface = &texture;
    return true;
  };
  Scenario scenario = create_street(2, 24);
  scenario.client.should_verify_frames = false;
  add_arrivals(scenario, 1, join_time_s, 0, 80, 290);
  start_cluster(scenario);
  cluster->advance_time(12s);
  EXPECT_GT(surface_count, 100);
  EXPECT_EQ(pixel_count, 0);
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s2", 12s));
  EXPECT_GT(pixel_count, 0);
}

TEST_F(SurfaceFrames, a_result_without_pixels_or_surface_is_a_failure) {
  Scenario scenario = create_street(1, 12);
  scenario.client.should_verify_frames = false;
  add_arrivals(scenario, 1, join_time_s, 0);
  start_cluster(scenario);
  cluster->run_to_end();
  EXPECT_EQ(cluster->get_player_counters().frame_count, 0U);
  EXPECT_THAT(cluster->get_site("s1").get_node().take_renderer_failures(),
              Contains(Field(&RendererFailure::message, testing::HasSubstr("has no surface"))));
}

}  // namespace
}  // namespace twinrender
