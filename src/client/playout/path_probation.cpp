#include "client/playout/path_probation.h"

namespace twinrender {
namespace {

/// The sessions of a server with this many show a lossy path through StreamStatus::are_paths_long. One with fewer has
/// room for a longer overlap.
constexpr std::uint32_t witness_count_min = 32;
/// Nearly as long as a freeze after the switch counts against the handover.
constexpr Duration probation_time = 900ms;

/// True if the edge has delayed one of the recent frames of stream by more than slack.
bool has_recent_pause(const Stream& stream, Duration slack) {
  for (TickCount age = 0; age < prediction_tick_count_max; ++age) {
    const std::optional<FrameArrival> arrival = stream.find_arrival(subtract_saturated(stream.get_newest_tick(), age));
    if (arrival && arrival->edge_delay > slack) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool is_path_on_probation(TimePoint now, const Stream& source, const Stream& twin, const RequestTiming& timing) {
  const StreamStatus& status = source.get_status();
  const std::optional<FirstFrame> first_frame = twin.get_first_frame();
  // Other players wait for the room that an overlap takes at a full site.
  const bool is_room_scarce = status.pressure > 0 || twin.get_status().pressure > 0;
  if (status.should_leave || status.should_evacuate || source.has_slow_feed() || !first_frame) {
    return false;
  }
  if (has_recent_pause(twin, timing.slack)) {
    return true;
  }
  if (is_room_scarce || now - first_frame->receive_time >= probation_time) {
    return false;
  }
  // Added slack protects only the frames that are requested from then on.
  return timing.whole_budget_time ? now - *timing.whole_budget_time < timing.pose_lead
                                  : twin.get_status().site_instance_count < witness_count_min;
}

}  // namespace twinrender
