#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "edge/work_totals.h"

namespace twinrender {

/// A smaller ratio of failed frames or bytes is the matter of single sessions.
inline constexpr double failed_ratio_min = 0.02;

/// How a server fails to deliver in time.
enum class SlowCause : std::uint8_t {
  egress,         ///< Frames wait for the kernel's send queue, or it overflows.
  receive_drops,  ///< A worker's receive buffer overflows.
  late_frames,    ///< Frames have no deadline margin left.
  stalls,         ///< The process is throttled, and the clients' playout delay still covers that.
};
inline constexpr std::array<std::string_view, 4> slow_cause_names{"egress", "receive_drops", "late_frames", "stalls"};

/// Returns why the server has lost or delayed frames during sample, or nothing if it has not.
[[nodiscard]] std::optional<SlowCause> find_delivery_failure(const LoadSample& sample);
/// Returns the ratio of the ticks or of the bytes that the server has lost during sample.
[[nodiscard]] double compute_loss_ratio(const LoadSample& sample);

}  // namespace twinrender
