#include "protocol/history_id.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr std::uint64_t restore_count = 20;

/// Restore n is at tick 100 * n, and loses the 50 ticks before it. Every third is a cold copy, and the others are into
/// a new cluster.
HistoryId create_history(FormatVersion format_version) {
  HistoryId history{1};
  for (std::uint64_t number = 1; number <= restore_count; ++number) {
    const std::uint64_t backup_cluster_id = number % 3 != 0 ? history.cluster_id++ : 0;
    history.add_restore({100 * number, backup_cluster_id, 100 * number - 50}, history, format_version);
  }
  return history;
}

TEST(HistoryId, keeps_more_than_six_earlier_restores_only_from_format_9_on) {
  EXPECT_EQ(create_history(8).earlier_restores.size(), 6);
  EXPECT_FALSE(create_history(8).is_in_backup(1, 25));
  EXPECT_TRUE(create_history(9).is_in_backup(1, 25));
  EXPECT_FALSE(create_history(9).is_in_backup(1, 75));
}

TEST(HistoryId, omits_no_evidence_of_the_kept_tick_and_claims_no_lost_tick) {
  const HistoryId complete = create_history(9);
  for (Tick kept_tick = 25; kept_tick < complete.restore_tick; kept_tick += 50) {
    HistoryId history = complete;
    for (std::size_t count = reply_restore_count_max; count >= 3; --count) {
      history.omit_restores(count, kept_tick);
      ASSERT_LE(history.earlier_restores.size(), count);
      for (std::uint64_t cluster_id = 1; cluster_id <= complete.cluster_id; ++cluster_id) {
        ASSERT_EQ(history.is_in_backup(cluster_id, kept_tick), complete.is_in_backup(cluster_id, kept_tick));
        for (Tick tick = 25; tick < complete.restore_tick; tick += 50) {
          ASSERT_TRUE(!history.is_in_backup(cluster_id, tick) || complete.is_in_backup(cluster_id, tick));
        }
      }
    }
  }
}

}  // namespace
}  // namespace twinrender
