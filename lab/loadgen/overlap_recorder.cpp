#include "loadgen/overlap_recorder.h"

namespace twinrender {
namespace {

/// The followed attempt has ended if it reports no refresh for this many ticks.
constexpr TickCount silent_tick_count_max = 12;
constexpr std::size_t row_count_max = 512;

Bytes copy_frame(ByteView frame) {
  return {frame.begin(), frame.end()};
}

}  // namespace

void OverlapRecorder::record_snapshot(std::size_t player_index, const OverlapSnapshot& snapshot) {
  const std::scoped_lock lock(mutex_);
  std::vector<HandoverPictureRow>& rows = recording_.rows;
  const bool has_ended =
      rows.empty() || rows.size() == row_count_max || snapshot.tick > rows.back().tick + silent_tick_count_max;
  const bool is_before_first_twin_frame = snapshot.twin.empty() && !snapshot.has_switched;
  if (has_ended && !has_switched() && is_before_first_twin_frame) {
    recording_ = {player_index};
  } else if (has_ended || player_index != recording_.player_index || (has_switched() && !snapshot.has_switched)) {
    return;
  }
  rows.push_back({snapshot.tick, copy_frame(snapshot.source), copy_frame(snapshot.twin), copy_frame(snapshot.displayed),
                  snapshot.scores, snapshot.matched_frame_count, snapshot.has_switched});
}

std::optional<OverlapRecorder::Recording> OverlapRecorder::get_recording() const {
  const std::scoped_lock lock(mutex_);
  return has_switched() ? std::optional(recording_) : std::nullopt;
}

}  // namespace twinrender
