#include "creatures/creatures_game.h"

#include <stdexcept>

#include "creatures/camera.h"
#include "creatures/defects.h"
#include "creatures/renderer.h"
#include "creatures/rules.h"
#include "creatures/scaled_renderer.h"
#include "twinrender/codecs.h"

namespace twinrender {
namespace {

class CreaturesGame final : public Game {
 public:
  explicit CreaturesGame(std::uint32_t frame_scale) : frame_scale_(frame_scale) {}

  [[nodiscard]] const GameProfile& get_profile() const override { return profile_; }
  [[nodiscard]] const GameLogic& get_logic() const override { return rules_; }

  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    return creatures::add_defect(frame_scale_ == 1 ? creatures::create_renderer(settings)
                                                   : creatures::create_scaled_renderer(settings, frame_scale_),
                                 settings.defect, profile_.frame_format);
  }

  [[nodiscard]] std::unique_ptr<FrameCodec> create_codec(const std::string& name) const override {
    return create_frame_codec(name.empty() ? "tile" : name, profile_.frame_format);
  }

  [[nodiscard]] std::unique_ptr<StreamCodec> create_stream_codec(const std::string& name) const override {
    return twinrender::create_stream_codec(name.empty() ? profile_.default_codec_name : name, profile_.frame_format);
  }

  [[nodiscard]] std::unique_ptr<Game> create_scaled_game(std::uint32_t frame_scale) const override {
    if (frame_scale < 1 || frame_scale > creatures::frame_scale_max) {
      throw std::invalid_argument("frame_scale=" + std::to_string(frame_scale) + " is outside 1 to " +
                                  std::to_string(creatures::frame_scale_max));
    }
    return std::make_unique<CreaturesGame>(frame_scale);
  }

  [[nodiscard]] Bytes encode_move(WorldPosition position, WorldVelocity velocity) const override {
    return creatures::encode_move(position, velocity);
  }

  [[nodiscard]] Bytes encode_tap(const ViewPose& pose) const override { return creatures::encode_tap(pose.yaw); }

 private:
  std::uint32_t frame_scale_;
  GameProfile profile_{.name = "creatures",
                       .compatibility_id = 1 | std::uint64_t{frame_scale_ - 1} << 32U,
                       .frame_format = creatures::get_scaled_format(frame_scale_),
                       .visible_entity_count_max = creatures::visible_entity_count_max,
                       .warmup_tick_count = 12,
                       // Scaled frames are meant for h264, which takes most of this time. See journal/h264.md.
                       .expected_frame_cost_us =
                           frame_scale_ == 1 ? GameProfile{}.expected_frame_cost_us : 85 * frame_scale_ * frame_scale_,
                       .default_codec_name = "inter",
                       .has_inline_renderers = true,
                       .has_second_rendering = true,
                       .has_stereo = true};
  creatures::Rules rules_;
};

}  // namespace

std::unique_ptr<Game> create_creatures_game() {
  return std::make_unique<CreaturesGame>(1);
}

}  // namespace twinrender
