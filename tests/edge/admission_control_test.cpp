#include "edge/admission_control.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

AdmissionControl create_admission(std::uint32_t max_sessions, std::size_t worker_count = 1) {
  return {EdgeSettings{.max_sessions = max_sessions, .worker_count = worker_count}, GameProfile{}};
}

void measure_cost(AdmissionControl& admission, Duration frame_cost, std::uint64_t session_count) {
  for (int second = 0; second < 10; ++second) {
    admission.record_work(1s, frame_cost * session_count * ticks_per_second, session_count * ticks_per_second);
  }
}

std::size_t fill_site(const AdmissionControl& admission, AttemptKind kind, std::uint8_t source_pressure) {
  std::size_t instance_count = 0;
  while (admission.can_admit(kind, source_pressure, instance_count)) {
    ++instance_count;
  }
  return instance_count;
}

TEST(AdmissionControl, reserves_headroom_for_exchanges_and_recoveries) {
  const AdmissionControl admission = create_admission(200);
  EXPECT_EQ(fill_site(admission, AttemptKind::join, 255), 192U);
  EXPECT_EQ(fill_site(admission, AttemptKind::handover, 0), 192U);
  EXPECT_EQ(fill_site(admission, AttemptKind::handover, 255), 196U);
  EXPECT_EQ(fill_site(admission, AttemptKind::recovery, 0), 200U);
}

TEST(AdmissionControl, overflow_uses_the_headroom_of_max_sessions_but_not_of_a_measured_capacity) {
  EXPECT_EQ(create_admission(200).get_overflow_limit(), 200U);

  AdmissionControl admission = create_admission(5000);
  measure_cost(admission, 100us, 141);
  EXPECT_EQ(admission.get_overflow_limit(), admission.get_limit(AttemptKind::join));
  EXPECT_LT(admission.get_overflow_limit(), admission.get_capacity());
}

TEST(AdmissionControl, two_full_sites_exchange_players_at_every_size) {
  for (std::uint32_t max_sessions = 2; max_sessions <= 300; ++max_sessions) {
    const AdmissionControl admission = create_admission(max_sessions);
    const std::size_t full_count = fill_site(admission, AttemptKind::join, 0);
    EXPECT_TRUE(admission.can_admit(AttemptKind::handover, admission.get_pressure(full_count), full_count));
    EXPECT_FALSE(admission.can_admit(AttemptKind::handover, admission.get_pressure(full_count - 1), full_count));
    EXPECT_LE(fill_site(admission, AttemptKind::handover, 255), max_sessions);
  }
}

TEST(AdmissionControl, measured_cost_binds_when_max_sessions_is_too_high) {
  AdmissionControl admission = create_admission(5000);
  measure_cost(admission, 100us, 141);
  const double session_utilization = 100e-6 * ticks_per_second;
  EXPECT_GE(fill_site(admission, AttemptKind::handover, 0) * session_utilization, 0.90);
  EXPECT_LE(fill_site(admission, AttemptKind::recovery, 0) * session_utilization, 0.95);
  EXPECT_FALSE(admission.is_overloaded());

  measure_cost(admission, 120us, 141);
  EXPECT_TRUE(admission.is_overloaded());
}

TEST(AdmissionControl, an_interval_without_frames_keeps_the_capacity) {
  AdmissionControl admission = create_admission(5000);
  measure_cost(admission, 100us, 100);
  const std::uint32_t capacity = admission.get_capacity();
  admission.record_work(5s, 100ms, 0);
  EXPECT_EQ(admission.get_capacity(), capacity);
}

TEST(AdmissionControl, the_idle_load_is_not_charged_to_each_session) {
  AdmissionControl admission = create_admission(5000);
  constexpr Duration idle_time = 20ms;
  admission.record_work(10s, 10 * idle_time, 0);
  for (int second = 0; second < 10; ++second) {
    admission.record_work(1s, idle_time + 100us * ticks_per_second, ticks_per_second);
  }
  EXPECT_NEAR(admission.get_capacity(), (0.95 - 0.02) / (100e-6 * ticks_per_second), 2);
}

TEST(AdmissionControl, packs_workers_to_half_then_balances) {
  AdmissionControl admission = create_admission(5000, 2);
  measure_cost(admission, 100us, 100);
  EXPECT_EQ(admission.choose_worker(std::vector<std::uint32_t>{80, 0}), 0U);
  EXPECT_EQ(admission.choose_worker(std::vector<std::uint32_t>{84, 0}), 1U);
  EXPECT_EQ(admission.choose_worker(std::vector<std::uint32_t>{90, 95}), 0U);
}

}  // namespace
}  // namespace twinrender
