#include <gmock/gmock.h>

#include "creatures/creatures_game.h"
#include "simulator/forwarding_game.h"
#include "twinrender/codecs.h"
#include "twinrender/command_line.h"

namespace twinrender {
namespace {

/// The stand-in game, with a codec for frames of 16384x16384 pixels.
class OversizedGame final : public ForwardingGame {
 public:
  using ForwardingGame::ForwardingGame;

  [[nodiscard]] std::unique_ptr<FrameCodec> create_codec(const std::string& /*name*/) const override {
    return create_frame_codec("lz4", {.width = 16384, .height = 16384});
  }
  [[nodiscard]] std::unique_ptr<StreamCodec> create_stream_codec(const std::string& /*name*/) const override {
    return nullptr;
  }
};

TEST(EdgeStartCheck, determinism_refuses_a_frame_size_with_which_no_edge_starts) {
  std::array<std::string, 4> arguments{"twinrender", "determinism", "--duration=1", "--players=1"};
  std::array<char*, 4> pointers{};
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  EXPECT_EQ(run_command_line(pointers.size(), pointers.data(), *create_creatures_game()), 0);
  testing::internal::CaptureStderr();
  EXPECT_EQ(run_command_line(pointers.size(), pointers.data(), OversizedGame(*create_creatures_game())), 2);
  EXPECT_THAT(testing::internal::GetCapturedStderr(), testing::HasSubstr("the transport carries at most"));
}

}  // namespace
}  // namespace twinrender
