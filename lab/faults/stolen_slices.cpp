#include "faults/stolen_slices.h"

namespace twinrender {

// The streams of players count upwards from 0.
StolenSlices::StolenSlices(const Scenario& scenario, std::size_t slowdown_index)
    : slowdown_(scenario.host_slowdowns.at(slowdown_index)),
      random_(scenario.seed, ~std::uint64_t{slowdown_index}),
      next_start_s_(slowdown_.start_s),
      end_s_(std::min(slowdown_.end_s, scenario.duration_s)) {}

std::optional<StolenSlice> StolenSlices::draw_next_slice() {
  if (next_start_s_ >= end_s_) {
    return std::nullopt;
  }
  const double length_s = random_.draw_uniform(slowdown_.slice_min_ms, slowdown_.slice_max_ms) / 1000;
  const StolenSlice slice{next_start_s_, std::min(next_start_s_ + length_s, end_s_)};
  const double length_mean_s = (slowdown_.slice_min_ms + slowdown_.slice_max_ms) / 2000;
  const double interval_mean_s = length_mean_s * (100 - slowdown_.stolen_percent) / slowdown_.stolen_percent;
  next_start_s_ = slice.end_s + interval_mean_s * random_.draw_uniform(0.2, 1.8);
  return slice;
}

}  // namespace twinrender
