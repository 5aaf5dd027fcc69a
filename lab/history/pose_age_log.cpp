#include "history/pose_age_log.h"

#include "history/definitions.h"
#include "history/time_interval.h"

namespace twinrender {
namespace {

/// Even at one frame each, they outlast a handover that waits for a renderer's load.
constexpr std::size_t run_count_max = 30 * ticks_per_second;

}  // namespace

void PoseAgeLog::add_frame(std::int64_t display_us, std::int64_t age_ms, std::span<const AttemptEntry> attempts,
                           double warmup_us, Histogram& histogram) {
  if (!runs_.empty() && runs_.back().age_ms == age_ms &&
      count_refreshes(static_cast<double>(display_us - runs_.back().first_display_us)) == runs_.back().frame_count) {
    ++runs_.back().frame_count;
    return;
  }
  if (runs_.size() == run_count_max) {
    remove_oldest_run(attempts, warmup_us, histogram);
  }
  runs_.push_back({display_us, 1, static_cast<std::int32_t>(std::clamp<std::int64_t>(age_ms, INT32_MIN, INT32_MAX))});
}

void PoseAgeLog::flush_runs(std::span<const AttemptEntry> attempts, double warmup_us, Histogram& histogram) {
  while (!runs_.empty()) {
    remove_oldest_run(attempts, warmup_us, histogram);
  }
}

void PoseAgeLog::remove_oldest_run(std::span<const AttemptEntry> attempts, double warmup_us, Histogram& histogram) {
  const Run run = runs_.front();
  runs_.pop_front();
  const auto count_frames_before = [&](double time_us) {
    return std::clamp<double>(std::ceil((time_us - static_cast<double>(run.first_display_us)) / refresh_interval_us), 0,
                              run.frame_count);
  };
  for (const AttemptEntry& attempt : attempts) {
    if (attempt.kind == AttemptKind::handover && attempt.outcome == AttemptOutcome::completed &&
        static_cast<double>(attempt.start_us) >= warmup_us) {
      const TimeInterval window = get_freeze_window(attempt);
      if (const double count = count_frames_before(window.end_us) - count_frames_before(window.start_us); count > 0) {
        histogram.add(run.age_ms, static_cast<std::uint64_t>(count));
      }
    }
  }
}

}  // namespace twinrender
