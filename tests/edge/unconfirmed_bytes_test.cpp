#include "edge/unconfirmed_bytes.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

TEST(UnconfirmedBytes, a_flood_of_overstated_reports_confirms_only_the_sent_bytes) {
  UnconfirmedBytes bytes;
  std::size_t confirmed_size = bytes.confirm_bytes(5000, 1'000'000);
  for (int count = 0; count < 1000; ++count) {
    confirmed_size += bytes.confirm_bytes(0, datagram_size_max);
  }
  EXPECT_EQ(confirmed_size, 5000U);
}

TEST(UnconfirmedBytes, a_large_frame_is_confirmed_by_a_later_update) {
  UnconfirmedBytes bytes;
  EXPECT_EQ(bytes.confirm_bytes(20'000, 500), 500U);
  EXPECT_EQ(bytes.confirm_bytes(500, 20'000), 20'000U);
}

TEST(UnconfirmedBytes, a_long_time_without_reports_saves_no_credit) {
  UnconfirmedBytes bytes;
  for (int count = 0; count < 10'000; ++count) {
    bytes.confirm_bytes(1000, 0);
  }
  EXPECT_LT(bytes.confirm_bytes(0, 10'000'000), 50'000U);
}

}  // namespace
}  // namespace twinrender
