// See docs/known-issues.md.
#include "imaging/test_frames.h"
#include "lossy_twin.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

TEST(KnownIssue, the_lossy_gate_rejects_a_small_faint_patch) {
  constexpr FrameFormat format{1280, 720};
  const Bytes source = create_noise_frame(format, 1, 100, 140);
  Bytes twin = source;
  // The area of 8x8 px straddles four cells.
  for (std::size_t row = 396; row < 404; ++row) {
    for (std::size_t column = 636; column < 644; ++column) {
      twin[row * format.width + column] += 8;
    }
  }
  ASSERT_FALSE(compare_frames(format, source, twin).meets_thresholds({}));
  const SignatureScores scores =
      compare_signatures(format, compute_signature(format, source), compute_signature(format, twin));
  EXPECT_KNOWN_FAILURE(EXPECT_FALSE(scores.meets_thresholds({})));
}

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
