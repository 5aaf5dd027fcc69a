#include "logic/consensus/history_comparison.h"

#include <gmock/gmock.h>

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Describes a committed log of one term. Logs with equal history_id have equal states.
IdentityReply create_reply(LogIndex snapshot_index, LogIndex last_index, std::uint64_t history_id) {
  IdentityReply reply{.position = {.last_position = {2, last_index}, .commit_index = last_index},
                      .term_ends = {{2, snapshot_index}, {2, last_index}}};
  reply.position.members = {{1, "a"}, {2, "b"}, {3, "c"}};
  for (LogIndex index = snapshot_index; index <= last_index; ++index) {
    reply.state_hashes.push_back({index, history_id});
  }
  return reply;
}

TEST(HistoryComparison, checks_a_short_log_against_a_voter_that_could_extend_it) {
  const auto list_conflicting_ids = [](const IdentityReply& short_log) {
    return compare_histories({{1, create_reply(50, 60, 1)}, {2, create_reply(20, 59, 1)}, {3, short_log}})
        .conflicting_ids;
  };
  EXPECT_THAT(list_conflicting_ids(create_reply(10, 30, 2)), ElementsAre(3));
  EXPECT_THAT(list_conflicting_ids(create_reply(10, 30, 1)), IsEmpty());
  EXPECT_THAT(list_conflicting_ids(create_reply(10, 19, 2)), IsEmpty()) << "either voter's snapshot replaces this log";
}

}  // namespace
}  // namespace twinrender
