#include "simulator/random_simulation.h"

#include <gtest/gtest.h>

#include <set>

namespace twinrender {
namespace {

constexpr std::uint64_t batch_seed_count = 25;

/// The parameters are the voter count and the batch index. Batches let ctest use every core.
class RandomSeeds : public testing::TestWithParam<std::tuple<std::size_t, std::uint64_t>> {};

TEST_P(RandomSeeds, keep_every_promise) {
  const auto [voter_count, batch_index] = GetParam();
  std::uint64_t handover_count = 0;
  for (std::uint64_t offset = 1; offset <= batch_seed_count; ++offset) {
    const std::uint64_t seed = batch_index * batch_seed_count + offset;
    const SimulationResult result = run_random_simulation({seed, voter_count});
    EXPECT_EQ(result.failure, "") << "twinrender simulate --verbose --seed " << seed << " --voters " << voter_count;
    handover_count += result.handover_count;
  }
  EXPECT_GT(handover_count, 4 * batch_seed_count);
}

INSTANTIATE_TEST_SUITE_P(Simulation, RandomSeeds,
                         testing::Combine(testing::Values(3, 4, 5, 6), testing::Range<std::uint64_t>(0, 4)));

TEST(FourVoters, play_continues_after_a_duplicate_beside_a_paused_and_an_empty_voter) {
  EXPECT_EQ(run_random_simulation({9'007'592, 4}).failure, "");
}

TEST(FourVoters, inputs_are_acknowledged_after_a_restart_beside_a_dead_and_an_empty_voter) {
  EXPECT_EQ(run_random_simulation({9'007'463, 4}).failure, "");
}

class PlantedBugs : public testing::TestWithParam<std::pair<std::string_view, PlantedBug>> {};

TEST_P(PlantedBugs, are_detected) {
  // A quorum of four or six voters is a majority.
  const std::size_t voter_count = GetParam().second == PlantedBug::majority_quorum ? 5 : 4;
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    if (!run_random_simulation({seed, voter_count, GetParam().second}).failure.empty()) {
      EXPECT_EQ(run_random_simulation({seed, voter_count}).failure, "")
          << "seed=" << seed << " also fails without the bug";
      return;
    }
  }
  FAIL() << "no seed detected the bug";
}

INSTANTIATE_TEST_SUITE_P(Simulation, PlantedBugs, testing::ValuesIn(planted_bug_names),
                         [](const auto& test) { return std::string(test.param.first); });

TEST(RandomSimulation, reaches_every_rare_event) {
  std::set<std::string> missing_events{
      "backups restored",   "client restarts",       "cold copies restored", "diverged replicas halted",
      "duplicate edges",    "foreign disks refused", "leader disks blocked", "rules rolled out",
      "session_replaced",   "session_rolled_back",   "slow snapshot chunks", "voters replaced",
      "commands abandoned", "undecided disputes",    "states corrected",     "stale records",
      "clocks lost time"};
  missing_events.insert({"elections on slow disks", "crashes in snapshot copies"});
  missing_events.insert({"duplicate voters", "removed voters returned", "edges restarted in restores"});
  missing_events.insert({"clones", "undetectable rollbacks of leaders", "undetectable rollbacks of followers",
                         "rollbacks beside membership changes"});
  missing_events.insert({"recoveries from survivors", "recovery verdicts checked", "crashes beside membership changes",
                         "old disks beside membership changes"});
  for (std::uint64_t seed = 1; seed <= 100 && !missing_events.empty(); ++seed) {
    for (const auto& [name, count] : run_random_simulation({.seed = seed}).event_counts) {
      missing_events.erase(name);
    }
  }
  EXPECT_EQ(missing_events, std::set<std::string>{});
}

TEST(RandomSimulation, trace_depends_only_on_the_seed) {
  const std::vector<SimulationResult> results = run_random_simulations({.seed = 1}, 4, 2);
  for (std::uint64_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(run_random_simulation({.seed = 1 + index}).trace_hash, results[index].trace_hash);
  }
  EXPECT_NE(results[0].trace_hash, results[1].trace_hash);
}

}  // namespace
}  // namespace twinrender
