// Verdicts, timelines and events that state something false. Each test first runs without its trigger.
#include "protocol/incarnation_order.h"
#include "sdk/modified_game.h"
#include "simulator/procedures.h"
#include "support/known_issue.h"
#include "support/logic_script.h"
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
