#include <gtest/gtest.h>

#include "support/logic_script.h"

namespace twinrender {
namespace {

class StallRegistryTest : public testing::Test, public LogicScript {
 protected:
  [[nodiscard]] ReportStallsCommand create_command(std::size_t boundary_gap_count,
                                                   std::size_t interior_gap_count = 0) const {
    return {.boot_id = 7,
            .request_tick = state.get_tick() + 1,
            .boundary_sample = {400, std::vector<std::uint8_t>(boundary_gap_count, 50)},
            .interior_sample = {400, std::vector<std::uint8_t>(interior_gap_count, 50)}};
  }

  void apply_second(const std::vector<Command>& commands) {
    apply_commands(commands);
    apply_empty_entries(ticks_per_second - 1);
  }

  [[nodiscard]] Duration get_boundary_gap() const { return state.get_stalls().get_digest().boundary_gaps.get_gap(); }
};

TEST_F(StallRegistryTest, learns_boundary_gaps_keeps_them_in_snapshots_and_forgets_them) {
  for (int second = 0; second < 10; ++second) {
    apply_second({create_command(20)});
  }
  EXPECT_EQ(get_boundary_gap(), 50ms);

  LogicScript copy;
  copy.state.restore_snapshot(state.save_snapshot());
  for (LogicScript* script : {&copy, static_cast<LogicScript*>(this)}) {
    script->apply_empty_entries(90);
  }
  EXPECT_EQ(copy.state.save_snapshot(), state.save_snapshot());
  EXPECT_EQ(copy.state.get_stalls().get_digest().boundary_gaps.get_gap(), 50ms);

  apply_empty_entries(600 * ticks_per_second);
  EXPECT_EQ(get_boundary_gap(), 0ms);
}

TEST_F(StallRegistryTest, ignores_gaps_that_are_as_frequent_away_from_boundaries) {
  for (int second = 0; second < 20; ++second) {
    apply_second({create_command(20, 20)});
  }
  EXPECT_EQ(get_boundary_gap(), 0ms);
}

TEST_F(StallRegistryTest, counts_a_repeated_command_once) {
  const ReportStallsCommand command = create_command(20);
  for (int second = 0; second < 20; ++second) {
    apply_second({command});
  }
  EXPECT_EQ(get_boundary_gap(), 0ms);
}

TEST_F(StallRegistryTest, refuses_oversized_and_foreign_commands) {
  const ReportStallsCommand command = create_command(gaps_per_sample_max, gaps_per_sample_max);
  EXPECT_TRUE(is_valid_command(command));
  EXPECT_TRUE(is_permitted_for_edge(command, 7));
  EXPECT_FALSE(is_permitted_for_edge(command, 8));
  EXPECT_FALSE(is_valid_command(create_command(gaps_per_sample_max + 1)));
  EXPECT_FALSE(is_valid_command(create_command(0, gaps_per_sample_max + 1)));
}

}  // namespace
}  // namespace twinrender
