// Verdicts, timelines and events that state something false. Each test first runs without its trigger.
#include <set>

#include "daemon/telemetry/event_json.h"
#include "protocol/incarnation_order.h"
#include "sdk/modified_game.h"
#include "simulator/procedures.h"
#include "support/known_issue.h"
#include "support/logic_script.h"
#include "support/session_events.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

TEST(UpgradedSession, takes_a_new_login_after_its_close) {
  const auto can_log_in_again = [](FormatVersion join_version) {
    LogicScript script;
    AttachCommand join = make_join(1, 1);
    join.token_expiry_unix_s = join_version >= 8 ? 100 : 0;
    script.state.apply_entry(
        {.version = join_version, .tick = 1, .clock_epoch = 1, .commands = encode_commands({join})});
    EXPECT_NE(script.find_session(1), nullptr);
    script.apply_commands({CloseCommand{1, 1}});
    script.apply_empty_entries(ticks_per_second);
    EXPECT_EQ(script.find_session(1), nullptr);
    join.incarnation_id = create_incarnation_id(script.state.get_tick(), 1);
    join.account_id = 5;
    join.token_expiry_unix_s = 200;
    join.request_tick = script.state.get_tick();
    script.apply_commands({join});
    return script.find_session(1) != nullptr;
  };
  ASSERT_TRUE(can_log_in_again(8));
  const bool is_open = can_log_in_again(7);
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(is_open));
}

/// Returns the timeline's longest freeze of a player at a healthy edge. The fault lasts for duration.
nlohmann::json describe_longest_freeze(const std::function<void(SimulatedCluster&)>& start_fault, Duration duration,
                                       Duration refresh_interval = tick_period) {
  Scenario scenario = create_street(1, 120);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(
      scenario, get_tiny_game(),
      {.state_check_interval = ticks_per_second,
       .configure_player = [=](std::size_t, PlayerOptions& options) { options.refresh_interval = refresh_interval; }});
  cluster.advance_time(3s);
  start_fault(cluster);
  cluster.advance_time(duration + 5s);
  nlohmann::json longest = {{"freeze", 0.0}, {"cause", "none"}};
  for (const SessionEvent& event : take_new_events(cluster.get_site("s1").get_node())) {
    if (event.report.freeze && describe_event(event).at("freeze") > longest.at("freeze")) {
      longest = describe_event(event);
    }
  }
  return longest;
}

double measure_reported_freeze_s(Duration outage_duration, Duration refresh_interval = tick_period) {
  const auto cut_radio = [=](SimulatedCluster& cluster) { cluster.get_player("p1").cut_radio(outage_duration); };
  return describe_longest_freeze(cut_radio, outage_duration, refresh_interval).at("freeze");
}

TEST(FalseReports, timeline_has_the_length_of_a_freeze_at_30_hz) {
  ASSERT_NEAR(measure_reported_freeze_s(3s), 3, 0.5);
  const double freeze_s = measure_reported_freeze_s(3s, 2 * tick_period);
  ASSERT_GT(freeze_s, 1);
  EXPECT_KNOWN_FAILURE(EXPECT_NEAR(freeze_s, 3, 0.5));
}

TEST(FalseReports, timeline_does_not_blame_the_network_for_a_deleted_key) {
  const auto delete_key = [](SimulatedCluster& cluster) {
    EdgeNode& edge = cluster.get_site("s1").get_node();
    TokenKey other_key = cluster.get_token_key();
    ++other_key.id;
    edge.set_token_keys({other_key});
    cluster.schedule_at(cluster.get_time() + 3s, [&] { edge.set_token_keys({cluster.get_token_key()}); });
  };
  const nlohmann::json freeze = describe_longest_freeze(delete_key, 3s);
  ASSERT_GT(freeze.at("freeze"), 2);
  EXPECT_KNOWN_FAILURE(EXPECT_NE(freeze.at("cause"), "network"));
}

TEST(FalseReports, expired_session_that_every_backup_contains_is_not_rolled_back) {
  const auto find_end_reason = [](int restore_count) {
    Scenario scenario = create_street(1, 300);
    add_player(scenario, 0, 0).taps.clear();
    std::optional<AttemptReason> reason;
    const auto record_reason = [&](const ClientEvent& event) {
      if (const auto* expiry = std::get_if<SessionExpired>(&event)) {
        reason = expiry->reason;
      }
    };
    SimulatedCluster cluster(
        scenario, get_tiny_game(),
        {.state_check_interval = ticks_per_second,
         .configure_player = [&](std::size_t, PlayerOptions& options) { options.event_observer = record_reason; }});
    cluster.advance_time(2s);
    cluster.get_player("p1").suspend(200s);
    cluster.advance_time(1s);
    for (int count = 0; count < restore_count; ++count) {
      const auto backup = std::make_shared<Backup>();
      EXPECT_TRUE(run_procedure(cluster, {create_backup_step(cluster, backup)}));
      EXPECT_TRUE(run_procedure(cluster, restore_backup(cluster, backup)));
    }
    cluster.advance_time(205s - cluster.get_time());
    return reason.value();
  };
  ASSERT_EQ(find_end_reason(2), AttemptReason::session_closed);
  const AttemptReason reason = find_end_reason(8);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(reason, AttemptReason::session_closed));
}

}  // namespace
}  // namespace twinrender
