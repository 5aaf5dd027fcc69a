#include "logic/verification/replica_reports.h"

#include <gtest/gtest.h>

#include "logic/replica.h"
#include "logic/scoring_cluster.h"

namespace twinrender {
namespace {

/// Applies the log up to last_tick. Its first entry has a tap, on which GameBuilds::undeclared_game diverges.
void apply_log(Replica& replica, Tick last_tick) {
  for (Tick tick = replica.get_state().get_tick() + 1; tick <= last_tick; ++tick) {
    const Bytes commands = tick == 1 ? encode_commands({make_join(1, 10), make_tap(1, 1)}) : Bytes{};
    ASSERT_NE(replica.apply_entry(encode_message(TickEntry{.tick = tick, .commands = commands})), nullptr);
  }
}

class DivergedReplica : public testing::Test, public GameBuilds {
 protected:
  /// Voters 1 and 3 report the same wrong hash, but not while both run.
  DivergedReplica() {
    apply_log(diverged, 16);
    reports.add_report(now - 1s, 1, diverged.get_report());
    reports.add_report(now, 3, diverged.get_report());
  }

  MarkerGame game;
  Replica diverged{undeclared_game, 100};
  Replica correct{game, 200};
  ReplicaReports reports;
  TimePoint now{10s};
  std::vector<Member> members{{1, "a"}, {2, "b"}, {3, "c"}};
};

TEST_F(DivergedReplica, loses_its_hashes_at_a_restart) {
  apply_log(correct, 32);
  reports.add_report(now, 1, correct.get_report());
  EXPECT_EQ(reports.find_agreed_checkpoint(now, members, 0), std::nullopt);
  reports.add_report(now, 2, correct.get_report());
  EXPECT_EQ(reports.find_agreed_checkpoint(now, members, 0), correct.get_report().checkpoint);
}

TEST_F(DivergedReplica, loses_its_hashes_when_it_copies_a_snapshot) {
  apply_log(correct, 20);
  diverged.restore_snapshot(correct.get_state().save_snapshot());
  apply_log(diverged, 32);
  reports.add_report(now, 1, diverged.get_report());
  EXPECT_EQ(reports.find_agreed_checkpoint(now, members, 0), std::nullopt);
}

TEST_F(DivergedReplica, learns_of_a_stopped_log_after_its_restart) {
  for (Tick tick = 16; !correct.is_disputed(); ++tick) {
    apply_log(correct, tick);
    apply_log(diverged, tick);
    correct.compare_with_peer(diverged.get_report());
  }
  Replica restarted(undeclared_game, 300);
  apply_log(restarted, correct.get_state().get_tick());
  restarted.compare_with_peer(correct.get_report());
  EXPECT_TRUE(restarted.is_disputed());
}

}  // namespace
}  // namespace twinrender
