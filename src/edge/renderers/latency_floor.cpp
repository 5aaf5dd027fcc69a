#include "edge/renderers/latency_floor.h"

#include <algorithm>

#include "edge/renderers/latency_meter.h"
#include "edge/work_totals.h"

namespace twinrender {
namespace {

constexpr Duration probe_interval_max = 64s;
/// The floor rises by 1 ms in this time, which is about the lag of the median latency.
constexpr Duration ramp_interval = 100ms;
/// A latency that rises by more has followed the floor.
constexpr Duration latency_tolerance = 2ms;
/// An overload of 1% makes frames late within this time.
constexpr Duration confirmation_time = 1s;

}  // namespace

void LatencyFloor::record_sample(TimePoint now, Duration latency, TimePoint backlog_time) {
  floor_ = std::clamp(latency, Duration(tick_period), floor_);
  if (probe_) {
    probe_->floor = std::min<Duration>(floor_ + (now - probe_->start_time) / ramp_interval * 1ms, probe_->latency);
    probe_->ramp_time = probe_->floor < probe_->latency ? now : probe_->ramp_time;
    if (latency > probe_->latency + latency_tolerance || backlog_time > probe_->ramp_time + confirmation_time / 2) {
      probe_interval_ = std::min(2 * probe_interval_, probe_interval_max);
    } else if (now >= probe_->ramp_time + confirmation_time) {
      floor_ = std::clamp(latency, floor_, probe_->latency);
    } else {
      return;
    }
    probe_.reset();
    wait_start_time_ = now;
  } else if (backlog_time < now - quota_period_max) {
    probe_interval_ = probe_interval_min;
    wait_start_time_ = now;
  } else if (now - wait_start_time_ >= probe_interval_ && latency > floor_ && latency < LatencyMeter::latency_max) {
    probe_ = {.start_time = now, .ramp_time = now, .latency = latency, .floor = floor_};
  }
}

}  // namespace twinrender
