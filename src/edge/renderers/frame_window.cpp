#include "edge/renderers/frame_window.h"

#include <cmath>
#include <ranges>

#include "edge/admission/frame_rate_limit.h"

namespace twinrender {

bool assign_frame_credits(std::span<InstanceRecord* const> records) {
  double queued_frame_count = 0;
  std::size_t late_count = 0;
  for (const InstanceRecord* record : records) {
    const RendererBacklog backlog = record->backlog;
    queued_frame_count += backlog.in_flight_count - to_seconds(backlog.expected_latency_ms * 1ms) * ticks_per_second;
    late_count += backlog.was_last_frame_late ? 1 : 0;
  }
  const bool is_bottleneck_shared = late_count > std::max<std::size_t>(records.size() / 2, 1);
  const double limited_count =
      is_bottleneck_shared ? std::floor((1 - protected_session_ratio) * static_cast<double>(records.size())) : 0;
  bool has_backlog = false;
  for (double index = 0; InstanceRecord * record : records | std::views::reverse) {
    FrameCredit credit = FrameCredit::unlimited;
    // A session that has waited would otherwise submit all its due ticks at once.
    if (index < limited_count && record->backlog.load().was_last_frame_late) {
      credit = index < queued_frame_count ? FrameCredit::none : FrameCredit::one;
    }
    if (record->frame_credit != credit) {
      record->frame_credit = credit;
    }
    has_backlog |= credit == FrameCredit::none;
    ++index;
  }
  return has_backlog;
}

}  // namespace twinrender
