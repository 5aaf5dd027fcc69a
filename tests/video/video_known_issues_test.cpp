// See the README's known issues.
#include "imaging/test_frames.h"
#include "lossy_twin.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

TEST(KnownIssue, an_accepted_lossy_blend_does_not_flicker_when_the_scene_turns_white) {
  constexpr FrameFormat format{640, 360};
  const Bytes source(format.get_frame_size(), 204);
  Bytes twin(format.get_frame_size(), 200);
  Transition transition(format, source, twin, true, lossy_block_offset_max);
  ASSERT_LE(transition.predict_flicker(), lossy_predicted_flicker_max);
  for (api::Tick ticks_after = 1; !transition.is_finished(); ++ticks_after) {
    std::ranges::fill(twin, ticks_after < 3 ? 200 : 255);
    transition.apply(ticks_after, twin);
  }
  EXPECT_KNOWN_FAILURE(EXPECT_LE(transition.get_flicker(), 1));
}

}  // namespace
}  // namespace twinrender
