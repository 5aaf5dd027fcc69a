#include "client/playout/input_deadlines.h"

#include <algorithm>

namespace twinrender {
namespace {

/// An input that is later than this has waited for the join or for a failover.
constexpr TickCount late_tick_count_max = 4;

}  // namespace

std::optional<InputDeadlines::Input> InputDeadlines::update_required_input(TimePoint creation_time) {
  std::erase_if(inputs_, [&](const Input& input) {
    return creation_time - input.creation_time >= get_tick_duration(late_tick_count_max);
  });
  const auto end = std::ranges::lower_bound(inputs_, creation_time, {}, &Input::creation_time);
  return end != inputs_.begin() ? std::optional(end[-1]) : std::nullopt;
}

}  // namespace twinrender
