#include "edge/admission/quota_detector.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

TEST(QuotaStalls, stay_periodic_if_some_span_a_whole_period) {
  const auto is_periodic = [](Duration third_interval) {
    QuotaDetector detector;
    for (int index = 0; index < 12; ++index) {
      const Duration interval = index % 3 == 0 ? third_interval : 100ms;
      detector.record_sample({.interval = interval, .stall_time = interval - 60ms, .stall_interval = interval}, 0,
                             false);
    }
    return detector.is_pacing_ineffective();
  };
  EXPECT_TRUE(is_periodic(200ms));
  EXPECT_FALSE(is_periodic(160ms));
}

}  // namespace
}  // namespace twinrender
