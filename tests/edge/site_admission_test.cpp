#include "edge/site_admission.h"

#include <gtest/gtest.h>

#include "protocol/seeded_random.h"

namespace twinrender {
namespace {

struct DiscardingSender final : MessageSender {
  void send_message(ConnectionId /*connection_id*/, Bytes /*message*/) override {}
};

TEST(SiteAdmission, refuses_every_request_while_another_edge_owns_the_site) {
  const EdgeSettings settings;
  const GameProfile profile{.view_range_cm = 10'000};
  DiscardingSender sender;
  FeedClient feed({.feed_node_count = 1}, profile, sender);
  const EdgeView view{.is_site_owner = false};
  const FeedLagMonitor lag_monitor(feed, view);
  InstanceTable table(feed, 1);
  const WorkerPool workers;
  SeededRandom random(1);
  SiteAdmission admission({settings, profile, 1, feed, view, lag_monitor, table, workers, random});

  EXPECT_EQ(admission.get_site_status({}).unavailability, AttemptReason::draining);
  for (const AttemptKind kind : {AttemptKind::handover, AttemptKind::recovery, AttemptKind::join}) {
    const auto decision =
        admission.decide_attach({}, {}, {}, {.epoch = 1, .kind = kind, .compatibility_id = profile.compatibility_id});
    EXPECT_EQ(std::get<Refusal>(decision).reason, AttemptReason::draining);
  }
}

}  // namespace
}  // namespace twinrender
