#include "edge/admission/reservation.h"

#include <algorithm>
#include <ranges>

namespace twinrender {
namespace {

/// With this many instances, a worker's polls add under a tenth to the cost of cheap frames, at any speed of the host.
constexpr double packed_count_max = 72;
/// A packed worker still carries its instances on half of a core after their cost has risen by half, as in a crowd.
constexpr double packed_ratio_max = 1.0 / 3;
/// At this capacity, a frame costs about as much as a wake-up.
constexpr double cheap_frame_capacity = 256;

/// The ratio falls with the cost of a frame. It has no threshold, because the frames of a worker's first instances
/// include its wake-ups, and become cheap only if more instances follow.
double compute_packing_limit(double capacity) {
  return std::min(capacity * packed_ratio_max * std::clamp(capacity / cheap_frame_capacity, 0.0, 1.0),
                  packed_count_max);
}

}  // namespace

bool ReservationPool::has_cheap_frames() const {
  return std::ranges::max(capacities_) >= cheap_frame_capacity;
}

Reservation ReservationPool::reserve_instance(std::uint32_t view_count) {
  peak_view_count_ = std::max(peak_view_count_, view_count);
  const auto indexes = std::views::iota(std::size_t{0}, capacities_.size());
  const auto packed_index = std::ranges::find_if(indexes, [&](std::size_t index) {
    return reservation_counts_[index] + view_count <= compute_packing_limit(capacities_[index]);
  });
  const std::size_t worker_index =
      packed_index != indexes.end() ? *packed_index : std::ranges::max(indexes, {}, [&](std::size_t index) {
        return capacities_[index] - reservation_counts_[index];
      });
  return {worker_index, reservation_counts_[worker_index], view_count};
}

}  // namespace twinrender
