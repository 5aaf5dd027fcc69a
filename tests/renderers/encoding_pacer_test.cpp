#include "edge/renderers/encoding_pacer.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

TEST(EncodingPacer, counts_the_waiting_frames_of_an_idle_renderer_toward_the_next_submissions) {
  EncodingPacer pacer(4ms);
  for (int count = 0; count < 200; ++count) {
    pacer.record_encoding(2100us);
  }
  const TimePoint now{100s};
  pacer.record_waiting_frames(now, 2);
  int submission_count = 0;
  for (; pacer.has_room(now, 2); ++submission_count) {
    pacer.record_submission(now);
  }
  // Four frames fill two poll intervals.
  EXPECT_EQ(submission_count, 2);
}

}  // namespace
}  // namespace twinrender
