#pragma once

#include "client/playout/playout_controller.h"

namespace twinrender {

struct LossProtection {
  /// 0 on a clean link whose slack leaves time for a resend.
  std::uint8_t parity_count = 0;
  /// Less than parity_count if bandwidth is short, since a twin's lost frame only delays the gate.
  std::uint8_t twin_parity_count = 0;
  /// How long after its earliest possible arrival a missing frame is requested again. Absent if it is not.
  std::optional<Duration> overdue_time;
  /// True if a missing frame is more likely late than lost, so its request waits for a later frame while time remains.
  bool should_await_evidence = false;
  /// True if each request is sent twice, since a lost one adds a tick to its frame's pose age.
  bool should_repeat_requests = false;
  /// See EncoderControl.
  std::uint8_t unacknowledged_tick_count_max = 0;
};

/// Chooses parity, resends and references. They use only spare bandwidth, and a busy edge gets no work for past losses,
/// so no loss that an overload has caused adds to it.
[[nodiscard]] LossProtection plan_protection(const ClientTuning& tuning, const PlayoutConditions& conditions,
                                             const RequestTiming& timing, bool has_second_renderings = false);

}  // namespace twinrender
