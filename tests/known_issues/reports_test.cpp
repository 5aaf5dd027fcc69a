// Verdicts, timelines and events that state something false. Each test first runs without its trigger.
#include "protocol/incarnation_order.h"
#include "support/known_issue.h"
#include "support/logic_script.h"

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

}  // namespace
}  // namespace twinrender
