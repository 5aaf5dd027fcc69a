#include <gmock/gmock.h>

#include "creatures/creatures_game.h"
#include "twinrender/codecs.h"
#include "twinrender/command_line.h"

namespace twinrender {
namespace {

/// The stand-in game, with a codec for frames of 16384x16384 pixels.
class OversizedGame final : public Game {
 public:
  [[nodiscard]] const GameProfile& get_profile() const override { return base_->get_profile(); }
  [[nodiscard]] const GameLogic& get_logic() const override { return base_->get_logic(); }
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    return base_->create_renderer(settings);
  }
  [[nodiscard]] std::unique_ptr<FrameCodec> create_codec(const std::string& /*name*/) const override {
    return create_frame_codec("lz4", {.width = 16384, .height = 16384});
  }
  [[nodiscard]] Bytes encode_move(WorldPosition position, WorldVelocity velocity) const override {
    return base_->encode_move(position, velocity);
  }
  [[nodiscard]] Bytes encode_tap(const ViewPose& pose) const override { return base_->encode_tap(pose); }

 private:
  std::unique_ptr<Game> base_ = create_creatures_game();
};

TEST(EdgeStartCheck, determinism_refuses_a_frame_size_with_which_no_edge_starts) {
  std::array<std::string, 4> arguments{"twinrender", "determinism", "--duration=1", "--players=1"};
  std::array<char*, 4> pointers{};
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  EXPECT_EQ(run_command_line(pointers.size(), pointers.data(), *create_creatures_game()), 0);
  testing::internal::CaptureStderr();
  EXPECT_EQ(run_command_line(pointers.size(), pointers.data(), OversizedGame()), 2);
  EXPECT_THAT(testing::internal::GetCapturedStderr(), testing::HasSubstr("the transport carries at most"));
}

}  // namespace
}  // namespace twinrender
