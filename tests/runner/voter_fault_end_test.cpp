#include "runner/voter_fault_end.h"

#include <gtest/gtest.h>

#include <vector>

namespace twinrender {
namespace {

constexpr std::int64_t heal_us = 1'000'000;
constexpr std::int64_t rejoin_us = 1'400'000;

std::int64_t get_end_us(const std::vector<FaultOnset>& onsets) {
  return get_voter_fault_end_us(heal_us, rejoin_us, onsets);
}

TEST(VoterFaultEnd, catching_up_alone_does_not_postpone_the_resume_deadline) {
  EXPECT_EQ(get_end_us({}), heal_us);
  EXPECT_EQ(get_end_us({{heal_us - 1, false}, {rejoin_us, false}}), heal_us);
}

TEST(VoterFaultEnd, covers_the_onset_of_another_voters_fault) {
  EXPECT_EQ(get_end_us({{500'000, true}, {1'100'000, false}}), 1'100'000 + onset_skew_us);
  EXPECT_EQ(get_end_us({{1'100'000, false}, {rejoin_us - 1, false}}), rejoin_us);
}

TEST(VoterFaultEnd, never_overlaps_the_next_fault_of_the_same_voter) {
  EXPECT_EQ(get_end_us({{1'100'000, true}, {1'200'000, false}}), heal_us);
  EXPECT_EQ(get_end_us({{1'100'000, false}, {1'101'000, true}}), 1'101'000);
}

}  // namespace
}  // namespace twinrender
