#include "edge/admission/admission_policy.h"

#include <gtest/gtest.h>

#include "support/known_issue.h"

namespace twinrender {
namespace {

static_assert(std::movable<Reservation> && !std::copyable<Reservation>);

struct TestSite {
  explicit TestSite(std::uint32_t capacity, bool is_measured = false)
      : policy(pool, {capacity, capacity, is_measured}) {}

  /// Reserves until the first refusal, and returns the site's reservation count.
  std::size_t fill_site(AttemptKind kind, std::uint8_t source_pressure = 0) {
    while (std::optional<Reservation> reservation = policy.try_reserve(now, kind, source_pressure)) {
      reservations.push_back(std::move(*reservation));
    }
    return pool.get_reservation_count();
  }

  TimePoint now;
  ReservationPool pool{1};
  AdmissionPolicy policy;
  std::vector<Reservation> reservations;
};

TEST(AdmissionPolicy, reserves_headroom_for_departures_exchanges_and_recoveries) {
  TestSite site(200);
  EXPECT_EQ(site.fill_site(AttemptKind::join, shedding_pressure), 192U);
  EXPECT_EQ(site.fill_site(AttemptKind::handover), 192U);
  EXPECT_EQ(site.fill_site(AttemptKind::handover, shedding_pressure), 196U);
  EXPECT_EQ(site.fill_site(AttemptKind::handover, shedding_pressure - 1), 198U);
  EXPECT_EQ(site.fill_site(AttemptKind::recovery), 200U);
}

TEST(AdmissionPolicy, reserves_headroom_below_what_the_workers_can_place) {
  for (const bool is_measured : {false, true}) {
    TestSite site(15);
    site.policy.set_capacity({.instance_count_max = 15,
                              .peak_cost_instance_count_max = 15,
                              .is_measured = is_measured,
                              .placeable_instance_count_max = 12});
    site.policy.claim_headroom(site.now, AttemptKind::join);
    EXPECT_EQ(site.fill_site(AttemptKind::join), 11U);
    EXPECT_EQ(site.fill_site(AttemptKind::handover), 11U);
    EXPECT_EQ(site.fill_site(AttemptKind::recovery), 12U);
    EXPECT_EQ(site.policy.get_excess_count(), 0U);
  }
}

TEST(AdmissionPolicy, gives_overflow_joins_the_headroom_of_max_sessions_but_not_of_a_measured_capacity) {
  for (const bool is_measured : {false, true}) {
    TestSite site(200, is_measured);
    site.policy.claim_headroom(site.now, AttemptKind::join);
    EXPECT_EQ(site.policy.is_headroom_claimed(site.now), !is_measured);
    EXPECT_EQ(site.fill_site(AttemptKind::join), is_measured ? 192U : 200U);
  }
}

TEST(AdmissionPolicy, closes_a_claimed_headroom_to_lower_priorities_until_the_claim_expires) {
  TestSite site(200);
  site.policy.claim_headroom(site.now, AttemptKind::join);
  EXPECT_EQ(site.fill_site(AttemptKind::handover, shedding_pressure), 192U);
  site.policy.claim_headroom(site.now, AttemptKind::recovery);
  EXPECT_EQ(site.fill_site(AttemptKind::join), 192U);
  EXPECT_EQ(site.policy.get_spare_count(site.now, AttemptKind::recovery), 8U);
  site.now += 1s;
  EXPECT_EQ(site.fill_site(AttemptKind::handover, shedding_pressure), 196U);
}

TEST(AdmissionPolicy, lets_two_full_sites_exchange_players_at_every_size) {
  for (std::uint32_t capacity = 2; capacity <= 300; ++capacity) {
    TestSite site(capacity);
    site.fill_site(AttemptKind::join);
    EXPECT_GT(site.policy.get_spare_count(site.now, AttemptKind::handover, site.policy.get_pressure()), 0U);
    EXPECT_EQ(site.policy.get_spare_count(site.now, AttemptKind::handover, 0), 0U);
    EXPECT_LE(site.fill_site(AttemptKind::handover, shedding_pressure), capacity);
  }
}

TEST(AdmissionPolicy, admits_only_recoveries_beyond_the_peak_cost_and_sheds_the_excess) {
  TestSite site(200);
  site.policy.set_capacity({.instance_count_max = 200, .peak_cost_instance_count_max = 150, .is_measured = true});
  EXPECT_EQ(site.fill_site(AttemptKind::join), 150U);
  EXPECT_EQ(site.policy.get_excess_count(), 0U);
  EXPECT_EQ(site.fill_site(AttemptKind::recovery), 200U);
  EXPECT_EQ(site.policy.get_excess_count(), 50U);
  EXPECT_EQ(site.policy.get_pressure(), shedding_pressure);
}

TEST(Reservation, returns_its_capacity_exactly_once) {
  ReservationPool pool(1);
  {
    Reservation first = pool.reserve_instance();
    Reservation second = pool.reserve_instance();
    EXPECT_EQ(pool.get_reservation_count(), 2U);
    first = std::move(second);
    EXPECT_EQ(pool.get_reservation_count(), 1U);
  }
  EXPECT_EQ(pool.get_reservation_count(), 0U);
}

TEST(Reservation, uses_the_worker_with_the_most_spare_capacity) {
  ReservationPool pool(2);
  pool.set_worker_capacity(0, 10);
  pool.set_worker_capacity(1, 11.5);
  std::vector<Reservation> reservations;
  for (const std::size_t expected_index : {1, 1, 0, 1, 0, 1}) {
    EXPECT_EQ(reservations.emplace_back(pool.reserve_instance()).get_worker_index(), expected_index);
  }
}

TEST(Reservation, fills_each_worker_to_72_instances_before_the_next_while_frames_are_cheap) {
  ReservationPool pool(3);
  std::vector<Reservation> reservations;
  const auto reserve_instances = [&](int count) {
    for (; count > 0; --count) {
      reservations.push_back(pool.reserve_instance());
    }
    return std::array{pool.get_reservation_count(0), pool.get_reservation_count(1), pool.get_reservation_count(2)};
  };
  for (const std::size_t worker_index : {0, 1, 2}) {
    pool.set_worker_capacity(worker_index, 601);
  }
  EXPECT_EQ(reserve_instances(72), (std::array<std::size_t, 3>{72, 0, 0}));
  EXPECT_EQ(reserve_instances(90), (std::array<std::size_t, 3>{72, 72, 18}));
  EXPECT_EQ(reserve_instances(588), (std::array<std::size_t, 3>{250, 250, 250}));
}

TEST(Reservation, packs_the_first_instances_although_their_frames_include_the_wake_ups) {
  constexpr double frame_cost_s = 25e-6;
  constexpr double wake_ups_per_tick_cost_s = 300e-6;
  ReservationPool pool(4);
  std::vector<Reservation> reservations;
  while (reservations.size() < 72) {
    EXPECT_EQ(reservations.emplace_back(pool.reserve_instance()).get_worker_index(), 0U);
    const double measured_cost_s = frame_cost_s + wake_ups_per_tick_cost_s / static_cast<double>(reservations.size());
    for (const std::size_t worker_index : {0, 1, 2, 3}) {
      pool.set_worker_capacity(worker_index, 0.9 / (measured_cost_s * ticks_per_second));
    }
  }
}

TEST(AdmissionKnownIssue, overflow_joins_leave_room_for_a_recovery) {
  TestSite site(200);
  site.policy.claim_headroom(site.now, AttemptKind::join);
  site.fill_site(AttemptKind::join);
  EXPECT_KNOWN_FAILURE(EXPECT_GT(site.policy.get_spare_count(site.now, AttemptKind::recovery), 0));
}

}  // namespace
}  // namespace twinrender
