#include "client/playout/path_probation.h"

namespace twinrender {
namespace {

/// The sessions of a server with this many show a lossy path through StreamStatus::are_paths_long. One with fewer has
/// room for a longer overlap.
constexpr std::uint32_t witness_count_min = 32;
/// Nearly as long as a freeze after the switch counts against the handover.
constexpr Duration probation_time = 900ms;

}  // namespace

bool is_path_on_probation(TimePoint now, const Stream& source, const Stream& twin, const RequestTiming& timing) {
  const StreamStatus& status = source.get_status();
  const std::optional<FirstFrame> first_frame = twin.get_first_frame();
  // Other players wait for the room that an overlap takes at a full site.
  const bool is_room_scarce = status.pressure > 0 || twin.get_status().pressure > 0;
  if (status.should_leave || status.should_evacuate || source.has_slow_feed() || is_room_scarce || !first_frame ||
      now - first_frame->receive_time >= probation_time) {
    return false;
  }
  // Added slack protects only the frames that are requested from then on.
  return timing.whole_budget_time ? now - *timing.whole_budget_time < timing.pose_lead
                                  : twin.get_status().site_instance_count < witness_count_min;
}

}  // namespace twinrender
