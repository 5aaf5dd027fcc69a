#include "client/sites/server_choice.h"

#include <gtest/gtest.h>

#include "client/sites/lateness_penalty.h"

namespace twinrender {
namespace {

/// Returns the share of 2,000 sessions that choose the first of two siblings.
double measure_share(std::uint16_t lateness_ms, std::uint16_t sibling_lateness_ms,
                     std::uint32_t sibling_spare_count = 10) {
  const Candidate server{.site = {"a"}, .status = SiteStatus{.join_spare_count = 10, .lateness_ms = lateness_ms}};
  const Candidate sibling{
      .site = {"b"}, .status = SiteStatus{.join_spare_count = sibling_spare_count, .lateness_ms = sibling_lateness_ms}};
  constexpr std::uint64_t session_count = 2000;
  double share = 0;
  for (std::uint64_t session_id = 1; session_id <= session_count; ++session_id) {
    share += &choose_server(std::array{&server, &sibling}, session_id, AttemptKind::handover) == &server
                 ? 1.0 / session_count
                 : 0;
  }
  return share;
}

TEST(ServerChoice, share_falls_continuously_with_the_lateness) {
  EXPECT_NEAR(measure_share(3, 0), 0.5, 0.04);
  EXPECT_NEAR(measure_share(10, 0), 0.33, 0.04);
  EXPECT_NEAR(measure_share(20, 0), 0.1, 0.03);
  EXPECT_LT(measure_share(50, 0), 0.02);
}

TEST(ServerChoice, similarly_late_siblings_share_the_arrivals) {
  EXPECT_NEAR(measure_share(150, 100), 0.5, 0.06);
  EXPECT_NEAR(measure_share(lateness_max_ms, lateness_max_ms), 0.5, 0.04);
}

TEST(ServerChoice, a_slow_server_is_chosen_only_if_its_sibling_is_full) {
  EXPECT_EQ(measure_share(lateness_max_ms, 100, 1), 0);
  EXPECT_NEAR(measure_share(lateness_max_ms, 0, 0), 1, 1e-9);
}

TEST(LatenessPenalty, applies_only_to_a_server_that_is_far_later_than_the_alternative) {
  EXPECT_EQ(get_lateness_penalty_m(site_lateness_tolerance_ms, 0), 0);
  EXPECT_EQ(get_lateness_penalty_m(lateness_max_ms, lateness_max_ms / 3), 0);
  EXPECT_EQ(get_lateness_penalty_m(lateness_max_ms, 0), 800);
}

}  // namespace
}  // namespace twinrender
