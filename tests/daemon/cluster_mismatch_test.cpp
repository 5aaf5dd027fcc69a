#include <gmock/gmock.h>

#include "daemon/backup_service.h"

namespace twinrender {
namespace {

using testing::HasSubstr;
using testing::Optional;

TEST(ClusterMismatch, any_part_of_a_world_protects_it_from_the_backup_of_another_cluster) {
  const Backup backup{.cluster_id = 1};
  const std::vector<std::pair<LogicStatistics, std::string>> worlds{
      {{.session_count = 2}, "2 sessions"}, {{.entity_count = 3}, "3 entities"},
      {{.timer_count = 4}, "4 timers"},     {{.record_count = 5}, "5 records"},
      {{.event_count = 6}, "6 events"},     {{.backend_command_count = 7}, "7 backend commands"}};
  for (const auto& [statistics, text] : worlds) {
    EXPECT_THAT(find_cluster_mismatch(backup, 2, statistics), Optional(HasSubstr(text)));
    EXPECT_EQ(find_cluster_mismatch(backup, 1, statistics), std::nullopt);
  }
  EXPECT_EQ(find_cluster_mismatch(backup, 2, {.applied_tick = 100}), std::nullopt);
}

}  // namespace
}  // namespace twinrender
