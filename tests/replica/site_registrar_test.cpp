#include "edge/site_registrar.h"

#include <gmock/gmock.h>

#include "support/logic_script.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const SiteDescriptor original_site{"s1", {}, {.port = 1}};
const SiteDescriptor moved_site{"s1", {}, {.port = 2}};

class SiteLeaseTest : public testing::Test, public LogicScript {
 protected:
  struct Edge {
    Edge(const SiteDescriptor& site, BootId id) : boot_id(id), registrar(site, id) {}

    BootId boot_id;
    SiteRegistrar registrar;
  };

  SiteLeaseTest() { run_edges({&original}, 1s); }

  void run_edges(const std::vector<Edge*>& edges, Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += tick_period) {
      std::vector<Command> commands = std::exchange(delayed_commands, {});
      for (Edge* edge : edges) {
        if (const auto command = edge->registrar.take_command(now, state.get_tick())) {
          commands.emplace_back(*command);
        }
      }
      for (const auto& [boot_id, lease] : apply_commands(commands).site_leases) {
        if (const auto edge = std::ranges::find(edges, boot_id, &Edge::boot_id); edge != edges.end()) {
          (*edge)->registrar.handle_lease(lease, state.get_tick());
        }
      }
    }
  }

  static SiteOwnership get_ownership(const Edge& edge) { return edge.registrar.get_registration().ownership; }

  TimePoint now{1000s};
  std::vector<Command> delayed_commands;
  Edge original{original_site, 1};
};

TEST_F(SiteLeaseTest, commit_time_follows_two_slow_renewals_but_not_one) {
  const auto renew_after = [&](TickCount tick_count) {
    original.registrar.handle_lease({.owner = {original_site, original.boot_id, 1000}}, 1000 + tick_count);
    return original.registrar.get_commit_tick_count();
  };
  EXPECT_EQ(renew_after(60), 1);
  EXPECT_EQ(renew_after(70), 60);
  EXPECT_EQ(renew_after(2), 2);
}

TEST_F(SiteLeaseTest, duplicate_of_a_live_site_is_refused) {
  for (const SiteDescriptor& site : {moved_site, original_site}) {
    Edge duplicate(site, 2);
    run_edges({&original, &duplicate}, 1s);
    EXPECT_EQ(get_ownership(duplicate), SiteOwnership::duplicate);
    EXPECT_EQ(duplicate.registrar.get_registration().owner, original_site);
    EXPECT_FALSE(duplicate.registrar.is_listed());
    EXPECT_TRUE(original.registrar.is_listed());
    EXPECT_THAT(state.get_sites(), ElementsAre(original_site));
  }
}

TEST_F(SiteLeaseTest, restarted_edge_serves_at_once_despite_a_delayed_renewal) {
  const RegisterSiteCommand renewal{original_site, original.boot_id, state.get_tick()};
  Edge restarted(original_site, 2);
  run_edges({&restarted}, 50ms);
  EXPECT_TRUE(restarted.registrar.is_listed());
  run_edges({&restarted}, 1s);
  delayed_commands.emplace_back(renewal);
  run_edges({&restarted}, 3s);
  EXPECT_EQ(get_ownership(restarted), SiteOwnership::owned);
}

TEST_F(SiteLeaseTest, edge_that_was_cut_off_takes_its_site_back_when_the_other_stops) {
  Edge other(moved_site, 2);
  run_edges({&other}, 1s);
  EXPECT_TRUE(other.registrar.is_displaced());
  run_edges({&other}, 2s);
  EXPECT_THAT(state.get_sites(), ElementsAre(moved_site));
  run_edges({&original, &other}, 2s);
  EXPECT_EQ(get_ownership(original), SiteOwnership::lost);
  run_edges({&original}, 3s);
  EXPECT_TRUE(original.registrar.is_listed());
  EXPECT_THAT(state.get_sites(), ElementsAre(original_site));
}

TEST_F(SiteLeaseTest, removed_site_returns_only_with_a_new_process) {
  apply_commands({RemoveSiteCommand{"s1"}});
  run_edges({&original}, 5s);
  EXPECT_THAT(state.get_sites(), IsEmpty());
  Edge restarted(original_site, 2);
  run_edges({&restarted}, 50ms);
  EXPECT_THAT(state.get_sites(), ElementsAre(original_site));
}

}  // namespace
}  // namespace twinrender
