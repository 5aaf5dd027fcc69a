#include <gmock/gmock.h>

#include "support/feed_cluster.h"
#include "support/logic_script.h"
#include "world/site_table.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

class SiteWithdrawalTest : public testing::Test, public FeedCluster {
 protected:
  /// Renews the leases of site_ids like their edges.
  void run_with_edges(Duration duration, const std::vector<std::string>& site_ids) {
    for (const TimePoint end = now + duration; now < end; run_for(500ms)) {
      for (const std::string& site_id : site_ids) {
        submit_operator_command(RegisterSiteCommand{{site_id}, static_cast<std::uint64_t>(site_id.front())});
      }
    }
  }

  [[nodiscard]] std::vector<std::string> list_fed_site_ids() const {
    std::vector<std::string> site_ids;
    for (const SiteDescriptor& site : *sites) {
      site_ids.push_back(site.id);
    }
    return site_ids;
  }
};

TEST_F(SiteWithdrawalTest, silent_edge_leaves_the_feed_until_it_registers_again) {
  run_with_edges(1s, {"a", "b"});
  run_with_edges(9s, {"b"});
  EXPECT_THAT(list_fed_site_ids(), ElementsAre("a", "b"));
  run_with_edges(2s, {"b"});
  EXPECT_THAT(list_fed_site_ids(), ElementsAre("b"));
  EXPECT_EQ(nodes[find_leader()]->logic->get_sites().size(), 2U);

  // The edge subscribes again, and gets a snapshot.
  restart_node(client.get_active_connection().value(), game);
  run_with_edges(2s, {"b"});
  EXPECT_THAT(list_fed_site_ids(), ElementsAre("b"));

  run_with_edges(1s, {"a", "b"});
  EXPECT_THAT(list_fed_site_ids(), ElementsAre("a", "b"));
}

TEST_F(SiteWithdrawalTest, leaving_edge_is_removed_at_once_and_for_good) {
  run_with_edges(1s, {"a", "b"});
  submit_operator_command(RegisterSiteCommand{.site = {"a"}, .boot_id = 'a', .is_leaving = true});
  submit_operator_command(RegisterSiteCommand{.site = {"b"}, .boot_id = 'c', .is_leaving = true});
  // These renewals of a are delayed ones.
  run_with_edges(1s, {"a", "b"});
  EXPECT_THAT(list_fed_site_ids(), ElementsAre("b"));
  EXPECT_EQ(nodes[find_leader()]->logic->get_sites().size(), 1U);

  submit_operator_command(RegisterSiteCommand{{"a"}, 'd'});
  submit_operator_command(RegisterSiteCommand{.site = {"a"}, .boot_id = 'a', .is_leaving = true});
  run_with_edges(1s, {"b"});
  EXPECT_THAT(list_fed_site_ids(), ElementsAre("a", "b"));
}

TEST(SiteWithdrawal, only_an_ephemeral_edge_is_forgotten) {
  SiteRegistry registry;
  registry.apply_command(RegisterSiteCommand{{"a"}, 10});
  registry.apply_command(RegisterSiteCommand{.site = {"b"}, .boot_id = 11, .is_ephemeral = true});
  for (std::uint64_t count = 0; count < disconnection_entry_count_max; ++count) {
    ASSERT_EQ(registry.get_sites().size(), 2);
    registry.begin_entry();
    std::ignore = registry.withdraw_silent_sites();
  }
  EXPECT_THAT(registry.get_sites(), ElementsAre(SiteDescriptor{"a"}));
}

TEST(SiteWithdrawal, crashed_ephemeral_edges_make_room_in_a_full_directory) {
  SiteRegistry registry;
  for (std::uint64_t index = 1; index <= site_count_max; ++index) {
    registry.apply_command(
        RegisterSiteCommand{.site = {fmt::format("{:05}", index)}, .boot_id = index, .is_ephemeral = true});
  }
  for (std::uint64_t count = 0; count < 2 * withdrawal_entry_count; ++count) {
    registry.begin_entry();
    std::ignore = registry.withdraw_silent_sites();
    if (count % ticks_per_second == 0) {
      registry.apply_command(RegisterSiteCommand{.site = {"new"}, .boot_id = site_count_max + 1, .is_ephemeral = true});
    }
  }
  ASSERT_EQ(registry.list_advertised_sites().size(), 1);
  EXPECT_THAT(registry.get_sites(), ElementsAre(SiteDescriptor{"new"}));
}

TEST(SiteWithdrawal, survives_a_snapshot) {
  LogicScript script;
  script.apply_commands({RegisterSiteCommand{{"a"}, 10}});
  while (!script.state.list_advertised_sites().empty()) {
    ASSERT_LT(script.state.get_entry_number(), 2 * withdrawal_entry_count);
    script.apply_commands({});
  }
  LogicScript copy;
  copy.state.restore_snapshot(script.state.save_snapshot());
  EXPECT_THAT(copy.state.list_advertised_sites(), testing::IsEmpty());
}

TEST(ContentActivation, content_is_refused_beside_a_restarted_edge_that_lacks_it) {
  LogicScript script;
  const auto register_edge = [&](BootId boot_id, ContentVersion version_max) {
    script.apply_commands({RegisterSiteCommand{.site = {"a"}, .boot_id = boot_id, .content_versions = {1, version_max}},
                           RegisterSiteCommand{.site = {"b"}, .boot_id = 9, .content_versions = {1, 2}}});
  };
  const auto is_refused = [&] { return script.state.get_site_registry().find_content_refusal(2).has_value(); };
  script.apply_commands(
      {RegisterSiteCommand{.site = {"first"}, .boot_id = 8, .content_versions = {1, 1}}, RemoveSiteCommand{"first"}});
  register_edge(1, 2);
  ASSERT_FALSE(is_refused());
  register_edge(2, 1);
  EXPECT_TRUE(is_refused());
  for (int entry_count = 0; entry_count < 180; ++entry_count) {
    register_edge(2, 1);
  }
  EXPECT_TRUE(is_refused());
}

}  // namespace
}  // namespace twinrender
