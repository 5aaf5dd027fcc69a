// A session must not expire while an edge that may hear its client cannot commit renewals.
#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "support/logic_script.h"

namespace twinrender {
namespace {

constexpr BootId serving_boot_id = 10;
constexpr BootId restarted_boot_id = 11;
constexpr SessionId served_session_id = 1;
constexpr SessionId unserved_session_id = 2;

constexpr std::uint64_t count_entries(Duration duration) {
  return duration * ticks_per_second / 1s;
}

RegisterSiteCommand make_registration(BootId boot_id) {
  return {.site = {.id = "serving"}, .boot_id = boot_id};
}

/// The serving edge commits nothing after the constructor, unless a test submits its registration.
class SessionExpiry : public testing::Test, public LogicScript {
 protected:
  SessionExpiry() {
    apply_commands({make_registration(serving_boot_id), make_join(served_session_id, serving_boot_id),
                    make_join(unserved_session_id, serving_boot_id), DetachCommand{unserved_session_id, 1}});
  }

  void apply_registrations(BootId boot_id, Duration duration) {
    for (std::uint64_t index = 0; index < count_entries(duration); ++index) {
      apply_commands({make_registration(boot_id)});
    }
  }

  [[nodiscard]] std::size_t count_sessions() const { return state.get_sessions().get_session_count(); }
};

TEST_F(SessionExpiry, is_suspended_while_no_edge_is_connected) {
  apply_empty_entries(2 * disconnection_entry_count_max);
  apply_registrations(serving_boot_id, 120s);
  EXPECT_EQ(count_sessions(), 2U);
  apply_registrations(serving_boot_id, 4s);
  EXPECT_EQ(count_sessions(), 0U);
}

TEST_F(SessionExpiry, is_suspended_only_for_the_sessions_of_a_disconnected_edge) {
  apply_entries_with_connected_edge(count_entries(124s));
  EXPECT_EQ(find_session(unserved_session_id), nullptr);
  apply_entries_with_connected_edge(count_entries(5min));
  apply_registrations(serving_boot_id, 120s);
  EXPECT_NE(find_session(served_session_id), nullptr);
  apply_registrations(serving_boot_id, 4s);
  EXPECT_EQ(count_sessions(), 0U);
}

TEST_F(SessionExpiry, resumes_once_a_disconnected_edge_is_presumed_to_have_stopped) {
  apply_entries_with_connected_edge(disconnection_entry_count_max + count_entries(120s));
  EXPECT_NE(find_session(served_session_id), nullptr);
  apply_entries_with_connected_edge(count_entries(4s));
  EXPECT_EQ(count_sessions(), 0U);
}

TEST_F(SessionExpiry, known_issue_spares_the_sessions_of_an_edge_that_returns_after_13_minutes) {
  apply_entries_with_connected_edge(count_entries(13min));
  apply_registrations(serving_boot_id, 1s);
  EXPECT_KNOWN_FAILURE(EXPECT_NE(find_session(served_session_id), nullptr));
}

TEST_F(SessionExpiry, counts_from_the_time_at_which_a_restarted_edge_takes_the_lease) {
  apply_registrations(serving_boot_id, 100s);
  apply_entries_with_connected_edge(1);
  // Both edges stay connected, and the first 1.5 s of the successor's registrations are refused.
  for (std::uint64_t index = 0; index < count_entries(121500ms); index += 2) {
    apply_commands({make_registration(restarted_boot_id)});
    apply_entries_with_connected_edge(1);
  }
  EXPECT_NE(find_session(served_session_id), nullptr);
  apply_entries_with_connected_edge(count_entries(4s));
  EXPECT_EQ(count_sessions(), 0U);
}

TEST_F(SessionExpiry, a_session_is_orphaned_until_it_leaves_its_failed_edge) {
  const SessionTable& sessions = state.get_sessions();
  EXPECT_EQ(sessions.count_orphaned_sessions({serving_boot_id}), 0U);
  EXPECT_EQ(sessions.count_orphaned_sessions({restarted_boot_id}), 1U);
  apply_commands({AttachCommand{served_session_id, 2, 1, restarted_boot_id}});
  EXPECT_EQ(sessions.count_orphaned_sessions({restarted_boot_id}), 1U);
  EXPECT_EQ(sessions.count_orphaned_sessions({serving_boot_id}), 0U);
  EXPECT_EQ(sessions.count_orphaned_sessions({}), 1U);
  apply_commands({DetachCommand{served_session_id, 1}});
  EXPECT_EQ(sessions.count_orphaned_sessions({restarted_boot_id}), 0U);
}

TEST_F(SessionExpiry, a_session_is_detached_while_it_has_no_instance) {
  const SessionTable& sessions = state.get_sessions();
  EXPECT_EQ(sessions.count_detached_sessions(), 1U);
  apply_commands({AttachCommand{served_session_id, 2, 1, restarted_boot_id}, DetachCommand{served_session_id, 1}});
  EXPECT_EQ(sessions.count_detached_sessions(), 1U);
  apply_commands({DetachCommand{served_session_id, 2}});
  EXPECT_EQ(sessions.count_detached_sessions(), 2U);
}

TEST(MassExpiry, leaves_most_closes_to_the_budget_of_the_leader_from_format_9_on) {
  constexpr std::size_t session_count = 100 * expiry_slice_count;
  for (const FormatVersion version : {8, 9}) {
    LogicScript script;
    script.format_version = version;
    std::vector<Command> commands;
    for (std::uint32_t id = 1; id <= session_count; ++id) {
      commands.emplace_back(make_join(id, 1));
    }
    script.apply_entries_with_connected_edge(1);
    script.apply_commands(commands);
    const SessionTable& sessions = script.state.get_sessions();
    std::size_t closed_count_max = 0;
    for (std::uint64_t index = 0; index < session_timeout_entry_count + 20 * expiry_slice_count; ++index) {
      const std::size_t previous_count = sessions.get_session_count();
      script.apply_entries_with_connected_edge(1);
      closed_count_max = std::max(closed_count_max, previous_count - sessions.get_session_count());
    }
    EXPECT_EQ(closed_count_max, version == 9 ? 4U : 100U);
    script.finish_closes();
    EXPECT_EQ(sessions.get_session_count(), 0U);
  }
}

TEST_F(SessionExpiry, ignores_disconnected_edges_in_entries_of_version_7) {
  for (std::uint64_t index = 0; index < session_timeout_entry_count + 2 * expiry_slice_count; ++index) {
    state.apply_entry({.version = 7, .tick = state.get_tick() + 1, .clock_epoch = 1});
  }
  EXPECT_EQ(count_sessions(), 0U);
}

}  // namespace
}  // namespace twinrender
