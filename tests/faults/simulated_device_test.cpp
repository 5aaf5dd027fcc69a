// What the figures assume of a simulated device, checked on a whole cluster in virtual time.
#include "radios/radio_fixture.h"

namespace twinrender {
namespace {

TEST(DeviceFigures, sets_its_pose_and_asks_for_a_frame_2_ms_before_each_refresh) {
  FrameLog log;
  std::ignore = run_scenario(create_riders(1), get_tiny_game(), {.history = &log});
  ASSERT_GT(log.get_frames().size(), 500);
  for (const FrameRecord& frame : std::span(log.get_frames()).subspan(10)) {
    ASSERT_LE(frame.received_us, frame.display_us - 2000);
    ASSERT_EQ(frame.decoded_us, frame.display_us - 2000);
    ASSERT_NEAR(std::remainder(frame.display_us - 2000 - frame.pose_us, refresh_interval_us), 0, 2);
  }
}

TEST(DeviceFigures, records_its_traffic_view_error_and_blackouts) {
  Scenario scenario = create_riders(10);
  scenario.link.handover_blackout_ms = 300;
  SimulatedCluster cluster(scenario, get_tiny_game());
  double byte_count = 0;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    byte_count += datagram.direction == LinkDirection::downlink ? static_cast<double>(datagram.data.size()) : 0;
    return true;
  });
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  const double bytes_per_frame = byte_count / evaluation.get_figure("frames_displayed").value();
  EXPECT_NEAR(evaluation.get_figure("bytes_per_frame").value(), bytes_per_frame, bytes_per_frame / 100);
  EXPECT_GT(evaluation.get_figure("view_error_p99_deg"), 0);
  EXPECT_EQ(evaluation.get_figure("blackout_count"), 10);
  EXPECT_EQ(evaluation.get_figure("blackouts_bridged_percent"), 0);
}

}  // namespace
}  // namespace twinrender
