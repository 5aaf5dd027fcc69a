#include "client/rate/stream_losses.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr StreamLosses saturated_stream{.counts = {.lost_count = 1}, .is_edge_saturated = true};

/// Returns the estimate after half a second with streams in every tick.
double estimate_loss_ratio(const std::vector<StreamLosses>& streams) {
  LinkEstimator link;
  for (TimePoint now{1h}; now < TimePoint{1h} + 500ms; now += tick_period) {
    record_stream_losses(now, streams, 0, link);
  }
  return link.get_estimate().loss_share;
}

TEST(StreamLosses, of_a_saturated_edge_are_not_those_of_the_radio) {
  EXPECT_EQ(estimate_loss_ratio({saturated_stream}), 0);
  EXPECT_EQ(estimate_loss_ratio({saturated_stream, {}}), 0);
}

TEST(StreamLosses, of_a_twin_count_in_full_beside_a_saturated_source) {
  const StreamLosses twin{.counts = {.lost_count = 1}};
  EXPECT_GT(estimate_loss_ratio({twin}), lossy_loss_share);
  EXPECT_EQ(estimate_loss_ratio({saturated_stream, twin}), estimate_loss_ratio({twin}));
}

}  // namespace
}  // namespace twinrender
