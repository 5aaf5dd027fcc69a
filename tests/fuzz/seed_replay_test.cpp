#include <gtest/gtest.h>

#include "fuzz/fuzz_target.h"

namespace twinrender {
namespace {

class FuzzSeeds : public testing::TestWithParam<std::size_t> {};

TEST_P(FuzzSeeds, cause_no_finding_and_the_first_is_accepted) {
  const FuzzTarget target = list_fuzz_targets()[GetParam()];
  const std::vector<Bytes> seeds = target.create_seeds();
  ASSERT_FALSE(seeds.empty());
  EXPECT_TRUE(target.run_input(seeds.front()));
  for (std::size_t index = 1; index < seeds.size(); ++index) {
    EXPECT_NO_THROW(target.run_input(seeds[index])) << "seed_index=" << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, FuzzSeeds, testing::Range<std::size_t>(0, list_fuzz_targets().size()),
                         [](const auto& parameter) { return std::string(list_fuzz_targets()[parameter.param].name); });

}  // namespace
}  // namespace twinrender
