#include "creatures/creatures_game.h"

#include "creatures/camera.h"
#include "creatures/defects.h"
#include "creatures/renderer.h"
#include "creatures/rules.h"
#include "twinrender/codecs.h"

namespace twinrender {
namespace {

class CreaturesGame final : public Game {
 public:
  [[nodiscard]] const GameProfile& get_profile() const override { return profile_; }
  [[nodiscard]] const GameLogic& get_logic() const override { return rules_; }

  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    return creatures::add_defect(creatures::create_renderer(settings), settings.defect);
  }

  [[nodiscard]] std::unique_ptr<FrameCodec> create_codec(const std::string& name) const override {
    return create_frame_codec(name.empty() ? profile_.default_codec_name : name, profile_.frame_format);
  }

  [[nodiscard]] Bytes encode_move(WorldPosition position, WorldVelocity velocity) const override {
    return creatures::encode_move(position, velocity);
  }

  [[nodiscard]] Bytes encode_tap(const ViewPose& pose) const override { return creatures::encode_tap(pose.yaw); }

 private:
  GameProfile profile_{.name = "creatures",
                       .compatibility_id = 1,
                       .frame_format = creatures::frame_format,
                       .visible_entity_count_max = creatures::visible_entity_count_max,
                       .warmup_tick_count = 12,
                       .default_codec_name = "tile"};
  creatures::Rules rules_;
};

}  // namespace

std::unique_ptr<Game> create_creatures_game() {
  return std::make_unique<CreaturesGame>();
}

}  // namespace twinrender
