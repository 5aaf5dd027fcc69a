#include "loadgen/overlap_recorder.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

TEST(OverlapRecorder, keeps_only_the_first_followed_handover_that_switches) {
  OverlapRecorder recorder;
  const Bytes frame{1};
  recorder.record_snapshot(1, {.tick = 100, .source = frame});
  recorder.record_snapshot(2, {.tick = 101, .twin = frame, .has_switched = true});
  EXPECT_FALSE(recorder.get_recording());

  recorder.record_snapshot(3, {.tick = 200, .source = frame});
  recorder.record_snapshot(4, {.tick = 200, .source = frame});
  recorder.record_snapshot(3, {.tick = 201, .source = frame, .twin = frame});
  recorder.record_snapshot(3, {.tick = 202, .twin = frame, .has_switched = true});
  recorder.record_snapshot(3, {.tick = 300, .source = frame});
  const OverlapRecorder::Recording recording = recorder.get_recording().value();
  EXPECT_EQ(recording.player_index, 3U);
  ASSERT_EQ(recording.rows.size(), 3U);
  EXPECT_EQ(recording.rows[1].twin, frame);
}

}  // namespace
}  // namespace twinrender
